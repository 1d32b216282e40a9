package dev.ridethrough.cli.load;

import dev.ridethrough.client.BatchReply;
import dev.ridethrough.core.time.TimeRange;
import java.util.BitSet;
import java.util.List;

/**
 * How far one input has been loaded into one job. It is stored after each answered group of
 * batches.
 *
 * @param paths the absolute paths of the input files
 * @param nextSequence the first batch without a recorded answer
 * @param inFlight whether the group at {@code nextSequence} may have been sent
 * @param acceptedRange the event times of the acknowledged records
 */
public record LoadProgress(
    List<String> paths,
    long nextSequence,
    boolean inFlight,
    long acceptedCount,
    TimeRange acceptedRange,
    RejectionSummary rejections) {
  /** Any change to how batches are cut changes their identity, and needs a new version. */
  static final int FORMAT_VERSION = 1;

  static LoadProgress createInitial(List<String> paths) {
    return new LoadProgress(
        paths, 0, false, 0, new TimeRange(Long.MAX_VALUE, 0), RejectionSummary.createEmpty());
  }

  LoadProgress markInFlight() {
    return new LoadProgress(paths, nextSequence, true, acceptedCount, acceptedRange, rejections);
  }

  /**
   * Adds the answers to the group at {@code nextSequence}, updating {@link #rejections} in place.
   */
  LoadProgress addReplies(List<PreparedInput.Batch> batches, List<BatchReply> replies) {
    long startMillis = acceptedRange.startMillis();
    long endMillis = acceptedRange.endMillis();
    for (int index = 0; index < batches.size(); index++) {
      List<FileRecord> records = batches.get(index).records();
      BitSet acceptedIndexes = new BitSet();
      acceptedIndexes.set(0, records.size());
      for (BatchReply.Rejection rejection : replies.get(index).rejections()) {
        acceptedIndexes.clear(rejection.index());
        addRejection(records.get(rejection.index()), rejection);
      }
      if (!acceptedIndexes.isEmpty()) {
        startMillis =
            Math.min(startMillis, records.get(acceptedIndexes.nextSetBit(0)).timeMillis());
        endMillis = Math.max(endMillis, records.get(acceptedIndexes.length() - 1).timeMillis() + 1);
      }
    }
    return new LoadProgress(
        paths,
        nextSequence + batches.size(),
        false,
        acceptedCount + replies.stream().mapToLong(BatchReply::acceptedCount).sum(),
        new TimeRange(startMillis, endMillis),
        rejections);
  }

  private void addRejection(FileRecord record, BatchReply.Rejection rejection) {
    if (inFlight && rejection.reason().equals(RejectionSummary.LATE)) {
      rejections.addRejection(
          record,
          RejectionSummary.UNCONFIRMED,
          "it was in flight when an earlier run stopped, and its window has closed since;"
              + " it is counted at most once");
    } else {
      rejections.addRejection(record, rejection.reason(), rejection.message());
    }
  }
}
