package dev.ridethrough.simulation;

import static dev.ridethrough.simulation.CheckpointFixture.EAGER_POLICY;
import static dev.ridethrough.simulation.CheckpointFixture.formatWindow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Late rows need memory for their keys, and not for their size or for all their windows. */
final class LateRowMemoryTest {
  @Test
  void buffersWideLateRowsWithinOneMebibyte() {
    RevisionFixture fixture =
        new RevisionFixture(
            RevisionFixture.formatJob(1, 1, 60, "'1' MINUTE")
                .replace("ts: TIMESTAMP", "ts: TIMESTAMP, note: VARCHAR"));
    fixture.closeWindows(120);

    for (long batch = 0; batch < 20; batch++) {
      RowBatch rows =
          RowBatch.fromRows(
              fixture.job.getPlan(),
              LongStream.range(20 * batch, 20 * batch + 20)
                  .mapToObj(item -> List.<Object>of(item, 0L, item + "x".repeat(16_000)))
                  .toList());
      new DerivedColumnEvaluator(fixture.job.getPlan()).addDerivedColumns(rows);
      CountingJob.<IngestReply>waitForResult(
          fixture.scheduler,
          callback ->
              fixture
                  .gateway
                  .getIngestService()
                  .ingestBatch(fixture.job.getId(), new BatchRequest(null, 0), rows, callback));
      fixture.scheduler.runFor(1_000);

      assertThat(fixture.worker.getAgent().getMetrics().stateBytes()).isLessThan(1 << 20);
    }
    fixture.scheduler.runFor(70_000);
    assertThat(fixture.readExactRowCount(0, 60)).isEqualTo(400);
  }

  @Test
  void revisesManyStoredWindowsWithKeysOfTheirOwn() {
    int minuteCount = 60;
    int itemCount = 10_000;
    CheckpointFixture fixture =
        CheckpointFixture.createWithOneQuery(
            EAGER_POLICY,
            formatWindow("TUMBLE", 1),
            "partitions: 2",
            "allowed_lateness: 1d",
            "revision_interval: 1s");
    fixture.workers.forEach(worker -> worker.setHeapBytes(3 << 20));
    for (int minute = 0; minute < minuteCount; minute++) {
      fixture.postRows(minute, (long) minute * itemCount, itemCount);
      fixture.closeUntilMinute(minute + 1);
    }

    for (int minute = 0; minute < minuteCount; minute++) {
      fixture.postRows(minute, -1, 1);
    }
    fixture.scheduler.runFor(25_000);

    for (int minute = 1; minute <= minuteCount; minute++) {
      assertThat(fixture.findExactCounts(minute)).contains(List.of(itemCount + 1L, itemCount + 1L));
    }
  }
}
