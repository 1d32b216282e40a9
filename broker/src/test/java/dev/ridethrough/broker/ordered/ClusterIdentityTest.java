package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.Topic;
import dev.ridethrough.broker.ordered.OrderedCluster.Machine;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.simulator.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No node acts on another cluster's state, or on a history that the brokers no longer have. */
class ClusterIdentityTest extends OrderedScenario {
  @Test
  void clientsIgnoreABrokerOnAnotherClustersDisk() throws IOException {
    startCluster(1, 3);
    IntStream.range(0, 10).forEach(index -> createTopic("foreign" + index));
    cluster.scheduler.runFor(1_000);
    SimulatedDisk source = getMachine(2).disk;
    cluster = new OrderedCluster(2, 3);
    TopicHistory unread = new TopicHistory("unread");
    writer = cluster.startClient("running0", unread);
    createTopic("job.input");
    SimulatedDisk copy = new SimulatedDisk(cluster.scheduler);
    for (String name : source.listFiles()) {
      ByteBuffer content = ByteBuffer.allocate((int) source.getFileSize(name));
      source.readBytes(name, 0, content);
      copy.writeBytes(name, 0, content.flip());
    }
    restartOnDisk(getMachine(2), copy);
    cluster.scheduler.runFor(5_000);
    CheckingClient started = cluster.startClient("started2", history).getAgent();
    cluster.scheduler.runFor(5_000);

    for (OrderedClient client : List.of(getClient(), started.client)) {
      assertThat(client.getMetadata().topics())
          .extracting(Topic::name)
          .containsExactly("job.input");
    }
    assertThat(started.nextOffset).as("records read from the other cluster").isZero();
  }

  @ParameterizedTest
  @CsvSource({"3,false", "2,false", "2,true"})
  void copiesAtOtherAddressesDoNotJoinTheOriginal(int copyCount, boolean trustsDisk) {
    startCluster(8, 3);
    cluster.setBootstrapRange(3, 6);
    for (int index = 0; index < 3; index++) {
      Machine machine = cluster.addBroker();
      machine.trustsDisk = trustsDisk;
      restartOnDisk(machine, index < copyCount ? getMachine(index).disk.copyDisk() : machine.disk);
    }
    cluster.scheduler.runFor(10_000);
    assertThat(getClient().getMetadata().brokers()).hasSize(3);
  }

