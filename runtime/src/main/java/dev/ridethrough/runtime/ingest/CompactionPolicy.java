package dev.ridethrough.runtime.ingest;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Whether compaction explains a gap in a topic's offsets. It asks Kafka only at a gap. */
final class CompactionPolicy {
  private static final Duration QUERY_INTERVAL = Duration.ofSeconds(5);

  private final boolean isDeclared;
  private final BooleanSupplier policyQuery;
  private boolean isCompacted;
  private long nextQueryNanos = System.nanoTime();

  /**
   * {@code isDeclared} is the job's {@code compacted}, and {@code policyQuery} returns whether
   * {@code cleanup.policy} has {@code compact}.
   */
  CompactionPolicy(boolean isDeclared, BooleanSupplier policyQuery) {
    this.isDeclared = isDeclared;
    this.policyQuery = policyQuery;
    isCompacted = isDeclared;
  }

  boolean isDeclared() {
    return isDeclared;
  }

  boolean isCompacted() {
    if (!isCompacted && System.nanoTime() - nextQueryNanos >= 0) {
      isCompacted = policyQuery.getAsBoolean();
      nextQueryNanos = System.nanoTime() + QUERY_INTERVAL.toNanos();
    }
    return isCompacted;
  }
}
