package dev.ridethrough.benchmarks.support;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Logical CPUs by their Linux numbers, to which {@code taskset} confines processes. */
public record CpuSet(List<Integer> cpus) {
  private static final Duration TASKSET_TIMEOUT = Duration.ofSeconds(10);

  /** Returns the CPUs on which this process may run. */
  public static CpuSet readAllowedCpus() {
    String ranges =
        ProcessUsage.readStatusField(ProcessHandle.current().pid(), "Cpus_allowed_list");
    List<Integer> cpus = new ArrayList<>();
    for (String range : ranges.split(",")) {
      String[] bounds = range.split("-");
      IntStream.rangeClosed(
              Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
          .forEach(cpus::add);
    }
    return new CpuSet(cpus);
  }

  /** Returns the last {@code count} CPUs, or all of them if there are fewer. */
  public CpuSet selectLast(int count) {
    return new CpuSet(cpus.subList(Math.max(0, cpus.size() - count), cpus.size()));
  }

  /** Returns {@code count} CPUs from {@code firstIndex} on. */
  public CpuSet selectRange(int firstIndex, int count) {
    return new CpuSet(cpus.subList(firstIndex, firstIndex + count));
  }

  public CpuSet removeCpus(CpuSet other) {
    return new CpuSet(cpus.stream().filter(cpu -> !other.cpus.contains(cpu)).toList());
  }

  public String formatList() {
    return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  public void confineNodes(List<Node> nodes) {
    nodes.forEach(node -> confineProcess(node.pid()));
  }

  public void confineProcess(long pid) {
    List<String> command =
        List.of("taskset", "--all-tasks", "--pid", "--cpu-list", formatList(), Long.toString(pid));
    // taskset fails if one of the threads that it has listed exits.
    Waits.waitUntil(
        "success of " + command,
        TASKSET_TIMEOUT,
        () -> Commands.runCommand(command, Map.of()).exitCode() == 0);
  }
}
