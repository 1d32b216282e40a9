package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.OrderedCluster.Machine;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.simulator.SimulatedDisk;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.List;

/** The base of tests that write one topic of a new cluster. */
abstract class OrderedScenario {
  final TopicHistory history = new TopicHistory("ledger");
  OrderedCluster cluster;
  SimulatedProcess<CheckingClient> writer;

  void startCluster(long seed, int brokerCount) {
    startCluster(new OrderedCluster(seed, brokerCount));
  }

  void startCluster(OrderedCluster newCluster) {
    cluster = newCluster;
    startWriter();
    createTopic(history.topic);
    appendRecord();
  }

  void startWriter() {
    writer = cluster.startClient("writer0", history);
  }

  OrderedClient getClient() {
    return writer.getAgent().client;
  }

  Machine getMachine(int index) {
    return cluster.machines.get(index);
  }

  void createTopic(String name) {
    cluster.<Integer>awaitCall(
        callback -> getClient().createTopics(List.of(new TopicSpec(name, 1, true)), callback));
  }

  /** Returns whether an append is acknowledged before its timeout. */
  boolean tryAppend() {
    CheckingClient agent = writer.getAgent();
    int failureCount = agent.failureCount;
    agent.appendValue(100);
    cluster.waitUntil("an append", agent::isIdle);
    return agent.failureCount == failureCount;
  }

  void appendRecord() {
    assertThat(tryAppend()).as("the append is acknowledged").isTrue();
  }

  void setState(Machine machine, BrokerState state) {
    cluster.<Long>awaitCall(callback -> getClient().setBrokerState(machine.id, state, callback));
  }

  BrokerState readState(Machine machine) {
    cluster.<List<String>>awaitCall(getClient()::listTopics);
    return getClient().getMetadata().findBroker(machine.id).orElseThrow().state();
  }

  void restartOnDisk(Machine machine, SimulatedDisk disk) {
    cluster.cutPower(machine);
    machine.disk = disk;
    cluster.startBroker(machine);
  }
}
