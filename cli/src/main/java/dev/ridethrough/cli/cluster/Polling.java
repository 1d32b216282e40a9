package dev.ridethrough.cli.cluster;

import java.time.Duration;

/** Waits for a condition that another process brings about. */
final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(100);

  @FunctionalInterface
  interface Condition {
    boolean isMet() throws InterruptedException;
  }

  private Polling() {}

  /** Returns false if {@code timeout} passes first. */
  static boolean waitUntil(Duration timeout, Condition condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(INTERVAL);
    }
    return true;
  }
}
