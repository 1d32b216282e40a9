package dev.ridethrough.broker.ordered;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers cursors from the records that this broker has applied, as soon as it has any. */
final class FetchService {
  private static final long RETENTION_MILLIS = 3_000;

  /** Keeps a step short when a thousand nodes follow one topic. */
  private static final int MAX_REPLIES_PER_STEP = 64;

  private static final int MAX_BYTES_PER_STEP = 4 << 20;

  /** A topic's readers are served at most this often, so that its records share replies. */
  private static final int REPLIES_PER_MILLI = 10;

  /**
   * From this many readers on, replies stay off the bulk channel, on which each reader would need a
   * new connection.
   */
  private static final int MIN_BROADCAST_READER_COUNT = 32;

  private static final int MAX_BROADCAST_BYTES = MessageLink.MIN_BULK_BYTES / 2;

  private record WaitingFetch(String address, Message.Fetch fetch, long expiryMillis) {}

  private static final class TopicReaders {
    final Map<Long, WaitingFetch> fetches = new LinkedHashMap<>();
    final Queue<WaitingFetch> uncheckedFetches = new ArrayDeque<>();
    boolean isChanged;

    /** A decaying maximum, because few fetches are waiting while their replies are in flight. */
    int readerCount;

    int replyCount;
    long passMillis = Long.MIN_VALUE;
  }

  private final ServerContext context;
  private final BlobStore blobs;
  private final BlobRepair repair;
  private final Map<String, TopicReaders> readersByTopic = new LinkedHashMap<>();

  /** The topics that are changed or have unchecked fetches. */
  private final Set<TopicReaders> dueReaders = new LinkedHashSet<>();

  /** The topics with a fetch whose first record exists, but was not in memory. */
  private final Set<TopicReaders> blockedReaders = new LinkedHashSet<>();

  private @Nullable BlobId decodedChunkId;
  private List<StoredRecord> decodedChunk = List.of();
  private long expiryMillis = Long.MIN_VALUE;
  private boolean hasDeferredPass;

  FetchService(ServerContext context, BlobStore blobs, BlobRepair repair) {
    this.context = context;
    this.blobs = blobs;
    this.repair = repair;
  }

  void handleFetch(String address, Message.Fetch fetch) {
    TopicReaders readers = readersByTopic.computeIfAbsent(fetch.topic(), _ -> new TopicReaders());
    WaitingFetch waiting =
        new WaitingFetch(address, fetch, context.clock().getMonotonicMillis() + RETENTION_MILLIS);
    readers.fetches.merge(
        fetch.cursorId(),
        waiting,
        (previous, next) -> previous.fetch.offset() > fetch.offset() ? previous : next);
    if (hasRecord(fetch)) {
      markChanged(readers);
    }
  }

  private boolean hasRecord(Message.Fetch fetch) {
    OrderedTopic topic = context.state().findTopic(fetch.topic());
    return topic != null && fetch.offset() < topic.getEndOffset();
  }

  void markChanged(String topic) {
    TopicReaders readers = readersByTopic.get(topic);
    if (readers != null) {
      markChanged(readers);
    }
  }

  private void markChanged(TopicReaders readers) {
    readers.isChanged = true;
    dueReaders.add(readers);
  }

  /** Must be called when a blob has been loaded or copied. */
  void handleNewContent() {
    blockedReaders.forEach(this::markChanged);
    blockedReaders.clear();
  }

  void markAllChanged() {
    readersByTopic.values().forEach(this::markChanged);
  }

  /** Returns the number of fetches that are left for the next step. */
  int answerFetches(long nowMillis) {
    if (nowMillis >= expiryMillis) {
      expiryMillis = nowMillis + RETENTION_MILLIS;
      readersByTopic
          .values()
          .forEach(
              readers ->
                  readers.fetches.values().removeIf(waiting -> waiting.expiryMillis <= nowMillis));
      readersByTopic.values().removeIf(readers -> readers.fetches.isEmpty());
      dueReaders.removeIf(readers -> readers.fetches.isEmpty());
      blockedReaders.removeIf(readers -> readers.fetches.isEmpty());
      readersByTopic.values().forEach(readers -> readers.readerCount /= 2);
    }
    int remainingCount = 0;
    hasDeferredPass = false;
    for (TopicReaders readers : List.copyOf(dueReaders)) {
      if (readers.isChanged
          && readers.uncheckedFetches.isEmpty()
          && nowMillis >= readers.passMillis + getPauseMillis(readers)) {
        readers.uncheckedFetches.addAll(readers.fetches.values());
        readers.isChanged = false;
        readers.readerCount = Math.max(readers.readerCount, readers.fetches.size());
        readers.replyCount = 0;
        readers.passMillis = nowMillis;
      }
      if (!readers.uncheckedFetches.isEmpty()) {
        answerReaders(readers);
        remainingCount += readers.uncheckedFetches.size();
      }
      hasDeferredPass |= readers.isChanged;
      if (!readers.isChanged && readers.uncheckedFetches.isEmpty()) {
        dueReaders.remove(readers);
      }
    }
    return remainingCount;
  }

