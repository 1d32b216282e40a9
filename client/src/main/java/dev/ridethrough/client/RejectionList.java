package dev.ridethrough.client;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** Creates the rejections of a response's ranges on demand, since a late batch has millions. */
final class RejectionList extends AbstractList<BatchReply.Rejection> implements RandomAccess {
  private final List<BatchReply.RejectedRange> ranges;

  /** The number of rejections before each range, and then the size. */
  private final int[] firstIndexes;

  RejectionList(List<BatchReply.RejectedRange> ranges) {
    this.ranges = ranges.stream().filter(range -> range.getRecordCount() > 0).toList();
    firstIndexes = new int[this.ranges.size() + 1];
    for (int index = 0; index < this.ranges.size(); index++) {
      firstIndexes[index + 1] = firstIndexes[index] + this.ranges.get(index).getRecordCount();
    }
  }

  @Override
  public BatchReply.Rejection get(int index) {
    int position = Arrays.binarySearch(firstIndexes, Objects.checkIndex(index, size()));
    int rangeIndex = position >= 0 ? position : -position - 2;
    BatchReply.RejectedRange range = ranges.get(rangeIndex);
    return new BatchReply.Rejection(
        range.index() + index - firstIndexes[rangeIndex], range.reason(), range.message());
  }

  @Override
  public int size() {
    return firstIndexes[ranges.size()];
  }
}
