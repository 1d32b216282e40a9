package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.RowSlice;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import dev.ridethrough.runtime.kafka.MessageCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The rows of a Kafka source that one commit stores, in the order of partition and offset. */
final class SourceBatch {
  /** The rows of the first messages of {@code records}. */
  record Part(int partitionIndex, CommittedRecords records, RowSlice rows) {}

  private final JobPlan plan;
  private final String topicId;
  private final Map<String, Long> schemaFingerprints;
  private final @Nullable Long batchId;
  private final long version = ThreadLocalRandom.current().nextLong();
  private final List<SourceAdvance.Step> steps = new ArrayList<>();
  private final NavigableMap<Integer, Part> partsByFirstRow = new TreeMap<>();
  private @Nullable String gap;
  private int rowCount;

  /** The row of the message at which {@link #seekMessage} has left its cursor. */
  private int cursorRow = Integer.MAX_VALUE;

  /** {@code batchId} is null, except to repeat a batch of format version 1. */
  SourceBatch(
      JobPlan plan, String topicId, Map<String, Long> schemaFingerprints, @Nullable Long batchId) {
    this.plan = plan;
    this.topicId = topicId;
    this.schemaFingerprints = schemaFingerprints;
    this.batchId = batchId;
  }

  long getVersion() {
    return version;
  }

  void addPartition(SourceAdvance.Step step, List<Part> parts, @Nullable String partitionGap) {
    steps.add(step);
    gap = partitionGap == null ? gap : partitionGap;
    for (Part part : parts) {
      partsByFirstRow.put(rowCount, part);
      rowCount += part.rows.getRowCount();
    }
  }

  /** Returns false if the ledger has ignored the batch, whose messages must then be read again. */
  boolean commitRows(UUID jobId, IngestClient client, IngestCounters counters) {
    String topic = Objects.requireNonNull(plan.source().kafka()).topic();
    // Only a rejected row needs its offset and its text, so they are decoded again on demand.
    try (MessageCursor cursor = new MessageCursor()) {
      RowBatch rows =
          RowSlice.concatenateSlices(
              plan,
              partsByFirstRow.values().stream().map(Part::rows).toList(),
              row -> formatValue(cursor, row));
      BatchRequest request =
          new BatchRequest(
              null,
              version,
              batchId,
              new SourceAdvance(topicId, gap, steps, schemaFingerprints, 0));
      Admission admission = client.admitBatch(jobId, plan, request, BatchExtent.fromRows(rows));
      IntFunction<String> origins =
          row -> "%s-%d@%d".formatted(topic, seekMessage(cursor, row), cursor.getOffset());
      IngestReply reply = client.commitBatch(PreparedBatch.encodeBatch(admission, rows, origins));
      counters.countReply(admission, reply);
      return true;
    } catch (SourceAdvance.ConflictException _) {
      return false;
    }
  }

  private String formatValue(MessageCursor cursor, int row) {
    seekMessage(cursor, row);
    return SourceDecoder.formatValue(
        cursor, Objects.requireNonNull(plan.source().kafka()).schemaRegistry() != null);
  }

  /** Moves {@code cursor} to the message of {@code row}, and returns its partition's index. */
  private int seekMessage(MessageCursor cursor, int row) {
    Map.Entry<Integer, Part> entry = Objects.requireNonNull(partsByFirstRow.floorEntry(row));
    if (cursorRow > row || cursorRow < entry.getKey()) {
      cursor.openRecords(entry.getValue().records);
      cursorRow = entry.getKey() - 1;
    }
    for (; cursorRow < row; cursorRow++) {
      cursor.advanceMessage();
    }
    return entry.getValue().partitionIndex;
  }
}
