package dev.ridethrough.benchmarks.flink;

import dev.ridethrough.benchmarks.support.CpuSet;
import dev.ridethrough.benchmarks.support.ProcessUsage;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.run.Testbed;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.JsonNode;

/** A standalone Flink cluster on this JDK, with 8 slots and a checkpoint every 3 s. */
final class FlinkCluster implements AutoCloseable {
  private static final Path PROJECT_DIRECTORY =
      Commands.findRepositoryRoot().resolve("benchmarks/flink");
  private static final List<String> OPENED_PACKAGES =
      List.of(
          "lang",
          "lang.reflect",
          "util",
          "util.concurrent",
          "util.concurrent.atomic",
          "net",
          "io",
          "nio",
          "time");

  private final FlinkJob job;
  private final ComparisonOptions options;
  private final Path directory;
  private final Map<String, Object> properties;
  private final ApiClient restClient;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final List<Process> taskManagers = new ArrayList<>();

  /** Every JVM gets {@code properties} as system properties. */
  FlinkCluster(
      FlinkJob job, ComparisonOptions options, Path directory, Map<String, Object> properties) {
    this.job = job;
    this.options = options;
    this.directory = directory;
    this.properties = properties;
    restClient = new ApiClient(URI.create("http://127.0.0.1:" + options.getFlinkPort()));
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Compiles the jobs, and downloads Flink the first time. */
  static void buildJobs() {
    Commands.runChecked(
        "mvn",
        "-B",
        "-q",
        "-Dquick",
        "-Dmaven.test.skip",
        "-f",
        PROJECT_DIRECTORY.toString(),
        "package");
  }

  /** Starts the cluster with the settings in conf/{@code profile}.yaml, and submits the job. */
  void startJob(String profile) throws IOException, InterruptedException {
    writeConfiguration(profile);
    startJava(
        "jobmanager",
        options.getSupportCpus(),
        List.of("-Xmx1g"),
        "org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint",
        "--configDir",
        directory.toString());
    Waits.waitUntil(
        "the JobManager's REST endpoint",
        Testbed.RECOVERY_TIMEOUT,
        () -> restClient.sendGet("/overview").status() == 200);
    startTaskManagers(job.taskManagerCount());
    Process client =
        startJava(
            "client",
            options.getSupportCpus(),
            List.of("-Xmx1g", "-XX:TieredStopAtLevel=1"),
            job.mainClass());
    if (client.waitFor() != 0) {
      throw new IllegalStateException(
          "Flink's client failed:\n" + Files.readString(directory.resolve("client.log")));
    }
  }

  void startTaskManagers(int count) throws IOException {
    List<String> javaOptions =
        new ArrayList<>(
            List.of(
                "-Xms" + job.heapGib() + "g",
                "-Xmx" + job.heapGib() + "g",
                "-XX:+UseParallelGC",
                "-XX:ParallelGCThreads=" + job.getSlotsPerTaskManager(),
                "-XX:+UseTransparentHugePages",
                "-XX:+AlwaysPreTouch"));
    javaOptions.addAll(job.javaOptions());
    for (int started = 0; started < count; started++) {
      int port = options.getFlinkPort() + 10 + 3 * taskManagers.size();
      taskManagers.add(
          startJava(
              "taskmanager-" + taskManagers.size(),
              options.getEngineCpus(),
              javaOptions,
              "org.apache.flink.runtime.taskexecutor.TaskManagerRunner",
              "--configDir",
              directory.toString(),
              "-Dtaskmanager.rpc.port=" + port,
              "-Dtaskmanager.data.port=" + (port + 1),
              "-Dmetrics.internal.query-service.port=" + (port + 2)));
    }
    Waits.waitUntil(
        "registration of %d TaskManagers".formatted(taskManagers.size()),
        Testbed.RECOVERY_TIMEOUT,
        () -> fetchJson("/overview").required("taskmanagers").asInt() == taskManagers.size());
  }

  /** Sends SIGKILL to a TaskManager that runs a quarter of the job. */
  void killTaskManager() {
    taskManagers.getFirst().destroyForcibly();
  }

  /** Returns the CPU time of the JobManager and the running TaskManagers. */
  double readCpuSeconds() {
    return processes.stream()
        .filter(Process::isAlive)
        .mapToDouble(process -> ProcessUsage.readCpuSeconds(process.pid()))
        .sum();
  }

  /** Returns the job's number of checkpoints in a state such as "completed" or "restored". */
  int countCheckpoints(String state) {
    String jobId = fetchJson("/jobs").required("jobs").required(0).required("id").asString();
    return fetchJson("/jobs/" + jobId + "/checkpoints").required("counts").required(state).asInt();
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  private JsonNode fetchJson(String path) {
    return restClient.sendGet(path).requireStatus(200).parseJson();
  }

  private void writeConfiguration(String profile) throws IOException {
    int port = options.getFlinkPort();
    String runSettings =
        """
        rest.port: %d
        jobmanager.rpc.port: %d
        blob.server.port: %d
        metrics.internal.query-service.port: %d
        taskmanager.numberOfTaskSlots: %5$d
        taskmanager.cpu.cores: %5$d
        taskmanager.memory.task.heap.size: %6$dg
        taskmanager.memory.managed.size: %7$dm
        execution.checkpointing.dir: %8$s
        """
            .formatted(
                port,
                port + 1,
                port + 2,
                port + 3,
                job.getSlotsPerTaskManager(),
                job.heapGib(),
                job.managedMib(),
                directory.resolve("checkpoints").toUri());
    Files.createDirectories(directory);
    Files.writeString(
        directory.resolve("config.yaml"),
        Files.readString(PROJECT_DIRECTORY.resolve("conf/config.yaml"))
            + Files.readString(PROJECT_DIRECTORY.resolve("conf/" + profile + ".yaml"))
            + runSettings);
  }

  private Process startJava(String name, CpuSet cpus, List<String> javaOptions, String... arguments)
      throws IOException {
    List<String> command = new ArrayList<>(List.of("taskset", "--cpu-list", cpus.formatList()));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(javaOptions);
    OPENED_PACKAGES.forEach(
        suffix -> command.add("--add-opens=java.base/java." + suffix + "=ALL-UNNAMED"));
    properties.forEach((key, value) -> command.add("-D" + key + "=" + value));
    command.addAll(
        List.of(
            "-DconfigDirectory=" + directory,
            "-Djava.io.tmpdir=" + directory,
            "-Djava.net.preferIPv4Stack=true",
            "-Dorg.slf4j.simpleLogger.showDateTime=true",
            "-cp",
            PROJECT_DIRECTORY.resolve("target/classes")
                + ":"
                + Files.readString(PROJECT_DIRECTORY.resolve("target/classpath.txt"))));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile())
            .start();
    processes.add(process);
    return process;
  }
}
