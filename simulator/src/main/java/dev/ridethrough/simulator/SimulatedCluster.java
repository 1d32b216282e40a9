package dev.ridethrough.simulator;

import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A scheduler, a network and a log, on which any agents run. One seed determines everything. */
public final class SimulatedCluster {
  /** A process's client of production brokers, and the agent that drives it. */
  public record LogClient(Log log, Agent agent) {}

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SimulatedBroker broker;
  private @Nullable Function<NodeEnvironment, LogClient> logClientFactory;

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

  /** Makes later processes use clients from {@code factory} instead of the model of the log. */
  public void setLogClientFactory(Function<NodeEnvironment, LogClient> factory) {
    logClientFactory = factory;
  }

  /** Starts a process that is no client of the log. */
  public <A extends Agent> SimulatedProcess<A> startBrokerProcess(
      String id, String rack, Function<NodeEnvironment, A> agentFactory) {
    return startProcess(id, NodeIdentity.Role.GATEWAY, rack, null, agentFactory);
  }

  /** Starts a new incarnation of {@code id}. It takes the address of any earlier incarnation. */
  public <A extends Agent> SimulatedProcess<A> startProcess(
      String id, NodeIdentity.Role role, String rack, Function<NodeEnvironment, A> agentFactory) {
    return startProcess(id, role, rack, logClientFactory, agentFactory);
  }

  private <A extends Agent> SimulatedProcess<A> startProcess(
      String id,
      NodeIdentity.Role role,
      String rack,
      @Nullable Function<NodeEnvironment, LogClient> clientFactory,
      Function<NodeEnvironment, A> agentFactory) {
    long incarnation = scheduler.getRandom().nextLong();
    NodeIdentity identity =
        new NodeIdentity(
            id, incarnation, role, rack, formatAddress(id), "http://" + id + ".invalid");
    SimulatedProcess<A> process =
        new SimulatedProcess<>(this, identity, clientFactory, agentFactory);
    network.addListener(process);
    return process;
  }
}
