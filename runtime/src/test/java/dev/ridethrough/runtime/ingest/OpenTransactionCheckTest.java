package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each batch has one offset. Its letter is M for a transaction's message, C for a commit, A for an
 * abort, or P for a message outside a transaction, and its digit is the producer's ID.
 */
class OpenTransactionCheckTest {
  private static final long PROBE_NANOS = OpenTransactionCheck.PROBE_DELAY.toNanos();
  private static final long TIMEOUT_NANOS = OpenTransactionCheck.OVERLAP_TIMEOUT.toNanos();

  private final OpenTransactionCheck check = new OpenTransactionCheck();

  /** Producer 1 has a message before the open transaction of producer 2, at offset 1. */
  @ParameterizedTest
  @CsvSource({
    "M2 C1 M2, , ",
    "M2 C1 M3 A3 M4, , ",
    "M2 C1 P0, 3, 3",
    "M2 C1 M3 M2 C3, 3, 3",
    "M2 C1 M3 A3 M3 C3, 5, 5",
    "M2 M1 C1, , 2",
    "M2 M1 C1 M1 C1, 4, 4"
  })
  void findsACommittedMessage(String batches, Long expectedOffset, Long expectedOffsetAtTimeout) {
    long endOffset = 1 + batches.split(" ").length;
    check.addRead(createResponse(0, "M1", 1, endOffset), 1, 0);
    assertThat(check.hasVerdict()).isFalse();

    check.addProbe(createResponse(1, batches, 1, endOffset), 1);

    assertThat(check.hasVerdict()).isTrue();
    assertThat(check.findHiddenOffset(TIMEOUT_NANOS - 1)).isEqualTo(expectedOffset);
    assertThat(check.findHiddenOffset(TIMEOUT_NANOS)).isEqualTo(expectedOffsetAtTimeout);
  }

  @Test
  void probesEachOffsetOnceAndStartsAgainAtTheNextTransaction() {
    check.addRead(createResponse(0, "", 0, 4), 0, 0);
    assertThat(check.findProbeOffset(PROBE_NANOS - 1)).isNull();
    assertThat(check.findProbeOffset(PROBE_NANOS)).isEqualTo(0);
    check.startProbe();
    check.addProbe(createResponse(0, "M1 M2", 0, 4), 0);
    assertThat(check.findProbeOffset(PROBE_NANOS)).isNull();

    check.addRead(createResponse(0, "", 0, 4), 0, PROBE_NANOS);
    assertThat(check.findProbeOffset(PROBE_NANOS)).isEqualTo(2);
    check.addProbe(createResponse(2, "C2 M3", 0, 4), 2);
    assertThat(check.findHiddenOffset(PROBE_NANOS)).isEqualTo(1);

    check.addRead(createResponse(0, "M1 M2 C2", 3, 5), 3, PROBE_NANOS);
    assertThat(check.findHiddenOffset(PROBE_NANOS)).isNull();
    assertThat(check.findProbeOffset(2 * PROBE_NANOS)).isEqualTo(3);
  }

  private static PartitionData createResponse(
      long startOffset, String batches, long stableOffset, long endOffset) {
    ByteBuffer buffer = ByteBuffer.allocate(4_096);
    long offset = startOffset;
    for (String batch : batches.isEmpty() ? new String[0] : batches.split(" ")) {
      buffer.put(createBatch(offset++, batch.charAt(0), batch.charAt(1) - '0').buffer());
    }
    return new PartitionData()
        .setRecords(MemoryRecords.readableRecords(buffer.flip()))
        .setLastStableOffset(stableOffset)
        .setHighWatermark(endOffset);
  }

  private static MemoryRecords createBatch(long offset, char kind, long producerId) {
    var message = new SimpleRecord(new byte[1]);
    var marker =
        new EndTransactionMarker(
            kind == 'C' ? ControlRecordType.COMMIT : ControlRecordType.ABORT, 0);
    return switch (kind) {
      case 'P' -> MemoryRecords.withRecords(offset, Compression.NONE, message);
      case 'M' ->
          MemoryRecords.withTransactionalRecords(
              offset, Compression.NONE, producerId, (short) 0, 0, 0, message);
      default ->
          MemoryRecords.withEndTransactionMarker(offset, 0, 0, producerId, (short) 0, marker);
    };
  }
}
