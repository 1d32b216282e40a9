package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.runtime.kafka.CommittedRecords.Batch;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over messages with no allocation for each. It decompresses through one window, which
 * grows only for a value that the caller loads, so a message of any size can be skipped. Its
 * methods throw a RuntimeException for a corrupt batch.
 */
public final class MessageCursor implements AutoCloseable {
  /** The limit of a message's value, and of a compressed message set of Kafka before 0.11. */
  public static final int MAX_VALUE_BYTES = 16 << 20;

  /** A value up to this size needs no further memory. */
  public static final int WINDOW_BYTES = 128 << 10;

  /** The limit of a key that {@link #findKey} returns. */
  public static final int MAX_KEY_BYTES = 64 << 10;

  /** A record's length, attributes, timestamp, offset and key length. */
  private static final int MAX_HEADER_BYTES = 5 + 1 + 10 + 5 + 5;

  private final BufferSupplier bufferSupplier = BufferSupplier.create();
  private Iterator<Batch> batches = Collections.emptyIterator();
  private long startOffset;

  /** Null while {@link #bytes} has the whole batch. */
  private @Nullable InputStream stream;

  private byte[] window = {};
  private byte[] bytes = {};
  private int position;
  private int limit;

  private long baseOffset;
  private long baseTimestamp;
  private boolean hasAppendTime;
  private int leaderEpoch;
  private int remainingCount;

  private long offset;
  private long timestampDelta;
  private int valueLength;
  private boolean hasValue;
  private boolean retainsKeys;
  private byte @Nullable [] key;

  /** The bytes of the current record from its value on. */
  private long trailingBytes;

  /** Moves before the first message of {@code records}. */
  public void openRecords(CommittedRecords records) {
    batches = records.batches().iterator();
    startOffset = records.start().offset();
    remainingCount = 0;
  }

  /** Moves to the next message, or returns false after the last. */
  public boolean advanceMessage() {
    do {
      while (remainingCount <= 0) {
        if (!batches.hasNext()) {
          return false;
        }
        openBatch(batches.next());
      }
      remainingCount--;
      skipBytes(trailingBytes);
      readHeader();
    } while (offset < startOffset);
    return true;
  }

  public long getOffset() {
    return offset;
  }

  /** Returns the message's Kafka timestamp in epoch milliseconds, or -1 if it has none. */
  public long getTimestamp() {
    return hasAppendTime ? baseTimestamp : baseTimestamp + timestampDelta;
  }

  /** Returns the position of the current message, from which a fetch would repeat it. */
  public SourcePosition getPosition() {
    return SourcePosition.fromEpoch(offset, leaderEpoch);
  }

  /** Makes {@link #findKey} return the keys of later messages, at an allocation for each. */
  public void retainKeys() {
    retainsKeys = true;
  }

  /** Returns null if the key is null, too large or not retained. */
  public byte @Nullable [] findKey() {
    return key;
  }

  /** Returns false for a null value. */
  public boolean hasValue() {
    return hasValue;
  }

  /** Returns 0 for a message without a value. */
  public int getValueLength() {
    return valueLength;
  }

  /** Returns the size of the value and the headers, which follow it. */
  public int getValueAndHeadersLength() {
    return Math.toIntExact(trailingBytes);
  }

  /**
   * Loads the value and the headers, and returns the value of the last header with {@code name}.
   */
  public byte @Nullable [] findHeader(byte[] name) {
    int headersLength = getValueAndHeadersLength() - valueLength;
    if (headersLength <= name.length) {
      return null;
    }
    int headersStart = loadValue(getValueAndHeadersLength()) + valueLength;
    ByteReader headers = new ByteReader(bytes, headersStart, headersLength);
    byte[] value = null;
    for (long count = headers.readSignedVarLong(); count > 0; count--) {
      int keyStart = headers.skipBytes(Math.toIntExact(headers.readSignedVarLong()));
      boolean hasKey = Arrays.equals(bytes, keyStart, headers.getPosition(), name, 0, name.length);
      int length = Math.toIntExact(headers.readSignedVarLong());
      int start = headers.skipBytes(Math.max(0, length));
      if (hasKey) {
        value = length < 0 ? null : Arrays.copyOfRange(bytes, start, start + length);
      }
    }
    return value;
  }

  /** Loads the first {@code byteCount} bytes of the value, and returns their index in the bytes. */
  public int loadValue(int byteCount) {
    fillWindow(byteCount);
    if (limit - position < byteCount) {
      throw createTruncationException();
    }
    return position;
  }

  /** Returns the array of the last {@link #loadValue}. */
  public byte[] getBytes() {
    return bytes;
  }

  @Override
  public void close() {
    closeStream();
    bufferSupplier.close();
  }

