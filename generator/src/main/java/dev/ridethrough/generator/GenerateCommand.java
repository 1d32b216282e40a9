package dev.ridethrough.generator;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code generate} command. It exits with 1 if any reading was not acknowledged. */
@Command(
    name = "generate",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description = "Send seeded, synthetic smart-meter readings to a job.")
public final class GenerateCommand implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL_SECONDS = 10;

  @Spec private CommandSpec spec;
  @Mixin private LoadOptions options;

  @Option(
      names = "--duration",
      converter = DurationConverter.class,
      description = "Event time to generate (default: until interrupted).")
  private @Nullable Duration duration;

  @Option(names = "--quiet", fallbackValue = "true", description = "Print no progress.")
  private boolean quiet;

  private final LongAdder acceptedCount = new LongAdder();
  private final LongAdder rejectedCount = new LongAdder();

  @Override
  public Integer call() throws InterruptedException {
    try (LoadGenerator generator = createGenerator()) {
      waitForCompletion(generator.startProducers());
    } catch (ExecutionException exception) {
      spec.commandLine().getErr().println(exception.getMessage());
      return 1;
    }
    spec.commandLine().getOut().println(formatCounts());
    return rejectedCount.sum() == 0 ? 0 : 1;
  }

  private LoadGenerator createGenerator() {
    try {
      Workload workload = options.createWorkload();
      if (workload.population().schema() == ReadingSchema.TOPOLOGY
          && options.createDelivery().shardIndex() == 0) {
        new TopologyWriter(new ReadingSource(workload), options.createDelivery()).loadMeters();
        // A live workload starts now, after the load.
        workload = options.createWorkload();
      }
      LoadGenerator generator =
          new LoadGenerator(
              new ReadingSource(workload), options.createDelivery(), this::countOutcome);
      if (duration != null) {
        generator.setEndTime(workload.startMillis() + duration.toMillis());
      }
      return generator;
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(spec.commandLine(), exception.getMessage(), exception);
    }
  }

  private void waitForCompletion(CompletableFuture<Void> completion)
      throws InterruptedException, ExecutionException {
    long previousCount = 0;
    long previousRejectedCount = 0;
    while (true) {
      try {
        completion.get(PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
        return;
      } catch (TimeoutException _) {
        long count = acceptedCount.sum();
        long newRejectedCount = rejectedCount.sum() - previousRejectedCount;
        if (count == previousCount && newRejectedCount > 0) {
          spec.commandLine()
              .getErr()
              .printf(
                  "all %,d readings of the last %d s were rejected; the job's status has the"
                      + " reasons%n",
                  newRejectedCount, PROGRESS_INTERVAL_SECONDS);
        } else if (count == previousCount) {
          spec.commandLine()
              .getErr()
              .printf(
                  "no reading was acknowledged in %d s; still retrying, check --url%n",
                  PROGRESS_INTERVAL_SECONDS);
        } else if (!quiet) {
          spec.commandLine()
              .getErr()
              .printf(
                  "%,d readings/s, %s%n",
                  (count - previousCount) / PROGRESS_INTERVAL_SECONDS, formatCounts());
        }
        previousCount = count;
        previousRejectedCount += newRejectedCount;
      }
    }
  }

  private void countOutcome(BatchOutcome outcome) {
    if (!outcome.repeated()) {
      acceptedCount.add(outcome.acceptedCount());
      rejectedCount.add(outcome.rejectedRows().cardinality());
    }
  }

  private String formatCounts() {
    return "{\"accepted\": " + acceptedCount + ", \"rejected\": " + rejectedCount + "}";
  }
}
