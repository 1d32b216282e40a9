package dev.ridethrough.simulation.fault;

import dev.ridethrough.core.control.ClusterMember;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.function.Function;
import java.util.function.Supplier;

/** One node ID, and the latest process that runs under it. */
public final class Machine<A extends Agent> {
  private final Supplier<SimulatedProcess<A>> processFactory;
  private final Function<A, ClusterMember> memberAccessor;
  private SimulatedProcess<A> process;

  Machine(
      SimulatedCluster cluster,
      NodeIdentity.Role role,
      String id,
      String rack,
      Function<NodeEnvironment, A> agentFactory,
      Function<A, ClusterMember> memberAccessor) {
    this.processFactory = () -> cluster.startProcess(id, role, rack, agentFactory);
    this.memberAccessor = memberAccessor;
    process = processFactory.get();
  }

  public SimulatedProcess<A> getProcess() {
    return process;
  }

  public ClusterMember getMember() {
    return memberAccessor.apply(process.getAgent());
  }

  /** Starts a new process, and leaves the previous one as it is. */
  void startProcess() {
    process = processFactory.get();
  }

  void restartIfDead() {
    if (!process.isAlive()) {
      startProcess();
    }
  }

  @Override
  public String toString() {
    return process.getIdentity().id();
  }
}