  private void moveVotesFromFounders(boolean restartsEach) {
    startCluster(3, 6);
    for (Machine founder : cluster.machines.subList(0, 3)) {
      setState(founder, BrokerState.DRAINING);
      cluster.waitUntil("a drain", () -> getClient().getMetadata().isDrained(founder.id));
      cluster.cutPower(founder);
      founder.disk = new SimulatedDisk(cluster.scheduler);
      if (restartsEach) {
        cluster.startBroker(founder);
        cluster.waitUntilHealthy();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true,3", "true,6", "false,6"})
  void foundersWithNewDisksFoundNoSecondCluster(boolean wereReady, int bootstrapCount) {
    moveVotesFromFounders(wereReady);
    cluster.machines.forEach(cluster::cutPower);
    cluster.setBootstrapCount(bootstrapCount);
    cluster.machines.subList(0, 3).forEach(cluster::startBroker);
    cluster.scheduler.runFor(10_000);
    assertThat(cluster.findLeader()).isEmpty();
    cluster.machines.forEach(cluster::startBroker);
    cluster.waitUntilHealthy();
    appendRecord();
    cluster.readHistory(history);
  }

  private void restartFirstBrokerOnDiskFromBeforeGrowth(int bootstrapCount) {
    startCluster(4, 1);
    SimulatedDisk oldDisk = getMachine(0).disk.copyDisk();
    cluster.prepareGrowth(3);
    List<Machine> added = List.of(cluster.addBroker(), cluster.addBroker());
    cluster.waitUntil(
        "three voters", () -> added.stream().allMatch(machine -> machine.getStatus().isVoter()));
    appendRecord();
    writer.cutPower();
    cluster.machines.forEach(cluster::cutPower);
    cluster.setBootstrapCount(bootstrapCount);
    getMachine(0).bootstrapAddresses = Optional.empty();
    restartOnDisk(getMachine(0), oldDisk);
    cluster.scheduler.runFor(10_000);
  }

  @Test
  void firstBrokerOnAnOldDiskWaitsForItsBootstrapAddresses() {
    restartFirstBrokerOnDiskFromBeforeGrowth(3);
    assertThat(cluster.findLeader()).isEmpty();
    cluster.machines.forEach(cluster::startBroker);
    cluster.waitUntilHealthy();
    cluster.readHistory(history);
  }

  @Test
  void clusterDoesNotGrowWhileTheFirstBrokerListsOnlyItself() {
    startCluster(4, 1);
    Machine added = cluster.addBroker();
    cluster.scheduler.runFor(10_000);
    appendRecord();

    assertThat(getClient().getMetadata().brokers()).hasSize(1);
    assertThat(added.getStatus().isReady()).isFalse();

    cluster.prepareGrowth(2);
    assertThat(added.getStatus().isVoter()).isTrue();
    appendRecord();
    cluster.readHistory(history);
  }

  @Test
  void brokerOfAGrownClusterRefusesToListOnlyItself() {
    startCluster(4, 3);
    cluster.setBootstrapCount(1);
    restartOnDisk(getMachine(0), getMachine(0).disk);

    assertThatThrownBy(() -> cluster.scheduler.runFor(5_000))
        .hasMessageContaining("--bootstrap-servers lists only this broker");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientOfSeveralBrokersIgnoresAFirstBrokerThatKnowsNoOther(boolean isDiskEmpty) {
    restartFirstBrokerOnDiskFromBeforeGrowth(1);
    if (isDiskEmpty) {
      restartOnDisk(getMachine(0), new SimulatedDisk(cluster.scheduler));
    }
    cluster.setBootstrapCount(3);
    OrderedClient client =
        cluster.startClient("started1", new TopicHistory("unread")).getAgent().client;
    cluster.scheduler.runFor(30_000);

    assertThat(client.getClusterId()).isZero();

    cluster.machines.subList(1, 3).forEach(cluster::startBroker);
    assertThatThrownBy(() -> cluster.scheduler.runFor(5_000))
        .hasMessageContaining("is older than the voters");
  }

  /** Appends to a topic of its own, so that the restore contradicts no {@link TopicHistory}. */
  private void appendUnchecked(OrderedClient client, int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      cluster.<Long>awaitCall(callback -> client.appendRecord("other", 0, new byte[1], callback));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void clientOfADiscardedHistoryTrimsNothingAndStops(int newRecordCount) {
    startCluster(5, 3);
    createTopic("job.input");
    createTopic("other");
    List<SimulatedDisk> backups =
        cluster.machines.stream().map(machine -> machine.disk.copyDisk()).toList();
    appendUnchecked(getClient(), 50);
    HistoryPosition discarded = getClient().getHistoryPosition();
    writer.pauseProcess(600_000);
    cluster.machines.forEach(cluster::cutPower);
    IntStream.range(0, 3).forEach(index -> restartOnDisk(getMachine(index), backups.get(index)));
    cluster.waitUntilHealthy();
    OrderedClient client = cluster.startClient("started1", history).getAgent().client;
    appendUnchecked(client, newRecordCount);

    writer.resumeProcess();
    getClient().trimInput("job.input", 77, Callback.ignoreOutcome());
    assertThatThrownBy(() -> cluster.scheduler.runFor(5_000))
        .hasMessageContaining("restore from backups");
    writer.cutPower();
    cluster.scheduler.runFor(1_000);
    appendUnchecked(client, 100);
    cluster.<List<String>>awaitCall(client::listTopics);
    assertThat(client.getMetadata().findTopic("job.input").orElseThrow().trimTimeMillis()).isZero();
    assertThat(cluster.<Boolean>awaitCall(call -> client.checkHistory(discarded, call))).isFalse();
    HistoryPosition kept = client.getHistoryPosition();
    assertThat(cluster.<Boolean>awaitCall(call -> client.checkHistory(kept, call))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1,false", "300,false", "1,true", "300,true"})
  void diskFromBeforeARestoreOverwritesNothing(int discardedRecordCount, boolean rebootsAll) {
    startCluster(9, 3);
    createTopic("other");
    List<SimulatedDisk> backups =
        cluster.machines.stream().map(machine -> machine.disk.copyDisk()).toList();
    appendUnchecked(getClient(), discardedRecordCount);
    for (int count = 0; count < 3; count++) {
      Machine leader = cluster.getLeader();
      restartOnDisk(leader, leader.disk);
      cluster.waitUntilHealthy();
    }
    writer.cutPower();
    cluster.machines.forEach(cluster::cutPower);
    SimulatedDisk discardedDisk = getMachine(0).disk;
    IntStream.range(0, 3).forEach(index -> restartOnDisk(getMachine(index), backups.get(index)));
    cluster.waitUntilHealthy();
    startWriter();
    IntStream.range(0, 100).forEach(_ -> appendRecord());

    if (rebootsAll) {
      cluster.machines.forEach(cluster::cutPower);
    }
    restartOnDisk(getMachine(0), discardedDisk);
    cluster.machines.forEach(cluster::startBroker);
    cluster.scheduler.runFor(10_000);
    assertThat(getMachine(0).getStatus().isReady()).isFalse();
    if (!rebootsAll) {
      appendRecord();
    }

    restartOnDisk(getMachine(0), new SimulatedDisk(cluster.scheduler));
    cluster.waitUntilHealthy();
    appendRecord();
    cluster.readHistory(history);
  }

  @Test
  void clientStopsWhenAnotherClusterReplacesItsBrokers() {
    startCluster(6, 3);
    cluster.machines.forEach(cluster::cutPower);
    cluster.machines.forEach(
        machine -> restartOnDisk(machine, new SimulatedDisk(cluster.scheduler)));
    assertThatThrownBy(() -> cluster.scheduler.runFor(5_000))
        .hasMessageContaining("no longer belong to this node's cluster");
  }

  /** Both disks that hold the last record go back, and the third voter never received it. */
  private void revertBothCopiesOfARecord() {
    startCluster(7, 3);
    List<Machine> holders = List.of(cluster.getLeader(), cluster.listFollowers().getFirst());
    cluster.cutPower(cluster.listFollowers().getLast());
    List<SimulatedDisk> oldDisks = holders.stream().map(holder -> holder.disk.copyDisk()).toList();
    appendRecord();
    IntStream.range(0, 2).forEach(index -> restartOnDisk(holders.get(index), oldDisks.get(index)));
    cluster.machines.forEach(cluster::startBroker);
  }

  @Test
  void runningClientDetectsTwoOldDisks() {
    revertBothCopiesOfARecord();
    assertThatThrownBy(() -> cluster.scheduler.runFor(10_000))
        .hasMessageContaining("the brokers no longer have");
  }
}
