package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.formats.SchemaUnavailableException;
import dev.ridethrough.runtime.kafka.MessageCursor;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Divides a scan of a table's topic into batches of resolved messages. */
final class TableBatchReader implements AutoCloseable {
  /** How long a batch waits for the backlog of other partitions. */
  private static final Duration LINGER = Duration.ofSeconds(1);

  private final TableResources resources;
  private final TopicScan scan;
  private final List<TopicScan.Partition> partitions;
  private final boolean isOrdered;
  private TableMessages messages;
  private long batchStartNanos = System.nanoTime();
  private boolean hasUnconsumedMessages;
  private @Nullable String schemaFailure;

  /**
   * If {@code isOrdered}, it merges the partitions by their Kafka timestamps. Closes {@code scan}.
   */
  TableBatchReader(TableResources resources, TopicScan scan, boolean isOrdered) {
    this.resources = resources;
    this.scan = scan;
    this.isOrdered = isOrdered;
    partitions = scan.listPartitions();
    messages = resources.createMessages();
  }

  TopicScan getScan() {
    return scan;
  }

  /** Returns why a message cannot be parsed now, if one cannot. */
  @Nullable String findSchemaFailure() {
    return schemaFailure;
  }

  /** Fetches once, and returns the batch if it is complete. It may be empty. */
  @Nullable List<TableMessage> readBatch(SourceClient.Topic topic, TableKeyEncodings encodings) {
    scan.fetchMessages(topic, !hasUnconsumedMessages);
    schemaFailure = null;
    List<TopicScan.Partition> readable = new ArrayList<>(partitions);
    hasUnconsumedMessages = consumeMessages(readable);
    if (!messages.isFull()
        && readable.stream().anyMatch(TopicScan.Partition::isAwaitingBacklog)
        && System.nanoTime() - batchStartNanos < LINGER.toNanos()) {
      return null;
    }
    try {
      return messages.isEmpty() ? List.of() : messages.resolveMessages(encodings);
    } catch (SchemaUnavailableException e) {
      schemaFailure = "a message's key cannot be read: " + e.getMessage();
      hasUnconsumedMessages = false;
      return null;
    }
  }

  /** Ends the batch, and returns the change of those of its messages that are {@code accepted}. */
  TableChange finishBatch(List<TableMessage> accepted) {
    TableChange change =
        accepted.isEmpty()
            ? TableChange.createEmpty(resources.plan(), resources.tableIndex())
            : messages.encodeChange(resources.plan(), resources.tableIndex(), accepted);
    if (!messages.isEmpty()) {
      messages.close();
      messages = resources.createMessages();
    }
    batchStartNanos = System.nanoTime();
    return change;
  }

  @Override
  public void close() {
    messages.close();
    scan.close();
  }

  /**
   * Removes from {@code readable} the partitions that wait for a schema. Returns whether the batch
   * has had no room for a message.
   */
  private boolean consumeMessages(List<TopicScan.Partition> readable) {
    TopicScan.Partition partition = null;
    while ((partition = selectPartition(readable, partition)) != null) {
      MessageCursor message = Objects.requireNonNull(partition.peekMessage());
      try {
        if (!messages.addMessage(partition.getIndex(), message)) {
          return true;
        }
        partition.consumeMessage();
      } catch (SchemaUnavailableException e) {
        schemaFailure =
            "partition=%d waits at offset=%d: %s"
                .formatted(partition.getIndex(), message.getOffset(), e.getMessage());
        readable.remove(partition);
        partition = null;
      }
    }
    return false;
  }

  /** Returns the partition of the next message, or null if a fetch must come first. */
  private TopicScan.@Nullable Partition selectPartition(
      List<TopicScan.Partition> readable, TopicScan.@Nullable Partition previous) {
    if (!isOrdered && previous != null && previous.peekMessage() != null) {
      return previous;
    }
    TopicScan.Partition selected = null;
    long minTimestamp = Long.MAX_VALUE;
    for (TopicScan.Partition partition : readable) {
      if (partition.peekMessage() instanceof MessageCursor message) {
        if (selected == null || message.getTimestamp() < minTimestamp) {
          selected = partition;
          minTimestamp = message.getTimestamp();
        }
      } else if (isOrdered && partition.isAwaitingBacklog()) {
        return null;
      }
    }
    return selected;
  }
}
