package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.entry.TopicIdentity;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The table has rows, has committed offset 10, and had caught up at hour 0. */
class CompactionCheckTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private Duration retention = Duration.ofHours(5);
  private TableTopic committed = createTopic(10, 1);
  private final CompactionCheck check = new CompactionCheck(() -> retention);

  @Test
  void acceptsAGapWithinTheRetention() {
    assertThat(checkFetch(4, 10, 13, 12)).isNull();
  }

  @Test
  void acceptsContiguousMessagesAfterTheRetention() {
    assertThat(checkFetch(50, 10, 13, 9, 10, 11, 12)).isNull();
  }

  @Test
  void refusesAGapBeforeOrInsideABatchAfterTheRetention() {
    assertThat(checkFetch(5, 10, 13, 12)).contains("may miss deletions");
    assertThat(checkFetch(5, 10, 13, 10, 12)).contains("delete.retention.ms=18000000");
  }

  @Test
  void doesNotCountTheTimeInWhichThePartitionWasIdle() {
    checkFetch(50, 10, 10);

    assertThat(checkFetch(54, 10, 13, 12)).isNull();
    assertThat(check.computeCaughtUpMillis(committed, 1)).isEqualTo(50 * HOUR_MILLIS);
    assertThat(check.computeCaughtUpMillis(committed, 2)).isZero();
  }

  @Test
  void countsAnEndOnlyOnceTheCommittedOffsetHasReachedIt() {
    checkFetch(50, 10, 12, 10);
    assertThat(checkFetch(51, 11, 14, 13)).isNotNull();

    assertThat(checkFetch(52, 12, 14, 13)).isNull();
    assertThat(check.computeCaughtUpMillis(committed, 1)).isEqualTo(50 * HOUR_MILLIS);
  }

  @Test
  void startsTheRetentionWithTheFirstRow() {
    committed = createTopic(100, 0);
    assertThat(checkFetch(50, 10, 100, 12)).isNull();

    committed = createTopic(100, 1);
    assertThat(checkFetch(54, 13, 100, 20)).isNull();
    assertThat(checkFetch(55, 21, 100, 30)).isNotNull();
  }

  @Test
  void needsTheRightToReadTheRetentionOnlyAfterTheFirstLoad() {
    retention = null;
    committed = createTopic(100, 1);
    assertThat(checkFetch(1, 10, 13, 12)).isNull();

    committed = createTopic(10, 1);
    assertThatThrownBy(() -> checkFetch(1, 10, 13, 12)).hasMessageContaining("DescribeConfigs");
  }

  /** The batch of offset 10 claims offset 42, so the table would continue at 43, and not at 12. */
  @Test
  @ExpectedToFail(
      value = "a table takes a corrupt base offset for a gap of compaction",
      withExceptions = AssertionError.class)
  void refusesBatchesThatOverlap() {
    ByteBuffer buffer = ByteBuffer.allocate(1_024);
    for (long baseOffset : new long[] {42, 11}) {
      SimpleRecord message = new SimpleRecord(new byte[1]);
      buffer.put(MemoryRecords.withRecords(baseOffset, Compression.NONE, message).buffer());
    }
    PartitionData data =
        new PartitionData()
            .setLastStableOffset(100)
            .setRecords(MemoryRecords.readableRecords(buffer.flip()));

    assertThat(check.checkResponse(committed, data, 10, HOUR_MILLIS, HOUR_MILLIS)).isNotNull();
  }

  /** The response has one batch with {@code messageOffsets}, or none. */
  private String checkFetch(int hour, long offset, long endOffset, long... messageOffsets) {
    PartitionData data = new PartitionData().setLastStableOffset(endOffset);
    if (messageOffsets.length > 0) {
      MemoryRecordsBuilder builder =
          MemoryRecords.builder(
              ByteBuffer.allocate(1_024),
              Compression.NONE,
              TimestampType.CREATE_TIME,
              messageOffsets[0]);
      for (long messageOffset : messageOffsets) {
        builder.appendWithOffset(messageOffset, 0, new byte[1], new byte[1]);
      }
      data.setRecords(builder.build());
    }
    return check.checkResponse(committed, data, offset, hour * HOUR_MILLIS, hour * HOUR_MILLIS);
  }

  private static TableTopic createTopic(long initialEndOffset, int keyEncodingBits) {
    return new TableTopic(
        2,
        TopicIdentity.MISSING,
        List.of(10L),
        List.of(0L),
        List.of(initialEndOffset),
        0,
        null,
        keyEncodingBits,
        null,
        0);
  }
}
