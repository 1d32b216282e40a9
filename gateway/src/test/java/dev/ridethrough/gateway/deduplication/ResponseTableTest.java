package dev.ridethrough.gateway.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ResponseClaim;
import dev.ridethrough.gateway.batch.RowValidity;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerTime;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ResponseTableTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final RowValidity VALID = new RowValidity(2, 0);
  private static final RowValidity INVALID = new RowValidity(2, 1);
  private static final String JOB_TEXT =
      """
      name: events
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        max_log_size: 8TiB
      queries:
        daily:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' DAY))
            GROUP BY window_start, window_end
      """;
  private static final JobPlan PLAN = JobPlanner.planJob(JOB_TEXT, new ClusterSize(1, 1));

  private final LedgerTime time = new LedgerTime();
  private ResponseTable table = new ResponseTable(time);
  private JobPlan plan = PLAN;

  /** Also the sequence and the event time of the next batch. */
  private long nextBatchId;

  @Test
  void keepsEveryResponseWithInvalidRowsUntilItsPaneIsFinal() {
    addBatches("a", INVALID, 50_000);
    advanceMinutes(12, DAY_MILLIS - 1);
    restoreSnapshot();
    assertThat(LongStream.range(0, nextBatchId)).allMatch(id -> table.findResponse(id) != null);

    advanceMinutes(1, DAY_MILLIS);

    assertThat(table.findResponse(0L)).isNull();
    assertThat(table.findResponse(nextBatchId - ResponseTable.MIN_BATCH_COUNT)).isNotNull();
    assertThat(table.mayBeRepeat(createRequest("a", 0), new BatchExtent(0, 0), PLAN)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "a job with many responses keeps one only until its first window is final",
      withExceptions = AssertionError.class)
  void keepsResponseOfBusyJobUntilItsLastWindowIsFinal() {
    String longerQuery =
        JOB_TEXT
            .substring(JOB_TEXT.indexOf("  daily:"))
            .replace("daily", "longer")
            .replace("'1'", "'2'");
    plan = JobPlanner.planJob(JOB_TEXT + longerQuery, new ClusterSize(1, 1));
    addBatches("a", VALID, ResponseTable.MAX_EXTENDED_BATCH_COUNT + 50_000);
    advanceMinutes(15, DAY_MILLIS);

    assertThat(table.findResponse((long) ResponseTable.MAX_EXTENDED_BATCH_COUNT)).isNotNull();
  }

  @Test
  void needsConstantMemoryForFullyAcceptedBatchesOfAnUnsplitDailyPane() {
    long[] heapBytes = new long[60];
    for (int minute = 0; minute < heapBytes.length; minute++) {
      addBatches("a", VALID, 6_000);
      advanceMinutes(1, 0);
      heapBytes[minute] = table.estimateHeapBytes();
    }

    assertThat(heapBytes[59]).isEqualTo(heapBytes[15]);
    assertThat(restoreSnapshot()).isLessThan(100_000);
  }

  @Test
  void keepsResponsesOfASplitPaneAndRefusesALateRepeatOfAnEvictedOne() {
    plan = JobPlanner.planJob(JOB_TEXT.replace("8TiB", "64GiB"), new ClusterSize(1, 1));
    addBatches("a", VALID, 10_000);
    advanceMinutes(12, 0);
    restoreSnapshot();
    assertThat(table.findResponse(0L)).isNotNull();

    table.limitRequiredBytes(0);

    assertThat(
            table.mayConflictWithEvictedBatch(
                createRequest("a", 0), new BatchExtent(0, 0), plan, true))
        .isTrue();
  }

  @Test
  void evictsTheOldestResponsesOfTheLargestProducer() {
    addBatches("rare", INVALID, 10);
    addBatches("frequent", INVALID, 50_000);
    advanceMinutes(12, 0);

    table.limitRequiredBytes(1 << 20);
    restoreSnapshot();

    assertThat(table.estimateHeapBytes()).isLessThan(2 << 20);
    assertThat(table.findResponse(0L)).isNotNull();
    assertThat(table.findResponse(10L)).isNull();
    assertThat(table.findResponse(45_000L)).isNotNull();
  }

  @Test
  void detectsConflictWithEvictedBatchOnlyAfterADiscardAndBeforeItsPaneIsFinal() {
    addBatches("a", INVALID, 10_000);
    advanceMinutes(12, 0);
    table.limitRequiredBytes(0);
    JobPlan discardingPlan =
        new JobUpdate(JOB_TEXT, PLAN, List.of(0), List.of(0), List.of(), null)
            .createPlan(PLAN, new JobUpdate.Position(DAY_MILLIS, 0, 0, 0));
    BatchRequest request = createRequest("a", 0);
    BatchExtent extent = new BatchExtent(0, 0);

    assertThat(table.mayConflictWithEvictedBatch(request, extent, PLAN, false)).isFalse();
    assertThat(table.mayConflictWithEvictedBatch(request, extent, discardingPlan, false)).isTrue();
    advanceMinutes(1, DAY_MILLIS);
    assertThat(table.mayConflictWithEvictedBatch(request, extent, discardingPlan, false)).isFalse();
  }

  @Test
  void recognizesPossibleRepeatBeyondTheLimitOnProducers() {
    for (int index = 0; index < 2 * RemovedBatches.MAX_PRODUCER_COUNT; index++) {
      addBatches("producer-" + index, VALID, 1);
    }
    advanceMinutes(12, DAY_MILLIS);
    restoreSnapshot();

    assertThat(table.findResponse(0L)).isNull();
    assertThat(table.mayBeRepeat(createRequest("producer-0", 0), new BatchExtent(0, 0), PLAN))
        .isTrue();
  }

  private static BatchRequest createRequest(String producerId, long sequence) {
    return new BatchRequest(new ProducerHeaders(producerId, sequence, null), 0);
  }

  private void addBatches(String producerId, RowValidity validity, int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      long batchId = nextBatchId++;
      table.addCommit(
          new LedgerCommand.Commit(
              batchId,
              AcceptedRange.ALL,
              TimeRanges.of(0, DAY_MILLIS),
              null,
              new ProducerHeaders(producerId, batchId, null),
              false,
              new BlockRanges(),
              0,
              batchId + 1,
              null,
              new ResponseClaim(validity, 0L, batchId, false)),
          AcceptedRange.ALL,
          plan);
    }
  }

  private void advanceMinutes(int minuteCount, long finalMillis) {
    for (int second = 0; second < 60 * minuteCount; second++) {
      time.advanceTime(time.getAppendTimeMillis() + 1_000);
      table.removeExpired(finalMillis);
    }
  }

  /** Returns the size of the snapshot in bytes. */
  private int restoreSnapshot() {
    ByteWriter writer = new ByteWriter();
    table.captureSnapshot().accept(writer);
    table = new ResponseTable(time);
    table.readFrom(new ByteReader(writer.toByteArray()));
    return writer.getLength();
  }
}
