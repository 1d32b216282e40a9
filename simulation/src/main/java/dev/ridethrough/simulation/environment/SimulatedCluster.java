package dev.ridethrough.simulation.environment;

import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.function.Function;

/** A scheduler, a network and a log, on which any agents run. One seed determines everything. */
public final class SimulatedCluster {
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SimulatedBroker broker;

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

  /** Starts a new incarnation of {@code id}. It takes the address of any earlier incarnation. */
  public <A extends Agent> SimulatedProcess<A> startProcess(
      String id, NodeIdentity.Role role, String rack, Function<NodeEnvironment, A> agentFactory) {
    long incarnation = scheduler.getRandom().nextLong();
    NodeIdentity identity =
        new NodeIdentity(
            id, incarnation, role, rack, id + ".invalid:1", "http://" + id + ".invalid");
    SimulatedProcess<A> process = new SimulatedProcess<>(this, identity, agentFactory);
    network.addListener(process);
    return process;
  }
}
