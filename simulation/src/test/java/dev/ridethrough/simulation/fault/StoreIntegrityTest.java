package dev.ridethrough.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.core.node.Callback;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A store that may have lost entries does not stand in for a silent one. */
final class StoreIntegrityTest extends StoreScenario {
  enum DiskLoss {
    EMPTY,
    OLD,
    EMPTY_WITHOUT_REBOOT,
    OLD_WITHOUT_REBOOT
  }

  @ParameterizedTest
  @EnumSource
  void warnsUntilTheStoreWithTheOnlyCopyReturns(DiskLoss loss) {
    startBrokers(1);
    BrokerMachine replaced = listBrokers(3).getFirst();
    BrokerMachine.Disks disks =
        switch (loss) {
          case EMPTY, EMPTY_WITHOUT_REBOOT -> BrokerMachine.Disks.createEmpty(scheduler);
          case OLD, OLD_WITHOUT_REBOOT -> replaced.getDisks().copyDisks();
        };
    storeOnlyOnStoppedBrokers();
    if (loss == DiskLoss.EMPTY || loss == DiskLoss.OLD) {
      replaced.cutPower();
    }
    replaced.setDisks(disks);
    replaced.restartIfDead();
    scheduler.runFor(3_000);
    // A second process on that disk must not forget the loss.
    replaced.getProcess().killProcess();
    replaced.restartIfDead();

    assertWarningLasts(160_000);
    getClient(0).drainBroker("broker-4", Callback.ignoreOutcome());
    assertWarningLasts(25_000);
    assertThat(findDrainObstacle("broker-4").orElseThrow())
        .contains("[broker-4] are down", "[broker-3]");

    listBrokers(4).getFirst().restartIfDead();
    waitUntil(() -> getClient(0).getMetadata().isDrained("broker-4"));
    waitUntil(() -> getClient(0).getRedundancy().toleratedRackLossCount() == 1);
    listBrokers(4).forEach(this::destroyDisks);
    assertThat(readRecordIds()).containsAll(acknowledgedIds);
  }

  @Test
  void brokerWithAnotherIdAtTheSameAddressEndsNoWarning() {
    startBrokers(1);
    storeOnlyOnStoppedBrokers();
    new BrokerMachine(cluster, "broker-3", "other", "rack-3", listAddresses(), 1);
    assertWarningLasts(160_000);

    listBrokers(4).getFirst().restartIfDead();
    waitUntil(() -> getClient(0).getMetadata().findBroker("other").isPresent());
    waitUntil(() -> getClient(0).getRedundancy().toleratedRackLossCount() == 1);
    assertThat(readRecordIds()).containsAll(acknowledgedIds);
  }

  @Test
  void acceptedLossEndsTheWarning() {
    startBrokers(1);
    storeOnlyOnStoppedBrokers();
    listBrokers(3).forEach(this::destroyDisks);
    listBrokers(3).forEach(BrokerMachine::restartIfDead);
    assertWarningLasts(5_000);
    getClient(0).setBrokerState("broker-4", BrokerState.REMOVED, Callback.ignoreOutcome());
    waitUntil(() -> getClient(0).getRedundancy().toleratedRackLossCount() == 1);
    assertThat(log.findProblem(JOB_ID)).isEmpty();
  }

  @Test
  void restartedProcessOnItsOwnDiskEndsTheWarning() {
    startBrokers(1);
    storeOnlyOnStoppedBrokers();
    listBrokers(3).forEach(BrokerMachine::restartIfDead);
    scheduler.runFor(160_000);
    assertThat(log.findProblem(JOB_ID)).isEmpty();
    assertThat(getClient(0).getRedundancy().toleratedRackLossCount()).isOne();
    assertThat(readRecordIds()).containsAll(acknowledgedIds);
  }

  @Test
  void newBrokerReplacesADeadOne() {
    startBrokers(3, 1);
    listBrokers(2).forEach(BrokerMachine::cutPower);
    new BrokerMachine(cluster, "broker-3", "rack-2", listAddresses());
    waitUntil(() -> getClient(0).getMetadata().findBroker("broker-3").isPresent());
    getClient(0).drainBroker("broker-2", Callback.ignoreOutcome());
    assertThat(scheduler.runUntil(() -> log.findProblem(JOB_ID).isPresent(), 25_000)).isFalse();
    waitUntil(() -> getClient(0).getMetadata().isDrained("broker-2"));
  }

  @Test
  void oneDeadBrokerOfThreeIsNoProblemEvenAfterALaterReboot() {
    startBrokers(3, 1);
    listBrokers(2).forEach(BrokerMachine::cutPower);
    assertThat(scheduler.runUntil(() -> log.findProblem(JOB_ID).isPresent(), 150_000)).isFalse();
    assertThat(appendToEachPartition(100)).isTrue();

    BrokerMachine rebooted = listBrokers(1).getFirst();
    rebooted.cutPower();
    rebooted.restartIfDead();
    waitUntil(() -> rebooted.describeIncompleteState() == null);
    assertThat(log.findProblem(JOB_ID)).isEmpty();

    listBrokers(2).forEach(BrokerMachine::restartIfDead);
    waitUntil(() -> getClient(0).getRedundancy().toleratedRackLossCount() == 1);
    listBrokers(0, 1).forEach(this::stallStore);
    assertThat(readRecordIds()).containsAll(acknowledgedIds);
  }

  /** Leaves entries on only broker-3 and broker-4, whose processes are then dead. */
  private void storeOnlyOnStoppedBrokers() {
    List<BrokerMachine> voters = listBrokers(0, 1, 2);
    voters.forEach(broker -> broker.getDisks().blocks().setCapacityBytes(0));
    scheduler.runFor(1_000);
    int acknowledgedCount = acknowledgedIds.size();
    appendToEachPartition(11_000);
    assertThat(acknowledgedIds).hasSizeGreaterThan(acknowledgedCount);
    listBrokers(3, 4).forEach(broker -> broker.getProcess().killProcess());
    voters.forEach(broker -> broker.getDisks().blocks().setCapacityBytes(1L << 30));
    scheduler.runFor(3_000);
  }

  private void assertWarningLasts(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 200) {
      scheduler.runFor(200);
      assertThat(log.findProblem(JOB_ID)).as("the problem after %d ms", elapsedMillis).isPresent();
      assertThat(getClient(0).getRedundancy().toleratedRackLossCount()).isZero();
    }
  }
}
