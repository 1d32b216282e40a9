package dev.ridethrough.runtime.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.node.MemoryPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a row topic that the log no longer knows, such as those of a cancelled job with
 * the same name. One pass over the topic indexes each window's offsets, and the window's next
 * version reads only those.
 */
final class UntrackedRows implements AutoCloseable {
  /** Reading this many messages of other windows costs about as much as another fetch. */
  private static final int MAX_GAP_OFFSET_COUNT = 4_096;

  private static final int RANGE_BYTES = 64;
  private static final int WINDOW_BYTES = 320;

  private record OffsetRange(int partition, long startOffset, long endOffset) {}

  private final TopicScanner scanner;
  private final String jobName;
  private final MemoryPool.Reservation memory;
  private final Map<String, List<OffsetRange>> rangesByWindow = new HashMap<>();
  private @Nullable KafkaConsumer<byte[], byte[]> rangeConsumer;
  private boolean hasIndex;
  private long lastEndMillis;

  /** Closing this instance closes {@code memory}. */
  UntrackedRows(TopicScanner scanner, String jobName, MemoryPool.Reservation memory) {
    this.scanner = scanner;
    this.jobName = jobName;
    this.memory = memory;
  }

  /**
   * Indexes the topic if a version of the window that ends at {@code endMillis} needs that, and
   * returns the new {@link TopicContent#untrackedEndMillis}. No transaction may be open, because
   * reading the topic can outlast its timeout.
   */
  long prepareWindow(long endMillis, long untrackedEndMillis) {
    if (endMillis > untrackedEndMillis
        || (hasIndex && untrackedEndMillis != TopicContent.UNKNOWN_END_MILLIS)) {
      return untrackedEndMillis;
    }
    rangesByWindow.clear();
    memory.forceResize(0);
    lastEndMillis = 0;
    scanner.scanTopic(message -> indexMessage(message, untrackedEndMillis));
    hasIndex = true;
    return lastEndMillis;
  }

  /** Returns whether the window of {@code rowKey} may have rows that were not yet passed on. */
  boolean hasRows(byte[] rowKey) {
    return rangesByWindow.containsKey(selectWindowPrefix(rowKey));
  }

  /** Passes on each indexed message in the window of {@code rowKey}, and forgets that window. */
  void drainWindow(byte[] rowKey, Consumer<ConsumerRecord<byte[], byte[]>> handler) {
    String window = selectWindowPrefix(rowKey);
    if (rangeConsumer == null) {
      rangeConsumer = scanner.createRangeConsumer();
    }
    for (OffsetRange range : rangesByWindow.getOrDefault(window, List.of())) {
      TopicPartition partition = new TopicPartition(scanner.topic(), range.partition);
      TopicScanner.readMessages(
          rangeConsumer,
          Map.of(partition, range.startOffset),
          Map.of(partition, range.endOffset),
          message -> {
            if (message.offset() < range.endOffset
                && SinkMessages.findRowWindowEnd(message, jobName) != null
                && selectWindowPrefix(message.key()).equals(window)) {
              handler.accept(message);
            }
          });
    }
    rangesByWindow.remove(window);
  }

  @Override
  public void close() {
    memory.close();
    if (rangeConsumer != null) {
      // The consumer refuses to close on an interrupted thread.
      boolean wasInterrupted = Thread.interrupted();
      rangeConsumer.close();
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void indexMessage(ConsumerRecord<byte[], byte[]> message, long maxEndMillis) {
    Long endMillis = SinkMessages.findRowWindowEnd(message, jobName);
    if (endMillis == null || endMillis > maxEndMillis) {
      return;
    }
    lastEndMillis = Math.max(lastEndMillis, endMillis);
    List<OffsetRange> ranges =
        rangesByWindow.computeIfAbsent(selectWindowPrefix(message.key()), _ -> new ArrayList<>(1));
    for (int index = ranges.size() - 1; index >= 0; index--) {
      OffsetRange range = ranges.get(index);
      if (range.partition == message.partition()
          && message.offset() - range.endOffset < MAX_GAP_OFFSET_COUNT) {
        ranges.set(
            index, new OffsetRange(range.partition, range.startOffset, message.offset() + 1));
        return;
      }
    }
    if (!memory.tryGrow(ranges.isEmpty() ? WINDOW_BYTES : RANGE_BYTES)) {
      throw new KafkaException(
          ("topic=%s has earlier rows of over %d windows, which the gateway cannot index to delete"
                  + " the replaced ones; increase its heap, or use a new topic")
              .formatted(scanner.topic(), rangesByWindow.size()));
    }
    ranges.add(new OffsetRange(message.partition(), message.offset(), message.offset() + 1));
  }

  /** Returns the text of a row's key that names its query and window. */
  private static String selectWindowPrefix(byte[] rowKey) {
    String text = new String(rowKey, UTF_8);
    return text.substring(0, Math.max(0, text.indexOf(",\"key\":")));
  }
}
