package dev.ridethrough.runtime.ingest;

import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds a partition of a topic that cannot be fetched, while the others may answer. */
final class PartitionTimeouts {
  private final Duration timeout;
  private final SortedMap<Integer, Long> fetchNanosByPartition = new TreeMap<>();

  PartitionTimeouts(Duration timeout) {
    this.timeout = timeout;
  }

  /** Starts the timeouts of the partitions that are new. */
  void addPartitions(int partitionCount, long nowNanos) {
    IntStream.range(fetchNanosByPartition.size(), partitionCount)
        .forEach(partition -> fetchNanosByPartition.put(partition, nowNanos));
  }

  /** Takes a response without an error, with or without messages. */
  void recordFetch(int partition, long nowNanos) {
    fetchNanosByPartition.replace(partition, nowNanos);
  }

  /** Returns null unless a partition has timed out. */
  @Nullable String findError(long nowNanos) {
    return fetchNanosByPartition.entrySet().stream()
        .filter(entry -> nowNanos - entry.getValue() > timeout.toNanos())
        .map(
            entry ->
                "partition=%d has answered no fetch for %d s; check that it has a leader"
                    .formatted(entry.getKey(), timeout.toSeconds()))
        .findFirst()
        .orElse(null);
  }
}