  /** Returns whether readers of a changed topic wait for the end of its rate limit. */
  boolean hasDeferredPass() {
    return hasDeferredPass;
  }

  private static long getPauseMillis(TopicReaders readers) {
    return readers.replyCount < MAX_REPLIES_PER_STEP ? 0 : readers.replyCount / REPLIES_PER_MILLI;
  }

  private void answerReaders(TopicReaders readers) {
    int maxReplyCount = readers.replyCount + MAX_REPLIES_PER_STEP;
    long byteCount = 0;
    while (!readers.uncheckedFetches.isEmpty()
        && readers.replyCount < maxReplyCount
        && byteCount < MAX_BYTES_PER_STEP) {
      WaitingFetch waiting = readers.uncheckedFetches.remove();
      if (!hasRecord(waiting.fetch)) {
        continue;
      }
      Message.Records reply = createReply(waiting.fetch, readers.readerCount);
      if (reply == null) {
        blockedReaders.add(readers);
      } else {
        context.link().sendMessage(waiting.address, reply);
        readers.fetches.remove(waiting.fetch.cursorId(), waiting);
        readers.replyCount++;
        byteCount += StoredRecord.sumInlineBytes(reply.records());
      }
    }
  }

  /** Returns null if the first record does not exist yet, or is being loaded or copied. */
  private Message.@Nullable Records createReply(Message.Fetch fetch, int readerCount) {
    OrderedTopic topic = context.state().findTopic(fetch.topic());
    if (topic == null) {
      return null;
    }
    long offset = Math.max(fetch.offset(), topic.getStartOffset());
    List<StoredRecord> stored =
        offset < topic.getEndOffset() ? listStoredRecords(topic, offset) : List.of();
    if (stored.isEmpty()) {
      return null;
    }
    StoredRecord first = stored.getFirst();
    long limitBytes =
        readerCount < MIN_BROADCAST_READER_COUNT
            ? MAX_BYTES_PER_STEP
            : Math.max(MAX_BROADCAST_BYTES, first.measureTotalBytes());
    List<StoredRecord> records =
        resolvePayloads(stored, (int) Math.min(fetch.maxBytes(), limitBytes));
    boolean isOffer =
        first.measureTotalBytes() > fetch.maxBytes()
            && first.payload().map(this::ensureLocal).orElse(true);
    return records.isEmpty() && !isOffer
        ? null
        : new Message.Records(
            fetch.cursorId(), fetch.offset(), offset, topic.getEndOffset(), readerCount, records);
  }

  private List<StoredRecord> listStoredRecords(OrderedTopic topic, long offset) {
    BlobId chunk = topic.findChunk(offset);
    if (chunk == null) {
      return topic.listTailFrom(offset);
    }
    if (!chunk.equals(decodedChunkId)) {
      byte[] content = loadContent(chunk);
      if (content == null) {
        return List.of();
      }
      decodedChunk = OrderedTopic.CHUNKS.decodeValue(content).records();
      decodedChunkId = chunk;
    }
    return decodedChunk.subList((int) (offset - chunk.number()), decodedChunk.size());
  }

  /** Returns the prefix whose values are in memory, and starts to load the rest. */
  private List<StoredRecord> resolvePayloads(List<StoredRecord> stored, int maxBytes) {
    List<StoredRecord> records = new ArrayList<>();
    boolean isPrefix = true;
    long byteCount = 0;
    for (StoredRecord record : stored) {
      byteCount += record.measureTotalBytes();
      if (byteCount > maxBytes) {
        break;
      }
      byte[] value =
          record.payload().isPresent() ? loadContent(record.payload().get()) : record.value();
      if (value == null) {
        isPrefix = false;
      } else if (isPrefix) {
        records.add(StoredRecord.fromValue(record.timestampMillis(), value));
      }
    }
    return records;
  }

  private byte @Nullable [] loadContent(BlobId id) {
    byte[] content = context.state().getUnreleasedChunks().get(id);
    content = content != null ? content : blobs.loadContent(id);
    if (content == null) {
      ensureLocal(id);
    }
    return content;
  }

  /** Returns whether this broker holds the blob, and otherwise starts to copy it. */
  private boolean ensureLocal(BlobId id) {
    boolean isLocal = blobs.getPresentBlobs().contains(id) || blobs.isWriting(id);
    if (!isLocal) {
      repair.requestBlob(id);
    }
    return isLocal;
  }
}
