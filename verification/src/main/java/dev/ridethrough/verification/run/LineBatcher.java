package dev.ridethrough.verification.run;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Turns lines into Kafka record batches with LZ4. Kafka's own builder passes each header byte
 * through the compressor's stream, which would take several cores at the peak rate.
 */
final class LineBatcher {
  private static final int MAX_RECORD_BYTES = 256;
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  private final byte[] lines;
  private final ByteBuffer records;
  private int position;

  LineBatcher(byte[] lines, int maxMessageCount) {
    this.lines = lines;
    records = ByteBuffer.allocate(maxMessageCount * MAX_RECORD_BYTES);
  }

  /** Returns one batch of the next lines, without keys and headers. */
  MemoryRecords buildBatch(int messageCount, long timestampMillis) {
    records.clear();
    for (int index = 0; index < messageCount; index++) {
      addRecord(index);
    }
    ByteBufferOutputStream output =
        new ByteBufferOutputStream(HEADER_BYTES + records.position() / 2);
    output.position(HEADER_BYTES);
    try (OutputStream compressor =
        Compression.lz4().build().wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2)) {
      compressor.write(records.array(), 0, records.position());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteBuffer batch = output.buffer().flip();
    DefaultRecordBatch.writeHeader(
        batch,
        /* baseOffset= */ 0,
        messageCount - 1,
        batch.limit(),
        RecordBatch.MAGIC_VALUE_V2,
        CompressionType.LZ4,
        TimestampType.CREATE_TIME,
        timestampMillis,
        timestampMillis,
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        /* isTransactional= */ false,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        messageCount);
    return MemoryRecords.readableRecords(batch.rewind());
  }

  private void addRecord(int offsetDelta) {
    int length = 0;
    while (lines[position + length] != '\n') {
      length++;
    }
    // The attributes, the timestamp delta, the key's length and the header count take a byte each.
    int recordLength =
        4 + ByteUtils.sizeOfVarint(offsetDelta) + ByteUtils.sizeOfVarint(length) + length;
    ByteUtils.writeVarint(recordLength, records);
    records.putShort((short) 0);
    ByteUtils.writeVarint(offsetDelta, records);
    ByteUtils.writeVarint(-1, records);
    ByteUtils.writeVarint(length, records);
    records.put(lines, position, length).put((byte) 0);
    position += length + 1;
  }
}
