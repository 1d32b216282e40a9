package dev.ridethrough.runtime.ingest;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Decides whether a load of a compacted topic may have read a row, and then missed its tombstone.
 * Kafka removes a tombstone no sooner than {@code delete.retention.ms} after the cleaning that has
 * removed the row. It uses no wall clock.
 */
final class CompactionCheck {
  private final TopicConnection connection;
  private final int partitionCount;
  private final long startNanos = System.nanoTime();
  private final List<Integer> startEpochs;
  private final Duration startRetention;

  /** Must precede the load's first fetch. */
  CompactionCheck(TopicConnection connection, int partitionCount) {
    this.connection = connection;
    this.partitionCount = partitionCount;
    startEpochs = listLeaderEpochs();
    startRetention = fetchRetention();
  }

  /**
   * Returns true if the load was too short for that. Half of the retention is left for the duration
   * of a cleaning. Replicas are cleaned independently, so no leader may have changed.
   */
  boolean excludesMissedDeletions() {
    Duration retention = Collections.min(List.of(startRetention, fetchRetention()));
    return listLeaderEpochs().equals(startEpochs)
        && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(retention.dividedBy(2)) < 0;
  }

  private List<Integer> listLeaderEpochs() {
    return IntStream.range(0, partitionCount).mapToObj(connection.kafka()::getLeaderEpoch).toList();
  }

  /** Returns zero if Kafka refuses to show it. */
  private Duration fetchRetention() {
    return connection
        .queryTopic(topic -> topic.fetchConfig(TopicConfig.DELETE_RETENTION_MS_CONFIG))
        .map(text -> Duration.ofMillis(Long.parseLong(text)))
        .orElse(Duration.ZERO);
  }
}
