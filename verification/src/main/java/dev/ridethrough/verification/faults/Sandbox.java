package dev.ridethrough.verification.faults;

import dev.ridethrough.verification.VerificationCommand;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Runs a command in a child JVM that has fault_shim.c preloaded and, where the system permits one,
 * a network namespace of its own. All nodes inherit both.
 */
public final class Sandbox {
  private static final String CONTROL_FILE_VARIABLE = "FAULT_CONTROL_FILE";
  private static final String NAMESPACE_VARIABLE = "FAULT_NETWORK_NAMESPACE";

  private Sandbox() {}

  /** Returns the shim's control file if this process is inside a sandbox. */
  public static Optional<Path> findControlFile() {
    return Optional.ofNullable(System.getenv(CONTROL_FILE_VARIABLE)).map(Path::of);
  }

  /** Returns whether a sandbox on this machine gets a network namespace. */
  public static boolean supportsNetworkFaults() {
    return !findNamespacePrefix().isEmpty();
  }

  static boolean hasNetworkNamespace() {
    return System.getenv(NAMESPACE_VARIABLE) != null;
  }

  /** Returns the exit code of {@code verification/run ARGUMENTS}, and prints its output. */
  public static int runCommand(List<String> arguments) throws IOException, InterruptedException {
    return runMainClass(VerificationCommand.class, arguments);
  }

  /** Returns the exit code of {@code mainClass}, and prints its output. */
  public static int runMainClass(Class<?> mainClass, List<String> arguments)
      throws IOException, InterruptedException {
    // A build needs the network, so it must precede the namespace.
    Commands.runCli("--help").requireSuccess();
    Path directory =
        Directories.createTemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")));
    try {
      List<String> prefix = findNamespacePrefix();
      List<String> command = new ArrayList<>(prefix);
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      // The child inherits the heap limits and the collector's settings.
      ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
          .filter(option -> option.startsWith("-Xm") || option.startsWith("-XX:"))
          .forEach(command::add);
      command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
      command.addAll(arguments);
      ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
      builder.environment().put("LD_PRELOAD", compileShim(directory).toString());
      Path controlFile =
          Files.write(directory.resolve("control"), new byte[ProcessFaults.CONTROL_BYTES]);
      builder.environment().put(CONTROL_FILE_VARIABLE, controlFile.toString());
      if (!prefix.isEmpty()) {
        builder.environment().put(NAMESPACE_VARIABLE, "1");
      }
      Process process = builder.start();
      Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
      process.inputReader().lines().forEach(System.out::println);
      return process.waitFor();
    } finally {
      Directories.deleteTree(directory);
    }
  }

  private static Path compileShim(Path directory) throws IOException {
    Path source = directory.resolve("fault_shim.c");
    Path library = directory.resolve("fault_shim.so");
    try (InputStream input =
        Objects.requireNonNull(Sandbox.class.getResourceAsStream("fault_shim.c"))) {
      Files.copy(input, source);
    }
    Commands.runChecked(
        "cc", "-O2", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl");
    return library;
  }

  /**
   * Returns the command prefix that enters a new namespace, or nothing if that is not permitted.
   */
  private static List<String> findNamespacePrefix() {
    List<String> prefix = new ArrayList<>(List.of("unshare", "--net"));
    if (!System.getProperty("user.name").equals("root")) {
      prefix.add("--map-root-user");
    }
    prefix.addAll(
        List.of("sh", "-c", "PATH=$PATH:/usr/sbin; ip link set lo up && exec \"$@\"", "sh"));
    List<String> probe = new ArrayList<>(prefix);
    probe.addAll(List.of("tc", "qdisc", "add", "dev", "lo", "root", "htb"));
    return Commands.runCommand(probe, Map.of()).exitCode() == 0 ? prefix : List.of();
  }
}
