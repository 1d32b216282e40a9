package dev.ridethrough.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.DrainProgress;
import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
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

/** The base of tests that write input to brokers, each of which has a rack of its own. */
abstract class StoreScenario {
  static final UUID JOB_ID = new UUID(1, 1);
  static final String TOPIC = Topics.getInput(JOB_ID, 0).topic();
  static final int PARTITION_COUNT = 10;

  final SimulatedCluster cluster = new SimulatedCluster(1);
  final Scheduler scheduler = cluster.getScheduler();
  final Set<Long> acknowledgedIds = new HashSet<>();
  BrokerFleet fleet;
  Log log;
  private long nextRecordId = 1;

  void startBrokers(int faultTolerance) {
    startBrokers(5, faultTolerance);
  }

  void startBrokers(int brokerCount, int faultTolerance) {
    fleet = new BrokerFleet(cluster, brokerCount, brokerCount, faultTolerance);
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

  List<BrokerMachine> listBrokers(Integer... indexes) {
    return List.of(indexes).stream().map(fleet.listMachines()::get).toList();
  }

  OrderedClient getClient(int brokerIndex) {
    return fleet.listMachines().get(brokerIndex).getOrderedClient();
  }

  Optional<String> findDrainObstacle(String brokerId) {
    return new DrainProgress(getClient(0).getStoreOutage(), brokerId).findObstacle();
  }

  void stallStore(BrokerMachine broker) {
    broker.getDisks().blocks().setExtraLatencyMillis(60_000);
  }

  void destroyDisks(BrokerMachine broker) {
    broker.replaceDisks(BrokerMachine.Disks.createEmpty(scheduler));
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 30_000)).as(fleet::findIncompleteBroker).isTrue();
  }

  /** Returns whether all appends are acknowledged in time. A record's ID is its timestamp. */
  boolean appendToEachPartition(long timeoutMillis) {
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

  Set<Long> readRecordIds() {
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

  List<String> listAddresses() {
    return fleet.listMachines().stream()
        .map(broker -> SimulatedCluster.formatAddress(broker.toString()))
        .toList();
  }
}
