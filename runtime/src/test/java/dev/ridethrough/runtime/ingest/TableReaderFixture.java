package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.PlainBlocks;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.table.TableRecord;
import dev.ridethrough.core.table.TableShards;
import dev.ridethrough.gateway.entry.LedgerCodec;
import dev.ridethrough.gateway.entry.TableCommit;
import dev.ridethrough.gateway.entry.TableFailure;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.table.TopicBatch;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.SourceClient;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.KafkaException;

/** Runs a {@link TableTopicReader} on a real Kafka, against a ledger and a table in memory. */
final class TableReaderFixture implements AutoCloseable {
  private static final String JOB_FILE =
      """
      name: job
      source: {name: events, columns: {id: BIGINT, ts: TIMESTAMP}, partition_key: id, event_time: ts}
      tables:
        meters: {columns: {meter_id: BIGINT, feeder_id: BIGINT%s}, primary_key: meter_id, %skafka: {topic: %s, %s}}
      queries:
        counts:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_end
      """;

  /** The feeder of each meter, after each change. */
  final List<Map<Long, Long>> versions = new ArrayList<>(List.of(Map.of()));

  TableTopic topic = TableTopic.UNREAD;
  int maxKeyCount = Integer.MAX_VALUE;
  boolean refusesCommits;
  boolean hasValidFrom;
  boolean isAddedByUpdate;
  TableTopicReader reader;

  private final KafkaClientSettings settings;
  private final String topicName;
  private final MemoryPool pool = new MemoryPool(1 << 30);

  /** The highest valid_from of each meter in the current change. A later change outranks them. */
  private final Map<Long, Long> validFromByMeter = new HashMap<>();

  private JobPlan plan;
  private Map<Long, Long> stagedRows = Map.of();

  TableReaderFixture(KafkaClientSettings settings, String topicName) {
    this.settings = settings;
    this.topicName = topicName;
    updateSettings("");
  }

  /** Also replaces the reader. */
  void updateSettings(String kafkaSettings) {
    String text =
        JOB_FILE.formatted(
            hasValidFrom ? ", since: TIMESTAMP" : "",
            hasValidFrom ? "valid_from: since, " : "",
            topicName,
            kafkaSettings);
    plan = JobPlanner.planJob(text, new ClusterSize(1, 1));
    restartReader();
  }

  void restartReader() {
    close();
    var connection =
        new TopicConnection(
            settings, new SourceClient<>(settings, topicName, pool.createReservation("responses")));
    reader =
        new TableTopicReader(
            new TableResources(
                plan,
                0,
                isAddedByUpdate,
                connection,
                null,
                null,
                () -> pool.createReservation("table")),
            settings,
            this::commitBatch);
  }

  Map<Long, Long> getRows() {
    return versions.getLast();
  }

  /** Returns the rows after the last commit, even if that is a staged part of a load. */
  Map<Long, Long> getStagedRows() {
    return stagedRows;
  }

  List<Long> listFailedOffsets() {
    return topic.failures().listed().stream().map(TableFailure::offset).toList();
  }

  void readUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    RuntimeException failure = null;
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("timeout with rows=%s, topic=%s, failure=%s", getRows(), topic, failure)
          .isNegative();
      try {
        if (!reader.runCycle(topic)) {
          restartReader();
        }
      } catch (KafkaException | CompletionException e) {
        failure = e;
        restartReader();
      }
    }
  }

  void readUntilRows(Map<Long, Long> expected) {
    readUntil(() -> topic.isLoaded() && topic.reloadCause() == null && getRows().equals(expected));
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
    }
  }

  private TopicBatch.Outcome commitBatch(TopicBatch batch) {
    if (refusesCommits) {
      throw new ProblemException(HttpResponseStatus.SERVICE_UNAVAILABLE, "the disk is full");
    }
    assertThat(batch.topic().commitCount()).isEqualTo(topic.commitCount() + 1);
    TableCommit.Part part = batch.part();
    boolean startsChange = part == null || part.index() == 0;
    if (startsChange) {
      validFromByMeter.clear();
    }
    Map<Long, Long> rows = new HashMap<>(startsChange ? getRows() : stagedRows);
    batch.change().recordsByShard().stream()
        .flatMap(List::stream)
        .forEach(record -> applyRecord(record, rows));
    if (rows.size() > maxKeyCount) {
      return TopicBatch.Outcome.TABLE_FULL;
    }
    stagedRows = rows;
    if ((part == null || part.isLast()) && !rows.equals(getRows())) {
      versions.add(rows);
    }
    ByteWriter writer = new ByteWriter();
    batch.topic().writeTo(writer);
    topic = TableTopic.readFrom(new ByteReader(writer.toByteArray()), LedgerCodec.VERSION);
    return TopicBatch.Outcome.APPLIED;
  }

  private void applyRecord(byte[] record, Map<Long, Long> rows) {
    var stored = (TableRecord.Rows) TableRecord.decodeRecord(new ByteReader(record));
    if (stored.isReplacementMarker()) {
      rows.clear();
      return;
    }
    TablePlan table = plan.tables().getFirst();
    Block block = PlainBlocks.decodeBlock(TableShards.listStoredColumns(table), stored.block());
    for (int row = 0; row < block.getRowCount(TableShards.COPIED_PARTITION); row++) {
      long meterId = block.getLong(0, row);
      long validFromMillis = TableShards.getValidFromMillis(table, block, row);
      if (TableShards.isDeletion(table, block, row)) {
        rows.remove(meterId);
        validFromByMeter.remove(meterId);
      } else if (validFromByMeter.merge(meterId, validFromMillis, Math::max) == validFromMillis) {
        rows.put(meterId, block.getLong(1, row));
      }
    }
  }
}
