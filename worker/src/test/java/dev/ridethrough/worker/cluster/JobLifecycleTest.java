package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.NodeState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.simulator.RecordDefect;
import dev.ridethrough.simulator.SimulatedBroker;
import dev.ridethrough.simulator.StoredPartition;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A job's status, its workers' membership and the retention of its results. */
class JobLifecycleTest extends WorkerFixture {
  private static final String JOB_FILE =
      formatJob("job", 2, "", formatQuery(", id", "COUNT(*) AS n", "'1' SECOND"));

  @Test
  void reportsSuspensionDuringRetries() {
    addWorkers(1, 8 << 20);
    JobState job = submitJob(JOB_FILE);
    for (long batchIndex = 0; batchIndex < 30; batchIndex++) {
      long firstId = batchIndex * 10_000;
      ingestRows(job, 10_000, id -> List.of(firstId + id, 1L, 5_000L));
    }
    scheduler.runFor(3_000);
    assertThat(fetchStatus(job).suspensionReason()).as("first suspension").isNotNull();

    // Simulated reads are too fast for a retry to span a status report.
    cluster.getBroker().addOutage(SimulatedBroker::isInputPartition);
    for (int second = 0; second < 120; second++) {
      scheduler.runFor(1_000);
      assertThat(fetchStatus(job).suspensionReason()).as("second=%d", second).isNotNull();
    }
  }

  @Test
  void reportsNoSuspensionOnceRetryHasCaughtUp() {
    addWorkers(1, 8 << 20);
    JobState job = submitJob(JOB_FILE);
    ingestRows(job, 300_000, id -> List.of(id, 1L, 5_000L));
    scheduler.runFor(3_000);
    assertThat(fetchStatus(job).suspensionReason()).isNotNull();

    workers.getFirst().setHeapBytes(1 << 30);
    scheduler.runFor(8_000);

    assertThat(fetchStatus(job).suspensionReason()).isNull();
  }

  @Test
  void reportsNoInputRateForIdleBackfill() {
    JobState job = startJob();
    for (long endMillis = 1_000; endMillis <= 10_000; endMillis += 1_000) {
      fillAndCloseWindow(job, endMillis);
      scheduler.runFor(1_000);
    }
    assertThat(fetchStatus(job).inputRowsPerSecond()).isGreaterThan(10);

    scheduler.runFor(120_000);

    assertThat(fetchStatus(job).inputRowsPerSecond()).isLessThan(1);
  }

  @Test
  void reportsThatResultsWaitForDiskSpace() {
    JobState job = startJob();
    ingestRows(job, 100, id -> List.of(id, 1L, 0L));
    cluster.getBroker().setUsableBytes(100L << 20);
    cluster.getBroker().addOutage(Topics.getResults(job.getId())::equals);
    closeWindows(job, 1_000);
    scheduler.runFor(60_000);

    assertThat(
            Arrays.asList(
                fetchStatus(job).suspensionReason(), job.getOversizedWindows().findReason()))
        .as("sources of suspension_reason")
        .anyMatch(reason -> reason != null && reason.contains("disk"));
  }

  @Test
  void keepsWorkersThatWaitForAMissingManifest() {
    JobState job = startJob();
    fillAndCloseWindow(job, 1_000);
    SimulatedBroker broker = cluster.getBroker();
    broker.addAppendListener(
        (partition, record) -> {
          if (SimulatedBroker.isInputPartition(partition)
              && InputRecordCodec.isManifest(record.value())) {
            for (int index = 0; index < StoredPartition.REPLICA_COUNT; index++) {
              broker
                  .findPartition(partition)
                  .setDefect(index, record.offset(), RecordDefect.SKIPPED);
            }
          }
        });
    fillAndCloseWindow(job, 2_000);

    var control = gateway.getMember().getControlClient();
    boolean hasEvictedNode =
        scheduler.runUntil(
            () -> !control.getState().listNodes().stream().allMatch(NodeState::hasMembership),
            60_000);

    assertThat(hasEvictedNode).as("a node was evicted").isFalse();
  }

  private JobState startJob() {
    addWorkers(2, 1 << 30);
    return submitJob(JOB_FILE);
  }

  private void fillAndCloseWindow(JobState job, long endMillis) {
    ingestRows(job, 100, id -> List.of(id, 1L, endMillis - 1));
    closeWindows(job, endMillis);
  }
}
