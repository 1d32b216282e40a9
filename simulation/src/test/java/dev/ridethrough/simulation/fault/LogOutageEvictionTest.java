package dev.ridethrough.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulation.CountingJob;
import dev.ridethrough.worker.WorkerNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker that cannot read has failed only if the brokers serve others. */
final class LogOutageEvictionTest extends StoreScenario {
  private GatewayNode gateway;
  private JobState job;

  @BeforeEach
  void startJob() {
    startBrokers(3, 1);
    gateway = cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new).getAgent();
    for (int index = 0; index < 3; index++) {
      cluster.startProcess("worker-" + index, Role.WORKER, "rack-" + index, WorkerNode::new);
    }
    job = CountingJob.submitJob(scheduler, gateway, 6);
    postLiveRows(20);
  }

  @Test
  void evictsNobodyWhileTheStoresLoad() {
    // These records fill about 100 segments.
    for (int count = 0; count < 1_000; count++) {
      appendToEachPartition(100);
    }
    postLiveRows(5);
    for (BrokerMachine broker : fleet.listMachines()) {
      broker.getProcess().killProcess();
      broker.getDisks().blocks().setExtraLatencyMillis(100);
      broker.restartIfDead();
    }
    postLiveRows(10);
    assertThat(log.isAvailable(TOPIC)).isFalse();
    postLiveRows(30);
    assertRecoveredWithoutEviction();
  }

  @Test
  void evictsNobodyWhoseOffsetWasBehindWhenTheLogFailed() {
    Runnable heal = disconnectFromBrokers("worker-0");
    postLiveRows(2);
    fleet.listMachines().forEach(BrokerMachine::cutPower);
    heal.run();
    postLiveRows(8);
    fleet.listMachines().forEach(BrokerMachine::restartIfDead);
    postLiveRows(15);
    assertRecoveredWithoutEviction();
  }

  @Test
  void evictsWorkerThatAloneReachesNoBroker() {
    disconnectFromBrokers("worker-0");
    postLiveRows(10);
    assertThat(gateway.getMember().getControlClient().getState().getWorkerCount()).isEqualTo(2);
  }

  private Runnable disconnectFromBrokers(String id) {
    return cluster
        .getNetwork()
        .addPartition((from, to) -> from.id().startsWith("broker") && to.id().equals(id));
  }

  private void assertRecoveredWithoutEviction() {
    assertThat(gateway.getMember().getControlClient().getState().getFalseSuspicionCount()).isZero();
    assertThat(scheduler.getEpochMillis() - job.getFinishedEnds(0).findFirstAbsent(1))
        .isLessThan(3_000);
  }

  private void postLiveRows(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      CountingJob.postRows(gateway, job, scheduler.getEpochMillis());
      scheduler.runFor(1_000);
    }
  }
}
