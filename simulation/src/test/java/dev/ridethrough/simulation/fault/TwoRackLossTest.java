package dev.ridethrough.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.DrainProgress;
import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogProblem;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Input on five brokers in five racks, two of which fail. */
final class TwoRackLossTest {
  private static final UUID JOB_ID = new UUID(1, 1);
  private static final String TOPIC = Topics.getInput(JOB_ID, 0).topic();
  private static final int PARTITION_COUNT = 10;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final Set<Long> acknowledgedIds = new HashSet<>();
  private BrokerFleet fleet;
  private Log log;
  private long nextRecordId = 1;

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

  private void startBrokers(int faultTolerance) {
    fleet = new BrokerFleet(cluster, 5, 5, faultTolerance);
    cluster.startProcess(
        "writer",
        NodeIdentity.Role.GATEWAY,
        "rack-5",
        node -> {
          log = node.log();
          return () -> 0;
        });
    waitUntil(() -> fleet.findIncompleteBroker() == null);
    log.createTopics(
        List.of(new TopicSpec(TOPIC, PARTITION_COUNT, false)), Callback.ignoreOutcome());
    scheduler.runFor(6_000);
    assertThat(appendToEachPartition(100)).isTrue();
  }

  private List<BrokerMachine> listBrokers(Integer... indexes) {
    return List.of(indexes).stream().map(fleet.listMachines()::get).toList();
  }

  private OrderedClient getClient(int brokerIndex) {
    return fleet.listMachines().get(brokerIndex).getOrderedClient();
  }

  private Optional<String> findDrainObstacle(String brokerId) {
    return new DrainProgress(getClient(0).getMetadata(), getClient(0).listLiveBrokers(), brokerId)
        .findObstacle();
  }

  private void stallStore(BrokerMachine broker) {
    broker.getDisks().blocks().setExtraLatencyMillis(60_000);
  }

  private void destroyDisks(BrokerMachine broker) {
    broker.replaceDisks(BrokerMachine.Disks.createEmpty(scheduler));
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 30_000)).as(fleet::findIncompleteBroker).isTrue();
  }

  /** Returns whether all appends are acknowledged in time. A record's ID is its timestamp. */
  private boolean appendToEachPartition(long timeoutMillis) {
    List<Long> recordIds = new ArrayList<>();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      long recordId = nextRecordId++;
      recordIds.add(recordId);
      log.appendRecord(
          new LogPartition(TOPIC, index),
          recordId,
          new byte[100],
          Log.AppendMode.IMMEDIATE,
          Callback.of(_ -> acknowledgedIds.add(recordId), _ -> {}));
    }
    return scheduler.runUntil(() -> acknowledgedIds.containsAll(recordIds), timeoutMillis);
  }

  private Set<Long> readRecordIds() {
    Set<Long> recordIds = new HashSet<>();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      LogCursor cursor =
          log.openInputCursor(
              new LogPartition(TOPIC, index), new InputPosition(0, 0), ReadClass.REPLAY, 0);
      waitUntil(
          () -> {
            for (LogRecord record = cursor.pollRecord();
                record != null;
                record = cursor.pollRecord()) {
              recordIds.add(record.timestampMillis());
            }
            return cursor.hasReachedEnd();
          });
      cursor.close();
    }
    return recordIds;
  }
}
