package dev.ridethrough.gateway.source;

import dev.ridethrough.core.block.RowSlice;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The smallest event time of the messages that a scan has seen, from each offset on. */
final class UnreadTimes {
  private static final int MAX_STEP_COUNT = 16_384;

  /** Applies from the previous step's end offset. Both fields ascend from step to step. */
  private static final class Step {
    final long minTimeMillis;
    long endOffset;

    Step(long minTimeMillis) {
      this.minTimeMillis = minTimeMillis;
    }
  }

  private final Deque<Step> steps = new ArrayDeque<>();

  /** Times within this distance share a step. It doubles whenever there are too many steps. */
  private long resolutionMillis = 100;

  /** Adds the valid rows from {@code floorMillis} on, which all precede {@code nextOffset}. */
  void addRows(RowSlice rows, long nextOffset, long floorMillis) {
    for (int row = rows.fromRow(); row < rows.toRow(); row++) {
      long timeMillis = rows.batch().getEventTimeMillis(row);
      if (!rows.batch().isRejected(row) && timeMillis >= floorMillis) {
        // An upper bound, since offsets may have gaps.
        addTime(timeMillis, nextOffset - (rows.toRow() - 1 - row));
      }
    }
    while (steps.size() > MAX_STEP_COUNT) {
      resolutionMillis *= 2;
      List<Step> fineSteps = List.copyOf(steps);
      steps.clear();
      fineSteps.forEach(step -> addTime(step.minTimeMillis, step.endOffset));
    }
  }

  void removeBefore(long offset) {
    while (!steps.isEmpty() && steps.getFirst().endOffset <= offset) {
      steps.removeFirst();
    }
  }

  /** Returns a lower bound, or Long.MAX_VALUE without any message. */
  long getMinTimeMillis() {
    return steps.isEmpty() ? Long.MAX_VALUE : steps.getFirst().minTimeMillis;
  }

  private void addTime(long timeMillis, long endOffset) {
    while (!steps.isEmpty() && steps.getLast().minTimeMillis > timeMillis) {
      steps.removeLast();
    }
    if (steps.isEmpty() || timeMillis - steps.getLast().minTimeMillis >= resolutionMillis) {
      steps.addLast(new Step(timeMillis));
    }
    steps.getLast().endOffset = endOffset;
  }
}
