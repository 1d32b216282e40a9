package dev.ridethrough.core.gateway.ingest;

import org.jspecify.annotations.Nullable;

/**
 * What the ledger keeps of the answer to a batch.
 *
 * @param validity null if the batch's commit has no {@link AnswerClaim}
 */
public record BatchAnswer(AcceptedRange range, @Nullable RowValidity validity) {
  BatchAnswer mergeAttempt(BatchAnswer attempt) {
    return new BatchAnswer(
        range.mergeAttempt(attempt.range), validity != null ? validity : attempt.validity);
  }
}
