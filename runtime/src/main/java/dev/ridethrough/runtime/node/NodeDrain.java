package dev.ridethrough.runtime.node;

import dev.ridethrough.core.control.ClusterMember;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes SIGTERM and SIGINT hand a node's work to other nodes before the process exits. */
public final class NodeDrain {
  /** After this, the process exits anyway, which the cluster treats as a failure. */
  public static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeDrain.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final NodeRuntime runtime;
  private final ClusterMember member;
  private final long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();

  private NodeDrain(NodeRuntime runtime, ClusterMember member) {
    this.runtime = runtime;
    this.member = member;
  }

  /** On shutdown, runs {@code stopRequests}, which may block, and then drains {@code member}. */
  public static void installShutdownHook(
      NodeRuntime runtime, ClusterMember member, Runnable stopRequests) {
    Runnable hook =
        () -> {
          stopRequests.run();
          new NodeDrain(runtime, member).drainMember();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "drain"));
  }

  private void drainMember() {
    try {
      boolean joined =
          evaluateOnEventLoop(
              () -> {
                member.startDrain();
                return member.isReady();
              });
      LOGGER.info("Draining");
      while (joined && !evaluateOnEventLoop(member::isDrained)) {
        Thread.sleep(POLL_INTERVAL);
      }
      LOGGER.info("Drained");
    } catch (TimeoutException | ExecutionException | InterruptedException e) {
      LOGGER.warn("Exiting before the drain has completed: {}", e.toString());
    }
  }

  private boolean evaluateOnEventLoop(Supplier<Boolean> condition)
      throws TimeoutException, ExecutionException, InterruptedException {
    long remainingNanos = deadlineNanos - System.nanoTime();
    if (remainingNanos <= 0) {
      throw new TimeoutException("timeout=" + DRAIN_TIMEOUT);
    }
    return runtime.supplyAsync(condition).get(remainingNanos, TimeUnit.NANOSECONDS);
  }
}
