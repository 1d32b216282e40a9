package dev.ridethrough.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first broker of a growing cluster fails before the new ones have copied its input. */
final class BrokerGrowthTest {
  private static final String TOPIC = "job.input";
  private static final int PARTITION_COUNT = 4;
  private static final int RECORD_COUNT = 40;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final List<BrokerMachine> brokers = new ArrayList<>();
  private int acknowledgedCount;

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6})
  void noBrokerIsReadyOrDrainedWhileTheOnlyCopyIsAway(int brokerCount) {
    growWithoutCopying(1, brokerCount);
    assertBrokersWaitForTheOnlyCopy();
  }

  /** Commit 37541fa wrote the sample after {@code growWithoutCopying(1, 4)}, with three voters. */
  @Test
  void upgradeDuringGrowthKeepsTheOnlyCopy() throws IOException {
    addBrokers(4);
    try (ZipInputStream zip =
        new ZipInputStream(getClass().getResourceAsStream("/growing-brokers-v1.zip"))) {
      brokers.forEach(broker -> broker.replaceDisks(BrokerMachine.Disks.createEmpty(scheduler)));
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        String[] path = entry.getName().split("/");
        BrokerMachine.Disks disks =
            brokers.get(Integer.parseInt(path[0].substring("broker-".length()))).getDisks();
        (path[1].equals("ordered") ? disks.ordered() : disks.blocks())
            .writeBytes(path[2], 0, ByteBuffer.wrap(zip.readAllBytes()));
      }
    }
    brokers.stream().skip(1).forEach(broker -> broker.getDisks().blocks().setCapacityBytes(0));
    brokers.forEach(BrokerMachine::restartIfDead);
    scheduler.runFor(10_000);

    assertBrokersWaitForTheOnlyCopy();
    waitUntil(this::isFirstBrokerDrained);
  }

  private void assertBrokersWaitForTheOnlyCopy() {
    BrokerMachine first = brokers.getFirst();
    first.getProcess().killProcess();
    setInputCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    scheduler.runFor(6_000);
    drainFirstBroker();

    BooleanSupplier isAnyReady =
        () -> brokers.stream().skip(1).anyMatch(broker -> broker.describeIncompleteState() == null);
    assertThat(scheduler.runUntil(isAnyReady, 30_000)).as("a broker is ready").isFalse();
    assertThat(scheduler.runUntil(this::isFirstBrokerDrained, 130_000)).isFalse();

    first.restartIfDead();
    waitUntilReady();
    first.cutPower();
    assertAllRecordsAreRead();
  }

  @ParameterizedTest
  @CsvSource({"1,3", "1,4", "1,6", "2,3", "2,4", "2,6"})
  void firstBrokerIsRedundantOnceThereAreThreeVoters(int initialCount, int brokerCount) {
    growWithoutCopying(initialCount, brokerCount);
    scheduler.scheduleMillis(5_000, () -> setInputCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
    waitUntil(() -> getMetadata().brokers().stream().filter(Broker::isVoter).count() == 3);
    brokers.getFirst().cutPower();
    if (brokerCount > 3) {
      scheduler.runFor(2_000);
      drainFirstBroker();
      waitUntil(this::isFirstBrokerDrained);
    }
    assertAllRecordsAreRead();
  }

  @Test
  void keepsTheOnlyCopyOfAStoreThatIsStillLoading() {
    growWithoutCopying(1, 4);
    BrokerMachine first = brokers.getFirst();
    first.getProcess().killProcess();
    first.getDisks().blocks().setExtraLatencyMillis(50_000);
    first.restartIfDead();
    setInputCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    scheduler.runFor(3_000);
    drainFirstBroker();
    scheduler.runFor(40_000);

    assertThat(getMetadata().findTopic(TOPIC).orElseThrow().partitions())
        .allMatch(stores -> stores.hasStore(first.toString()));
    first.getDisks().blocks().setExtraLatencyMillis(0);
    waitUntil(this::isFirstBrokerDrained);
    first.cutPower();
    assertAllRecordsAreRead();
  }

  @Test
  void firstBrokerWithALostDiskIsRemovableAfterAStartOnAnEmptyOne() {
    growWithoutCopying(1, 4);
    BrokerMachine first = brokers.getFirst();
    first.replaceDisks(BrokerMachine.Disks.createEmpty(scheduler));
    setInputCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    scheduler.runFor(10_000);
    first.restartIfDead();
    waitUntilReady();
    drainFirstBroker();
    waitUntil(this::isFirstBrokerDrained);
  }

  /** The new brokers have no room for input, so that they copy none. */
  private void growWithoutCopying(int initialCount, int brokerCount) {
    addBrokers(initialCount);
    waitUntilReady();
    startClient("writer", this::appendRecords);
    waitUntil(() -> acknowledgedCount == RECORD_COUNT);
    scheduler.runFor(2_000);
    addBrokers(brokerCount);
    brokers.stream()
        .skip(initialCount)
        .forEach(broker -> broker.getDisks().blocks().setCapacityBytes(0));
    scheduler.runFor(10_000);
  }

  private void addBrokers(int brokerCount) {
    List<String> addresses =
        IntStream.range(0, brokerCount)
            .mapToObj(index -> SimulatedCluster.formatAddress("broker-" + index))
            .toList();
    BrokerFleet.connectClients(cluster, addresses);
    if (brokers.size() == 1) {
      brokers.getFirst().restartWithBootstrapAddresses(addresses);
    }
    for (int index = brokers.size(); index < brokerCount; index++) {
      brokers.add(new BrokerMachine(cluster, "broker-" + index, "rack-" + index % 3, addresses));
    }
  }

  private void setInputCapacity(long byteCount) {
    brokers.forEach(broker -> broker.getDisks().blocks().setCapacityBytes(byteCount));
  }

  private void startClient(String id, Consumer<Log> action) {
    cluster.startProcess(
        id,
        NodeIdentity.Role.GATEWAY,
        "rack-1",
        node -> {
          action.accept(node.log());
          return () -> 0;
        });
  }

  private void appendRecords(Log log) {
    log.createTopics(
        List.of(new TopicSpec(TOPIC, PARTITION_COUNT, false)), Callback.ignoreOutcome());
    for (int index = 0; index < RECORD_COUNT; index++) {
      log.appendRecord(
          new LogPartition(TOPIC, index % PARTITION_COUNT),
          index,
          new byte[5_000],
          Log.AppendMode.IMMEDIATE,
          Callback.of(_ -> acknowledgedCount++, _ -> {}));
    }
  }

  private void assertAllRecordsAreRead() {
    List<LogCursor> cursors = new ArrayList<>();
    startClient(
        "reader",
        log ->
            IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new LogPartition(TOPIC, index))
                .forEach(
                    partition -> cursors.add(log.openCursor(partition, 0, Log.ReadClass.REPLAY))));
    scheduler.runFor(10_000);
    Set<Long> timestamps = new HashSet<>();
    for (LogCursor cursor : cursors) {
      for (LogRecord record = cursor.pollRecord(); record != null; record = cursor.pollRecord()) {
        timestamps.add(record.timestampMillis());
      }
    }
    assertThat(timestamps).hasSize(RECORD_COUNT);
  }

  private void drainFirstBroker() {
    BrokerMachine sender = brokers.getLast();
    sender
        .getProcess()
        .submitTask(
            () -> sender.getOrderedClient().drainBroker("broker-0", Callback.ignoreOutcome()));
  }

  private boolean isFirstBrokerDrained() {
    return getMetadata().isDrained("broker-0");
  }

  private BrokerMetadata getMetadata() {
    return brokers.getLast().getOrderedClient().getMetadata();
  }

  private void waitUntilReady() {
    waitUntil(() -> brokers.stream().allMatch(broker -> broker.describeIncompleteState() == null));
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 60_000))
        .as(() -> brokers.stream().map(BrokerMachine::describeIncompleteState).toList().toString())
        .isTrue();
  }
}
