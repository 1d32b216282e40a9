package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.runtime.ingest.SourceGapCheck.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SourceGapCheckTest {
  private static final long[] CONTIGUOUS_OFFSETS = {0, 4, 8, 12, 16, 20, 24, 28};
  private static final long[] COMPACTED_OFFSETS = {10, 20, 24, 28, 32, 60, 64, 68};
  private static final int BATCH_MESSAGE_COUNT = 4;

  /**
   * A log whose batch at {@code corruptIndex} claims a base offset that is off by {@code error}.
   */
  private record Replica(
      long[] offsets, int maxBatchCount, int corruptIndex, long error, byte magic) {
    Replica(long[] offsets, int maxBatchCount, int corruptIndex, long error) {
      this(offsets, maxBatchCount, corruptIndex, error, RecordBatch.MAGIC_VALUE_V2);
    }

    PartitionData fetchBatches(long fetchOffset) {
      ByteBuffer buffer = ByteBuffer.allocate(4_096);
      int batchCount = 0;
      for (int index = 0; index < offsets.length && batchCount < maxBatchCount; index++) {
        long baseOffset = offsets[index] + (index == corruptIndex ? error : 0);
        if (batchCount > 0
            || Math.min(offsets[index], baseOffset) + BATCH_MESSAGE_COUNT > fetchOffset) {
          SimpleRecord[] messages =
              streamOffsets(offsets[index])
                  .mapToObj(offset -> new SimpleRecord(new byte[] {(byte) offset}))
                  .toArray(SimpleRecord[]::new);
          boolean isLegacy = magic < RecordBatch.MAGIC_VALUE_V2;
          Compression compression = isLegacy ? Compression.gzip().build() : Compression.NONE;
          // The header of a compressed legacy message set has its last offset.
          buffer.put(
              MemoryRecords.withRecords(magic, offsets[index], compression, messages)
                  .buffer()
                  .putLong(0, baseOffset + (isLegacy ? BATCH_MESSAGE_COUNT - 1 : 0)));
          batchCount++;
        }
      }
      return new PartitionData()
          .setHighWatermark(offsets[offsets.length - 1] + BATCH_MESSAGE_COUNT)
          .setRecords(MemoryRecords.readableRecords(buffer.flip()));
    }
  }

  private SourceGapCheck gapCheck = createCheck(true);
  private boolean isDeclared = true;
  private boolean keepsLeaderGaps;
  private boolean hasReportedCorruption;

  @Test
  void skipsNoOffsetsAtACorruptHeaderOfTheOnlyReplica() {
    assertThat(gapCheck.filterResponse(createCorruptResponse(), 0)).isFalse();

    gapCheck.finishRound();

    assertThat(gapCheck.filterResponse(createCorruptResponse(), 0))
        .as("the corrupt batch is accepted")
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 8})
  void readsAnIntactCompactedPartition(int maxBatchCount) {
    Replica leader = new Replica(COMPACTED_OFFSETS, maxBatchCount, 0, 0);
    assertThat(readMessages(leader)).isEqualTo(listOffsets(COMPACTED_OFFSETS));
    assertThat(hasReportedCorruption).isFalse();
    assertThat(readMessages(leader, leader)).isEqualTo(listOffsets(COMPACTED_OFFSETS));
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "false, 3", "false, 8", "true, 2", "true, 3", "true, 8"})
  void readsACorruptBatchFromAFollowerOrStopsBeforeIt(boolean isCompacted, int maxBatchCount) {
    long[] offsets = isCompacted ? COMPACTED_OFFSETS : CONTIGUOUS_OFFSETS;
    for (int index : new int[] {2, 3, 6}) {
      for (long error : new long[] {Long.MIN_VALUE, -8, -2, 1, 8, 32, 4_096}) {
        String description = "index=%d, error=%d".formatted(index, error);
        Replica leader = new Replica(offsets, maxBatchCount, index, error);
        assertThat(readMessages(leader, new Replica(offsets, maxBatchCount, 0, 0)))
            .as(description)
            .isEqualTo(listOffsets(offsets));
        List<Long> messages = readMessages(leader);
        assertThat(messages)
            .as(description)
            .isEqualTo(listOffsets(offsets).subList(0, messages.size()));
        assertThat(hasReportedCorruption).as(description).isTrue();
      }
    }
  }

  @Test
  void refusesAGapBeforeALegacyMessageSet() {
    MemoryRecords records =
        MemoryRecords.withRecords(
            RecordBatch.MAGIC_VALUE_V1, Compression.NONE, new SimpleRecord(new byte[1]));
    records.buffer().putLong(0, 4_096);
    PartitionData data = new PartitionData().setHighWatermark(10_000).setRecords(records);

    assertThat(createCheck(false).filterResponse(data, 0)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 3", "1, 1", "1, 3"})
  void skipsNoMessageOfCompressedLegacyMessageSets(byte magic, int maxBatchCount) {
    for (long[] offsets : List.of(CONTIGUOUS_OFFSETS, COMPACTED_OFFSETS)) {
      assertThat(readMessages(new Replica(offsets, maxBatchCount, 0, 0, magic)))
          .isEqualTo(listOffsets(offsets));
    }
    Replica follower = new Replica(CONTIGUOUS_OFFSETS, maxBatchCount, 0, 0, magic);
    for (long error : new long[] {-8, -2, 1, 8, 4_096}) {
      Replica leader = new Replica(CONTIGUOUS_OFFSETS, maxBatchCount, 3, error, magic);
      assertThat(readMessages(leader, follower)).isEqualTo(listOffsets(CONTIGUOUS_OFFSETS));
      List<Long> messages = readMessages(leader);
      assertThat(messages).isEqualTo(listOffsets(CONTIGUOUS_OFFSETS).subList(0, messages.size()));
      assertThat(hasReportedCorruption).as("error=%d", error).isTrue();
    }
  }

  @Test
  void reportsALowOffsetInTheFirstBatchOfTheOnlyReplica() {
    readMessages(new Replica(CONTIGUOUS_OFFSETS, 8, 0, Long.MIN_VALUE));
    assertThat(hasReportedCorruption).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsNoMessageAtACorruptBatchThatFillsAFetch(boolean isCompacted) {
    long[] offsets = isCompacted ? COMPACTED_OFFSETS : CONTIGUOUS_OFFSETS;
    for (int index = 0; index < offsets.length - 1; index++) {
      for (long error : new long[] {Long.MIN_VALUE, -8, -2, 1, 8, 32, 4_096}) {
        String description = "index=%d, error=%d".formatted(index, error);
        Replica leader = new Replica(offsets, 1, index, error);

        List<Long> messages = readMessages(leader, new Replica(offsets, 1, 0, 0));
        // Between two gaps, the replicas' offsets of the batch can both be plausible.
        int expectedCount =
            (isCompacted && hasReportedCorruption ? index : offsets.length) * BATCH_MESSAGE_COUNT;
        assertThat(messages)
            .as(description)
            .isEqualTo(listOffsets(offsets).subList(0, expectedCount));
        if (!isCompacted) {
          assertThat(readMessages(leader))
              .as(description)
              .isEqualTo(listOffsets(offsets).subList(0, index * BATCH_MESSAGE_COUNT));
          assertThat(hasReportedCorruption).as(description).isTrue();
        }
      }
    }
  }

  @Test
  void readsPastAnUndeclaredGapOnlyIfAFollowerHasItToo() {
    isDeclared = false;
    Replica intact = new Replica(COMPACTED_OFFSETS, 1, 0, 0);
    List<Long> expected = listOffsets(COMPACTED_OFFSETS);

    assertThat(readMessages(intact, intact)).isEqualTo(expected);
    for (int index = 0; index < COMPACTED_OFFSETS.length - 1; index++) {
      List<Long> messages = readMessages(new Replica(COMPACTED_OFFSETS, 1, index, Long.MIN_VALUE));
      assertThat(messages).as("index=%d", index).isEqualTo(expected.subList(0, messages.size()));
      assertThat(hasReportedCorruption).isTrue();
    }
  }

  @Test
  void keepsTheLeadersGapsIfAFollowerHasNotCompacted() {
    isDeclared = false;
    keepsLeaderGaps = true;
    long[] allOffsets = {2, 6, 10, 16, 20, 24, 28, 32, 40, 60, 64, 68};

    assertThat(
            readMessages(new Replica(COMPACTED_OFFSETS, 1, 0, 0), new Replica(allOffsets, 1, 0, 0)))
        .isEqualTo(listOffsets(COMPACTED_OFFSETS));
    assertThat(hasReportedCorruption).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -8, -2, 1, 8, 32, 4_096})
  void readsACorruptBatchFromAFollowerAlthoughItKeepsTheLeadersGaps(long error) {
    keepsLeaderGaps = true;

    assertThat(
            readMessages(
                new Replica(COMPACTED_OFFSETS, 8, 2, error),
                new Replica(COMPACTED_OFFSETS, 8, 0, 0)))
        .isEqualTo(listOffsets(COMPACTED_OFFSETS));
  }

  @Test
  @ExpectedToFail(
      value = "the leader's hidden batch looks like one that its follower has not compacted yet",
      withExceptions = AssertionError.class)
  void readsAHiddenBatchFromAFollowerAlthoughItKeepsTheLeadersGaps() {
    keepsLeaderGaps = true;

    assertThat(
            readMessages(
                new Replica(COMPACTED_OFFSETS, 1, 2, Long.MIN_VALUE),
                new Replica(COMPACTED_OFFSETS, 1, 0, 0)))
        .isEqualTo(listOffsets(COMPACTED_OFFSETS));
  }

  private static SourceGapCheck createCheck(boolean isCompacted) {
    return new SourceGapCheck(new CompactionPolicy(isCompacted, () -> isCompacted));
  }

  /** Returns the messages' values, which are their true offsets. The first replica leads. */
  private List<Long> readMessages(Replica... replicas) {
    boolean isCompacted = Arrays.equals(replicas[0].offsets, COMPACTED_OFFSETS);
    gapCheck =
        new SourceGapCheck(new CompactionPolicy(isCompacted && isDeclared, () -> isCompacted));
    if (keepsLeaderGaps) {
      gapCheck.keepLeaderGaps();
    }
    hasReportedCorruption = false;
    List<Long> messages = new ArrayList<>();
    long offset = 0;
    for (int fetchCount = 0; fetchCount < 100; fetchCount++) {
      if (gapCheck.getReplicaIndex() == replicas.length) {
        Outcome outcome = gapCheck.finishRound();
        hasReportedCorruption |= outcome != Outcome.COMPACTED && outcome != Outcome.UNDECIDED;
      }
      Long probeOffset = gapCheck.findProbeOffset();
      PartitionData data =
          replicas[gapCheck.getReplicaIndex()].fetchBatches(
              probeOffset == null ? offset : probeOffset);
      if (probeOffset != null) {
        gapCheck.handleProbe(data, probeOffset);
      } else if (gapCheck.filterResponse(data, offset)) {
        for (Record message : FetchResponse.recordsOrFail(data).records()) {
          if (message.offset() >= offset) {
            messages.add((long) message.value().get());
            offset = message.offset() + 1;
          }
        }
      }
    }
    return messages;
  }

  private static LongStream streamOffsets(long baseOffset) {
    return LongStream.range(baseOffset, baseOffset + BATCH_MESSAGE_COUNT);
  }

  private static List<Long> listOffsets(long[] baseOffsets) {
    return Arrays.stream(baseOffsets).flatMap(SourceGapCheckTest::streamOffsets).boxed().toList();
  }

  private static PartitionData createCorruptResponse() {
    MemoryRecords records =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    records.buffer().putLong(0, 4_096);
    return new PartitionData().setHighWatermark(10_000).setRecords(records);
  }
}
