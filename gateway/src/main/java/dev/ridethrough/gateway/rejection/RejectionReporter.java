package dev.ridethrough.gateway.rejection;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BatchRejections;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.entry.CommandOutcome;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.ledger.CommandSubmitter;
import dev.ridethrough.gateway.ledger.LedgerReader;
import org.jspecify.annotations.Nullable;

/** Submits one gateway's rejections and refusals to the ledger's {@code RejectionTable}. */
public final class RejectionReporter {
  private static final long REFUSAL_REPORT_INTERVAL_MILLIS = 5_000;

  private final Clock clock;
  private final LedgerReader reader;
  private final CommandSubmitter submitter;
  private long nextRefusalReportMillis = Long.MIN_VALUE;

  public RejectionReporter(Clock clock, LedgerReader reader, CommandSubmitter submitter) {
    this.clock = clock;
    this.reader = reader;
    this.submitter = submitter;
  }

  /** Reports {@code refusal} unless it is null or follows another report closely. Returns it. */
  public @Nullable String reportRefusal(@Nullable String refusal) {
    if (refusal != null && clock.getMonotonicMillis() >= nextRefusalReportMillis) {
      nextRefusalReportMillis = clock.getMonotonicMillis() + REFUSAL_REPORT_INTERVAL_MILLIS;
      submitter.submitCommand(new LedgerCommand.ReportRefusal(refusal), _ -> {}, _ -> {});
    }
    return refusal;
  }

  /**
   * Passes {@code range} on to {@code callback} once the ledger counts its rejections. So every
   * definite response is counted, even if the gateway fails.
   */
  public void countRejections(
      PreparedBatch batch, AcceptedRange range, Callback<AcceptedRange> callback) {
    Long batchId = batch.admission().request().batchId();
    BatchRejections rejections = batch.countRejections(range);
    if (rejections == null || reader.getState().getResponses().isCounted(batchId)) {
      callback.handleSuccess(range);
    } else {
      submitter.submitCommand(
          new LedgerCommand.CountRejections(
              batchId, reader.getState().getRejections().getNewestBatchId(), rejections),
          submission -> {
            if (submission.getOutcome() == CommandOutcome.IGNORED) {
              countRejections(batch, range, callback);
            } else {
              callback.handleSuccess(range);
            }
          },
          callback::handleFailure);
    }
  }
}
