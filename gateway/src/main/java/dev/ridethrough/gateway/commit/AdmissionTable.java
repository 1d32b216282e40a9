package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.block.LateRange;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.BatchResponse;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.RejectionRateLimit;
import dev.ridethrough.gateway.deduplication.ResponseTable;
import dev.ridethrough.gateway.entry.ConditionQueue;
import dev.ridethrough.gateway.ledger.LedgerReader;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.ledger.LedgerWriter;
import dev.ridethrough.gateway.watermark.WatermarkPolicy;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Admits attempts at batches, and tracks them until their commits are submitted. The gateway admits
 * rows only while the ledger lists it as admitting, so every close waits for these attempts.
 */
public final class AdmissionTable {
  /** After this long without a batch, the gateway stops taking part in closes. */
  private static final long IDLE_TIMEOUT_MILLIS = 5_000;

  /** The producer of an older attempt is being delayed by ingest, so its timeout restarts. */
  private static final long SLOW_ATTEMPT_MILLIS = 1_000;

  /** The longest time for which an attempt holds closes, in case its caller never returns. */
  private static final long ATTEMPT_TIMEOUT_MILLIS = 60_000;

  private static final int MAX_ATTEMPT_COUNT = 8_192;

  /**
   * {@code holdPosition} is at most the last millisecond of the first pane that the attempt stores,
   * or the position of its late rows.
   */
  private record Attempt(BatchRequest request, LatePosition holdPosition, long startMillis) {}

  private final NodeEnvironment environment;
  private final JobState job;
  private final LedgerReader reader;
  private final LedgerWriter writer;
  private final ConditionQueue conditions;
  private final RejectionRateLimit rejectionLimit;
  private final EarlyDrain earlyDrain;
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
  private long nextAttemptId;
  private int waitingCount;

  /** At most the lowest event time of the waiting batches. */
  private long minWaitingTimeMillis = Long.MAX_VALUE;

  private long idleTimeMillis = Long.MIN_VALUE;
  private long requiredSequence = 1;

  public AdmissionTable(
      NodeEnvironment environment,
      JobState job,
      LedgerReader reader,
      LedgerWriter writer,
      ConditionQueue conditions) {
    this.environment = environment;
    this.job = job;
    this.reader = reader;
    this.writer = writer;
    this.conditions = conditions;
    rejectionLimit = new RejectionRateLimit(environment.clock());
    earlyDrain = new EarlyDrain(environment.clock(), reader, writer);
  }

  public void admitBatch(
      JobPlan plan, BatchRequest request, BatchExtent extent, Callback<Admission> callback) {
    if (waitingCount + attempts.size() >= MAX_ATTEMPT_COUNT) {
      callback.handleFailure(
          new IngestRefusedException(
              IngestRefusedException.Reason.OVERLOADED,
              "the gateway has %d requests of this job in flight".formatted(MAX_ATTEMPT_COUNT)));
      return;
    }
    boolean hasRows = extent.minTimeMillis() <= extent.maxTimeMillis();
    if (hasRows) {
      idleTimeMillis = environment.clock().getMonotonicMillis() + IDLE_TIMEOUT_MILLIS;
      if (findResponse(request) == null) {
        earlyDrain.recordBatch(request.producer(), extent);
      }
      minWaitingTimeMillis = Math.min(minWaitingTimeMillis, extent.minTimeMillis());
    }
    waitingCount++;

    long barrierSequence = writer.getNextSequence();
    conditions.awaitCondition(
        "the ledger, before anything was stored",
        () ->
            writer.getAppliedSequence() >= requiredSequence
                && (!hasRows || (isRegistered() && !earlyDrain.blocksBatch(extent)))
                && (!needsBarrier(extent) || writer.getAppliedSequence() >= barrierSequence),
        () -> {
          endWait();
          startAttempt(plan, request, extent, callback);
        },
        cause -> {
          endWait();
          callback.handleFailure(cause);
        });
  }

  private void endWait() {
    if (--waitingCount == 0) {
      minWaitingTimeMillis = Long.MAX_VALUE;
    }
  }

  void removeAttempt(long attemptId) {
    attempts.remove(attemptId);
  }

