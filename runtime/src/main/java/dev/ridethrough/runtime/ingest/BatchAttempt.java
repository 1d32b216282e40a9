package dev.ridethrough.runtime.ingest;

import static java.util.Objects.requireNonNull;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.PredictedBatch;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.runtime.http.ProblemException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes one request's body through its parse, admission and commit. Confined to the request's
 * thread, and to the event loop while that thread waits for it.
 */
final class BatchAttempt {
  /** The admission, and the reply to its commit. */
  record Outcome(Admission admission, IngestReply reply) {}

  /** {@code reply} is null if the batch still has to be encoded and committed. */
  private record Admitted(Admission admission, @Nullable Supplier<IngestReply> reply) {}

  private record ParsedBody(BodyParser parser, JobPlan plan, RowBatch rows) {}

  private final IngestClient client;
  private final UUID jobId;
  private final BatchRequest request;
  private final RequestBody body;
  private final MemoryBudget.Reservation rowMemory;

  /** Null before the parse, and once only the log records await the commit. */
  private @Nullable ParsedBody parsed;

  private boolean hasRetryHold;

  BatchAttempt(
      IngestClient client,
      UUID jobId,
      BatchRequest request,
      RequestBody body,
      MemoryBudget.Reservation rowMemory) {
    this.client = client;
    this.jobId = jobId;
    this.request = request;
    this.body = body;
    this.rowMemory = rowMemory;
  }

  /** Returns the warnings about the input. */
  List<String> parseBody(String contentType, JobPlan plan) {
    BodyParser parser = new BodyParser(contentType, body.getBytes(), rowMemory);
    try {
      parsed = new ParsedBody(parser, plan, parser.parseRows(plan));
    } catch (ProblemException problem) {
      // An update can make a body malformed that an earlier version has committed.
      if (plan.getVersion() == 0
          || problem.getStatus().equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
        throw problem;
      }
      JobPlan firstPlan = client.readFirstPlan(jobId, request).orElseThrow(() -> problem);
      parsed = new ParsedBody(parser, firstPlan, parser.parseRows(firstPlan));
    }
    return parsed.rows.listWarnings();
  }

  /**
   * Repeats the capacity check of an anonymous batch that the job has refused before its parse.
   * Throws a problem with status 429 if it fails, once the batch's windows are held.
   */
  void recheckCapacity(ArrivalOrder.Turn turn) {
    BatchExtent extent = BatchExtent.fromRows(getParsed().rows);
    turn.awaitStart();
    hasRetryHold = true;
    client.<Boolean>callService(
        (service, callback) -> {
          if (service.refuseIfFull(jobId, request, extent, callback)) {
            // The hold precedes the commits of later requests in this gateway's ledger entries.
            turn.endTurn();
          } else {
            callback.handleSuccess(true);
          }
        });
    hasRetryHold = false;
  }

  /** Returns whether {@link #recheckCapacity} has failed. */
  boolean hasRetryHold() {
    return hasRetryHold;
  }

  /** With {@code predictsAdmission}, it first tries a {@link PredictedBatch}. */
  Outcome storeRows(ArrivalOrder.Turn turn, boolean predictsAdmission) {
    JobPlan plan = getParsed().plan;
    BatchExtent extent = BatchExtent.fromRows(getParsed().rows);
    PredictedBatch predicted =
        predictsAdmission
            ? PredictedBatch.encodeRows(jobId, plan, request, extent, getParsed().rows)
            : null;
    turn.awaitStart();
    Admitted admitted =
        client.callService(
            (service, callback) -> {
              for (long requestId : turn.overtakeEarlierTurns()) {
                service
                    .findRetryHolds(jobId)
                    .ifPresent(holds -> holds.holdOvertakenRequest(requestId));
              }
              service.admitBatch(
                  jobId,
                  plan,
                  request,
                  extent,
                  Callback.of(
                      admission -> commitIfPredicted(service, admission, predicted, callback),
                      callback::handleFailure));
            });
    turn.endTurn();
    Admission admission = admitted.admission;
    return new Outcome(
        admission,
        admitted.reply != null ? admitted.reply.get() : client.commitBatch(encodeRows(admission)));
  }

  private void commitIfPredicted(
      IngestService service,
      Admission admission,
      @Nullable PredictedBatch predicted,
      Callback<Admitted> callback) {
    PreparedBatch batch = predicted == null ? null : predicted.applyAdmission(admission);
    if (batch == null) {
      callback.handleSuccess(new Admitted(admission, null));
      return;
    }
    releaseInput(batch);
    service.commitBatch(
        batch,
        Callback.of(
            reply -> callback.handleSuccess(new Admitted(admission, reply)),
            callback::handleFailure));
  }

  private PreparedBatch encodeRows(Admission admission) {
    PreparedBatch batch =
        PreparedBatch.encodeRequest(admission, getParsed().rows, getParsed().parser::parseRows);
    if (batch.rows() instanceof RowBatch keptRows) {
      // A commit that has timed out may outlive the body.
      keptRows.copyViews();
    } else {
      releaseInput(batch);
    }
    return batch;
  }

  private void releaseInput(PreparedBatch batch) {
    parsed = null;
    body.close();
    rowMemory.shrinkReservation(BatchMemoryEstimator.estimateEncodedBytes(batch));
  }

  private ParsedBody getParsed() {
    return requireNonNull(parsed);
  }
}
