package dev.ridethrough.cli.demo;

import dev.ridethrough.cli.cluster.Installation;
import dev.ridethrough.cli.cluster.MachineSize;
import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.QueryResult;
import dev.ridethrough.client.ResultSelection;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.client.Subscriber;
import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.generator.GenerateCommand;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Runs the Gridwell job on a temporary cluster, and prints its results as they appear. */
@Command(
    name = "demo",
    description = "Runs the Gridwell job on a temporary local cluster. Ctrl-C stops everything.")
public final class DemoCommand implements Callable<Integer> {
  private static final String JOB = "gridwell";
  private static final String PRINTED_QUERY = "feeder_load_10s";
  private static final long READINGS_PER_SECOND_PER_CORE = 10_000;
  private static final long MAX_DEFAULT_RATE = 400_000;
  private static final double METERS_PER_READING_PER_SECOND = 4.5;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration MIN_KILL_INTERVAL = Duration.ofSeconds(10);

  @Option(
      names = "--duration",
      converter = DurationConverter.class,
      description = "Stops after generating readings for this long, such as 60s.")
  private @Nullable Duration duration;

  @Option(
      names = "--kill-rack-every",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "Kills every node of a rack at this interval, and later starts them again."
              + " Limits replay and shortens the long windows, so that bounded results appear.")
  private @Nullable Duration killInterval;

  @Option(names = "--rate", description = "Readings per second. Default: sized to the machine.")
  private @Nullable Long rate;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "Default: the first free range.")
  private @Nullable Integer basePort;

  /** Completes with the exit code when the duration has passed or a task has ended. */
  private final CompletableFuture<Integer> outcome = new CompletableFuture<>();

  @Override
  public Integer call() throws Exception {
    checkOptions();
    long readingsPerSecond = Objects.requireNonNullElseGet(rate, DemoCommand::chooseRate);
    long meterCount = Math.round(readingsPerSecond * METERS_PER_READING_PER_SECOND);
    System.out.println("Starting 3 brokers, 2 gateways and 3 workers in 3 racks...");
    DemoCluster cluster = DemoCluster.startCluster(basePort);
    List<URI> gatewayUrls = cluster.listGatewayUrls();
    RidethroughClient client =
        new RidethroughClient(new ClientOptions(gatewayUrls).setRequestTimeout(REQUEST_TIMEOUT));
    System.out.printf("Sending %,d readings/s from %,d meters.%n", readingsPerSecond, meterCount);
    Duration interval = killInterval;
    if (interval == null) {
      client.submitJob(JOB, readJobFile());
    } else {
      RackLossScenario scenario = new RackLossScenario(readingsPerSecond);
      System.out.println(scenario.describeChanges());
      client.submitJob(JOB, scenario.adaptJobFile(readJobFile()));
      Instant firstKillTime = RackLossScenario.computeFirstKillTime(Instant.now());
      startTask(() -> cluster.killRacksPeriodically(firstKillTime, interval));
      startTask(() -> printResults(client, RackLossScenario.BOUNDED_QUERY));
    }
    String fragment = interval == null ? "" : "#query=" + RackLossScenario.BOUNDED_QUERY;
    System.out.printf("%nDashboard: %s/%s%n%n", gatewayUrls.getFirst(), fragment);
    startTask(() -> printResults(client, PRINTED_QUERY));
    startTask(() -> runGenerator(gatewayUrls, readingsPerSecond, meterCount));
    if (duration != null) {
      outcome.completeOnTimeout(ExitCode.OK, duration.toMillis(), TimeUnit.MILLISECONDS);
    }
    try {
      return outcome.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
  }

  private void checkOptions() {
    if (killInterval != null && killInterval.compareTo(MIN_KILL_INTERVAL) < 0) {
      throw new ConfigurationException(
          "kill-rack-every must be at least %ds".formatted(MIN_KILL_INTERVAL.toSeconds()));
    }
    if (rate != null && rate < 1) {
      throw new ConfigurationException("rate=%d must be positive".formatted(rate));
    }
  }

  private static long chooseRate() {
    int coreCount = MachineSize.measureMachine().coreCount();
    return Math.min(MAX_DEFAULT_RATE, coreCount * READINGS_PER_SECOND_PER_CORE);
  }

  private static String readJobFile() throws IOException {
    Path file = Installation.getHome().resolve("examples", JOB + ".yaml");
    return Files.readString(file);
  }

  private void startTask(Callable<Integer> task) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                outcome.complete(task.call());
              } catch (Exception e) {
                outcome.completeExceptionally(e);
              }
            });
  }

  private static int runGenerator(List<URI> gatewayUrls, long readingsPerSecond, long meterCount) {
    // Feeders and districts keep the proportions of the full-size workload, within limits.
    return new CommandLine(new GenerateCommand())
        .execute(
            "--url=" + gatewayUrls.stream().map(URI::toString).collect(Collectors.joining(",")),
            "--job=" + JOB,
            "--rate=" + readingsPerSecond,
            "--meters=" + Math.max(meterCount, 1000),
            "--feeders=" + Math.clamp(meterCount / 1500, 20, 6000),
            "--districts=" + Math.clamp(meterCount / 45_000, 5, 200),
            "--producers=2",
            "--quiet");
  }

  private static int printResults(RidethroughClient client, String queryName) {
    Subscriber subscriber = client.createSubscriber(new ResultSelection(JOB, queryName));
    while (true) {
      QueryResult result = subscriber.takeResult().orElseThrow();
      System.out.printf(
          Locale.ROOT,
          "%-18s  window ending %s  %-11s  %d groups, %.1f s after the window's end%n",
          queryName,
          result.windowEnd(),
          result.status().name().toLowerCase(Locale.ROOT),
          result.groups().size(),
          Duration.between(result.windowEnd(), Instant.now()).toMillis() / 1e3);
    }
  }
}
