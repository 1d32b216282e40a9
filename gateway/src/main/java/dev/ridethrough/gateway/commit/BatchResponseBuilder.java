package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.BatchResponse;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ResponseClaim;
import dev.ridethrough.gateway.entry.ConditionQueue;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import dev.ridethrough.gateway.ledger.LedgerReader;
import dev.ridethrough.gateway.watermark.ProducerState;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds a stored batch's commit, and decides from the ledger's state the batch's response. */
final class BatchResponseBuilder {
  private final LedgerReader reader;
  private final ConditionQueue conditions;

  BatchResponseBuilder(LedgerReader reader, ConditionQueue conditions) {
    this.reader = reader;
    this.conditions = conditions;
  }

  /**
   * The commit of an attempt that is known to be superseded repeats the response, without blocks.
   */
  Commit createCommit(PreparedBatch batch, BlockRanges blocks) {
    BatchRequest request = batch.admission().request();
    BatchResponse response = findResponse(request.batchId());
    boolean isSuperseded = response != null && batch.isSupersededBy(response);

    // A repeat stores no row, so no update can outdate it.
    boolean isRepeat =
        response != null
            && request.sourceAdvance() == null
            && (isSuperseded || batch.admission().isRepeat());
    return new Commit(
        request.batchId(),
        isSuperseded ? Objects.requireNonNull(response).range() : batch.admission().range(),
        isSuperseded ? TimeRanges.EMPTY : batch.computeStoredPanes(),
        isSuperseded ? null : batch.summary(),
        request.producer(),
        reusesSequence(request),
        isSuperseded ? new BlockRanges() : blocks,
        isRepeat
            ? Objects.requireNonNull(response).planVersion()
            : batch.admission().plan().getVersion(),
        isRepeat ? 0 : batch.admission().computeRowsEndMillis(),
        isSuperseded ? null : batch.computeLateArrival(),
        request.batchId() == null || request.sourceAdvance() != null
            ? null
            : createClaim(batch, response));
  }

  private ResponseClaim createClaim(PreparedBatch batch, @Nullable BatchResponse response) {
    long medianMillis = batch.admission().extent().medianTimeMillis();
    return response == null
        ? new ResponseClaim(
            batch.validity(),
            reader.getState().getFirstCommits().getAddedCount(),
            medianMillis,
            batch.admission().isUnconfirmed())
        : new ResponseClaim(
            Objects.requireNonNullElse(response.validity(), batch.validity()),
            null,
            medianMillis,
            response.isUnconfirmed());
  }

  private @Nullable BatchResponse findResponse(@Nullable Long batchId) {
    return batchId == null ? null : reader.getState().getResponses().findResponse(batchId);
  }

  /**
   * The state machine cannot decide this, because gateways retain different parts of the batch
   * table.
   */
  private boolean reusesSequence(BatchRequest request) {
    ProducerHeaders headers = request.producer();
    if (headers == null || headers.sequence() == null || request.batchId() == null) {
      return false;
    }
    ProducerState producer = reader.getPolicy().getProducers().findProducer(headers.getKey());
    return producer != null
        && headers.sequence() < producer.getRun().getNextSequence()
        && findResponse(request.batchId()) == null;
  }

  /** {@code closedMillis} is the closed time at the point where {@code commit} applied. */
  void completeCommit(
      PreparedBatch batch, Commit commit, long closedMillis, Callback<AcceptedRange> callback) {
    Admission admission = batch.admission();
    AcceptedRange range = commit.computeAcceptedRange(closedMillis);
    Long batchId = commit.batchId();
    if (batchId == null) {
      reportRange(
          batch,
          commit,
          new BatchResponse(range, null, commit.planVersion(), false, false),
          callback);
      return;
    }
    BatchResponse committedResponse = findResponse(batchId);
    if (committedResponse == null) {
      callback.handleFailure(
          new TimeoutException(
              "the ledger received the batch's commit too late to compare it with other attempts"));
      return;
    }
    if (!admission.isRepeat()
        && range.untilMillis() < reader.getState().getTime().getNeverFutureMillis()) {
      // Other gateways admit those rows by now without looking for an earlier response.
      callback.handleFailure(
          new TimeoutException(
              "the clock passed the batch's future records while it was being stored"));
      return;
    }
    // Until the late rows' panes are final, another attempt at the batch could still commit them.
    Supplier<BatchResponse> response =
        () -> Objects.requireNonNullElse(findResponse(batchId), committedResponse);
    conditions.awaitCondition(
        "the close of the late records' windows",
        () ->
            admission
                .extent()
                .areLateRowsBefore(response.get().range(), reader.getState().getFinalMillis()),
        () -> reportRange(batch, commit, response.get(), callback),
        callback::handleFailure);
  }

  static IngestRefusedException createEqualBodyException() {
    return new IngestRefusedException(
        IngestRefusedException.Reason.RESPONSE_UNAVAILABLE,
        "a request with an equal body and no Producer-Sequence was already accepted in part, so"
            + " nothing of this one was stored. If this is a retry, the first response stands. If"
            + " equal bodies are separate batches, add ?rejection_status=200 to the URL, or send"
            + " Producer-Id and Producer-Sequence");
  }

  static TimeoutException createMissedCloseException() {
    return new TimeoutException("a window closed while the batch was being stored");
  }

  /** The ledger ignored an attempt that stored unacknowledged rows, so its response is not kept. */
  private static void reportRange(
      PreparedBatch batch,
      Commit commit,
      BatchResponse response,
      Callback<AcceptedRange> callback) {
    AcceptedRange range = response.range();
    if (batch.admission().losesLateRows(range) || commit.storedBefore(range.fromMillis())) {
      callback.handleFailure(createMissedCloseException());
    } else if (!batch.canBuildReply(response)) {
      callback.handleFailure(
          new IllegalStateException("a concurrent attempt at the batch rejected other records"));
    } else {
      callback.handleSuccess(range);
    }
  }
}
