package dev.ridethrough.cli.node;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.worker.WarmUp;
import tools.jackson.databind.json.JsonMapper;

/** Runs a {@link WarmUp} before a worker is ready. */
final class WorkerWarmUp {
  /** A smaller worker has little state to close, and no memory to spare for more compiled code. */
  private static final long MIN_HEAP_BYTES = 512L << 20;

  private static final int ROUND_COUNT = 2;

  private WorkerWarmUp() {}

  static void runWarmUp() {
    if (Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES) {
      WarmUp warmUp = new WarmUp(readPlan());
      for (int round = 0; round < ROUND_COUNT; round++) {
        warmUp.runQueries();
      }
    }
  }

  /** Returns the stored plan of {@code warm-up.yaml}, which spares a worker the SQL parser. */
  static JobPlan readPlan() {
    return JsonMapper.shared()
        .readValue(WorkerWarmUp.class.getResourceAsStream("warm-up-plan.json"), JobPlan.class);
  }
}
