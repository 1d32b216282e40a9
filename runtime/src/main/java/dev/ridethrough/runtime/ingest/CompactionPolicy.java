package dev.ridethrough.runtime.ingest;

import java.time.Duration;

/** Whether compaction explains a gap in a topic's offsets. It asks Kafka only at a gap. */
final class CompactionPolicy {
  private static final Duration QUERY_INTERVAL = Duration.ofSeconds(5);

  private final SourceResources resources;
  private boolean isCompacted;
  private long nextQueryNanos = System.nanoTime();

  /** {@code isDeclared} is the job's {@code source.kafka.compacted}. */
  CompactionPolicy(SourceResources resources, boolean isDeclared) {
    this.resources = resources;
    isCompacted = isDeclared;
  }

  boolean isCompacted() {
    if (!isCompacted && System.nanoTime() - nextQueryNanos >= 0) {
      isCompacted = resources.queryTopic(SourceTopic::hasCompactPolicy);
      nextQueryNanos = System.nanoTime() + QUERY_INTERVAL.toNanos();
    }
    return isCompacted;
  }
}
