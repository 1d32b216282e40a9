package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.source.SourceOrigin;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import dev.ridethrough.runtime.kafka.SourcePosition;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All times in the test methods are relative to {@link #BASE_MILLIS}. */
class SourceCopyCheckTest {
  private static final long BASE_MILLIS = 1_800_000_000_000L;
  private static final long FINAL_MILLIS = BASE_MILLIS;
  private static final long CLOCK_MILLIS = BASE_MILLIS + 1_000;
  private static final SourceOrigin ORIGIN =
      new SourceOrigin(
          "cluster",
          "topic",
          /* rowsEndMillis= */ BASE_MILLIS + 200,
          /* timestampsEndMillis= */ BASE_MILLIS + 500,
          /* historyEndMillis= */ BASE_MILLIS + 100);
  private static final String JOB_FILE =
      """
      name: mirrored
      source:
        name: readings
        kafka: {topic: input}
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
      queries:
        counts:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """;

  private SourceCopyCheck check = new SourceCopyCheck(ORIGIN, 0);

  @ParameterizedTest
  @CsvSource({"200, 499, 1", "199, 499, 0", "100, 500, 1", "99, 500, 0"})
  void readsAFirstMessageOnlyIfItIsNew(
      long eventTimeMillis, long timestampMillis, int expectedCount) {
    assertThat(countReadableRows(createMessage(eventTimeMillis, timestampMillis)))
        .isEqualTo(expectedCount);
  }

  @Test
  void readsEveryMessageAfterANewOne() {
    assertThat(countReadableRows(createMessage(100, 500), createMessage(0, 0))).isEqualTo(2);
    assertThat(countReadableRows(createMessage(0, 0))).isOne();
  }

  @Test
  void findsACopyAfterAnUnreadMessageWithAnOldTimestamp() {
    assertThat(
            countReadableRows(
                createMessage(200, 499), createMessage(150, 499), createMessage(300, 600)))
        .isOne();
  }

  @Test
  void findsACopyAfterAnInvalidAndAFutureMessage() {
    var invalid = new SimpleRecord(BASE_MILLIS + 600, new byte[1]);
    assertThat(countReadableRows(invalid, createMessage(1_001, 600), createMessage(150, 499)))
        .isEqualTo(2);
  }

  @Test
  void resumesAtAnOldEventTimeOnlyWithANewTimestamp() {
    check = new SourceCopyCheck(ORIGIN, BASE_MILLIS + 100);
    assertThat(countReadableRows(createMessage(0, 499))).isZero();
    assertThat(countReadableRows(createMessage(0, 500))).isOne();
  }

  @Test
  void readsALateMessageWithANewTimestampAndChecksTheNext() {
    assertThat(countReadableRows(createMessage(-1, 499))).isZero();
    assertThat(countReadableRows(createMessage(-1, 500), createMessage(0, 500))).isOne();
  }

  @Test
  void findsACopyAfterTheWatermarkThatFollowsALateMessage() {
    assertThat(countReadableRows(createMessage(-1, 500), createMessage(199, 500))).isOne();
    assertThat(countReadableRows(createMessage(199, 500))).isZero();
  }

  @Test
  void endsTheCheckAtANewEventTimeThatFollowsALateMessage() {
    assertThat(
            countReadableRows(
                createMessage(-1, 500), createMessage(200, 500), createMessage(0, 500)))
        .isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"0, -1, 1", "1, -1, 0", "1, 0, 1"})
  void infersALateMessageFromTheCommittedOffsetAfterATakeover(
      long offset, long reachedMillis, int expectedCount) {
    var committedOffset =
        new CommittedSourceOffset(offset, offset, null, BASE_MILLIS + reachedMillis);
    check = SourceCopyCheck.fromCommittedOffset(ORIGIN, committedOffset, 100, FINAL_MILLIS);
    assertThat(countReadableRows(createMessage(199, 500))).isEqualTo(expectedCount);
  }

  @Test
  @ExpectedToFail(
      value = "after one committed future Kafka timestamp, the new timestamps look like a mirror's",
      withExceptions = AssertionError.class)
  void readsARebuiltKafkaAfterAFutureTimestamp() {
    var origin =
        new SourceOrigin(
            "cluster", "topic", BASE_MILLIS + 200, CLOCK_MILLIS + 1_800_000, BASE_MILLIS + 100);
    check = new SourceCopyCheck(origin, 0);
    assertThat(countReadableRows(createMessage(200, 600), createMessage(150, 600))).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "a new message with an old event time looks like a copy with a new Kafka timestamp",
      withExceptions = AssertionError.class)
  void readsARebuiltKafkaThatStartsBeforeTheWatermark() {
    assertThat(countReadableRows(createMessage(50, 600))).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "a mirror without old timestamps and old messages looks like a rebuilt Kafka",
      withExceptions = AssertionError.class)
  void findsAFirstCopyWithANewTimestampAfterTheWatermark() {
    assertThat(countReadableRows(createMessage(150, 600))).isZero();
  }

  @Test
  void usesTheLogAppendTime() {
    MemoryRecords records = MemoryRecords.withRecords(Compression.NONE, createMessage(100, 0));
    records
        .batches()
        .forEach(batch -> batch.setMaxTimestamp(TimestampType.LOG_APPEND_TIME, BASE_MILLIS + 500));
    SourceBatch.Part part = decodeRecords(records);

    assertThat(check.findEndRow(part, FINAL_MILLIS, CLOCK_MILLIS)).isOne();
    assertThat(part.records().computeTimestampsEndMillis()).isEqualTo(BASE_MILLIS + 501);
  }

  private int countReadableRows(SimpleRecord... messages) {
    return check.findEndRow(
        decodeRecords(MemoryRecords.withRecords(Compression.NONE, messages)),
        FINAL_MILLIS,
        CLOCK_MILLIS);
  }

  private static SimpleRecord createMessage(long eventTimeMillis, long timestampMillis) {
    String value = "{\"id\": 1, \"ts\": %d}".formatted(BASE_MILLIS + eventTimeMillis);
    return new SimpleRecord(BASE_MILLIS + timestampMillis, value.getBytes(UTF_8));
  }

  private static SourceBatch.Part decodeRecords(MemoryRecords records) {
    MemoryPool pool = new MemoryPool(4 << 20);
    var committed =
        CommittedRecords.fromResponse(
            new PartitionData().setRecords(records), new SourcePosition(0, null));
    return new SourceDecoder(
            JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1)),
            null,
            () -> pool.createReservation("source", 1))
        .decodeInputs(
            List.of(new SourceDecoder.Input(0, committed, Long.MAX_VALUE)),
            0,
            pool.createReservation("source", 1))
        .getFirst()
        .part();
  }
}