  private void readHeader() {
    fillWindow(MAX_HEADER_BYTES);
    ByteReader header = new ByteReader(bytes, position, limit - position);
    long recordLength = header.readSignedVarLong();
    int recordStart = header.skipBytes(1);
    timestampDelta = header.readSignedVarLong();
    offset = baseOffset + header.readSignedVarLong();
    long storedKeyLength = header.readSignedVarLong();
    long keyLength = Math.max(0, storedKeyLength);
    position = header.getPosition();
    trailingBytes = recordLength - (position - recordStart) - keyLength;
    if (retainsKeys) {
      key = null;
      if (storedKeyLength >= 0 && keyLength <= MAX_KEY_BYTES) {
        int start = loadValue((int) keyLength);
        key = Arrays.copyOfRange(bytes, start, start + (int) keyLength);
      }
    }
    skipBytes(keyLength);
    fillWindow(MAX_HEADER_BYTES);
    ByteReader value = new ByteReader(bytes, position, limit - position);
    int storedValueLength = Math.toIntExact(value.readSignedVarLong());
    hasValue = storedValueLength >= 0;
    valueLength = Math.max(0, storedValueLength);
    trailingBytes -= value.getPosition() - position;
    position = value.getPosition();
    if (valueLength > trailingBytes) {
      throw createTruncationException();
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // The array is used with its offset.
  private void openBatch(Batch fetched) {
    closeStream();
    Batch batch =
        fetched.header() instanceof Record legacy ? convertLegacy(fetched, legacy) : fetched;
    DefaultRecordBatch header = (DefaultRecordBatch) batch.header();
    baseOffset = header.baseOffset();
    hasAppendTime = header.timestampType() == TimestampType.LOG_APPEND_TIME;
    baseTimestamp = hasAppendTime ? header.maxTimestamp() : header.baseTimestamp();
    leaderEpoch = header.partitionLeaderEpoch();
    remainingCount = header.countOrNull();
    trailingBytes = 0;
    if (header.isCompressed() && remainingCount > 0) {
      stream = header.recordInputStream(bufferSupplier);
      window = window.length == 0 ? new byte[WINDOW_BYTES] : window;
      bytes = window;
      position = 0;
      limit = 0;
    } else {
      bytes = batch.bytes().array();
      position = batch.bytes().arrayOffset() + DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
      limit = batch.bytes().arrayOffset() + batch.bytes().limit();
    }
  }

  /** Kafka decompresses a message set of magic 0 or 1 at once, so its size is checked first. */
  static void checkLegacySize(RecordBatch header, Record wrapper) {
    Compression compression = Compression.of(header.compressionType()).build();
    try (InputStream input =
        compression.wrapForInput(wrapper.value(), header.magic(), BufferSupplier.NO_CACHING)) {
      input.skipNBytes(MAX_VALUE_BYTES + 1);
      throw new InvalidRecordException(
          "the message set that ends at offset=%d has more than %d bytes"
              .formatted(header.lastOffset(), MAX_VALUE_BYTES));
    } catch (EOFException _) {
      // The message set is within the limit.
    } catch (IOException e) {
      throw new KafkaException(e);
    }
  }

  private static Batch convertLegacy(Batch batch, Record wrapper) {
    RecordBatch header = batch.header();
    if (header.isCompressed()) {
      checkLegacySize(header, wrapper);
    }
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(header.sizeInBytes() + DefaultRecordBatch.RECORD_BATCH_OVERHEAD),
            Compression.NONE,
            TimestampType.CREATE_TIME,
            header.baseOffset());
    header.forEach(
        record ->
            builder.appendWithOffset(
                record.offset(), record.timestamp(), record.key(), record.value()));
    MemoryRecords converted = builder.build();
    return new Batch(converted.firstBatch(), converted.buffer().slice());
  }

  /** Makes {@code byteCount} bytes available from the position, unless the batch ends before. */
  private void fillWindow(int byteCount) {
    if (limit - position < byteCount && stream != null) {
      refillWindow(stream, byteCount);
    }
  }

  private void refillWindow(InputStream input, int byteCount) {
    window = byteCount > window.length ? new byte[byteCount] : window;
    System.arraycopy(bytes, position, window, 0, limit - position);
    bytes = window;
    limit -= position;
    position = 0;
    try {
      limit += input.readNBytes(window, limit, window.length - limit);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (limit < window.length) {
      closeStream();
    }
  }

  private void skipBytes(long byteCount) {
    long remainingBytes = byteCount;
    while (remainingBytes > limit - position) {
      if (stream == null) {
        throw createTruncationException();
      }
      remainingBytes -= limit - position;
      position = limit;
      refillWindow(stream, 1);
    }
    position += (int) remainingBytes;
  }

  private InvalidRecordException createTruncationException() {
    return new InvalidRecordException("the record at offset=%d is truncated".formatted(offset));
  }

  private void closeStream() {
    Utils.closeQuietly(stream, "record stream");
    stream = null;
  }
}
