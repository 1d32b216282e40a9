package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.gateway.ingest.LedgerCommand.Commit;
import dev.ridethrough.core.node.Callback;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Builds a stored batch's commit, and decides from the ledger's state how the batch is answered.
 */
final class BatchAnswerer {
  private final LedgerReader reader;
  private final ConditionQueue conditions;

  BatchAnswerer(LedgerReader reader, ConditionQueue conditions) {
    this.reader = reader;
    this.conditions = conditions;
  }

  Commit createCommit(PreparedBatch batch, BlockRanges blocks) {
    BatchRequest request = batch.admission().request();
    return new Commit(
        request.batchId(),
        batch.admission().range(),
        batch.computeStoredPanes(),
        batch.summary(),
        request.producer(),
        reusesSequence(request),
        blocks,
        batch.admission().plan().getVersion(),
        batch.admission().computeRowsEndMillis(),
        batch.computeLateArrival());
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
    ProducerState producer = reader.getState().getProducers().findProducer(headers.id());
    return producer != null
        && headers.sequence() < producer.getRun().getNextSequence()
        && reader.getState().getBatches().findAnswer(request.batchId()) == null;
  }

  /** {@code closedMillis} is the closed time at the point where {@code commit} applied. */
  void answerCommit(
      Admission admission, Commit commit, long closedMillis, Callback<AcceptedRange> callback) {
    AcceptedRange range = commit.computeAcceptedRange(closedMillis);
    Long batchId = commit.batchId();
    if (batchId == null) {
      answerRange(admission, commit, range, callback);
      return;
    }
    if (!admission.isRepeat()
        && range.untilMillis() < reader.getState().getTime().getNeverFutureMillis()) {
      // A gateway that has not applied this commit would store the future rows of a repeat.
      callback.handleFailure(
          new TimeoutException(
              "the clock passed the batch's future records while it was being stored"));
      return;
    }
    // Until the late rows' panes are final, another attempt at the batch could still commit them.
    Supplier<AcceptedRange> answer =
        () -> Objects.requireNonNullElse(reader.getState().getBatches().findAnswer(batchId), range);
    conditions.awaitCondition(
        "the close of the late records' windows",
        () ->
            admission.extent().areLateRowsBefore(answer.get(), reader.getState().getFinalMillis()),
        () -> answerRange(admission, commit, answer.get(), callback),
        callback::handleFailure);
  }

  static TimeoutException createMissedCloseException() {
    return new TimeoutException("a window closed while the batch was being stored");
  }

  /** The ledger ignored an attempt that stored unacknowledged rows, so its answer is not kept. */
  private static void answerRange(
      Admission admission, Commit commit, AcceptedRange range, Callback<AcceptedRange> callback) {
    if (admission.losesLateRows(range)
        || commit.storedBefore(range.fromMillis())
        || commit.range().untilMillis() > range.untilMillis()) {
      callback.handleFailure(createMissedCloseException());
    } else {
      callback.handleSuccess(range);
    }
  }
}
