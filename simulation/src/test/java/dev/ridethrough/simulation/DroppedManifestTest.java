package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulation.fault.BrokerFleet;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores that restart together drop their newest manifests, which an open longer window needs. */
final class DroppedManifestTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {item: BIGINT, ts: TIMESTAMP}
        partition_key: item
        event_time: ts
        partitions: 1
      queries:
        hourly:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' HOUR)) GROUP BY window_end
        daily:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' DAY)) GROUP BY window_end
      """;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsManifestOfFinishedWindow(boolean restartsGateway) {
    SimulatedCluster cluster = new SimulatedCluster(1);
    Scheduler scheduler = cluster.getScheduler();
    SimulatedProcess<GatewayNode> process =
        cluster.startProcess("gateway", NodeIdentity.Role.GATEWAY, "rack-0", GatewayNode::new);
    GatewayNode gateway = process.getAgent();
    cluster.startProcess("worker", NodeIdentity.Role.WORKER, "rack-1", WorkerNode::new);
    JobState job = CountingJob.submitJobFile(scheduler, gateway, JOB_FILE);
    gateway.getIngestService().closeWindows(job.getId(), HOUR_MILLIS, Callback.ignoreOutcome());
    scheduler.runFor(900);
    assertThat(job.getClosedTimeMillis()).isEqualTo(HOUR_MILLIS);

    List<Long> timestamps = recordManifestTimestamps(cluster);
    if (restartsGateway) {
      process.killProcess();
      cluster.startProcess("gateway", NodeIdentity.Role.GATEWAY, "rack-0", GatewayNode::new);
    }
    scheduler.runFor(120_000);

    assertThat(timestamps).containsOnly(HOUR_MILLIS - 1).hasSizeLessThan(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 600, 1_500, 4_500, 8_500})
  void finishesWindowAfterTwoRestartsOfAllBrokers(int intervalMillis) {
    SimulatedCluster cluster = new SimulatedCluster(intervalMillis);
    Scheduler scheduler = cluster.getScheduler();
    BrokerFleet fleet = new BrokerFleet(cluster, 3);
    GatewayNode gateway =
        cluster
            .startProcess("gateway", NodeIdentity.Role.GATEWAY, "rack-0", GatewayNode::new)
            .getAgent();
    scheduler.runFor(5_000);
    JobState job = CountingJob.submitJob(scheduler, gateway, 1);
    CountingJob.postRows(gateway, job, 0);
    scheduler.runFor(500);
    gateway.getIngestService().closeWindows(job.getId(), 1_000, Callback.ignoreOutcome());
    assertThat(scheduler.runUntil(() -> job.getClosedTimeMillis() > 0, 5_000)).isTrue();

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      fleet.rebootAllMachines();
      scheduler.runFor(intervalMillis);
      cluster.startProcess(
          "worker-" + restartCount, NodeIdentity.Role.WORKER, "rack-1", WorkerNode::new);
    }

    assertThat(scheduler.runUntil(() -> job.getFinishedEnds(0).containsTime(1_000), 60_000))
        .isTrue();
  }

  /** After a restart of all machines, windows close long before the workers have joined. */
  @Test
  void repeatsLatestManifestBeforeLaterOnesWithoutWorkers() {
    SimulatedCluster cluster = new SimulatedCluster(1);
    Scheduler scheduler = cluster.getScheduler();
    SimulatedProcess<GatewayNode> process =
        cluster.startProcess("gateway", NodeIdentity.Role.GATEWAY, "rack-0", GatewayNode::new);
    JobState job = CountingJob.submitJobFile(scheduler, process.getAgent(), JOB_FILE);
    process
        .getAgent()
        .getIngestService()
        .closeWindows(job.getId(), HOUR_MILLIS, Callback.ignoreOutcome());
    scheduler.runFor(900);
    process.killProcess();

    List<Long> timestamps = recordManifestTimestamps(cluster);
    GatewayNode gateway =
        cluster
            .startProcess("gateway", NodeIdentity.Role.GATEWAY, "rack-0", GatewayNode::new)
            .getAgent();
    scheduler.runFor(10_000);
    gateway.getIngestService().closeWindows(job.getId(), 2 * HOUR_MILLIS, Callback.ignoreOutcome());
    scheduler.runFor(900);

    assertThat(timestamps).startsWith(HOUR_MILLIS - 1).endsWith(2 * HOUR_MILLIS - 1);
  }

  private static List<Long> recordManifestTimestamps(SimulatedCluster cluster) {
    List<Long> timestamps = new ArrayList<>();
    cluster
        .getBroker()
        .addAppendListener(
            (_, record) -> {
              if (InputRecordCodec.isManifest(record.value())) {
                timestamps.add(record.timestampMillis());
              }
            });
    return timestamps;
  }
}
