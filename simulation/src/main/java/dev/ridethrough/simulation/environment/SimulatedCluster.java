package dev.ridethrough.simulation.environment;

import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.List;
import java.util.function.Function;

/** A scheduler, a network and a log, on which any agents run. One seed determines everything. */
public final class SimulatedCluster {
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SimulatedBroker broker;
  private List<String> brokerAddresses = List.of();

  public SimulatedCluster(long seed) {
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler);
    broker = new SimulatedBroker(scheduler);
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SimulatedBroker getBroker() {
    return broker;
  }

  public static String formatAddress(String id) {
    return id + ".invalid:1";
  }

  /** Makes later processes use these brokers instead of the model of the log. */
  public void setBrokerAddresses(List<String> addresses) {
    brokerAddresses = addresses;
  }

  /** Starts a process that is no client of the log. */
  public <A extends Agent> SimulatedProcess<A> startBrokerProcess(
      String id, String rack, Function<NodeEnvironment, A> agentFactory) {
    return startProcess(id, NodeIdentity.Role.GATEWAY, rack, List.of(), agentFactory);
  }

  /** Starts a new incarnation of {@code id}. It takes the address of any earlier incarnation. */
  public <A extends Agent> SimulatedProcess<A> startProcess(
      String id, NodeIdentity.Role role, String rack, Function<NodeEnvironment, A> agentFactory) {
    return startProcess(id, role, rack, brokerAddresses, agentFactory);
  }

  private <A extends Agent> SimulatedProcess<A> startProcess(
      String id,
      NodeIdentity.Role role,
      String rack,
      List<String> logAddresses,
      Function<NodeEnvironment, A> agentFactory) {
    long incarnation = scheduler.getRandom().nextLong();
    NodeIdentity identity =
        new NodeIdentity(
            id, incarnation, role, rack, formatAddress(id), "http://" + id + ".invalid");
    SimulatedProcess<A> process =
        new SimulatedProcess<>(this, identity, logAddresses, agentFactory);
    network.addListener(process);
    return process;
  }
}
