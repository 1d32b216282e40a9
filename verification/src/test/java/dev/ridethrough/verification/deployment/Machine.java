package dev.ridethrough.verification.deployment;

import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.Directories;
import dev.ridethrough.verification.http.Json;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** One machine of a cluster that {@code cluster join} spans over several loopback port ranges. */
record Machine(Path directory, List<String> joinArguments) implements AutoCloseable {
  private static final int MACHINE_COUNT = 3;
  private static final int PORTS_PER_MACHINE = 20;

  /** Returns three machines in three racks, each with a broker. None is started. */
  static List<Machine> createMachines(Path parentDirectory, int basePort, String... options) {
    return IntStream.range(0, MACHINE_COUNT)
        .mapToObj(
            index -> {
              int port = basePort + index * PORTS_PER_MACHINE;
              List<String> arguments = new ArrayList<>(List.of(options));
              arguments.addAll(
                  List.of(
                      "--host=127.0.0.1",
                      "--rack=rack-" + index,
                      "--base-port=" + port,
                      "--broker-port=" + port,
                      "--bootstrap-servers=" + formatBootstrapServers(basePort)));
              return new Machine(parentDirectory.resolve("machine-" + index), arguments);
            })
        .toList();
  }

  static String formatBootstrapServers(int basePort) {
    return String.join(
        ",",
        IntStream.range(0, MACHINE_COUNT)
            .mapToObj(index -> "127.0.0.1:" + (basePort + index * PORTS_PER_MACHINE))
            .toList());
  }

  /** The nodes are detached, so a hook stops them if the test is aborted. */
  void joinCluster() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    runClusterCommand("join", joinArguments).requireSuccess();
  }

  void startCluster(String... arguments) {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    runClusterCommand("start", List.of(arguments)).requireSuccess();
  }

  /** Ignores the exit code, because a slow machine reaches the warm-up's timeout. */
  void warmUpCluster() {
    runClusterCommand("warm-up", List.of());
  }

  void stopNodes() {
    runClusterCommand("stop", List.of()).requireSuccess();
  }

  boolean isReady() {
    return runClusterCommand("status", List.of("--check")).exitCode() == 0;
  }

  URI getUrl(String role) {
    return URI.create(getNode(role).get("url").asString());
  }

  String getPostgresUrl() {
    return getNode("gateway").get("postgres_url").asString();
  }

  /** Runs a subcommand of {@code token} as the administrator, and returns its output. */
  String runTokenCommand(Path credentials, String... arguments) {
    List<String> command = new ArrayList<>(List.of("token"));
    command.addAll(List.of(arguments));
    command.add("--url=" + getUrl("gateway"));
    command.add("--token-file=" + credentials.resolve("admin.token"));
    command.add("--ca-file=" + credentials.resolve("ca.pem"));
    return Commands.runCli(command.toArray(String[]::new)).requireSuccess().stdout();
  }

  void signalNode(String role, String signal) {
    Commands.runChecked("kill", signal, getNode(role).get("pid").asString());
  }

  String readLog(String role) {
    return TestFiles.readText(
        directory.resolve("logs", getNode(role).get("id").asString() + ".log"));
  }

  private JsonNode getNode(String role) {
    return Json.MAPPER
        .readTree(directory.resolve("cluster.json"))
        .get("nodes")
        .valueStream()
        .filter(node -> node.get("role").asString().equals(role))
        .findFirst()
        .orElseThrow();
  }

  private Commands.Result runClusterCommand(String subcommand, List<String> arguments) {
    List<String> command =
        new ArrayList<>(List.of("cluster", subcommand, "--data-dir=" + directory));
    command.addAll(arguments);
    return Commands.runCommand(Commands.buildCliCommand(command), Map.of());
  }

  @Override
  public synchronized void close() {
    if (Files.exists(directory.resolve("cluster.json"))) {
      stopNodes();
      Directories.deleteTree(directory);
    }
  }
}
