package dev.ridethrough.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.core.log.LogProblem;
import dev.ridethrough.core.node.Callback;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Input on five brokers in five racks, two of which fail. */
final class TwoRackLossTest extends StoreScenario {
  @ParameterizedTest
  @CsvSource({"3,4", "2,3", "0,4", "1,3"})
  void writersMoveToLiveStoresWithinOneSecond(int firstIndex, int secondIndex) {
    startBrokers(1);
    List<BrokerMachine> lost = listBrokers(firstIndex, secondIndex);
    lost.forEach(BrokerMachine::cutPower);

    assertThat(appendToEachPartition(1_000)).isTrue();

    lost.forEach(BrokerMachine::restartIfDead);
    waitUntil(() -> getClient(0).getRedundancy().toleratedRackLossCount() == 1);
    assertThat(readRecordIds()).containsAll(acknowledgedIds);
  }

  @Test
  void restartOfOneBrokerMovesNoPartition() {
    startBrokers(1);
    List<BrokerMetadata.Topic> topics = getClient(0).getMetadata().topics();
    listBrokers(4).getFirst().cutPower();
    scheduler.runFor(10_000);
    assertThat(getClient(0).getMetadata().topics()).isEqualTo(topics);
  }

  @Test
  void drainOfTwoLostBrokersEndsOnceTheLossOfOneIsAccepted() {
    startBrokers(1);
    listBrokers(3, 4).forEach(BrokerMachine::cutPower);
    getClient(0).drainBroker("broker-3", Callback.ignoreOutcome());
    scheduler.runFor(40_000);
    assertThat(getClient(0).getMetadata().isDrained("broker-3")).isFalse();
    assertThat(findDrainObstacle("broker-3"))
        .hasValueSatisfying(
            text ->
                assertThat(text).contains("[broker-3, broker-4] are down", "--accept-data-loss"));

    getClient(0).setBrokerState("broker-3", BrokerState.REMOVED, Callback.ignoreOutcome());
    getClient(0).drainBroker("broker-4", Callback.ignoreOutcome());
    scheduler.runFor(1_000);
    assertThat(findDrainObstacle("broker-4")).isEmpty();
    waitUntil(() -> getClient(0).getMetadata().isDrained("broker-4"));
    assertThat(readRecordIds()).containsAll(acknowledgedIds);
  }

  @Test
  void reportsTwoLostStoresUntilTheLossOfOneIsAccepted() {
    startBrokers(1);
    listBrokers(3).getFirst().cutPower();
    scheduler.runFor(5_000);
    assertThat(log.findProblem(JOB_ID)).isEmpty();

    listBrokers(4).getFirst().cutPower();
    scheduler.runFor(60_000);
    LogProblem problem = log.findProblem(JOB_ID).orElseThrow();
    assertThat(problem.kind()).isEqualTo(LogProblem.Kind.STORES_DOWN);
    assertThat(problem.cause()).contains("[broker-3, broker-4] are down");
    assertThat(problem.remedy()).contains("brokers remove broker-3 --accept-data-loss");
    assertThat(log.findProblem(new UUID(2, 2))).isEmpty();

    getClient(0).setBrokerState("broker-3", BrokerState.REMOVED, Callback.ignoreOutcome());
    waitUntil(() -> log.findProblem(JOB_ID).isEmpty());
    assertThat(readRecordIds()).containsAll(acknowledgedIds);
  }

  @Test
  void drainNamesTheStoppedBrokersThatItNeeds() {
    startBrokers(1);
    listBrokers(3, 4).forEach(broker -> broker.getProcess().killProcess());
    scheduler.runFor(3_000);
    getClient(0).drainBroker("broker-2", Callback.ignoreOutcome());
    scheduler.runFor(1_000);
    assertThat(findDrainObstacle("broker-2"))
        .hasValueSatisfying(text -> assertThat(text).contains("broker-3", "broker-4", "are down"));
    listBrokers(3, 4).forEach(BrokerMachine::restartIfDead);
    waitUntil(() -> getClient(0).getMetadata().isDrained("broker-2"));
  }

  @Test
  void acknowledgesOnlyAtThreeCopies() {
    startBrokers(2);
    listBrokers(0, 1).forEach(this::stallStore);
    assertThat(appendToEachPartition(100)).isTrue();
    listBrokers(2).forEach(this::stallStore);
    int acknowledgedCount = acknowledgedIds.size();
    appendToEachPartition(3_000);
    assertThat(acknowledgedIds).hasSize(acknowledgedCount);
  }

  @Test
  void survivesTwoOtherRacksOnceTheFirstTwoAreReadyOnEmptyDisks() {
    startBrokers(2);
    List<BrokerMachine> lost = listBrokers(0, 1);
    lost.forEach(this::destroyDisks);
    assertThat(appendToEachPartition(100)).isTrue();
    assertThat(readRecordIds()).containsAll(acknowledgedIds);
    lost.forEach(BrokerMachine::restartIfDead);
    waitUntil(() -> fleet.findIncompleteBroker() == null);

    List<BrokerMachine> lostLater = listBrokers(2, 3);
    lostLater.forEach(this::destroyDisks);
    assertThat(appendToEachPartition(100)).isTrue();
    stallStore(listBrokers(4).getFirst());
    assertThat(readRecordIds()).containsAll(acknowledgedIds);
  }

  @Test
  void confirmsARaiseOnlyOnceEarlierInputHasThreeCopies() {
    startBrokers(1);
    // Some entries get only two copies.
    List<BrokerMachine> slow = listBrokers(2, 3, 4);
    slow.getFirst().getDisks().blocks().setCapacityBytes(0);
    scheduler.runFor(1_000);
    assertThat(appendToEachPartition(1_000)).isTrue();
    slow.forEach(broker -> broker.getDisks().blocks().setCapacityBytes(0));
    scheduler.runFor(1_000);
    listBrokers(4).getFirst().restartWithFaultTolerance(2);
    scheduler.runFor(10_000);
    assertThat(getClient(0).getMetadata().faultTolerance()).isEqualTo(new FaultTolerance(2, 1));

    slow.forEach(broker -> broker.getDisks().blocks().setCapacityBytes(1L << 30));
    waitUntil(() -> getClient(0).getRedundancy().toleratedRackLossCount() == 2);
    listBrokers(0, 1).forEach(this::destroyDisks);
    assertThat(readRecordIds()).containsAll(acknowledgedIds);
  }
}
