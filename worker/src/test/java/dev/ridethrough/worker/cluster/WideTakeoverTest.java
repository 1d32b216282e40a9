package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A rack of ten workers is lost just before a window's end. All share one log partition. */
class WideTakeoverTest extends WorkerFixture {
  private static final int WORKER_COUNT = 30;
  private static final long WINDOW_MILLIS = 10_000;
  private static final long REQUEST_INTERVAL_MILLIS = 100;
  private static final int ROWS_PER_REQUEST = 4_000;
  private static final long ROWS_PER_WINDOW =
      WINDOW_MILLIS / REQUEST_INTERVAL_MILLIS * ROWS_PER_REQUEST;

  private final SplittableRandom random = new SplittableRandom(getSeed());

  @Test
  void readsOnlyLastSecondOfPaneAndServesExactResult() {
    for (int index = 0; index < WORKER_COUNT; index++) {
      workers.add(
          cluster.startProcess(
              "worker-" + index, Role.WORKER, "rack-" + index % 3, WorkerNode::new));
    }
    scheduler.runFor(1_000);
    JobState job =
        submitJob(
            formatJob(
                "job",
                WORKER_COUNT,
                "  log_partitions: 1\nerror_budget: 2%\nrecovery: {delay_target: 1500ms}",
                formatQuery("", "COUNT(DISTINCT id) AS n, SUM(amount) AS total", "'10' SECOND")));
    scheduler.runFor(WINDOW_MILLIS - scheduler.getEpochMillis() % WINDOW_MILLIS);
    long endMillis = scheduler.getEpochMillis() + 2 * WINDOW_MILLIS;
    ingestUntil(job, endMillis - 300);
    cluster.getBroker().setReplayBlocked(true);

    workers.stream()
        .filter(worker -> worker.getIdentity().rack().equals("rack-0"))
        .forEach(SimulatedProcess::cutPower);
    long rowCount = sumAggregatedRows();
    ingestUntil(job, endMillis);
    scheduler.runFor(1_000);

    WindowResult result = getResult(job, endMillis - WINDOW_MILLIS);
    assertThat(result.status()).isEqualTo(ResultStatus.EXACT);
    // The lost rack's share of the whole pane is a third.
    assertThat(sumAggregatedRows() - rowCount).isBetween(1L, ROWS_PER_WINDOW / 10);
  }

  private long sumAggregatedRows() {
    return workers.stream().mapToLong(each -> each.getAgent().getMetrics().liveRows()).sum();
  }

  private void ingestUntil(JobState job, long endMillis) {
    while (scheduler.getEpochMillis() < endMillis) {
      long timeMillis = scheduler.getEpochMillis();
      ingestRows(
          job,
          ROWS_PER_REQUEST,
          _ -> List.of(random.nextLong(100_000) << 32, random.nextLong(1L << 40), timeMillis));
      scheduler.runFor(
          REQUEST_INTERVAL_MILLIS - scheduler.getEpochMillis() % REQUEST_INTERVAL_MILLIS);
    }
  }
}
