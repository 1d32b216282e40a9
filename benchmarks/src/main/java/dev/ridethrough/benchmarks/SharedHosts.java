package dev.ridethrough.benchmarks;

import dev.ridethrough.benchmarks.support.CpuSet;
import dev.ridethrough.benchmarks.support.StealTime;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives the workers of each rack their own CPUs and steal time, like one virtual machine. The other
 * nodes and this process share the remaining CPUs.
 */
final class SharedHosts implements AutoCloseable {
  private final Map<String, StealTime> stealTimesByRack = new LinkedHashMap<>();

  SharedHosts(LocalCluster cluster, int rackCoreCount, Duration stealSlot, long seed) {
    List<String> racks =
        cluster.listNodes(Role.WORKER).stream().map(Node::rack).distinct().toList();
    CpuSet allowedCpus = CpuSet.readAllowedCpus();
    CpuSet workerCpus = allowedCpus.selectLast(racks.size() * rackCoreCount);
    CpuSet otherCpus = allowedCpus.removeCpus(workerCpus);
    otherCpus.confineProcess(ProcessHandle.current().pid());
    otherCpus.confineNodes(cluster.listNodes(Role.BROKER));
    otherCpus.confineNodes(cluster.listNodes(Role.GATEWAY));
    for (int index = 0; index < racks.size(); index++) {
      CpuSet rackCpus = workerCpus.selectRange(index * rackCoreCount, rackCoreCount);
      rackCpus.confineNodes(cluster.listRackWorkers(racks.get(index)));
      stealTimesByRack.put(
          racks.get(index), new StealTime(rackCpus, stealSlot, seed * racks.size() + index));
    }
  }

  List<String> listRacks() {
    return List.copyOf(stealTimesByRack.keySet());
  }

  /** Gives {@code slowRacks} {@code slowPercent}, and all others {@code otherPercent}. */
  void setStealPercents(List<String> slowRacks, int slowPercent, int otherPercent) {
    stealTimesByRack.forEach(
        (rack, stealTime) ->
            stealTime.setPercent(slowRacks.contains(rack) ? slowPercent : otherPercent));
  }

  @Override
  public void close() {
    stealTimesByRack.values().forEach(StealTime::close);
  }
}
