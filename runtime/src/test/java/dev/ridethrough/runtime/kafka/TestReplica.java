package dev.ridethrough.runtime.kafka;

import dev.ridethrough.runtime.kafka.PartitionReader.Response;
import dev.ridethrough.runtime.kafka.PartitionReader.Route;
import dev.ridethrough.runtime.kafka.PartitionReader.Step;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Segment files with a sparse index, which Kafka's own search reads as it does on a broker. */
final class TestReplica implements AutoCloseable {
  private static final int SEGMENT_BYTES = 6_000;
  private static final int FETCH_BYTES = 1_000;
  private static final int MAX_BATCH_BYTES = 1_400;

  private record Segment(FileRecords file, NavigableMap<Long, Integer> index) {}

  private record Location(FileRecords file, int position) {}

  private final NavigableMap<Long, Segment> segments = new TreeMap<>();
  private final List<Location> batchLocations = new ArrayList<>();
  private long endOffset;

  TestReplica(Path directory, List<MemoryRecords> batches, int indexIntervalBytes)
      throws IOException {
    for (MemoryRecords records : batches) {
      if (segments.isEmpty()
          || segments.lastEntry().getValue().file.sizeInBytes() > SEGMENT_BYTES) {
        FileRecords file = FileRecords.open(Files.createTempFile(directory, "", ".log").toFile());
        segments.put(endOffset, new Segment(file, new TreeMap<>(Map.of(Long.MIN_VALUE, 0))));
      }
      Segment segment = segments.lastEntry().getValue();
      RecordBatch batch = records.firstBatch();
      int position = segment.file.sizeInBytes();
      if (position - segment.index.lastEntry().getValue() > indexIntervalBytes) {
        segment.index.put(batch.lastOffset(), position);
      }
      segment.file.append(records);
      batchLocations.add(new Location(segment.file, position));
      endOffset = batch.nextOffset();
    }
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Bit 0 is the most significant bit of the batch's first byte. */
  void flipBit(int batchIndex, int bitIndex) throws IOException {
    Location location = batchLocations.get(batchIndex);
    int position = location.position + bitIndex / 8;
    ByteBuffer value = ByteBuffer.allocate(1);
    location.file.channel().read(value, position);
    value.put(0, (byte) (value.get(0) ^ (0x80 >> (bitIndex % 8))));
    location.file.channel().write(value.flip(), position);
  }

  Step serveFetch(PartitionReader reader, int brokerId, int replicaCount) throws IOException {
    long offset = reader.getFetchOffset();
    if (offset >= endOffset) {
      return offset == endOffset ? new Step(Route.SAME_REPLICA) : reader.handleOffsetOutOfRange(0);
    }
    ByteBuffer bytes =
        readBytes(
            offset,
            Math.max(
                FETCH_BYTES,
                reader.getMinFetchBytes() / LogAppender.MAX_BATCH_BYTES * MAX_BATCH_BYTES));
    List<FetchedBatch> batches = BatchScanner.scanBatches(bytes, bytes.remaining() >= FETCH_BYTES);
    return batches.isEmpty()
        ? reader.handleUnreadableOffset()
        : reader.handleResponse(new Response(batches, endOffset, brokerId, replicaCount));
  }

  private ByteBuffer readBytes(long offset, int maxBytes) throws IOException {
    for (Segment segment : segments.tailMap(segments.floorKey(offset)).values()) {
      FileRecords.LogOffsetPosition start;
      try {
        start =
            segment.file.searchForOffsetFromPosition(
                offset, segment.index.floorEntry(offset).getValue());
      } catch (KafkaException | IllegalArgumentException | IndexOutOfBoundsException _) {
        break;
      }
      if (start != null) {
        int remainingBytes = segment.file.sizeInBytes() - start.position;
        ByteBuffer bytes =
            ByteBuffer.allocate(Math.min(remainingBytes, Math.max(maxBytes, start.size)));
        segment.file.readInto(bytes, start.position);
        return bytes;
      }
    }
    return ByteBuffer.allocate(0);
  }

  @Override
  public void close() throws IOException {
    for (Segment segment : segments.values()) {
      segment.file.deleteIfExists();
    }
  }
}
