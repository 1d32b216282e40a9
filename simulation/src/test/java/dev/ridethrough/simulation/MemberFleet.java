package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.ClusterMember;
import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Cluster members without jobs, and a state machine that sees each record as soon as it is durable.
 */
final class MemberFleet {
  final SimulatedCluster cluster;
  final Scheduler scheduler;
  final ClusterState state = new ClusterState();
  final List<SimulatedProcess<ClusterMember>> members = new ArrayList<>();

  /** Starts the members, and runs until the longer timeout of a new process has decayed. */
  MemberFleet(long seed, int memberCount, int rackCount) {
    cluster = new SimulatedCluster(seed);
    scheduler = cluster.getScheduler();
    cluster
        .getBroker()
        .addAppendListener(
            (_, record) ->
                state.applyRecord(
                    ControlRecord.decodeRecord(record.value()),
                    record.offset(),
                    record.timestampMillis()));
    for (int index = 0; index < memberCount; index++) {
      members.add(startMember("worker-" + index, "rack-" + index % rackCount));
    }
    waitUntil(() -> countMembers(members) == memberCount, 2_000);
    scheduler.runFor(16_000);
  }

  SimulatedProcess<ClusterMember> startMember(String id, String rack) {
    return cluster.startProcess(id, Role.WORKER, rack, ClusterMember::new);
  }

  List<SimulatedProcess<ClusterMember>> listRack(String rack) {
    return members.stream().filter(member -> member.getIdentity().rack().equals(rack)).toList();
  }

  long countMembers(List<SimulatedProcess<ClusterMember>> processes) {
    return processes.stream().filter(process -> state.isMember(process.getIdentity())).count();
  }

  /** Returns the number of nodes that have departed or joined since {@code sinceMillis}. */
  long countChangedNodes(long sinceMillis) {
    return state.listNodes().stream().filter(node -> node.sinceMillis() >= sinceMillis).count();
  }

  /** Returns the time until {@code condition} held. */
  long waitUntil(BooleanSupplier condition, long timeoutMillis) {
    long startMillis = scheduler.getElapsedMillis();
    assertThat(scheduler.runUntil(condition, timeoutMillis))
        .as("condition within %d ms", timeoutMillis)
        .isTrue();
    return scheduler.getElapsedMillis() - startMillis;
  }

  void appendBarriers(int count) {
    byte[] barrier = new ControlRecord.Barrier().encodeRecord();
    for (int index = 0; index < count; index++) {
      cluster.getBroker().appendRecord(Topics.CONTROL, 0, barrier);
    }
  }
}
