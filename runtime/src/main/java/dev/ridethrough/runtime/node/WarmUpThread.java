package dev.ridethrough.runtime.node;

import dev.ridethrough.core.cluster.ControlClient;
import dev.ridethrough.core.cluster.JobState;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.worker.WarmUp;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link WarmUp} once, for the first job that a worker learns of. */
final class WarmUpThread {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUpThread.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A smaller worker has little state to close, and no memory to spare for more compiled code. */
  private static final long MIN_HEAP_BYTES = 512L << 20;

  private WarmUpThread() {}

  static void startThread(NodeRuntime runtime, ControlClient controlClient) {
    if (Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES) {
      Thread.ofPlatform().name("warm-up").daemon().start(() -> runWarmUp(runtime, controlClient));
    }
  }

  private static void runWarmUp(NodeRuntime runtime, ControlClient controlClient) {
    try {
      Optional<JobPlan> plan = Optional.empty();
      while (plan.isEmpty()) {
        Thread.sleep(POLL_INTERVAL);
        plan = runtime.supplyAsync(() -> findFirstPlan(controlClient)).join();
      }
      new WarmUp(plan.get()).runQueries();
    } catch (InterruptedException | RuntimeException e) {
      LOGGER.info("The warm-up ended early, which affects no result: {}", e.toString());
    }
  }

  private static Optional<JobPlan> findFirstPlan(ControlClient controlClient) {
    return controlClient.getState().listJobs().stream().findFirst().map(JobState::getPlan);
  }
}
