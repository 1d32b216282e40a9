package dev.ridethrough.benchmarks.support;

import dev.ridethrough.verification.cluster.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads what the operating system has counted for running processes. */
public final class ProcessUsage {
  private ProcessUsage() {}

  /** Returns the user and system time of all threads, or 0 for a process that has exited. */
  public static double readCpuSeconds(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(duration -> duration.toMillis() / 1000.0)
        .orElse(0.0);
  }

  public static double sumCpuSeconds(List<Node> nodes) {
    return nodes.stream().mapToDouble(node -> readCpuSeconds(node.pid())).sum();
  }

  static String readStatusField(long pid, String name) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
          .filter(line -> line.startsWith(name + ":"))
          .map(line -> line.substring(name.length() + 1).strip())
          .findFirst()
          .orElseThrow();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
