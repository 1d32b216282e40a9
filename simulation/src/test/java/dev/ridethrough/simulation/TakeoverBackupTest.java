package dev.ridethrough.simulation;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.worker.WorkerNode;
import dev.ridethrough.worker.backup.BackupMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TakeoverBackupTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final GatewayNode gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new).getAgent();

  @Test
  void defersBackupsAfterLiveTakeoverAndThenResumes() {
    var workers =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    cluster.startProcess(
                        "worker-" + index, Role.WORKER, "rack-" + index, WorkerNode::new))
            .toList();
    JobState job =
        CountingJob.submitJob(scheduler, gateway, 12, "backup: {mode: full, interval: 100ms}\n");
    for (int index = 0; index < 20; index++) {
      CountingJob.postRows(gateway, job, scheduler.getEpochMillis());
      scheduler.runFor(500);
    }
    var survivors = workers.subList(1, 3);
    workers.getFirst().killProcess();
    assertThat(
            scheduler.runUntil(
                () ->
                    survivors.stream()
                        .allMatch(worker -> worker.getAgent().getMetrics().partitionCount() > 4),
                2_000))
        .isTrue();
    // The backups that were sent before the takeover arrive.
    scheduler.runFor(20);

    // Each full backup starts a session. A position report continues the current one.
    Set<List<Object>> sessions = new HashSet<>();
    for (var survivor : survivors) {
      survivor.setHandler(
          Channel.BACKUP,
          (_, bytes) -> {
            BackupMessage message = BackupMessage.decodeMessage(bytes);
            sessions.add(List.of(message.partition(), message.session()));
          });
    }
    scheduler.runFor(430);
    assertThat(sessions.stream().map(List::getFirst)).doesNotHaveDuplicates();
    scheduler.runFor(2_000);
    assertThat(sessions.stream().collect(groupingBy(List::getFirst, counting())))
        .hasSize(12)
        .allSatisfy((_, sessionCount) -> assertThat(sessionCount).isGreaterThan(2));

    // No partition then stalls, or has more than one backup in an interval.
    sessions.clear();
    scheduler.runFor(1_000);
    assertThat(sessions.stream().collect(groupingBy(List::getFirst, counting())))
        .hasSize(12)
        .allSatisfy((_, sessionCount) -> assertThat(sessionCount).isBetween(4L, 10L));
  }
}
