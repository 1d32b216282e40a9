package dev.ridethrough.gateway.batch;

import org.jspecify.annotations.Nullable;

/**
 * What the ledger keeps of the answer to a batch.
 *
 * @param validity null if the batch's commit has no {@link ResponseClaim}
 */
public record BatchResponse(AcceptedRange range, @Nullable RowValidity validity) {
  public BatchResponse mergeAttempt(BatchResponse attempt) {
    return new BatchResponse(
        range.mergeAttempt(attempt.range), validity != null ? validity : attempt.validity);
  }
}
