package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.worker.merge.EarlyMergeTree;
import dev.ridethrough.worker.state.partition.Pane;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;

/**
 * Closes a live job's windows in advance, while the worker would wait for the watermark delay. That
 * work is lost if another row arrives, so it starts only after the time at which the last rows of
 * recent panes arrived. See journal/early-close.md.
 */
final class EarlyCloser {
  private static final int SAMPLE_COUNT = 3;
  private static final long MARGIN_MILLIS = 20;

  private final Clock clock;
  private final EarlyMergeTree mergeTree;

  /** For recent panes, the time from the pane's end to its last row. */
  private final Deque<Long> arrivalDelays = new ArrayDeque<>();

  private long paneStartMillis;
  private long paneEndMillis;
  private long rowCount;
  private long arrivalDelayMillis;

  EarlyCloser(Clock clock, EarlyMergeTree mergeTree) {
    this.mergeTree = mergeTree;
    this.clock = clock;
  }

  /** Notes when the oldest unclosed pane receives rows. Call it after each step. */
  void observeInput(JobState job, Collection<PartitionState> partitions) {
    if (paneStartMillis != job.getClosedTimeMillis()) {
      if (rowCount > 0) {
        addArrivalDelay();
      }
      paneStartMillis = job.getClosedTimeMillis();
      paneEndMillis = job.getPlan().createPaneLayout().getPaneEnd(paneStartMillis);
      rowCount = 0;
    }
    long delayMillis = clock.getEpochMillis() - paneEndMillis;
    long count = delayMillis < 0 ? 0 : countRows(partitions);
    if (count > rowCount) {
      rowCount = count;
      arrivalDelayMillis = delayMillis;
    }
  }

  /** Runs one step, or returns 0. */
  int closeEarly(JobState job, Collection<PartitionState> partitions) {
    boolean isInputComplete =
        !arrivalDelays.isEmpty()
            && clock.getEpochMillis() - paneEndMillis
                >= Collections.max(arrivalDelays) + MARGIN_MILLIS;
    if (!isInputComplete || job.getPlan().source().lateness() != null) {
      return 0;
    }
    for (PartitionState state : partitions) {
      if (state.closeEarly(paneStartMillis, this::sendExactBatch)) {
        return 1;
      }
    }
    return mergeTree.sendBatches() ? 1 : 0;
  }

  /** An approximate batch stays in its partition, because replay may still replace it. */
  private void sendExactBatch(PartialBatch batch, long digestTerm) {
    if (batch.exact()) {
      mergeTree.addBatch(batch, digestTerm);
    }
  }

  private long countRows(Collection<PartitionState> partitions) {
    long count = 0;
    for (PartitionState state : partitions) {
      Pane pane = state.getLiveAssembler().findOpenPane(paneStartMillis);
      count += pane == null ? 0 : pane.getRowCount();
    }
    return count;
  }

  private void addArrivalDelay() {
    arrivalDelays.addLast(arrivalDelayMillis);
    if (arrivalDelays.size() > SAMPLE_COUNT) {
      arrivalDelays.removeFirst();
    }
  }
}
