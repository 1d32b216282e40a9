package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.ledger.LateInputTable;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.watermark.JobWatermark;
import java.util.List;

/**
 * Distinguishes a source that holds windows because it has a backlog from one that is idle. The
 * windows of the first are expected to get rows, and those of the second to stay empty.
 */
final class OpenInputTracker {
  /** A source has a backlog if its watermark and all rows are this old when it makes progress. */
  private static final long MIN_BACKLOG_MILLIS = 10_000;

  private long watermarkMillis;
  private long leadingMillis;
  private boolean hasBacklog;

  /** Must be called a few times a second while the job is live. */
  OpenInput observeState(LedgerState state, JobWatermark watermark) {
    if (!watermark.isLive()) {
      return OpenInput.NONE;
    }
    long ledgerTimeMillis = state.getTime().getAppendTimeMillis();
    TimeRanges panes = state.getClosedInput().onTimePanes();
    long previousMillis = watermarkMillis;
    watermarkMillis = watermark.computeWatermark(ledgerTimeMillis);
    // One record moves no watermark, but shows that its producer has resumed.
    boolean hasLaterRecord = watermark.getHolderLeadingMillis() > leadingMillis;
    leadingMillis = watermark.getHolderLeadingMillis();
    if (previousMillis > 0 && (watermarkMillis != previousMillis || hasLaterRecord)) {
      long recentMillis = ledgerTimeMillis - MIN_BACKLOG_MILLIS;
      hasBacklog =
          watermarkMillis >= previousMillis
              && watermarkMillis + state.getPlan().source().watermarkDelayMillis() < recentMillis
              && !panes.containsAny(TimeRanges.of(recentMillis, ledgerTimeMillis));
    }
    return new OpenInput(
        hasBacklog ? panes.addRanges(TimeRanges.of(watermarkMillis, ledgerTimeMillis)) : panes,
        ledgerTimeMillis,
        watermark.findHolderName(ledgerTimeMillis),
        state.findLateInput() instanceof LateInputTable lateInput
            ? lateInput.listArrivals()
            : List.of());
  }
}
