package dev.ridethrough.worker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Estimates the time from a pane's end to its last row, from the recent panes of a live job. */
final class ArrivalDelays {
  private static final int SAMPLE_COUNT = 5;

  /** A sample further above the median is due to a fault, and predicts nothing. */
  private static final long MAX_JITTER_MILLIS = 50;

  private final Deque<Long> samplesMillis = new ArrayDeque<>();
  private long estimateMillis;
  private long minSampleMillis;

  void addSample(long delayMillis) {
    samplesMillis.addLast(delayMillis);
    if (samplesMillis.size() > SAMPLE_COUNT) {
      samplesMillis.removeFirst();
    }
    List<Long> sorted = samplesMillis.stream().sorted().toList();
    minSampleMillis = sorted.getFirst();
    estimateMillis =
        Math.min(sorted.getLast(), sorted.get((sorted.size() - 1) / 2) + MAX_JITTER_MILLIS);
  }

  /**
   * Returns half of {@code watermarkDelayMillis} before the first sample. A later close would
   * rarely be merged in time, so beyond that half it returns the earliest time that any sample
   * supports.
   */
  long estimateDelayMillis(long watermarkDelayMillis) {
    return samplesMillis.isEmpty()
        ? watermarkDelayMillis / 2
        : Math.min(estimateMillis, Math.max(minSampleMillis, watermarkDelayMillis / 2));
  }
}
