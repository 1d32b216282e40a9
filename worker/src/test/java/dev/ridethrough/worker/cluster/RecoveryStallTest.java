package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Live results during recoveries that have much to transfer or replay. */
class RecoveryStallTest extends WorkerFixture {
  @Test
  void backsUpLargeDictionaryWithinSecondsAfterTakeover() {
    addWorkers(8, 1 << 30);
    String query = formatQuery("", "COUNT(DISTINCT amount) AS n", "'1' MINUTE");
    JobState job =
        submitJob(
            formatJob(
                    "job",
                    8,
                    "replay: {max_records_per_second: 100}",
                    query,
                    formatQuery("", "COUNT(*) AS n", "'10' SECOND"))
                .replace("amount: BIGINT", "amount: VARCHAR"));
    scheduler.runFor(60_000 - scheduler.getEpochMillis() % 60_000);
    long endMillis = scheduler.getEpochMillis() + 60_000;
    ingestKeys(job, 30_000);

    for (long leadMillis : List.of(12_000L, 4_000L)) {
      while (scheduler.getEpochMillis() < endMillis - leadMillis) {
        ingestKeys(job, 1);
        scheduler.runFor(500);
      }
      findLargestWorker().killProcess();
    }
    scheduler.runFor(endMillis + 2_000 - scheduler.getEpochMillis());

    assertThat(listResults(job, 0)).map(WindowResult::status).containsExactly(ResultStatus.EXACT);
    assertThat(getFirstValue(listResults(job, 0).getFirst())).isEqualTo(30_000);
  }

  @Test
  void finishesLiveWindowsWithinTwoSecondsDuringReplayOfTenMinutes() {
    addWorkers(3, 1 << 30);
    JobState job =
        submitJob(formatJob("job", 6, "", formatQuery("", "COUNT(*) AS n", "'10' SECOND")));
    ingestFor(job, 20_000);
    workers.forEach(SimulatedProcess::killProcess);
    ingestFor(job, 600_000);
    long backlogEndMillis = job.getClosedTimeMillis() - 20_000;
    addWorkers(3, 1 << 30);
    workers.forEach(worker -> worker.setInputRecordNanos(10_000_000));
    ingestFor(job, 20_000);

    int windowCount = 0;
    for (; job.findUnfinishedStartMillis() < backlogEndMillis && windowCount < 30; windowCount++) {
      long endMillis = scheduler.getEpochMillis() / 10_000 * 10_000 + 10_000;
      ingestFor(job, endMillis + 1_700 - scheduler.getEpochMillis());
      assertThat(job.getFinishedEnds(0).containsTime(endMillis))
          .as("window %d", windowCount)
          .isTrue();
    }

    assertThat(windowCount).as("live windows during the replay").isBetween(3, 28);
  }

  private void ingestFor(JobState job, long durationMillis) {
    long endMillis = scheduler.getEpochMillis() + durationMillis;
    while (scheduler.getEpochMillis() < endMillis) {
      ingestRows(job, 20, id -> List.of(id, 1L, scheduler.getEpochMillis()));
      scheduler.runFor(200);
    }
  }

  /** Sends keys of 1,000 bytes to one partition. */
  private void ingestKeys(JobState job, int keyCount) {
    long timeMillis = scheduler.getEpochMillis();
    RowBatch rows =
        RowBatch.fromRows(
            job.getPlan(),
            IntStream.range(0, keyCount)
                .mapToObj(index -> List.<Object>of(0L, "%1000d".formatted(index), timeMillis))
                .toList());
    this.<IngestReply>callGateway(
        callback ->
            gateway
                .getIngestService()
                .ingestBatch(job.getId(), new BatchRequest(null, 0), rows, callback));
  }

  private SimulatedProcess<WorkerNode> findLargestWorker() {
    return workers.stream()
        .filter(SimulatedProcess::isAlive)
        .max(Comparator.comparingLong(worker -> worker.getAgent().getMetrics().stateBytes()))
        .orElseThrow();
  }
}
