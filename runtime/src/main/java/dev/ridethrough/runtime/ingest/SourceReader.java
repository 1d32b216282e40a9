package dev.ridethrough.runtime.ingest;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.gateway.ingest.Admission;
import dev.ridethrough.core.gateway.ingest.BatchExtent;
import dev.ridethrough.core.gateway.ingest.BatchRequest;
import dev.ridethrough.core.gateway.ingest.IngestReply;
import dev.ridethrough.core.gateway.ingest.PreparedBatch;
import dev.ridethrough.core.gateway.ingest.SourceCheckpoint;
import dev.ridethrough.core.gateway.ingest.SourceProgress;
import dev.ridethrough.core.gateway.ingest.SourceSnapshot;
import dev.ridethrough.core.gateway.ingest.SourceWatermark;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.runtime.ingest.SourceBatch.Message;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ingests a job's Kafka source exactly once. Each cycle reads messages, writes their offset ranges
 * and their batch ID to the ledger as the next checkpoint, and ingests them. A reader that finds an
 * uncommitted batch reads its ranges again. It repeats the batch if the ID is the same, and
 * otherwise replaces it. Of two concurrent readers, only one's checkpoint is accepted.
 */
final class SourceReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceReader.class);
  private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** Without messages, a checkpoint at this interval updates the status and the idle timeouts. */
  private static final long CHECKPOINT_INTERVAL_MILLIS = 1_000;

  /** {@code watermark} is valid for the next cycle if the ledger then has {@code checkpoint}. */
  private record Continuation(SourceCheckpoint checkpoint, SourceWatermark watermark) {}

  private final IngestClient client;
  private final IngestCounters counters;
  private final UUID jobId;
  private final JobPlan plan;
  private final KafkaEndpoint endpoint;
  private final SourceConsumer consumer;
  private @Nullable Continuation continuation;
  private long checkpointClockMillis;
  private long nextWarningNanos = System.nanoTime();

  SourceReader(
      IngestClient client, IngestCounters counters, JobState job, SourceConsumer consumer) {
    this.client = client;
    this.counters = counters;
    this.jobId = job.getId();
    this.plan = job.getPlan();
    this.endpoint = Objects.requireNonNull(plan.source().kafka());
    this.consumer = consumer;
  }

  /** Passes the source's error, or null for none, to {@code errorHandler} if the cycle shows it. */
  void runCycle(Consumer<@Nullable String> errorHandler) {
    SourceProgress progress =
        client.readService(service -> service.findSourceProgress(jobId)).orElse(null);
    Optional<String> refusal =
        client.readService(service -> service.findSourceRefusal(jobId, endpoint));
    if (progress == null || refusal.isPresent()) {
      refusal.ifPresent(
          cause ->
              errorHandler.accept(
                  "reading topic=%s is paused: %s".formatted(endpoint.topic(), cause)));
      LockSupport.parkNanos(PAUSE.toNanos());
      return;
    }
    SourceCheckpoint checkpoint = progress.checkpoint();
    // The ranges of a deleted topic cannot be repeated.
    boolean isSameTopic = checkpoint.topicId().equals(consumer.getTopicId());
    if (isSameTopic && checkpoint.pendingBatchId() != null) {
      finishPendingBatch(checkpoint, checkpoint.pendingBatchId());
      return;
    }
    if (isSameTopic && checkpoint.hasUnidentifiedBatch()) {
      finishUnidentifiedBatch(checkpoint);
      return;
    }
    SourceCheckpoint next = ingestNextBatch(progress, isSameTopic);
    if (consumer.hasReadSucceeded()) {
      errorHandler.accept(next.lastGap());
    }
  }

  /** Returns the checkpoint that follows the read, whether or not the ledger has it. */
  private SourceCheckpoint ingestNextBatch(SourceProgress progress, boolean isSameTopic) {
    SourceCheckpoint previous = progress.checkpoint();
    SourceCheckpoint start = isSameTopic ? previous : SourceCheckpoint.INITIAL;
    SourceWatermark watermark =
        continuation != null && continuation.checkpoint.equals(previous)
            ? continuation.watermark
            : new SourceWatermark(plan.source(), start.snapshot(), progress.clockMillis());
    SourceBatch batch =
        consumer.readAfter(
            start.ranges(),
            progress.isLogNearLimit() ? watermark.listLeadingPartitions() : List.of());
    RowBatch rows = parseMessages(batch);
    watermark.addReads(rows, batch.listReads(), progress);
    long watermarkMillis = plan.getLastWindowEnd(watermark.computeWatermark());
    long version = previous.version() + 1;
    SourceCheckpoint next =
        new SourceCheckpoint(
            version,
            watermarkMillis,
            consumer.getTopicId(),
            Optional.ofNullable(consumer.takeLastGap()).orElse(previous.lastGap()),
            batch.listRanges(),
            batch.computeBatchId(version),
            watermark.completeReads());
    if (isUnchanged(previous, next)
        && Math.abs(progress.clockMillis() - checkpointClockMillis) < CHECKPOINT_INTERVAL_MILLIS) {
      continuation = new Continuation(previous, watermark);
    } else {
      checkpointClockMillis = progress.clockMillis();
      continuation =
          proposeAndIngest(next, batch, rows)
              ? new Continuation(next.completeBatch(), watermark)
              : null;
    }
    return next;
  }

  private static boolean isUnchanged(SourceCheckpoint previous, SourceCheckpoint next) {
    return next.pendingBatchId() == null
        && next.ranges().equals(previous.ranges())
        && next.watermarkMillis() == previous.watermarkMillis()
        && Objects.equals(next.lastGap(), previous.lastGap());
  }

  /** Compaction, retention or truncation may have changed the ranges since they were first read. */
  private void finishPendingBatch(SourceCheckpoint checkpoint, long batchId) {
    SourceBatch batch = consumer.readRanges(checkpoint.ranges());
    RowBatch rows = parseMessages(batch);
    if (Objects.equals(batch.computeBatchId(checkpoint.version()), batchId)) {
      ingestBatch(batchId, batch, rows);
      return;
    }
    long version = checkpoint.version() + 1;
    String gap =
        ("compaction, retention or truncation changed messages of topic=%s before they were stored,"
                + " so messages may be missing; continued with those that remain")
            .formatted(endpoint.topic());
    proposeAndIngest(
        new SourceCheckpoint(
            version,
            checkpoint.watermarkMillis(),
            checkpoint.topicId(),
            Objects.requireNonNullElse(consumer.takeLastGap(), gap),
            batch.listRanges(),
            batch.computeBatchId(version),
            checkpoint.snapshot()),
        batch,
        rows);
  }

  /** Repeats the batch of a format 1 checkpoint under that format's ID, and records its commit. */
  private void finishUnidentifiedBatch(SourceCheckpoint checkpoint) {
    SourceBatch batch = consumer.readRanges(checkpoint.ranges());
    long batchId = Hashing.xxh3_64().hashLongLongToLong(jobId.hashCode(), checkpoint.version());
    ingestBatch(batchId, batch, parseMessages(batch));
    proposeCheckpoint(
        new SourceCheckpoint(
            checkpoint.version() + 1,
            checkpoint.watermarkMillis(),
            checkpoint.topicId(),
            checkpoint.lastGap(),
            checkpoint.ranges(),
            null,
            new SourceSnapshot(0, 0, null, List.of())));
  }

  /** Returns false if the ledger has another reader's checkpoint instead. */
  private boolean proposeAndIngest(SourceCheckpoint next, SourceBatch batch, RowBatch rows) {
    boolean isAccepted = proposeCheckpoint(next);
    if (isAccepted && next.pendingBatchId() != null) {
      ingestBatch(next.pendingBatchId(), batch, rows);
    }
    return isAccepted;
  }

  private boolean proposeCheckpoint(SourceCheckpoint next) {
    SourceProgress updated =
        client.callService((service, callback) -> service.updateSource(jobId, next, callback));
    return updated.checkpoint().equals(next);
  }

  private RowBatch parseMessages(SourceBatch batch) {
    RowBatch rows =
        BatchParser.parseJsonMessages(
            batch.listMessages().stream().map(Message::value).toList(), plan);
    if (!rows.listWarnings().isEmpty() && System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + WARNING_INTERVAL.toNanos();
      rows.listWarnings().forEach(warning -> LOGGER.warn("job={}: {}", plan.name(), warning));
    }
    new DerivedColumnEvaluator(plan).addDerivedColumns(rows);
    return rows;
  }

  private void ingestBatch(long batchId, SourceBatch batch, RowBatch rows) {
    List<Message> messages = batch.listMessages();
    BatchRequest request = new BatchRequest(null, batchId, batchId);
    Admission admission = client.admitBatch(jobId, plan, request, BatchExtent.fromRows(rows));
    IngestReply reply =
        client.commitBatch(
            PreparedBatch.encodeBatch(admission, rows, row -> formatOrigin(messages.get(row))));
    counters.countReply(admission, reply);
  }

  private String formatOrigin(Message message) {
    return "%s-%d@%d".formatted(endpoint.topic(), message.partition(), message.offset());
  }
}
