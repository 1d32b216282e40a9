package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.status.JobStatusReport;
import dev.ridethrough.core.status.PartitionStatus;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Compares two fleets. The system property {@code fleet.workers} sets the larger one's size. */
class FleetTrafficTest {
  private static final int RACK_SIZE = 20;
  private static final int MAX_PARTITION_COUNT = 4_096;
  private static final int MEASURED_SECONDS = 10;
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {item: BIGINT, ts: TIMESTAMP}
        partition_key: item
        event_time: ts
        partitions: %d
      merge: {fan_in: 8}
      queries:
        counts:
          sql: >
            SELECT window_start, window_end, COUNT(DISTINCT item) AS item_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND))
            GROUP BY window_start, window_end
      """;

  /** A live job with the same input for each partition, whatever the fleet's size. */
  private static final class LoadedFleet {
    final SimulatedCluster cluster = new SimulatedCluster(1);
    final Scheduler scheduler = cluster.getScheduler();
    final SimulatedProcess<GatewayNode> gatewayProcess =
        cluster.startProcess("gateway", Role.GATEWAY, "gateway-rack", GatewayNode::new);
    final GatewayNode gateway = gatewayProcess.getAgent();
    final List<SimulatedProcess<WorkerNode>> workers = new ArrayList<>();
    final int partitionCount;
    final JobState job;

    LoadedFleet(int workerCount) {
      for (int index = 0; index < workerCount; index++) {
        workers.add(
            cluster.startProcess(
                "worker-" + index, Role.WORKER, "rack-" + index / RACK_SIZE, WorkerNode::new));
      }
      scheduler.runFor(5_000);
      partitionCount = Math.min(workerCount, MAX_PARTITION_COUNT);
      String jobFile = JOB_FILE.formatted(partitionCount);
      gateway.submitJob(
          jobFile,
          JobPlanner.planJob(jobFile, new ClusterSize(3, workerCount)),
          Callback.ignoreOutcome());
      scheduler.runFor(3_000);
      job = gateway.getMember().getControlClient().getState().findJob("job");
      runJob(12);
    }

    void runJob(int durationSeconds) {
      for (int index = 0; index < 2 * durationSeconds; index++) {
        long timeMillis = scheduler.getEpochMillis();
        RowBatch rows =
            RowBatch.fromRows(
                job.getPlan(),
                LongStream.range(0, 8L * partitionCount)
                    .mapToObj(item -> List.of(item, timeMillis))
                    .toList());
        gateway
            .getIngestService()
            .ingestBatch(job.getId(), new BatchRequest(null, 0), rows, Callback.ignoreOutcome());
        scheduler.runFor(500);
      }
    }

    /**
     * Returns, for each kind of traffic, the bytes per second of the busiest worker. It adds those
     * of the gateway, which takes all input, for 100 partitions.
     */
    Map<String, Long> measureTraffic() {
      workers.forEach(SimulatedProcess::takeByteCounts);
      gatewayProcess.takeByteCounts();
      runJob(MEASURED_SECONDS);
      Map<String, Long> maxRates = new TreeMap<>();
      for (SimulatedProcess<WorkerNode> worker : workers) {
        worker
            .takeByteCounts()
            .forEach(
                (kind, byteCount) -> maxRates.merge(kind, byteCount / MEASURED_SECONDS, Math::max));
      }
      long gatewayBytes =
          gatewayProcess.takeByteCounts().values().stream().mapToLong(Long::longValue).sum();
      maxRates.put("GATEWAY", 100 * gatewayBytes / MEASURED_SECONDS / partitionCount);
      assertThat(job.getFinishedEnds(0).findFirstAbsent(1))
          .isGreaterThan(scheduler.getEpochMillis() - 7_000);
      return maxRates;
    }
  }

  @Test
  void keepsTrafficOfBusiestWorkerConstant() {
    Map<String, Long> smallRates = new LoadedFleet(80).measureTraffic();
    Map<String, Long> largeRates =
        new LoadedFleet(Integer.getInteger("fleet.workers", 240)).measureTraffic();
    System.out.printf("smallRates=%s largeRates=%s%n", smallRates, largeRates);
    largeRates.forEach(
        (kind, rate) -> assertThat(rate).as(kind).isLessThan(2 * smallRates.get(kind)));
  }

  @Test
  void reportsEveryPartitionThroughSeveralLevels() {
    LoadedFleet fleet = new LoadedFleet(80);
    List<JobStatusReport> reports = new ArrayList<>();
    List<PartitionStatus> partitions = new ArrayList<>();
    fleet
        .gateway
        .getStatusClient()
        .fetchStatus(fleet.job.getId(), Callback.of(reports::add, _ -> {}));
    fleet
        .gateway
        .getStatusClient()
        .fetchPartitions(fleet.job, Callback.of(partitions::addAll, _ -> {}));
    fleet.scheduler.runFor(100);

    assertThat(partitions)
        .extracting(PartitionStatus::partition)
        .isEqualTo(IntStream.range(0, 80).boxed().toList());
    JobStatusReport report = reports.getFirst();
    assertThat(report.partitionCount()).isEqualTo(80);
    assertThat(
            report.operators().getFirst().policies().stream()
                .mapToLong(policy -> policy.instanceCount())
                .sum())
        .isEqualTo(80);
    assertThat(report.inputRowsPerSecond()).isBetween(1_000.0, 1_600.0);
  }
}
