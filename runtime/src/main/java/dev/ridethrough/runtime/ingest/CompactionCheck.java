package dev.ridethrough.runtime.ingest;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.runtime.kafka.MessageCursor;
import dev.ridethrough.runtime.kafka.SourceClient;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Proves by another pass that a load of a compacted topic has missed no tombstone. Kafka removes a
 * tombstone only after the earlier messages of its key. So a load is complete if it has applied the
 * tombstones that an earlier pass has found, if all its messages remain, or if each of its keys
 * still has a message. It uses no clock and no setting of the topic.
 */
final class CompactionCheck implements AutoCloseable {
  /** A set has up to 8/3 slots of 8 bytes for a key, and its former array while it grows. */
  private static final int KEY_BYTES = 32;

  private final SourceClient<?> kafka;
  private final MemoryPool.Reservation memory;
  private final List<Integer> startEpochs;
  private final TombstoneIndex tombstones;

  /** The offset of each partition up to which {@link #tombstones} is complete. */
  private final long[] indexedEndOffsets;

  // The extremes of each partition over all passes.
  private final long[] gapEndOffsets;
  private final long[] firstFollowerOffsets;

  /** The loaded keys that the second pass has not found yet. Null if they are not tracked. */
  private @Nullable LongSet unconfirmedKeyHashes;

  private long unconfirmedMessageCount;

  /**
   * Must precede the load's first fetch. With {@code tracksKeys}, the proof also succeeds after a
   * cleaning that has removed only replaced rows.
   */
  CompactionCheck(
      SourceClient<?> kafka,
      int partitionCount,
      boolean tracksKeys,
      Supplier<MemoryPool.Reservation> reservations) {
    this.kafka = kafka;
    memory = reservations.get();
    tombstones = new TombstoneIndex(reservations.get());
    indexedEndOffsets = new long[partitionCount];
    gapEndOffsets = new long[partitionCount];
    firstFollowerOffsets = new long[partitionCount];
    Arrays.fill(firstFollowerOffsets, Long.MAX_VALUE);
    startEpochs = listLeaderEpochs(partitionCount);
    unconfirmedKeyHashes = tracksKeys ? new LongOpenHashSet() : null;
  }

  /**
   * Consumes the fetched messages of a pass before the load, and returns whether that has ended.
   */
  boolean indexTombstones(TopicScan scan) {
    return consumeMessages(
        scan,
        (message, index) -> {
          if (!message.hasValue()) {
            tombstones.addTombstone(
                hashKey(index, message.getOffset(), message.findKey()), message.getOffset());
          }
        },
        partition -> indexedEndOffsets[partition.getIndex()] = partition.createOffset().offset());
  }

  /** Returns whether a load that has read {@code partitions} is unproven without a later pass. */
  boolean needsSecondPass(List<TopicScan.Partition> partitions) {
    return partitions.stream().anyMatch(TopicScan.Partition::hasGap)
        && (tombstones.mayLackDeletion()
            || hasLeaderChanged()
            || partitions.stream()
                .anyMatch(each -> each.hasGapFrom(indexedEndOffsets[each.getIndex()])));
  }

  /**
   * Takes the fetches of any pass so far. Returns whether a gap follows a follower's messages.
   * Replicas are cleaned independently, so that gap may hide the tombstone of a follower's row.
   */
  boolean detectMixedReplicas(TopicScan scan) {
    boolean isMixed = false;
    for (TopicScan.Partition partition : scan.listPartitions()) {
      int index = partition.getIndex();
      gapEndOffsets[index] = Math.max(gapEndOffsets[index], partition.getGapEndOffset());
      firstFollowerOffsets[index] =
          Math.min(firstFollowerOffsets[index], partition.getFirstFollowerOffset());
      isMixed |= firstFollowerOffsets[index] < gapEndOffsets[index];
    }
    return isMixed;
  }

  /** Takes the next batch of the load. The keys get at most half of the memory's limit. */
  void addMessages(List<TableMessage> messages) {
    unconfirmedMessageCount += messages.size();
    for (TableMessage message : messages) {
      if (indexedEndOffsets[message.partitionIndex] > 0) {
        tombstones.addLoadedMessage(
            hashKey(message.partitionIndex, message.offset, message.key), message.offset);
      }
    }
    if (!(unconfirmedKeyHashes instanceof LongSet keyHashes)) {
      return;
    }
    long byteCount = (long) KEY_BYTES * (keyHashes.size() + messages.size());
    if (byteCount > memory.getLimitBytes() / 2 || !memory.tryResize(byteCount)) {
      unconfirmedKeyHashes = null;
      memory.forceResize(0);
      return;
    }
    for (TableMessage message : messages) {
      long keyHash = hashKey(message.partitionIndex, message.offset, message.key);
      if (message.valueRow < 0) {
        keyHashes.remove(keyHash);
      } else {
        keyHashes.add(keyHash);
      }
    }
  }

  /**
   * Returns the stop offsets of the second pass. One that looks for keys has none, since the
   * message that has replaced a row may follow the load's {@code endOffsets}.
   */
  List<Long> selectStopOffsets(List<Long> endOffsets) {
    return unconfirmedKeyHashes == null ? endOffsets : List.of();
  }

  /** Consumes the fetched messages of the second pass, and returns whether that has ended. */
  boolean confirmMessages(TopicScan scan) {
    return consumeMessages(
        scan,
        (message, index) -> {
          unconfirmedMessageCount--;
          if (unconfirmedKeyHashes != null) {
            unconfirmedKeyHashes.remove(hashKey(index, message.getOffset(), message.findKey()));
          }
        },
        _ -> {});
  }

  /** Returns why the load may lack a deletion, or null. Requires that the second pass has ended. */
  @Nullable String findFailure() {
    if (hasLeaderChanged()) {
      return "a leader has changed during the load, so that may have missed deletions";
    }
    return (unconfirmedKeyHashes == null
            ? unconfirmedMessageCount == 0
            : unconfirmedKeyHashes.isEmpty())
        ? null
        : "Kafka has removed messages during the load, so that may have missed deletions";
  }

  void releaseKeys() {
    unconfirmedKeyHashes = null;
    memory.forceResize(0);
    tombstones.close();
  }

  @Override
  public void close() {
    memory.close();
    tombstones.close();
  }

  /** Removes each partition at its end, and returns whether none is left. */
  private static boolean consumeMessages(
      TopicScan scan,
      ObjIntConsumer<MessageCursor> messageHandler,
      Consumer<TopicScan.Partition> endHandler) {
    for (TopicScan.Partition partition : scan.listPartitions()) {
      for (; partition.peekMessage() instanceof MessageCursor message; partition.consumeMessage()) {
        messageHandler.accept(message, partition.getIndex());
      }
      if (partition.isAtEnd()) {
        endHandler.accept(partition);
        scan.removePartition(partition);
      }
    }
    return scan.listPartitions().isEmpty();
  }

  /** Replicas are cleaned independently, so all passes must read the same one. */
  private boolean hasLeaderChanged() {
    return !listLeaderEpochs(startEpochs.size()).equals(startEpochs);
  }

  private List<Integer> listLeaderEpochs(int partitionCount) {
    return IntStream.range(0, partitionCount).mapToObj(kafka::getLeaderEpoch).toList();
  }

  /** Kafka compacts each partition by itself. */
  private static long hashKey(int partitionIndex, long offset, byte @Nullable [] key) {
    return Hashing.xxh3_64()
        .hashLongIntToLong(TableMessage.hashKey(partitionIndex, offset, key), partitionIndex);
  }
}
