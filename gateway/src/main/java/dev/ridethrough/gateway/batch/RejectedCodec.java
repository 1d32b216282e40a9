package dev.ridethrough.gateway.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.log.LogRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a record of the rejected topic: a version, the producer headers, then rows up
 * to the record's end. A message that equals the previous row's is omitted. Version 2, which only a
 * source's records have, adds a {@link ListingLabel} before the headers. Version 3 adds a {@link
 * CommitPrecondition} after the label.
 */
public final class RejectedCodec {
  private static final int VERSION = 1;
  private static final int LABELED_VERSION = 2;
  private static final int PRECONDITION_VERSION = 3;
  private static final int MAX_ROWS_PER_RECORD = 1_000;

  /** Beyond the rate limit, this many rows of each batch are kept. */
  private static final int SAMPLE_ROW_COUNT = 100;

  private static final int TARGET_RECORD_BYTES = 256 << 10;
  private static final int MAX_MESSAGE_LENGTH = 4_096;
  private static final int MAX_HEADER_BYTES = 1_024;
  private static final int MAX_ROW_OVERHEAD_BYTES = 16;

  /** One batch's rejections are kept up to this size, which bounds a request's memory. */
  private static final int MAX_BATCH_BYTES = 32 << 20;

  private record Prefix(@Nullable ListingLabel label, @Nullable CommitPrecondition precondition) {}

  private RejectedCodec() {}

  /** {@code rowOrigins} is null if the index identifies a row. */
  static List<byte[]> encodeRecords(
      @Nullable ProducerHeaders producer,
      RowBatch rows,
      List<Rejection> rejections,
      @Nullable IntFunction<String> rowOrigins,
      @Nullable RejectionRateLimit rateLimit) {
    List<byte[]> records = new ArrayList<>();
    Iterator<Rejection> remaining = rejections.iterator();
    long batchBytes = 0;
    while (remaining.hasNext() && batchBytes < MAX_BATCH_BYTES) {
      boolean isLimited = rateLimit != null && !rateLimit.hasBalance();
      if (isLimited && !records.isEmpty()) {
        break;
      }
      ByteWriter writer = new ByteWriter().writeByte(VERSION);
      writer.writeOptional(producer, headers -> headers.writeTo(writer));
      writeRows(
          writer, rows, remaining, isLimited ? SAMPLE_ROW_COUNT : MAX_ROWS_PER_RECORD, rowOrigins);
      if (rateLimit != null && !isLimited) {
        rateLimit.takeBytes(writer.getLength());
      }
      batchBytes += writer.getLength();
      records.add(writer.toByteArray());
    }
    return records;
  }

  /** Returns a labeled copy of {@code record}, which is from {@link #encodeRecords}. */
  static byte[] addLabel(byte[] record, ListingLabel label, CommitPrecondition precondition) {
    ByteWriter writer = new ByteWriter().writeByte(PRECONDITION_VERSION);
    label.writeTo(writer);
    precondition.writeTo(writer);
    return writer.writeRawBytes(record, 1, record.length - 1).toByteArray();
  }

  public static @Nullable ListingLabel findLabel(LogRecord record) {
    return readPrefix(new ByteReader(record.value())).label;
  }

  public static @Nullable CommitPrecondition findPrecondition(LogRecord record) {
    return readPrefix(new ByteReader(record.value())).precondition;
  }

  /**
   * Decodes a record. The messages of a Kafka source are unconfirmed unless they have a label that
   * {@code isCommitted}, since those of a failed attempt were read again.
   */
  public static List<RejectedRecord> decodeRecord(
      LogRecord record, Predicate<ListingLabel> isCommitted) {
    boolean isConfirmed =
        findLabel(record) instanceof ListingLabel label && isCommitted.test(label);
    ByteReader reader = new ByteReader(record.value());
    ProducerHeaders producer = readProducer(reader);
    Instant rejectedAt = Instant.ofEpochMilli(record.timestampMillis());
    List<RejectedRecord> rows = new ArrayList<>();
    String message = "";
    while (reader.getRemainingBytes() > 0) {
      message = Objects.requireNonNullElse(reader.readOptional(reader::readString), message);
      int index = reader.readVarInt();
      String origin = reader.readOptional(reader::readString);
      rows.add(
          new RejectedRecord(
              rejectedAt,
              producer == null ? null : producer.id(),
              producer == null ? null : producer.sequence(),
              index,
              origin,
              Rejection.Reason.values()[reader.readByte()],
              message,
              reader.readString(),
              (origin != null && !isConfirmed) || message.equals(IngestReply.UNCONFIRMED_MESSAGE)));
    }
    return rows;
  }

  /** Returns whether {@link #encodeRecords} may have omitted rejections after {@code entries}. */
  public static boolean mayBeTruncated(List<RejectedRecord> entries) {
    long maxByteCount = MAX_HEADER_BYTES;
    String previousMessage = "";
    for (RejectedRecord entry : entries) {
      String message = entry.message().equals(previousMessage) ? "" : entry.message();
      maxByteCount += MAX_ROW_OVERHEAD_BYTES + (message + entry.record()).getBytes(UTF_8).length;
      previousMessage = entry.message();
    }
    return entries.size() == SAMPLE_ROW_COUNT
        || entries.size() % MAX_ROWS_PER_RECORD == 0
        || maxByteCount >= TARGET_RECORD_BYTES;
  }

  public static boolean hasSequence(LogRecord record) {
    ProducerHeaders producer = readProducer(new ByteReader(record.value()));
    return producer != null && producer.sequence() != null;
  }

  private static Prefix readPrefix(ByteReader reader) {
    int version = reader.readVersion("rejected record", PRECONDITION_VERSION);
    return new Prefix(
        version >= LABELED_VERSION ? ListingLabel.readFrom(reader) : null,
        version >= PRECONDITION_VERSION ? CommitPrecondition.readFrom(reader) : null);
  }

  private static @Nullable ProducerHeaders readProducer(ByteReader reader) {
    readPrefix(reader);
    return reader.readOptional(() -> ProducerHeaders.readFrom(reader));
  }

  private static void writeRows(
      ByteWriter writer,
      RowBatch rows,
      Iterator<Rejection> remaining,
      int maxRowCount,
      @Nullable IntFunction<String> rowOrigins) {
    String previousMessage = "";
    for (int rowCount = 0;
        remaining.hasNext() && rowCount < maxRowCount && writer.getLength() < TARGET_RECORD_BYTES;
        rowCount++) {
      Rejection rejection = remaining.next();
      String message = rejection.message();
      message = message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH));
      writer.writeOptional(message.equals(previousMessage) ? null : message, writer::writeString);
      previousMessage = message;
      writer.writeVarLong(rejection.index());
      writer.writeOptional(
          rowOrigins == null ? null : rowOrigins.apply(rejection.index()), writer::writeString);
      writer.writeByte(rejection.reason().ordinal());
      writer.writeString(rows.getRowText(rejection.index()));
    }
  }
}
