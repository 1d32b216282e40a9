package dev.ridethrough.verification.history;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;

/** Counts violations by promise, and prints the first few of each at once. Thread-safe. */
public final class Violations {
  private static final int PRINT_LIMIT = 12;

  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
  private final Consumer<String> printer;

  public Violations(Consumer<String> printer) {
    this.printer = printer;
  }

  public synchronized void addViolation(Promise promise, String evidence) {
    if (counts.merge(promise, 1L, Long::sum) <= PRINT_LIMIT) {
      printer.accept("VIOLATION " + promise + ": " + evidence);
    }
  }

  public synchronized Map<Promise, Long> getCounts() {
    return new EnumMap<>(counts);
  }

  public synchronized long countViolations() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }
}
