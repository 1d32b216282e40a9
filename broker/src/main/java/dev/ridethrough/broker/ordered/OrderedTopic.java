package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.raft.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated state of one ordered topic: its newest records, and the blobs of the others. */
final class OrderedTopic {
  /** The content of a chunk's blob. */
  record Chunk(List<StoredRecord> records) {}

  record Payload(long offset, BlobId blob) {}

  record Snapshot(
      String name,
      long id,
      boolean usesAppendTime,
      long startOffset,
      long tailOffset,
      List<BlobId> chunks,
      List<Payload> payloads,
      List<StoredRecord> tail) {}

  static final RecordCodec<Chunk> CHUNKS = new RecordCodec<>(Chunk.class);

  private final String name;
  private final long id;
  private final boolean usesAppendTime;
  private final NavigableMap<Long, BlobId> chunks = new TreeMap<>();
  private final NavigableMap<Long, BlobId> payloads = new TreeMap<>();
  private final List<StoredRecord> tail;
  private long startOffset;
  private long tailOffset;
  private int tailBytes;

  OrderedTopic(String name, long id, boolean usesAppendTime) {
    this(new Snapshot(name, id, usesAppendTime, 0, 0, List.of(), List.of(), List.of()));
  }

  OrderedTopic(Snapshot snapshot) {
    name = snapshot.name();
    id = snapshot.id();
    usesAppendTime = snapshot.usesAppendTime();
    startOffset = snapshot.startOffset();
    tailOffset = snapshot.tailOffset();
    snapshot.chunks().forEach(chunk -> chunks.put(chunk.number(), chunk));
    snapshot.payloads().forEach(payload -> payloads.put(payload.offset(), payload.blob()));
    tail = new ArrayList<>(snapshot.tail());
    tailBytes = StoredRecord.sumInlineBytes(tail);
  }

  Snapshot createSnapshot() {
    List<Payload> payloadList =
        payloads.entrySet().stream()
            .map(entry -> new Payload(entry.getKey(), entry.getValue()))
            .toList();
    return new Snapshot(
        name,
        id,
        usesAppendTime,
        startOffset,
        tailOffset,
        List.copyOf(chunks.values()),
        payloadList,
        tail);
  }

  long getStartOffset() {
    return startOffset;
  }

  long getEndOffset() {
    return tailOffset + tail.size();
  }

  int getTailBytes() {
    return tailBytes;
  }

  /** Returns the chunk of a retained offset, or null if the tail holds it. */
  @Nullable BlobId findChunk(long offset) {
    return offset >= tailOffset ? null : chunks.floorEntry(offset).getValue();
  }

  List<StoredRecord> listTailFrom(long offset) {
    return tail.subList((int) (offset - tailOffset), tail.size());
  }

  Stream<BlobId> streamBlobs() {
    return Stream.concat(chunks.values().stream(), payloads.values().stream());
  }

  Outcome applyCommand(Command.TopicCommand command, long appendTimeMillis) {
    return switch (command) {
      case Command.Append(String _, StoredRecord record) -> {
        addRecord(
            usesAppendTime
                ? new StoredRecord(appendTimeMillis, record.payload(), record.value())
                : record);
        yield Outcome.fromValues(getEndOffset() - 1);
      }
      case Command.Import batch -> importRecords(batch.firstOffset(), batch.records());
      case Command.Trim trim -> trimBefore(trim.offset());
      case Command.Describe _ ->
          Outcome.fromValues(
              startOffset,
              getEndOffset(),
              tailBytes + streamBlobs().mapToLong(BlobId::byteCount).sum());
    };
  }

  private void addRecord(StoredRecord record) {
    record.payload().ifPresent(payload -> payloads.put(getEndOffset(), payload));
    tail.add(record);
    tailBytes += record.measureInlineBytes();
  }

  private Outcome importRecords(long firstOffset, List<StoredRecord> records) {
    if (firstOffset > getEndOffset()) {
      if (startOffset < getEndOffset()) {
        return Outcome.fromError(
            "firstOffset=%d exceeds endOffset=%d of topic %s", firstOffset, getEndOffset(), name);
      }
      startOffset = firstOffset;
      tailOffset = firstOffset;
    }
    records.stream().skip(getEndOffset() - firstOffset).forEach(this::addRecord);
    return Outcome.fromValues(getEndOffset());
  }

  private Outcome trimBefore(long offset) {
    if (offset > getEndOffset()) {
      return Outcome.fromError(
          "offset=%d exceeds endOffset=%d of topic %s", offset, getEndOffset(), name);
    }
    startOffset = Math.max(startOffset, offset);
    payloads.headMap(startOffset).clear();
    BlobId firstChunk = findChunk(startOffset);
    if (firstChunk != null) {
      chunks.headMap(firstChunk.number()).clear();
    } else {
      chunks.clear();
      tail.subList(0, (int) (startOffset - tailOffset)).clear();
      tailOffset = startOffset;
      tailBytes = StoredRecord.sumInlineBytes(tail);
    }
    return Outcome.fromValues(startOffset);
  }

  /** Turns the tail into a chunk, which has the same ID and content on every voter. */
  void sealTail(long epoch, BiConsumer<BlobId, byte[]> chunkConsumer) {
    byte[] content = CHUNKS.encodeValue(new Chunk(tail));
    BlobId chunk = BlobId.fromContent(epoch, id, tailOffset, content);
    chunks.put(tailOffset, chunk);
    tailOffset = getEndOffset();
    tail.clear();
    tailBytes = 0;
    chunkConsumer.accept(chunk, content);
  }
}
