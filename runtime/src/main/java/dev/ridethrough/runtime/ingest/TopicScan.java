package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import dev.ridethrough.runtime.kafka.MessageCursor;
import dev.ridethrough.runtime.kafka.SourceClient;
import dev.ridethrough.runtime.kafka.SourcePosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed messages of a topic one by one, with the cursors and checks of a source. A
 * partition is fetched again once its messages have been consumed.
 */
final class TopicScan implements AutoCloseable {
  private static final Duration FETCH_INTERVAL = Duration.ofMillis(50);

  /** A fetch gives one partition up to a quarter of its bytes. */
  private static final int PARTITIONS_PER_FETCH = 4;

  /** One partition, and its fetched messages. */
  static final class Partition {
    private final SourceCursor cursor;
    private final long stopOffset;
    private final OpenTransactionCheck transactions = new OpenTransactionCheck();
    private @Nullable CommittedRecords records;
    private @Nullable MessageCursor messages;
    private long recordBytes;
    private long endOffset;
    private long gapEndOffset;
    private long replacementEndOffset;
    private boolean hasResponse;

    private Partition(SourceCursor cursor, long stopOffset) {
      this.stopOffset = stopOffset;
      this.cursor = cursor;
    }

    int getIndex() {
      return cursor.getPartitionIndex();
    }

    /** Returns a cursor at the next message, with its key, or null until that has been fetched. */
    @Nullable MessageCursor peekMessage() {
      if (messages == null && records != null) {
        messages = new MessageCursor();
        messages.retainKeys();
        messages.openRecords(records);
        consumeMessage();
      }
      return messages;
    }

    /** Requires that {@link #peekMessage} has returned one. */
    void consumeMessage() {
      if (!Objects.requireNonNull(messages).advanceMessage()
          || messages.getOffset() >= stopOffset) {
        dropMessages();
      }
    }

    /** Returns the position after the consumed messages. */
    CommittedSourceOffset createOffset() {
      return peekMessage() instanceof MessageCursor next
          ? new CommittedSourceOffset(0, next.getOffset(), next.getPosition().leaderEpoch(), 0)
          : cursor.createOffset(0, 0);
    }

    /**
     * Returns whether every message before {@code offset}, and all that are fetched, is consumed.
     */
    boolean hasPassed(long offset) {
      return peekMessage() == null && cursor.getPosition().offset() >= offset;
    }

    /** Returns whether the last fetch has had all messages to read, and they are consumed. */
    boolean isAtEnd() {
      return hasPassed(stopOffset) || (!cursor.mayHaveBacklog() && peekMessage() == null);
    }

    /** Returns whether it has no message now, but the next fetch is expected to bring some. */
    boolean isAwaitingBacklog() {
      return peekMessage() == null && !isAtEnd() && findFailure() == null;
    }

    boolean hasResponse() {
      return hasResponse;
    }

    /**
     * Returns the partition's end, including open transactions. {@code knownOffset} counts unless
     * the partition is being fetched.
     */
    long selectEndOffset(long knownOffset) {
      return hasResponse && peekMessage() == null ? endOffset : Math.max(endOffset, knownOffset);
    }

    OpenTransactionCheck getTransactions() {
      return transactions;
    }

    /** Returns whether compaction has removed a message of the offsets that have been fetched. */
    boolean hasGap() {
      return hasGapFrom(0);
    }

    /** The same for the offsets from {@code offset} on. */
    boolean hasGapFrom(long offset) {
      return gapEndOffset > offset;
    }

    /** Returns an offset above each that compaction has removed of those fetched, or 0. */
    long getGapEndOffset() {
      return gapEndOffset;
    }

    /** Returns an offset above each message that has replaced one of those in a gap, or 0. */
    long getReplacementEndOffset() {
      return replacementEndOffset;
    }

    long getFirstFollowerOffset() {
      return cursor.getGapCheck().getFirstFollowerOffset();
    }

    @Nullable String findFailure() {
      return cursor.findFailure();
    }

    private void addRead(SourceFetcher.Read read, long sendNanos) {
      PartitionData data = read.data();
      long readGapEndOffset =
          CommittedRecords.findGapEndOffset(data, cursor.getPosition().offset());
      if (readGapEndOffset > 0) {
        gapEndOffset = Math.max(gapEndOffset, readGapEndOffset);
        // Kafka's cleaner reads no message from the last stable offset on.
        replacementEndOffset = Math.max(replacementEndOffset, data.lastStableOffset());
      }
      records = read.records().batches().isEmpty() ? null : read.records();
      recordBytes = records == null ? 0 : FetchResponse.recordsSize(data);
      endOffset = data.highWatermark();
      hasResponse = true;
      SourcePosition end = read.records().end();
      boolean isAtEnd = end.offset() >= data.lastStableOffset();
      boolean hasMoved = end.offset() > cursor.getPosition().offset();
      cursor.advancePosition(end, isAtEnd, isAtEnd || !hasMoved ? sendNanos : null);
      transactions.addRead(data, end.offset(), System.nanoTime());
    }

    private void dropMessages() {
      if (messages != null) {
        messages.close();
      }
      messages = null;
      records = null;
      recordBytes = 0;
    }
  }

