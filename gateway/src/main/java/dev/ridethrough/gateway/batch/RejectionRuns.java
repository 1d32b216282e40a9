package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.block.Rejection;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Rejections in index order, in which consecutive rows with one cause share an object. With one for
 * each row, rejecting a late batch cost more than accepting it, and a backlog never drained.
 */
public final class RejectionRuns extends AbstractList<Rejection> {
  /** The rows {@code [fromRow, toRow)}. */
  public record Run(int fromRow, int toRow, Rejection.Reason reason, String message) {}

  private final List<Run> runs = new ArrayList<>();

  /** The number of rejections before each run. */
  private final IntArrayList firstIndexes = new IntArrayList();

  private int rowCount;

  static RejectionRuns copyOf(List<Rejection> rejections) {
    if (rejections instanceof RejectionRuns same) {
      return same;
    }
    RejectionRuns copy = new RejectionRuns();
    rejections.forEach(copy::addRejection);
    return copy;
  }

  void addRejection(Rejection rejection) {
    addRows(rejection.index(), rejection.index() + 1, rejection.reason(), rejection.message());
  }

  void addRows(int fromRow, int toRow, Rejection.Reason reason, String message) {
    Run last = runs.isEmpty() ? null : runs.getLast();
    if (last != null
        && last.toRow == fromRow
        && last.reason == reason
        && last.message.equals(message)) {
      runs.set(runs.size() - 1, new Run(last.fromRow, toRow, reason, message));
    } else {
      runs.add(new Run(fromRow, toRow, reason, message));
      firstIndexes.add(rowCount);
    }
    rowCount += toRow - fromRow;
  }

  /** The list must not be modified. */
  List<Run> listRuns() {
    return runs;
  }

  @Override
  public Rejection get(int index) {
    Objects.checkIndex(index, rowCount);
    int position = IntArrays.binarySearch(firstIndexes.elements(), 0, runs.size(), index);
    int runIndex = position >= 0 ? position : -position - 2;
    Run run = runs.get(runIndex);
    return new Rejection(
        run.fromRow + index - firstIndexes.getInt(runIndex), run.reason, run.message);
  }

  @Override
  public int size() {
    return rowCount;
  }
}
