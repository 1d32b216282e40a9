package dev.ridethrough.cli.node;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.worker.AggregationWarmUp;
import dev.ridethrough.worker.WarmUp;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import tools.jackson.databind.json.JsonMapper;

/** Runs a {@link WarmUp} before a worker is ready. */
final class WorkerWarmUp {
  /** A smaller worker has little state to close, and no memory to spare for more compiled code. */
  private static final long MIN_HEAP_BYTES = 512L << 20;

  /** A smaller worker cannot hold millions of keys. */
  private static final long LARGE_HEAP_BYTES = 1L << 30;

  private static final int ROUND_COUNT = 2;

  /** The demo and the integration tests set 0, because they have few keys. */
  private static final Duration TIMEOUT =
      Duration.ofMillis(Long.getLong("ridethrough.aggregation-warm-up-millis", 4_000));

  /** A round is idle if the compilers have completed at most this much work during it. */
  private static final long MAX_IDLE_MILLIS = 5;

  private static final int IDLE_ROUND_COUNT = 3;

  private WorkerWarmUp() {}

  static void runWarmUp() {
    if (Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES) {
      WarmUp warmUp = new WarmUp(readPlan());
      for (int round = 0; round < ROUND_COUNT; round++) {
        warmUp.runQueries();
      }
    }
    if (Runtime.getRuntime().maxMemory() >= LARGE_HEAP_BYTES && TIMEOUT.isPositive()) {
      compileAggregation();
    }
  }

  /** Repeats until the compilers are idle, because they drop the methods that no longer run. */
  private static void compileAggregation() {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    AggregationWarmUp warmUp = new AggregationWarmUp(readPlan());
    long startNanos = System.nanoTime();
    int idleRoundCount = 0;
    while (compilers != null
        && idleRoundCount < IDLE_ROUND_COUNT
        && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
      long compilationMillis = compilers.getTotalCompilationTime();
      warmUp.runPanes();
      boolean isIdle = compilers.getTotalCompilationTime() - compilationMillis <= MAX_IDLE_MILLIS;
      idleRoundCount = isIdle ? idleRoundCount + 1 : 0;
    }
  }

  /** Returns the stored plan of {@code warm-up.yaml}, which spares a worker the SQL parser. */
  static JobPlan readPlan() {
    return JsonMapper.shared()
        .readValue(WorkerWarmUp.class.getResourceAsStream("warm-up-plan.json"), JobPlan.class);
  }
}
