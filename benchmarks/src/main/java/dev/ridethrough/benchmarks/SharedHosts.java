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
import java.util.Random;

/** Gives the workers of each rack their own CPUs and steal time, like one virtual machine. */
final class SharedHosts implements AutoCloseable {
  private final LocalCluster cluster;
  private final CpuSet otherCpus;
  private final Map<String, CpuSet> cpusByRack = new LinkedHashMap<>();
  private final Map<String, StealTime> stealTimesByRack = new LinkedHashMap<>();

  SharedHosts(LocalCluster cluster, int rackCoreCount) {
    this.cluster = cluster;
    List<String> racks =
        cluster.listNodes(Role.WORKER).stream().map(Node::rack).distinct().toList();
    CpuSet allowedCpus = CpuSet.readAllowedCpus();
    CpuSet workerCpus = allowedCpus.selectLast(racks.size() * rackCoreCount);
    otherCpus = allowedCpus.removeCpus(workerCpus);
    for (int index = 0; index < racks.size(); index++) {
      CpuSet rackCpus = workerCpus.selectRange(index * rackCoreCount, rackCoreCount);
      rackCpus.confineNodes(cluster.listRackWorkers(racks.get(index)));
      cpusByRack.put(racks.get(index), rackCpus);
    }
  }

  /**
   * Moves the other nodes and this process to the remaining CPUs, which are too few for their JIT
   * compilers during the warm-up.
   */
  void endWarmUp(Duration stealSlot, long seed) {
    otherCpus.confineProcess(ProcessHandle.current().pid());
    otherCpus.confineNodes(cluster.listNodes(Role.BROKER));
    otherCpus.confineNodes(cluster.listNodes(Role.GATEWAY));
    Random random = new Random(seed);
    cpusByRack.forEach(
        (rack, cpus) ->
            stealTimesByRack.put(rack, new StealTime(cpus, stealSlot, random.nextLong())));
  }

  List<String> listRacks() {
    return List.copyOf(cpusByRack.keySet());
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
