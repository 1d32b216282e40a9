package dev.ridethrough.simulation.client;

import static dev.ridethrough.simulation.check.ViolationException.checkPromise;

import dev.ridethrough.core.block.AddedColumnReader;
import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.simulation.check.CountedRows;
import dev.ridethrough.simulation.check.RunReport.Counter;
import dev.ridethrough.simulation.workload.Draws;
import dev.ridethrough.simulation.workload.Row;
import dev.ridethrough.simulation.workload.RowGenerator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends batches, several at a time, and checks each reply. A named producer retries until it has a
 * definite reply, sometimes discards a reply, and sometimes restarts at sequence 0. An anonymous
 * one sometimes repeats a batch that was accepted in part.
 */
final class SimulatedProducer {
  private static final int MAX_PENDING_BATCH_COUNT = 6;
  private static final double LOST_REPLY_PROBABILITY = 0.08;
  private static final double RESTART_PROBABILITY = 0.01;

  /** One batch and what its attempts have returned. */
  private static final class Batch {
    private final List<Row> rows;
    private final long sequence;
    private final long watermarkMillis;
    private @Nullable BitSet rejectedIndexes;

    Batch(List<Row> rows, long sequence, long watermarkMillis) {
      this.rows = rows;
      this.sequence = sequence;
      this.watermarkMillis = watermarkMillis;
    }
  }

  private final ClientContext context;
  private final RandomGenerator random;
  private final UUID jobId;
  private final JobPlan plan;

  private final RowGenerator generator;
  private final CountedRows countedRows;
  private final @Nullable String producerId;
  private final boolean statesWatermark;
  private final long maxIntervalMillis;
  private final List<Batch> pendingBatches = new ArrayList<>();
  private long nextSequence;
  private boolean stopped;

  SimulatedProducer(
      ClientContext context, UUID jobId, JobPlan plan, RowGenerator generator, CountedRows rows) {
    this.context = context;
    this.random = context.scheduler.getRandom().split();
    this.jobId = jobId;
    this.plan = plan;

    this.generator = generator;
    this.countedRows = rows;
    producerId = random.nextInt(5) == 0 ? null : "producer-" + random.nextInt();
    statesWatermark = random.nextBoolean();
    maxIntervalMillis = Draws.drawElement(random, 300, 700, 700, 4_000);
    context.scheduleWithin(maxIntervalMillis, this::sendNextBatch);
  }

  /** Stops creating batches; pending ones are still retried. */
  void stopProducing() {
    stopped = true;
  }

  boolean hasPendingBatches() {
    return !pendingBatches.isEmpty();
  }

  private void sendNextBatch() {
    if (stopped) {
      return;
    }
    if (pendingBatches.size() < MAX_PENDING_BATCH_COUNT) {
      if (random.nextDouble() < RESTART_PROBABILITY) {
        restartProducer();
      }
      Batch batch =
          new Batch(generator.drawBatch(), nextSequence++, generator.getWatermarkMillis());
      countedRows.addSentRows(batch.rows);
      pendingBatches.add(batch);
      sendAttempt(batch);
    }
    context.scheduleWithin(maxIntervalMillis, this::sendNextBatch);
  }

  private void restartProducer() {
    nextSequence = 0;
    String id = producerId;
    if (id != null && random.nextBoolean()) {
      context
          .openConnection()
          .<IngestStatus>sendRequest(
              (gateway, callback) ->
                  gateway.getIngestService().deleteProducer(jobId, new ProducerKey(id), callback),
              Callback.ignoreOutcome());
    }
  }

  private void sendAttempt(Batch batch) {
    Long watermarkMillis = statesWatermark ? pendingBatches.getFirst().watermarkMillis : null;
    ProducerHeaders headers =
        producerId == null
            ? null
            : new ProducerHeaders(producerId, batch.sequence, watermarkMillis);
    BatchRequest request =
        new BatchRequest(headers, batch.rows.getFirst().rowId()).deduplicatePartialAcceptance();
    context
        .openConnection()
        .<IngestReply>sendRequest(
            (gateway, callback) -> ingestRows(gateway, request, batch.rows, callback),
            Callback.of(reply -> handleReply(batch, reply), cause -> handleFailure(batch, cause)));
  }

