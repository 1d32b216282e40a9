package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.ledger.LedgerReader;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.ledger.LedgerWriter;
import dev.ridethrough.gateway.watermark.ProducerState;
import org.jspecify.annotations.Nullable;

/**
 * Lets a gateway report a pane as drained before it is closing, so that the close takes one entry
 * of the fastest gateway, instead of a further one from each. A batch with rows in that pane waits
 * for an entry that withdraws the report. See {@code journal/one-commit-close.md}.
 */
final class EarlyDrain {
  /** The report precedes a live close by this long, and by at most half of the watermark delay. */
  private static final long LEAD_MILLIS = 200;

  /** While rows of an ended pane keep arriving, each batch would have to withdraw the report. */
  private static final long QUIET_MILLIS = 100;

  /**
   * A withdrawal can lose the race with the close, as in a failover of the log. So there is no
   * report before the close is due, for this long after a batch that no producer's hold protects.
   */
  private static final long UNHELD_BATCH_MILLIS = 30_000;

  private final Clock clock;
  private final LedgerReader reader;
  private final LedgerWriter writer;
  private long resumeTimeMillis = Long.MIN_VALUE;

  EarlyDrain(Clock clock, LedgerReader reader, LedgerWriter writer) {
    this.clock = clock;
    this.reader = reader;
    this.writer = writer;
  }

  /** Call it for each batch with rows that has not been committed before. */
  void recordBatch(@Nullable ProducerHeaders producer, BatchExtent extent) {
    long nowMillis = clock.getMonotonicMillis();
    if (!isHeld(producer, extent)) {
      resumeTimeMillis = nowMillis + UNHELD_BATCH_MILLIS;
    } else if (hasEndedPane(extent)) {
      resumeTimeMillis = Math.max(resumeTimeMillis, nowMillis + QUIET_MILLIS);
    }
  }

  private boolean isHeld(@Nullable ProducerHeaders headers, BatchExtent extent) {
    ProducerState producer =
        headers == null ? null : reader.getPolicy().getProducers().findProducer(headers.getKey());
    return producer != null
        && !producer.isTimedOut()
        && producer.getWatermarkMillis() <= extent.minTimeMillis();
  }

  /** Returns whether {@code extent} starts in an open pane that has ended by the clock. */
  private boolean hasEndedPane(BatchExtent extent) {
    LedgerState state = reader.getState();
    return Math.max(extent.minTimeMillis(), state.getClosingMillis())
        < state.getPlan().getLastCloseTime(writer.estimateCloseClockMillis());
  }

  /** Returns the close time to report as drained, provided that no batch has earlier rows. */
  long computeTimeMillis() {
    if (writer.getAppliedSequence() == 0) {
      return 0;
    }
    long clockMillis = writer.estimateCloseClockMillis();
    long dueMillis = reader.getPolicy().computeDueCloseMillis(clockMillis);
    if (!reader.getState().getWatermark().isLive()
        || clock.getMonotonicMillis() < resumeTimeMillis) {
      return dueMillis;
    }
    JobPlan plan = reader.getState().getPlan();
    long delayMillis = plan.source().watermarkDelayMillis();
    long leadMillis = Math.min(LEAD_MILLIS, delayMillis / 2);
    return Math.max(dueMillis, plan.getLastCloseTime(clockMillis - delayMillis + leadMillis));
  }

  /** Returns whether a report in the ledger or in flight covers rows of {@code extent}. */
  boolean blocksBatch(BatchExtent extent) {
    LedgerState state = reader.getState();
    LatePosition reportedPosition =
        state
            .getWriters()
            .getDrainedPosition(writer.getWriterId())
            .selectLater(writer.getSentDrainedPosition());
    return state.getPosition().isBefore(reportedPosition)
        && extent.minTimeMillis() < reportedPosition.timeMillis();
  }
}
