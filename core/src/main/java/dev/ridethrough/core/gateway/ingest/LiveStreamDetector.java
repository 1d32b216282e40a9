package dev.ridethrough.core.gateway.ingest;

import static dev.ridethrough.core.gateway.ingest.EventTimeSummary.CLOCK_TOLERANCE_MILLIS;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRanges;

/**
 * Detects a live stream whose small batches alternate with those of slow clocks, so that no two
 * consecutive ones agree on the current time.
 *
 * <p>The stream is live once at least a third of its batches have matched the clock for {@link
 * #OBSERVATION_MILLIS}. A sign of a backfill restarts that time: an old batch that has a bulk time,
 * or that has gained on the clock.
 */
final class LiveStreamDetector {
  private static final long OBSERVATION_MILLIS = 30_000;
  private static final int MIN_CURRENT_BATCH_COUNT = 8;
  private static final int MAX_OLD_BATCHES_PER_CURRENT_BATCH = 2;

  /** The variation in a slow clock's lag that is attributed to delivery. */
  private static final long LAG_TOLERANCE_MILLIS = 5_000;

  private long startActiveMillis;
  private long currentBatchCount;
  private long oldBatchCount;

  /** The lowest lag of an old batch, within the tolerance; 0 before the first. */
  private long minLagMillis;

  void readFrom(ByteReader reader) {
    startActiveMillis = reader.readVarLong();
    currentBatchCount = reader.readVarLong();
    oldBatchCount = reader.readVarLong();
    minLagMillis = reader.readVarLong();
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(startActiveMillis).writeVarLong(currentBatchCount);
    writer.writeVarLong(oldBatchCount).writeVarLong(minLagMillis);
  }

  /**
   * Adds a batch that stored rows in {@code panes}. Returns the current time that it has reached if
   * the stream is live, and otherwise 0.
   */
  long addBatch(EventTimeSummary summary, TimeRanges panes, LedgerTime time) {
    if (!panes.hasAny()) {
      return 0;
    }
    long clockMillis = time.getAppendTimeMillis();
    long oldUntilMillis = clockMillis - CLOCK_TOLERANCE_MILLIS;
    if (summary.bulkMillis() > 0 && summary.bulkMillis() < oldUntilMillis) {
      restartObservation(0);
      return 0;
    }
    if (summary.leadingMillis() < oldUntilMillis) {
      addOldBatch(clockMillis - summary.leadingMillis());
    }
    // The summary omits a current row beside an old one, but its pane is stored.
    long newestMillis = Math.max(summary.leadingMillis(), panes.ranges().getLast().startMillis());
    if (newestMillis < oldUntilMillis) {
      return 0;
    }
    if (currentBatchCount++ == 0) {
      startActiveMillis = time.getActiveMillis();
    }
    boolean isLive =
        oldBatchCount > 0
            && currentBatchCount >= MIN_CURRENT_BATCH_COUNT
            && time.getActiveMillis() - startActiveMillis >= OBSERVATION_MILLIS;
    return isLive ? Math.min(newestMillis, clockMillis) : 0;
  }

  private void addOldBatch(long lagMillis) {
    oldBatchCount++;
    if (lagMillis < minLagMillis - LAG_TOLERANCE_MILLIS
        || oldBatchCount > MAX_OLD_BATCHES_PER_CURRENT_BATCH * currentBatchCount) {
      restartObservation(lagMillis);
    } else if (minLagMillis == 0) {
      minLagMillis = lagMillis;
    }
  }

  private void restartObservation(long lagMillis) {
    currentBatchCount = 0;
    oldBatchCount = 0;
    minLagMillis = lagMillis;
  }
}