  /**
   * Admits nothing more until the state machine has reached an entry that is sent after this call.
   */
  public void requireBarrier() {
    requiredSequence = writer.getNextSequence();
  }

  public int getAttemptCount() {
    return attempts.size();
  }

  /** Returns whether a batch is waiting for an entry of this gateway. */
  public boolean hasWaitingBatches() {
    return waitingCount > 0;
  }

  public boolean isAdmitting() {
    return waitingCount > 0
        || !attempts.isEmpty()
        || environment.clock().getMonotonicMillis() < idleTimeMillis;
  }

  /**
   * Returns the window end or position before which no attempt, present or future, stores a row of
   * an pending batch. So a slow gateway holds no close with attempts that have lost to their
   * hedges.
   */
  public LatePosition computeDrainedPosition() {
    LatePosition position = reader.getState().getPosition();
    LatePosition earlyPosition = LatePosition.fromTime(earlyDrain.computeTimeMillis());
    if (position.isBefore(earlyPosition)
        && minWaitingTimeMillis >= earlyPosition.timeMillis()
        && limitByAttempts(earlyPosition).equals(earlyPosition)) {
      return earlyPosition;
    }
    LatePosition drainedPosition = limitByAttempts(position);
    return drainedPosition.timeMillis() >= reader.getState().getClosingMillis()
        ? drainedPosition
        : LatePosition.fromTime(
            reader.getState().getPlan().getLastCloseTime(drainedPosition.timeMillis()));
  }

  private LatePosition limitByAttempts(LatePosition position) {
    LatePosition minPosition = position;
    for (Attempt attempt : attempts.values()) {
      if (attempt.holdPosition.isBefore(minPosition) && findResponse(attempt.request) == null) {
        minPosition = attempt.holdPosition;
      }
    }
    return minPosition;
  }

  public void checkSlowAttempts() {
    long nowMillis = environment.clock().getMonotonicMillis();
    Iterator<Attempt> oldestFirst = attempts.values().iterator();
    while (oldestFirst.hasNext()) {
      Attempt attempt = oldestFirst.next();
      long ageMillis = nowMillis - attempt.startMillis;
      if (ageMillis < SLOW_ATTEMPT_MILLIS) {
        return;
      }
      ProducerHeaders producer = attempt.request.producer();
      if (producer != null) {
        writer.renewProducer(producer.getKey());
      }
      if (ageMillis >= ATTEMPT_TIMEOUT_MILLIS) {
        oldestFirst.remove();
      }
    }
  }

  @Nullable BatchResponse findResponse(BatchRequest request) {
    Long batchId = request.batchId();
    return batchId == null ? null : reader.getState().getResponses().findResponse(batchId);
  }

  /**
   * A row that may be future needs the current clock, and any earlier response. A row before a
   * decided close follows that close, as the response to an earlier request may have implied it.
   */
  private boolean needsBarrier(BatchExtent extent) {
    WatermarkPolicy policy = reader.getPolicy();
    return extent.maxTimeMillis() > reader.getState().getTime().getNeverFutureMillis()
        || (policy.hasUnloggedDecision() && extent.minTimeMillis() < policy.getClosingMillis());
  }

  private boolean isRegistered() {
    return writer.hasSentAdmitting()
        && reader.getState().getWriters().isAdmitting(writer.getWriterId());
  }

