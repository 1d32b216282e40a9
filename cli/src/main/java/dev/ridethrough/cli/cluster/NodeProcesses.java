package dev.ridethrough.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.broker.disk.PrivateDirectories;
import dev.ridethrough.cli.cluster.ClusterLauncher.Lifetime;
import dev.ridethrough.cli.config.LoggingConfigurator;
import dev.ridethrough.cli.node.FaultToleranceOption;
import dev.ridethrough.runtime.broker.BrokerFiles;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Starts the operating system process of a node, and finds it again. */
final class NodeProcesses {
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private static final String DATA_OPTION = "--data-dir=";

  /** With these options, a second JVM would use a running node's ports, files or memory. */
  private static final Pattern UNCHECKED_JAVA_OPTION =
      Pattern.compile(
          "(?<!\\S)-(D|agent|javaagent|Xrun|Xlog|XX:StartFlightRecording|XX:\\+AlwaysPreTouch)\\S*");

  private NodeProcesses() {}

  /** Starts the node with this process's environment. Each launcher in between calls exec. */
  static Process spawnProcess(
      ClusterDirectory directory,
      ClusterDescriptor cluster,
      NodeEntry node,
      Lifetime lifetime,
      List<String> extraArguments) {
    List<String> command = buildCommand(directory, cluster, node);
    command.addAll(extraArguments);
    if (lifetime == Lifetime.DETACHED) {
      command.addFirst(Files.isExecutable(SETSID) ? SETSID.toString() : "nohup");
    }
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(directory.getOutputFile(node).toFile()))
            .redirectErrorStream(true);
    Map<String, String> environment = builder.environment();
    configureEnvironment(environment, cluster, node.role());
    environment.put(LoggingConfigurator.LOG_FILE_VARIABLE, directory.getLogFile(node).toString());
    try {
      PrivateDirectories.createDirectory(Path.of(node.dataDir()));
      if (node.role() == NodeRole.BROKER
          && cluster.listBootstrapServers().size() == 1
          && Files.notExists(directory.getWitnessFile(node))) {
        BrokerFiles.createLog(Path.of(node.dataDir()));
      }
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + node.id(), e);
    }
  }

  /** Throws {@link ConfigurationException} if the JVM does not start with the role's options. */
  static void checkJavaOptions(ClusterDescriptor cluster, NodeRole role) {
    String options = cluster.settings().getJavaOptions(role);
    String checkedOptions = UNCHECKED_JAVA_OPTION.matcher(options).replaceAll("");
    if (checkedOptions.isBlank()) {
      return;
    }
    ProcessBuilder builder =
        new ProcessBuilder(getLauncherPath(), role.getCommandName(), "--help")
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true);
    configureEnvironment(builder.environment(), cluster, role);
    // With --dry-run, the JVM starts, but does not call the main method.
    builder.environment().put(formatJavaOptionsVariable(role), "--dry-run " + checkedOptions);
    try {
      Process process = builder.start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new ConfigurationException(
            "the JVM does not start with %s-java-options=%s:%n%s"
                .formatted(role.getCommandName(), options, output.strip()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + getLauncherPath(), e);
    }
  }

  private static void configureEnvironment(
      Map<String, String> environment, ClusterDescriptor cluster, NodeRole role) {
    List<String> sizeOptions = MachineSize.measureMachine().chooseJavaOptions(role, cluster);
    // Only cluster.json configures the node, whichever shell starts it again.
    environment
        .keySet()
        .removeIf(name -> name.startsWith("RIDETHROUGH_") && !name.endsWith("JAVA_OPTIONS"));
    environment.merge(
        "RIDETHROUGH_JAVA_OPTIONS",
        String.join(" ", sizeOptions),
        (userOptions, defaultOptions) -> defaultOptions + " " + userOptions);
    environment.putIfAbsent(
        formatJavaOptionsVariable(role), cluster.settings().getJavaOptions(role));
    environment.put("JAVA_HOME", System.getProperty("java.home"));
  }

  private static String formatJavaOptionsVariable(NodeRole role) {
    return "RIDETHROUGH_" + role.getCommandName().toUpperCase(Locale.ROOT) + "_JAVA_OPTIONS";
  }

  private static String getLauncherPath() {
    return Installation.getHome().resolve("bin", "ridethrough").toString();
  }

  /**
   * Returns the node's process, running or paused. Comparing an argument excludes a zombie, and an
   * unrelated process that has been given the same ID since.
   */
  static Optional<ProcessHandle> findProcess(NodeEntry node) {
    return Optional.ofNullable(node.pid())
        .flatMap(ProcessHandle::of)
        .filter(process -> isNodeProcess(process, node));
  }

  /**
   * Returns {@code nodes} with the IDs of their running processes, from one scan of all processes.
   * A command may be killed after it has started a node, and before it has stored its ID.
   */
  static List<NodeEntry> resolveProcessIds(List<NodeEntry> nodes) {
    Map<String, List<ProcessHandle>> processesByDataOption =
        ProcessHandle.allProcesses()
            .collect(
                Collectors.groupingBy(
                    process -> findDataOption(listArguments(process)).orElse("")));
    return nodes.stream()
        .map(
            node ->
                resolveProcessId(
                    node, processesByDataOption.getOrDefault(formatDataOption(node), List.of())))
        .toList();
  }

  private static NodeEntry resolveProcessId(NodeEntry node, List<ProcessHandle> candidates) {
    return candidates.stream()
        .filter(
            process -> writesOutputBelow(process, Path.of(node.dataDir()).resolveSibling("logs")))
        .findFirst()
        .filter(_ -> findProcess(node).isEmpty())
        .map(process -> node.withPid(process.pid()))
        .orElse(node);
  }

  private static Optional<String> findDataOption(List<String> arguments) {
    return arguments.stream().filter(argument -> argument.startsWith(DATA_OPTION)).findFirst();
  }

  /** {@link ProcessHandle.Info} has no arguments if the command line exceeds 4,096 bytes. */
  private static List<String> listArguments(ProcessHandle process) {
    return List.of(readProcessFile(process, "cmdline").split("\0"));
  }

  /** A copy of a directory does not own the original's nodes, but a renamed directory does. */
  private static boolean isNodeProcess(ProcessHandle process, NodeEntry node) {
    List<String> arguments = listArguments(process);
    if (arguments.contains(formatDataOption(node))) {
      return true;
    }
    Optional<Path> startDirectory =
        findDataOption(arguments)
            .map(argument -> Path.of(argument.substring(DATA_OPTION.length())));
    if (startDirectory.isEmpty()
        || !arguments.containsAll(
            List.of("--id=" + node.id(), "--advertise=" + node.getEndpoint()))) {
      return false;
    }
    if (writesOutputBelow(process, Path.of(node.dataDir()).resolveSibling("logs"))) {
      return true;
    }
    if (Files.notExists(startDirectory.get().resolveSibling("cluster.json"))) {
      throw new ConfigurationException(
          "%s still runs with pid=%d in data-dir=%s, which was moved or deleted; restore that path, or kill the process"
              .formatted(node.id(), process.pid(), startDirectory.get()));
    }
    return false;
  }

  /** An open file follows the rename of its directory. Only Linux tells. */
  private static boolean writesOutputBelow(ProcessHandle process, Path directory) {
    try {
      return Path.of("/proc", Long.toString(process.pid()), "fd", "1")
          .toRealPath()
          .startsWith(directory.toRealPath());
    } catch (IOException _) {
      return false;
    }
  }

  static boolean runsWithOneBootstrapServer(NodeEntry node) {
    return findProcess(node).stream()
        .flatMap(process -> listArguments(process).stream())
        .anyMatch(
            argument -> argument.startsWith("--bootstrap-servers=") && !argument.contains(","));
  }

  static boolean runsWithFaultTolerance(NodeEntry node, int faultTolerance) {
    return findProcess(node).stream()
        .anyMatch(
            process ->
                listArguments(process).contains(FaultToleranceOption.NAME + "=" + faultTolerance));
  }

  /** Returns whether a signal has stopped the process. Only Linux tells. */
  static boolean isPaused(ProcessHandle process) {
    return readProcessFile(process, "status").contains("State:\tT");
  }

  /** Returns whether the process has released its ports, also if no parent ever collects it. */
  static boolean hasExited(ProcessHandle process) {
    String status = readProcessFile(process, "status");
    return !process.isAlive() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
  }

  private static String readProcessFile(ProcessHandle process, String fileName) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(process.pid()), fileName));
    } catch (IOException _) {
      return "";
    }
  }

  private static List<String> buildCommand(
      ClusterDirectory directory, ClusterDescriptor cluster, NodeEntry node) {
    LaunchSettings settings = cluster.settings();
    List<String> command = new ArrayList<>();
    command.add(getLauncherPath());
    command.add(node.role().getCommandName());
    command.add(formatDataOption(node));
    addOption(command, "--id", node.id());
    addOption(command, "--rack", node.rack());
    addOption(command, "--threads", node.threadCount());
    addOption(command, "--listen", node.getEndpoint().withHost(settings.listenHost()));
    addOption(command, "--advertise", node.getEndpoint());
    addOption(command, "--bootstrap-servers", cluster.bootstrapServers());
    addOption(command, "--credentials", settings.credentialsDir());
    addOption(command, "--kafka-config", settings.kafkaConfigFile());
    if (node.role() == NodeRole.GATEWAY) {
      addOption(command, "--external-kafka-config", settings.externalKafkaConfigFiles());
      addOption(command, "--postgres-port", node.findPostgresPort());
    }
    if (node.role() != NodeRole.BROKER) {
      addOption(command, "--transport-port", node.getTransportPort());
    } else {
      addOption(command, "--witness-file", directory.getWitnessFile(node));
      addOption(command, FaultToleranceOption.NAME, settings.faultTolerance());
    }
    return command;
  }

  private static void addOption(List<String> command, String name, @Nullable Object value) {
    if (value != null) {
      command.add(name + "=" + value);
    }
  }

  private static String formatDataOption(NodeEntry node) {
    return DATA_OPTION + node.dataDir();
  }
}
