package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.runtime.kafka.PartitionReader.Route;
import dev.ridethrough.runtime.kafka.PartitionReader.Step;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each record's value starts with its true offset. Each seed flips one bit of one replica. */
class PartitionReaderTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 1_000);
  private static final int BATCH_COUNT = 30;
  private static final int FETCH_COUNT = 200;
  private static final int BASE_OFFSET_BITS = 64;
  private static final int INDEX_INTERVAL_BYTES = 400;

  @TempDir private Path directory;

  @Test
  void orderedReaderReadsCorruptBatchFromAnotherReplica() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<MemoryRecords> batches = createBatches(random);
      try (var leader = createReplica(batches);
          var follower = createReplica(batches)) {
        int batchIndex = random.nextInt(BATCH_COUNT);
        long startOffset =
            Math.clamp(
                getBaseOffset(batches, batchIndex) + random.nextInt(-10, 6),
                0,
                leader.getEndOffset());
        OrderedReader reader = new OrderedReader(startOffset);
        List<LogRecord> records =
            readRecords(reader, random.nextInt(3), leader, follower, follower);
        leader.flipBit(batchIndex, chooseBit(random));
        records.addAll(readRecords(reader, FETCH_COUNT, leader, follower, follower));
        List<Long> expected = listOffsets(startOffset, leader.getEndOffset());
        assertThat(listValues(records)).as("seed=%d", seed).isEqualTo(expected);
        assertThat(records).as("seed=%d", seed).map(LogRecord::offset).isEqualTo(expected);
      }
    }
  }

  @Test
  void orderedReaderStopsBeforeCorruptionOfTheOnlyReplica() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      try (var replica = createReplica(createBatches(random))) {
        replica.flipBit(random.nextInt(BATCH_COUNT), chooseBit(random));
        OrderedReader reader = new OrderedReader(0);
        List<LogRecord> records = readRecords(reader, FETCH_COUNT, replica);
        assertThat(listValues(records))
            .as("seed=%d", seed)
            .isEqualTo(listOffsets(0, records.size()));
        assertThat(replica.serveFetch(reader, 0, 1).corruption() != null)
            .as("seed=%d", seed)
            .isEqualTo(records.size() < replica.getEndOffset());
      }
    }
  }

  @Test
  void orderedReaderStopsAfterTruncationEvenIfTheLogHasGrownAgain() throws IOException {
    try (var original = createReplica(List.of(createBatch(0, 2, 8), createBatch(2, 2, 8)));
        var truncated = createReplica(List.of(createBatch(0, 2, 8)));
        var regrown =
            createReplica(
                List.of(createBatch(0, 2, 8), createBatch(2, 2, 9), createBatch(4, 2, 8)))) {
      for (TestReplica replica : List.of(truncated, regrown)) {
        OrderedReader reader = new OrderedReader(0);
        assertThat(readRecords(reader, FETCH_COUNT, original)).hasSize(4);
        reader.handleDiscontinuity();
        assertThat(readRecords(reader, FETCH_COUNT, replica)).isEmpty();
        assertThat(replica.serveFetch(reader, 0, 1).corruption()).contains("this node has read");
        assertThat(original.serveFetch(reader, 0, 1)).isEqualTo(new Step(Route.LEADER));
      }
    }
  }

  /** The broker cannot seek to a batch between a corrupt length and its next index entry. */
  @Test
  void inputReaderLosesOnlyTheCorruptBatch() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<MemoryRecords> batches = createBatches(random);
      int batchIndex = random.nextInt(BATCH_COUNT);
      int bitIndex = chooseBit(random);
      int indexIntervalBytes = bitIndex < BASE_OFFSET_BITS ? INDEX_INTERVAL_BYTES : 0;
      try (var replica = new TestReplica(directory, batches, indexIntervalBytes)) {
        replica.flipBit(batchIndex, bitIndex);
        InputReader reader = new InputReader(0);
        Set<Long> missing = new HashSet<>(listOffsets(0, replica.getEndOffset()));
        listValues(readRecords(reader, FETCH_COUNT, replica)).forEach(missing::remove);
        var corruptBatch = batches.get(batchIndex).firstBatch();
        assertThat(missing)
            .as("seed=%d bitIndex=%d", seed, bitIndex)
            .isSubsetOf(listOffsets(corruptBatch.baseOffset(), corruptBatch.nextOffset()));
        assertThat(reader.getFetchOffset()).as("seed=%d", seed).isEqualTo(replica.getEndOffset());
      }
    }
  }

  @Test
  void inputReaderRestartsAfterTruncationBelowItsPosition() throws IOException {
    try (var replica = createReplica(List.of(createBatch(0, 2, 8), createBatch(2, 1, 8)))) {
      assertThat(listValues(readRecords(new InputReader(10), FETCH_COUNT, replica)))
          .containsExactly(0L, 1L, 2L);
    }
  }

  private TestReplica createReplica(List<MemoryRecords> batches) throws IOException {
    return new TestReplica(directory, batches, INDEX_INTERVAL_BYTES);
  }

  private static List<LogRecord> readRecords(
      PartitionReader reader, int fetchCount, TestReplica... replicas) throws IOException {
    List<LogRecord> records = new ArrayList<>();
    int brokerId = 0;
    for (int fetch = 0; fetch < fetchCount; fetch++) {
      Step step = replicas[brokerId].serveFetch(reader, brokerId, replicas.length);
      records.addAll(step.records());
      brokerId = step.route() == Route.NEXT_REPLICA ? (brokerId + 1) % replicas.length : 0;
    }
    return records;
  }

  /** Prefers the low bits of the base offset, which give a plausible offset. */
  private static int chooseBit(SplittableRandom random) {
    return switch (random.nextInt(3)) {
      case 0 -> BASE_OFFSET_BITS - 1 - random.nextInt(4);
      case 1 -> random.nextInt(17 * 8);
      default -> random.nextInt(70 * 8);
    };
  }

  /** As in the product, a batch that fills a whole fetch has one record. */
  private static List<MemoryRecords> createBatches(SplittableRandom random) {
    List<MemoryRecords> batches = new ArrayList<>();
    for (long offset = 0;
        batches.size() < BATCH_COUNT;
        offset = batches.getLast().firstBatch().nextOffset()) {
      batches.add(
          random.nextInt(5) == 0
              ? createBatch(offset, 1, 1_200)
              : createBatch(offset, 1 + random.nextInt(5), 8 + random.nextInt(60)));
    }
    return batches;
  }

  private static MemoryRecords createBatch(long baseOffset, int recordCount, int valueBytes) {
    SimpleRecord[] records =
        LongStream.range(baseOffset, baseOffset + recordCount)
            .mapToObj(
                offset ->
                    new SimpleRecord(0, ByteBuffer.allocate(valueBytes).putLong(offset).array()))
            .toArray(SimpleRecord[]::new);
    return MemoryRecords.withRecords(baseOffset, Compression.NONE, records);
  }

  private static long getBaseOffset(List<MemoryRecords> batches, int batchIndex) {
    return batches.get(batchIndex).firstBatch().baseOffset();
  }

  private static List<Long> listValues(List<LogRecord> records) {
    return records.stream().map(record -> ByteBuffer.wrap(record.value()).getLong()).toList();
  }

  private static List<Long> listOffsets(long startOffset, long endOffset) {
    return LongStream.range(startOffset, endOffset).boxed().toList();
  }
}
