package dev.ridethrough.runtime.ingest;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.gateway.ingest.Admission;
import dev.ridethrough.core.gateway.ingest.BatchExtent;
import dev.ridethrough.core.gateway.ingest.BatchRequest;
import dev.ridethrough.core.gateway.ingest.EventTimeSummary;
import dev.ridethrough.core.gateway.ingest.IngestReply;
import dev.ridethrough.core.gateway.ingest.PreparedBatch;
import dev.ridethrough.core.gateway.ingest.SourceCheckpoint;
import dev.ridethrough.core.gateway.ingest.SourceCheckpoint.OffsetRange;
import dev.ridethrough.core.gateway.ingest.SourceProgress;
import dev.ridethrough.core.gateway.ingest.SourceWatermark;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.formats.BatchParser;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Ingests a job's Kafka source exactly once. Each cycle reads messages, fixes their offset ranges
 * in the ledger as the next checkpoint, and ingests them under a batch ID that is derived from the
 * checkpoint. A reader that takes over repeats the checkpoint's batch, which is deduplicated like
 * any retry. Of two concurrent readers, only one's checkpoint is accepted.
 */
final class SourceReader {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final byte[] EMPTY_MESSAGE = new byte[0];

  /** {@code summaries} has an entry for each partition with valid messages. */
  private record ParsedBatch(
      List<ConsumerRecord<byte[], byte[]>> messages,
      RowBatch rows,
      Map<Integer, EventTimeSummary> summaries) {}

  private final IngestClient client;
  private final IngestCounters counters;
  private final UUID jobId;
  private final JobPlan plan;
  private final KafkaEndpoint endpoint;
  private final SourceConsumer consumer;
  private final SourceWatermark watermark;
  private final String topicId;

  /** The version of the last checkpoint whose batch this reader has seen answered. */
  private long answeredVersion;

  private @Nullable String lastGap;

  SourceReader(
      IngestClient client, IngestCounters counters, JobState job, SourceConsumer consumer) {
    this.client = client;
    this.counters = counters;
    this.jobId = job.getId();
    this.plan = job.getPlan();
    this.endpoint = Objects.requireNonNull(plan.source().kafka());
    this.consumer = consumer;
    this.watermark = new SourceWatermark(plan.source());
    this.topicId = consumer.fetchTopicId();
  }

  /** Describes the last loss of messages, also if an earlier reader met it. */
  @Nullable String findLastGap() {
    return lastGap;
  }

  void runCycle() {
    Optional<SourceProgress> found =
        client.readService(
            service ->
                service
                    .findSourceProgress(jobId)
                    .filter(_ -> service.findSourceRefusal(jobId, endpoint).isEmpty()));
    if (found.isEmpty()) {
      LockSupport.parkNanos(PAUSE.toNanos());
      return;
    }
    SourceProgress progress = found.get();
    SourceCheckpoint checkpoint = progress.checkpoint();
    lastGap = checkpoint.lastGap();
    watermark.addPartitions(consumer.updatePartitions(), progress.clockMillis());
    // The ranges of a deleted topic cannot be repeated.
    if (checkpoint.version() == answeredVersion || !checkpoint.topicId().equals(topicId)) {
      ingestNextBatch(progress);
    } else {
      ParsedBatch batch = parseMessages(consumer.readRanges(checkpoint.ranges()), progress);
      requireSameTopic();
      ingestBatch(checkpoint, batch, progress.clockMillis());
    }
  }

  private void ingestNextBatch(SourceProgress progress) {
    SourceCheckpoint previous = progress.checkpoint();
    List<OffsetRange> previousRanges =
        previous.topicId().equals(topicId) ? previous.ranges() : List.of();
    List<Long> endOffsets = consumer.fetchEndOffsets();
    SourceConsumer.Messages messages =
        consumer.readAfter(previousRanges, partition -> watermark.shouldPause(partition, progress));
    ParsedBatch batch = parseMessages(messages, progress);
    for (int partition = 0; partition < endOffsets.size(); partition++) {
      if (!batch.summaries.containsKey(partition)
          && messages.ranges().get(partition).endOffset() >= endOffsets.get(partition)) {
        watermark.markCaughtUp(partition, progress.clockMillis());
      }
    }
    SourceCheckpoint next =
        new SourceCheckpoint(
            previous.version() + 1,
            plan.getLastWindowEnd(watermark.computeWatermark(progress.isLive())),
            topicId,
            Optional.ofNullable(consumer.findLastGap()).orElse(previous.lastGap()),
            messages.ranges());
    requireSameTopic();
    if (next.ranges().equals(previousRanges)
        && next.watermarkMillis() == previous.watermarkMillis()) {
      return;
    }
    SourceProgress updated =
        client.callService((service, callback) -> service.updateSource(jobId, next, callback));
    if (updated.checkpoint().equals(next)) {
      ingestBatch(next, batch, updated.clockMillis());
    }
  }

  /** Follows each read, which may already have applied this topic's offsets to its successor. */
  private void requireSameTopic() {
    if (!consumer.fetchTopicId().equals(topicId)) {
      throw new IllegalStateException("the topic was created again, and is read from its start");
    }
  }

  private ParsedBatch parseMessages(SourceConsumer.Messages messages, SourceProgress progress) {
    List<ConsumerRecord<byte[], byte[]>> records =
        messages.records().stream().flatMap(List::stream).toList();
    RowBatch rows =
        BatchParser.parseJsonMessages(
            records.stream()
                .map(record -> Objects.requireNonNullElse(record.value(), EMPTY_MESSAGE))
                .toList(),
            plan);
    new DerivedColumnEvaluator(plan).addDerivedColumns(rows);
    long untilMillis = progress.clockMillis() + EventTimeSummary.CLOCK_TOLERANCE_MILLIS;
    Map<Integer, EventTimeSummary> summaries = new TreeMap<>();
    int fromRow = 0;
    for (int partition = 0; partition < messages.records().size(); partition++) {
      int toRow = fromRow + messages.records().get(partition).size();
      long fingerprint = messages.ranges().get(partition).endOffset();
      EventTimeSummary summary =
          EventTimeSummary.fromRows(rows, fromRow, toRow, untilMillis, fingerprint);
      if (summary != null) {
        summaries.put(partition, summary);
        watermark.markActive(partition, progress);
      }
      fromRow = toRow;
    }
    return new ParsedBatch(records, rows, summaries);
  }

  private void ingestBatch(SourceCheckpoint checkpoint, ParsedBatch batch, long clockMillis) {
    if (!batch.messages.isEmpty()) {
      long batchId = Hashing.xxh3_64().hashLongLongToLong(jobId.hashCode(), checkpoint.version());
      BatchRequest request = new BatchRequest(null, batchId, batchId);
      Admission admission = client.admitBatch(jobId, request, BatchExtent.fromRows(batch.rows));
      IngestReply reply =
          client.commitBatch(
              PreparedBatch.encodeBatch(
                  admission, batch.rows, row -> formatOrigin(batch.messages.get(row))));
      counters.countReply(admission, reply);
    }
    batch.summaries.forEach(
        (partition, summary) -> watermark.addAnsweredMessages(partition, summary, clockMillis));
    answeredVersion = checkpoint.version();
  }

  private static String formatOrigin(ConsumerRecord<byte[], byte[]> message) {
    return "%s-%d@%d".formatted(message.topic(), message.partition(), message.offset());
  }
}