  private void startAttempt(
      JobPlan plan, BatchRequest request, BatchExtent extent, Callback<Admission> callback) {
    long futureLimitMillis = reader.getState().getTime().getFutureLimitMillis();
    long fromMillis = reader.getState().getAdmittedFromMillis();
    AcceptedRange range =
        new AcceptedRange(
            extent.minTimeMillis() < fromMillis ? fromMillis : 0,
            extent.maxTimeMillis() > futureLimitMillis ? futureLimitMillis : Long.MAX_VALUE);
    ResponseTable responses = reader.getState().getResponses();
    // The future rows of an earlier attempt may be acceptable by now.
    boolean isPartial =
        request.partialBatchId() != null
            && (extent.isPartiallyAccepted(range)
                || responses.findResponse(request.partialBatchId()) != null);
    Admission admission =
        createAdmission(plan, isPartial ? request.usePartialBatchId() : request, extent, range);
    // Otherwise this attempt lists and counts the first one's rejections, and is refused then.
    if (admission.request().isIdentifiedByBody() && responses.isCounted(admission.batchId())) {
      callback.handleFailure(BatchResponseBuilder.createEqualBodyException());
      return;
    }
    if (!admission.isRepeat()
        && responses.mayConflictWithEvictedBatch(request, extent, plan, admission.late() != null)) {
      callback.handleFailure(
          new IngestRefusedException(
              IngestRefusedException.Reason.RESPONSE_UNAVAILABLE,
              "a batch with this Producer-Id and Producer-Sequence, and with records as old as"
                  + " these, was committed over 10 minutes ago, and its response is no longer"
                  + " stored. If this is that batch, its first response stands. Otherwise send it"
                  + " with an unused Producer-Id or Producer-Sequence"));
      return;
    }
    attempts.put(
        admission.attemptId(),
        new Attempt(
            admission.request(),
            computeHoldPosition(admission, futureLimitMillis),
            environment.clock().getMonotonicMillis()));
    callback.handleSuccess(admission);
  }

  /** {@code newRange} applies unless the batch has been committed before. */
  private Admission createAdmission(
      JobPlan plan, BatchRequest request, BatchExtent extent, AcceptedRange newRange) {
    Long batchId = request.batchId();
    BatchResponse response = findResponse(request);
    return new Admission(
        job.getId(),
        plan,
        nextAttemptId++,
        request,
        batchId != null ? batchId : environment.random().nextLong(),
        extent,
        response == null ? newRange : response.range(),
        response == null ? findLateRange(extent, newRange) : null,
        response,
        response == null ? null : findFirstPlan(plan, response),
        response == null
            ? mayRepeatRejections(plan, request, extent, newRange)
            : response.isUnconfirmed(),
        // A Kafka producer gets no response, so the list is the only record of its rejections.
        request.sourceAdvance() == null ? rejectionLimit : null);
  }

  /** Returns whether a batch without a response may have had its rejections counted before. */
  private boolean mayRepeatRejections(
      JobPlan plan, BatchRequest request, BatchExtent extent, AcceptedRange range) {
    ResponseTable responses = reader.getState().getResponses();
    return extent.minTimeMillis() > extent.maxTimeMillis()
        ? responses.mayRepeatSequence(request)
        : range.fromMillis() > 0 && responses.mayBeRepeat(request, extent, plan);
  }

  /** Returns null if {@code plan} parses like the plan of {@code response}. */
  private @Nullable JobPlan findFirstPlan(JobPlan plan, BatchResponse response) {
    JobPlan firstPlan = reader.getState().getPlanState().selectParserPlan(response.planVersion());
    return response.planVersion() <= plan.getVersion()
            && plan.getVersion() <= firstPlan.getVersion()
        ? null
        : firstPlan;
  }

  /** Returns null unless {@code range} has a row of a closing or closed pane. */
  private @Nullable LateRange findLateRange(BatchExtent extent, AcceptedRange range) {
    LedgerState state = reader.getState();
    long firstMillis = Math.max(range.fromMillis(), extent.minTimeMillis());
    long closingMillis = state.getClosingMillis();
    return firstMillis <= extent.maxTimeMillis() && firstMillis < closingMillis
        ? new LateRange(
            state.getAdmittedFromMillis(),
            state.getPlan().createUnsplitPaneLayout().getPaneEnd(closingMillis - 1),
            closingMillis,
            state.getPosition())
        : null;
  }

  private LatePosition computeHoldPosition(Admission admission, long futureLimitMillis) {
    long firstMillis = Math.max(admission.range().fromMillis(), admission.extent().minTimeMillis());
    if (admission.isRepeat() || firstMillis > admission.extent().maxTimeMillis()) {
      return LatePosition.MAX;
    }
    if (admission.late() != null) {
      return admission.late().position();
    }
    // Rows of an open pane hold its close, but none of the positions in it.
    PaneLayout panes = reader.getState().getPlan().createPaneLayout();
    return new LatePosition(
        panes.getPaneEnd(Math.min(firstMillis, futureLimitMillis)) - 1, Integer.MAX_VALUE);
  }
}
