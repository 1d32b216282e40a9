package dev.ridethrough.verification;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Polls for conditions. An {@link UncheckedIOException} from a poll counts as "not yet". */
public final class Waits {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private Waits() {}

  /** Returns once {@code condition} holds; throws AssertionError after {@code timeout}. */
  public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    waitForValue(
        description,
        timeout,
        () -> condition.getAsBoolean() ? Optional.of(true) : Optional.empty());
  }

  /** Returns the first present value; throws AssertionError after {@code timeout}. */
  public static <T> T waitForValue(
      String description, Duration timeout, Supplier<Optional<T>> supplier) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    UncheckedIOException lastFailure = null;
    while (true) {
      try {
        Optional<T> value = supplier.get();
        if (value.isPresent()) {
          return value.get();
        }
      } catch (UncheckedIOException exception) {
        lastFailure = exception;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError(
            "timeout=%s expired while waiting for: %s".formatted(timeout, description),
            lastFailure);
      }
      sleepFor(POLL_INTERVAL);
    }
  }

  /** Returns whether {@code condition} held before {@code timeout} expired. */
  public static boolean pollCondition(Duration timeout, BooleanSupplier condition) {
    try {
      waitUntil("a condition", timeout, condition);
      return true;
    } catch (AssertionError _) {
      return false;
    }
  }

  /** Sleeps until the wall clock reaches {@code epochMillis}. */
  public static void sleepUntil(long epochMillis) {
    sleepFor(Duration.ofMillis(epochMillis - System.currentTimeMillis()));
  }

  /** Sleeps; a negative {@code duration} returns at once. */
  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException exception) {
      throw convertInterruption(exception);
    }
  }

  /** Restores the thread's interrupt status and returns an unchecked exception to throw. */
  public static IllegalStateException convertInterruption(InterruptedException exception) {
    Thread.currentThread().interrupt();
    return new IllegalStateException("thread was interrupted", exception);
  }
}