  private void ingestRows(
      GatewayNode gateway, BatchRequest request, List<Row> rows, Callback<IngestReply> callback) {

    IngestService service = gateway.getIngestService();
    service.resolveJob(
        plan.name(),
        Callback.of(
            job -> {
              // The late requests of a deleted job must not add unknown rows to its namesake.
              UUID targetId = context.isCancelled() ? jobId : job.getId();
              JobState target = gateway.getMember().getControlClient().getState().findJob(targetId);
              service.ingestBatch(
                  targetId,
                  request,
                  parseRows((target == null ? job : target).getPlan(), rows),
                  firstPlan -> parseRows(firstPlan, rows),
                  callback);
            },
            callback::handleFailure));
  }

  private static RowBatch parseRows(JobPlan plan, List<Row> rows) {
    RowBatch batch = AddedColumnReader.readRows(plan, each -> parseColumns(each, rows));
    new DerivedColumnEvaluator(plan).addDerivedColumns(batch);
    return batch;
  }

  /** One row in 41 has a malformed value in the column that an update may add. */
  private static RowBatch parseColumns(JobPlan plan, List<Row> rows) {
    RowBatch batch = RowBatch.fromRows(plan, rows.stream().map(Row::listValues).toList());
    for (int index = 0; index < rows.size(); index++) {
      if (batch.getColumnCount() > plan.getSubmittedColumnCount()
          && rows.get(index).rowId() % 41 == 0) {
        batch.rejectRow(index, "extra is malformed");
      }
    }
    return batch;
  }

  private void handleReply(Batch batch, IngestReply reply) {
    BitSet rejectedIndexes = new BitSet();
    reply.rejections().stream().map(Rejection::index).forEach(rejectedIndexes::set);
    checkPromise(
        reply.acceptedCount() + rejectedIndexes.cardinality() == batch.rows.size(),
        "P1: %s does not account for %d rows",
        reply,
        batch.rows.size());
    checkPromise(
        producerId != null || batch.rejectedIndexes == null,
        "P1: an equal body of %s was acknowledged again, although it counts once",
        batch.rows);
    checkPromise(
        batch.rejectedIndexes == null || batch.rejectedIndexes.equals(rejectedIndexes),
        "P1: the retry of %s rejected %s, and the first reply rejected %s",
        batch.rows,
        reply.rejections(),
        batch.rejectedIndexes);
    batch.rejectedIndexes = rejectedIndexes;
    context.report.traceEvent(
        () -> "batch row_id=%d: %s".formatted(batch.rows.getFirst().rowId(), reply));
    for (int index = 0; index < batch.rows.size(); index++) {
      if (!rejectedIndexes.get(index)) {
        countedRows.checkAcknowledged(batch.rows.get(index));
      } else {
        countedRows.checkRejected(batch.rows.get(index));
      }
    }
    boolean isPartial = reply.acceptedCount() > 0 && !rejectedIndexes.isEmpty();
    if ((producerId != null || isPartial) && random.nextDouble() < LOST_REPLY_PROBABILITY) {
      context.scheduleWithin(5_000, () -> sendAttempt(batch));
    } else {
      pendingBatches.remove(batch);
      context.report.addCount(Counter.ACKNOWLEDGED_ROW, reply.acceptedCount());
      context.report.addCount(Counter.REJECTED_ROW, rejectedIndexes.cardinality());
    }
  }

  private void handleFailure(Batch batch, Exception cause) {
    context.report.traceEvent(
        () -> "batch row_id=%d: %s".formatted(batch.rows.getFirst().rowId(), cause));
    if (cause instanceof IngestRefusedException refusal) {
      checkPromise(
          context.isCancelled()
              || refusal.getReason() != IngestRefusedException.Reason.JOB_NOT_FOUND,
          "P1: an existing job is reported as missing: %s",
          cause);
      if (refusal.getReason() == IngestRefusedException.Reason.JOB_UPDATED) {
        context.report.addCount(Counter.OUTDATED_BATCH, 1);
        if (producerId == null && batch.rejectedIndexes == null) {
          batch.rows.forEach(countedRows::checkRejected);
        }
      }
    } else {
      context.report.addCount(Counter.UNKNOWN_REPLY, 1);
    }
    if (producerId == null) {
      pendingBatches.remove(batch);
    } else {
      context.scheduleRetry(() -> sendAttempt(batch));
    }
  }
}