  private final SourceClient<SourceFetcher.Fetch> kafka;
  private final SourceFetcher fetcher;
  private final CompactionPolicy compaction;
  private final MemoryPool.Reservation memory;
  private final Map<Integer, SourceCursor> cursors = new HashMap<>();
  private final SortedMap<Integer, Partition> partitions = new TreeMap<>();

  /** The positions of each probe in flight, by partition index. */
  private final IdentityHashMap<SourceFetcher.Fetch, Map<Integer, SourcePosition>> probes =
      new IdentityHashMap<>();

  /** {@code isCompacted} is the job's {@code compacted}. The scan closes {@code memory}. */
  TopicScan(TopicConnection connection, boolean isCompacted, MemoryPool.Reservation memory) {
    this.memory = memory;
    kafka = connection.kafka();
    fetcher = new SourceFetcher(connection, false);
    compaction = connection.createCompactionPolicy(isCompacted);
  }

  /** The scan has no message from {@code stopOffset} on. */
  void addPartition(int index, CommittedSourceOffset start, long stopOffset) {
    var stored = new SourceProgress.Partition(start, TopicRanges.UNBOUNDED_OFFSET, null, 0);
    SourceCursor cursor = new SourceCursor(index, stored, compaction);
    cursors.put(index, cursor);
    partitions.put(index, new Partition(cursor, stopOffset));
  }

  /** See {@link SourceGapCheck#keepLeaderGaps}. It applies to the partitions added so far. */
  void keepLeaderGaps() {
    cursors.values().forEach(cursor -> cursor.getGapCheck().keepLeaderGaps());
  }

  void removePartition(Partition partition) {
    partition.dropMessages();
    cursors.remove(partition.getIndex());
    partitions.remove(partition.getIndex());
  }

  /** Returns a copy, in the order of the indexes. */
  List<Partition> listPartitions() {
    return List.copyOf(partitions.values());
  }

  /** Returns whether every partition is consumed up to its stop offset. */
  boolean isFinished() {
    return partitions.values().stream().allMatch(each -> each.hasPassed(each.stopOffset));
  }

  /** Describes a truncation, or a deletion of unread messages, if there is one. */
  @Nullable String findLoss() {
    return partitions.values().stream()
        .flatMap(partition -> Stream.ofNullable(partition.cursor.findLoss()))
        .findFirst()
        .orElse(null);
  }

  /** Returns why one of the partitions cannot be read, if one cannot. */
  @Nullable String findFailure() {
    return partitions.values().stream()
        .flatMap(partition -> Stream.ofNullable(partition.findFailure()))
        .findFirst()
        .orElse(null);
  }

  /** Sends the probes of {@link OpenTransactionCheck} that are due. */
  void sendProbes(SourceClient.Topic topic) {
    Map<Node, SequencedMap<Integer, SourcePosition>> positionsByBroker = new HashMap<>();
    for (Partition partition : partitions.values()) {
      if (partition.transactions.findProbeOffset(System.nanoTime()) instanceof Long offset
          && kafka.findLeader(partition.getIndex()) instanceof Node leader
          && kafka.canSend(leader)) {
        partition.transactions.startProbe();
        positionsByBroker
            .computeIfAbsent(leader, _ -> new LinkedHashMap<>())
            .put(partition.getIndex(), new SourcePosition(offset, null));
      }
    }
    positionsByBroker.forEach(
        (broker, positions) ->
            probes.put(
                fetcher.sendUncommittedFetch(broker, topic, positions, memory.getLimitBytes()),
                positions));
  }

  /** Sends the fetches that are due. If {@code mayWait}, it waits up to 50 ms for a response. */
  void fetchMessages(SourceClient.Topic topic, boolean mayWait) {
    long nowNanos = System.nanoTime();
    List<SourceCursor> dueCursors =
        partitions.values().stream()
            .filter(
                partition ->
                    partition.records == null && !partition.hasPassed(partition.stopOffset))
            .map(partition -> partition.cursor)
            .filter(cursor -> cursor.isFetchDue(nowNanos, FETCH_INTERVAL.toNanos()))
            .toList();
    long limitBytes =
        memory.getLimitBytes() / Math.max(1, topic.partitionCount() / PARTITIONS_PER_FETCH);
    fetcher.sendFetches(dueCursors, topic, Integer.MAX_VALUE, false, null, limitBytes);
    for (var response : kafka.pollResponses(mayWait ? FETCH_INTERVAL : Duration.ZERO)) {
      if (probes.remove(response.context()) instanceof Map<Integer, SourcePosition> positions) {
        for (PartitionData data : response.partitions()) {
          Objects.requireNonNull(partitions.get(data.partitionIndex()))
              .transactions
              .addProbe(
                  data, Objects.requireNonNull(positions.get(data.partitionIndex())).offset());
        }
      }
      for (SourceFetcher.Read read : fetcher.handleResponse(response, cursors)) {
        Objects.requireNonNull(partitions.get(read.data().partitionIndex()))
            .addRead(read, response.context().sendNanos());
      }
    }
    memory.forceResize(
        partitions.values().stream()
            .filter(partition -> partition.records != null)
            .mapToLong(partition -> partition.recordBytes + MessageCursor.WINDOW_BYTES)
            .sum());
  }

  @Override
  public void close() {
    partitions.values().forEach(Partition::dropMessages);
    memory.close();
  }
}
