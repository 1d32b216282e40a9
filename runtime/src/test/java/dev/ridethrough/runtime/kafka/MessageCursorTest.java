package dev.ridethrough.runtime.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.gateway.batch.CommittedSourceOffset.Truncation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kafka's own builder writes the batches. */
class MessageCursorTest {
  @ParameterizedTest
  @CsvSource({
    "2, none",
    "2, gzip",
    "2, snappy",
    "2, lz4",
    "2, zstd",
    "1, none",
    "1, gzip",
    "0, snappy"
  })
  void readsValuesOfAnySizeFromTheMiddleOfABatch(byte magic, String codec) {
    Random random = new Random(1);
    List<byte[]> values = new ArrayList<>();
    SimpleRecord[] records = new SimpleRecord[600];
    for (int index = 0; index < records.length; index++) {
      values.add(createBytes(random));
      Header[] headers =
          magic == 2 ? new Header[] {new RecordHeader("h", createBytes(random))} : new Header[0];
      byte[] value = values.getLast().length == 0 ? null : values.getLast();
      records[index] =
          new SimpleRecord(index, index % 2 == 0 ? null : createBytes(random), value, headers);
    }
    MemoryRecords batch =
        MemoryRecords.withRecords(
            magic, 100, Compression.of(codec).build(), TimestampType.CREATE_TIME, records);
    CommittedRecords committed = readResponse(107, List.of(), batch);

    try (MessageCursor cursor = new MessageCursor()) {
      cursor.openRecords(committed);
      for (int index = 7; index < records.length; index++) {
        assertThat(cursor.advanceMessage()).isTrue();
        assertThat(cursor.getOffset()).isEqualTo(100 + index);
        assertThat(cursor.getValueLength()).isEqualTo(values.get(index).length);
        if (index % 3 > 0) {
          assertThat(Arrays.equals(copyValue(cursor), values.get(index))).isTrue();
        }
      }
      assertThat(cursor.advanceMessage()).isFalse();
    }
    assertThat(committed.end().offset()).isEqualTo(700);
  }

  @Test
  void omitsAbortedTransactionsAndMarkers() {
    CommittedRecords committed =
        readResponse(
            0,
            List.of(new AbortedTransaction().setProducerId(1).setFirstOffset(2)),
            createTransactional(0, 1, "a"),
            createMarker(1, 1, ControlRecordType.COMMIT),
            createTransactional(2, 1, "aborted"),
            createTransactional(3, 2, "b"),
            createMarker(4, 1, ControlRecordType.ABORT),
            createTransactional(5, 1, "c"),
            createMarker(6, 1, ControlRecordType.COMMIT));

    List<String> values = new ArrayList<>();
    try (MessageCursor cursor = new MessageCursor()) {
      for (cursor.openRecords(committed); cursor.advanceMessage(); ) {
        values.add(new String(copyValue(cursor), UTF_8));
      }
    }
    assertThat(values).containsExactly("a", "b", "c");
    assertThat(committed.end()).isEqualTo(new SourcePosition(7, 3));
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "3, 2", "4, 2"})
  void skipsRestoredMessagesOnlyUpToTheEpochThatWasRead(int readEpoch, long expectedOffset) {
    CommittedRecords committed =
        readResponse(
            0,
            List.of(),
            createTransactional(0, 1, "a"),
            createTransactional(1, 1, "b"),
            createTransactional(2, 1, "c"));
    try (MessageCursor cursor = new MessageCursor()) {
      cursor.openRecords(committed.skipRestoredMessages(List.of(new Truncation(readEpoch, 2))));
      assertThat(cursor.advanceMessage()).isTrue();
      assertThat(cursor.getOffset()).isEqualTo(expectedOffset);
    }
  }

  @Test
  void refusesACorruptBatchAndAnOversizedMessageSet() {
    MemoryRecords corrupt = createTransactional(0, 1, "value");
    corrupt.buffer().put(corrupt.sizeInBytes() - 2, (byte) 0);
    assertThatThrownBy(() -> readResponse(0, List.of(), corrupt)).hasMessageContaining("corrupt");

    var record = new SimpleRecord(new byte[MessageCursor.MAX_VALUE_BYTES]);
    try (MessageCursor cursor = new MessageCursor()) {
      cursor.openRecords(
          readResponse(
              0,
              List.of(),
              MemoryRecords.withRecords((byte) 1, Compression.gzip().build(), record)));
      assertThatThrownBy(cursor::advanceMessage)
          .hasMessageContaining("has more than 16777216 bytes");
    }
  }

  private static byte[] createBytes(Random random) {
    byte[] bytes =
        new byte[random.nextInt(random.nextInt(100) == 0 ? 3 * MessageCursor.WINDOW_BYTES : 300)];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] copyValue(MessageCursor cursor) {
    int start = cursor.loadValue(cursor.getValueLength());
    return Arrays.copyOfRange(cursor.getBytes(), start, start + cursor.getValueLength());
  }

  private static MemoryRecords createTransactional(long offset, long producerId, String value) {
    return MemoryRecords.withTransactionalRecords(
        offset,
        Compression.NONE,
        producerId,
        (short) 0,
        0,
        3,
        new SimpleRecord(value.getBytes(UTF_8)));
  }

  private static MemoryRecords createMarker(long offset, long producerId, ControlRecordType type) {
    return MemoryRecords.withEndTransactionMarker(
        offset, 0, 3, producerId, (short) 0, new EndTransactionMarker(type, 0));
  }

  /** The response starts inside its array, and ends with part of a batch. */
  private static CommittedRecords readResponse(
      long offset, List<AbortedTransaction> abortions, MemoryRecords... batches) {
    int byteCount = Stream.of(batches).mapToInt(MemoryRecords::sizeInBytes).sum();
    ByteBuffer bytes = ByteBuffer.allocate(byteCount + 25).position(5).slice();
    Stream.of(batches).forEach(batch -> bytes.put(batch.buffer()));
    bytes.put(batches[0].buffer().limit(20));
    PartitionData data =
        new PartitionData()
            .setAbortedTransactions(abortions)
            .setRecords(MemoryRecords.readableRecords(bytes.flip()));
    return CommittedRecords.fromResponse(data, new SourcePosition(offset, null));
  }
}
