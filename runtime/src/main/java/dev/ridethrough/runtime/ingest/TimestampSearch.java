package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.MessageCursor;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.KafkaException;

/**
 * Finds each partition's first committed message with a Kafka timestamp or a later one. Kafka's own
 * lookup is only a lower bound: it also matches aborted messages, and transaction markers, which
 * have the broker's time.
 */
final class TimestampSearch {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  /** A search holds one fetch for each partition, for a few seconds. */
  private static final long MEMORY_LIMIT_BYTES = 128 << 20;

  private final long timeMillis;
  private final List<Long> offsets;
  private long progressNanos = System.nanoTime();
  private long readOffsetSum;

  /** A partition without such a message before its one of {@code endOffsets} gets that offset. */
  TimestampSearch(long timeMillis, List<Long> endOffsets) {
    this.timeMillis = timeMillis;
    offsets = new ArrayList<>(endOffsets);
  }

  /**
   * Searches from {@code minOffsets}, which are by partition index. Throws {@link KafkaException}
   * if a partition cannot be read, or a transaction stays open.
   */
  List<Long> findOffsets(
      KafkaClientSettings settings,
      String topicName,
      boolean isCompacted,
      Map<Integer, Long> minOffsets) {
    MemoryPool pool = new MemoryPool(MEMORY_LIMIT_BYTES);
    try (var kafka =
            new SourceClient<SourceFetcher.Fetch>(
                settings, topicName, pool.createReservation("responses"));
        var scan =
            new TopicScan(
                new TopicConnection(settings, kafka),
                isCompacted,
                pool.createReservation("scan"))) {
      minOffsets.forEach(
          (index, offset) ->
              scan.addPartition(
                  index, CommittedSourceOffset.createInitial(offset), offsets.get(index)));
      while (!scan.listPartitions().isEmpty()) {
        if (kafka.findTopic() instanceof SourceClient.Topic topic) {
          scan.fetchMessages(topic, true);
        } else {
          kafka.pollResponses(POLL_TIMEOUT);
        }
        scan.listPartitions().stream().filter(this::searchPartition).forEach(scan::removePartition);
        checkProgress(scan);
      }
    }
    return offsets;
  }

  /** Returns whether the partition's offset is found. */
  private boolean searchPartition(TopicScan.Partition partition) {
    long endOffset = offsets.get(partition.getIndex());
    for (MessageCursor message; (message = partition.peekMessage()) != null; ) {
      if (message.getTimestamp() >= timeMillis) {
        offsets.set(partition.getIndex(), message.getOffset());
        return true;
      }
      partition.consumeMessage();
    }
    return partition.hasPassed(endOffset);
  }

  private void checkProgress(TopicScan scan) {
    List<TopicScan.Partition> partitions = scan.listPartitions();
    long offsetSum = partitions.stream().mapToLong(each -> each.createOffset().offset()).sum();
    if (offsetSum != readOffsetSum || partitions.isEmpty()) {
      readOffsetSum = offsetSum;
      progressNanos = System.nanoTime();
    } else if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
      TopicScan.Partition first = partitions.getFirst();
      String cause = first.isAtEnd() ? "an open transaction hides it" : "no broker responds";
      throw new KafkaException(
          "cannot find the first message of partition=%d at time=%s: %s"
              .formatted(
                  first.getIndex(),
                  Instant.ofEpochMilli(timeMillis),
                  Objects.requireNonNullElse(first.findFailure(), cause)));
    }
  }
}
