package dev.ridethrough.simulation;

import dev.ridethrough.simulation.check.RunReport.Counter;
import dev.ridethrough.simulation.check.ViolationException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** Runs a range of seeds in parallel, and prints one JSON object as its last line. */
@Command(
    name = "simulation",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs the production state machines under seeded faults, and checks P1 to P4.")
public final class SimulationCommand implements Callable<Integer> {
  private static final int MAX_MESSAGE_LENGTH = 400;
  private static final int PROGRESS_INTERVAL_SEEDS = 5_000;

  @Spec private CommandSpec command;

  @Option(names = "--seeds", description = "The number of seeds.")
  private long seedCount = 1_000;

  @Option(names = "--first-seed", description = "The first seed of the range.")
  private long firstSeed;

  @Option(names = "--seed", description = "Runs only this seed, and prints its trace.")
  private @Nullable Long tracedSeed;

  @Option(
      names = "--log",
      description = "BROKERS or MODEL. By default, every fourth seed uses the model.")
  private @Nullable LogKind logKind;

  @Option(names = "--workers", description = "The number of workers. By default it is random.")
  private @Nullable Integer workerCount;

  @Option(names = "--threads", description = "The number of seeds that run at a time.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-violations", description = "Stops after this many seeds have failed.")
  private int maxViolationCount = 20;

  private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);
  private final List<Long> failedSeeds = new ArrayList<>();
  private long completedSeedCount;
  private int maxWorkerCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulationCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (Math.min(seedCount, Math.min(threadCount, workerCount == null ? 1 : workerCount)) < 1) {
      throw new CommandLine.ParameterException(
          command.commandLine(), "--seeds, --threads and --workers must be at least 1");
    }
    long startNanos = System.nanoTime();
    PrintWriter output = command.commandLine().getOut();
    if (tracedSeed == null) {
      runSeeds(output);
    } else {
      addOutcome(runSeed(tracedSeed, output), output);
    }
    Map<String, Object> summary = new LinkedHashMap<>();
    summary.put("seed_count", completedSeedCount);
    summary.put("violation_count", failedSeeds.size());
    summary.put("failed_seeds", failedSeeds.stream().sorted().toList());
    summary.put("max_worker_count", maxWorkerCount);
    for (Counter counter : Counter.values()) {
      summary.put(
          counter.name().toLowerCase(Locale.ROOT) + "_count", counts.getOrDefault(counter, 0L));
    }
    summary.put("elapsed_seconds", (System.nanoTime() - startNanos) / 1_000_000_000);
    output.println(JsonMapper.shared().writeValueAsString(summary));
    output.flush();
    return failedSeeds.isEmpty() ? 0 : 1;
  }

  private void runSeeds(PrintWriter output) throws InterruptedException, ExecutionException {
    Queue<Long> seeds =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .boxed()
            .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    Runnable runner =
        () -> {
          Long seed = seeds.poll();
          while (seed != null && addOutcome(runSeed(seed, null), output)) {
            seed = seeds.poll();
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<Object> future :
          executor.invokeAll(Collections.nCopies(threadCount, Executors.callable(runner)))) {
        future.get();
      }
    }
  }

  private Simulation.Outcome runSeed(long seed, @Nullable PrintWriter trace) {
    return Simulation.runSeed(
        seed, logKind == null ? LogKind.selectDefault(seed) : logKind, workerCount, trace);
  }

  /** Returns whether more seeds should run. */
  private synchronized boolean addOutcome(Simulation.Outcome outcome, PrintWriter output) {
    if (++completedSeedCount % PROGRESS_INTERVAL_SEEDS == 0) {
      output.printf("%d of %d seeds completed%n", completedSeedCount, seedCount);
    }
    maxWorkerCount = Math.max(maxWorkerCount, outcome.workerCount());
    outcome.counts().forEach((counter, count) -> counts.merge(counter, count, Long::sum));
    Throwable failure = outcome.failure();
    if (failure != null) {
      failedSeeds.add(outcome.seed());
      if (tracedSeed != null) {
        failure.printStackTrace(output);
      }
      String message =
          failure instanceof ViolationException ? failure.getMessage() : failure.toString();
      output.printf("--seed %d failed: %." + MAX_MESSAGE_LENGTH + "s%n", outcome.seed(), message);
    }
    return failedSeeds.size() < maxViolationCount;
  }
}
