package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partition.StoredRows;
import dev.ridethrough.worker.state.segment.KeyDictionary;
import dev.ridethrough.worker.state.segment.Segment;
import dev.ridethrough.worker.state.segment.SegmentCodec;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The stored form of a checkpoint's slices or late rows: a version, the start and position of each
 * element, and their segments as {@link SegmentCodec} writes them.
 */
public final class PartCodec {
  private static final int VERSION = 1;

  /** Sizes the buffer, whose growth would copy it several times. */
  private static final int EXPECTED_KEY_BYTES = 16;

  private PartCodec() {}

  public static byte[] encodeRows(AggregationState aggregation, List<StoredRows> rows) {
    ByteWriter writer =
        new ByteWriter(
                EXPECTED_KEY_BYTES
                        * rows.stream()
                            .flatMap(each -> each.segments().stream())
                            .mapToInt(Segment::getPresentKeyCount)
                            .max()
                            .orElse(0)
                    + EXPECTED_KEY_BYTES)
            .writeByte(VERSION);
    writer.writeList(
        rows,
        each ->
            writer
                .writeVarLong(each.startMillis())
                .writeOptional(each.position(), position -> position.writeTo(writer)));
    SegmentCodec.writeSums(writer, aggregation, rows.stream().map(StoredRows::segments).toList());
    return writer.toByteArray();
  }

  /** Adds the keys to {@code aggregation}. The caller must release the segments. */
  public static List<StoredRows> decodeRows(AggregationState aggregation, byte[] bytes) {
    return decodeRows(aggregation, bytes, reader -> SegmentCodec.readSums(reader, aggregation));
  }

  /** As {@link #decodeRows}, for the keys that {@code selector} returns. */
  static List<StoredRows> decodeSelectedRows(
      AggregationState aggregation, byte[] bytes, Function<KeyDictionary, int[]> selector) {
    return decodeRows(
        aggregation, bytes, reader -> SegmentCodec.readSelectedSums(reader, aggregation, selector));
  }

  private static List<StoredRows> decodeRows(
      AggregationState aggregation, byte[] bytes, Function<ByteReader, List<Segment>> sumReader) {
    ByteReader reader = new ByteReader(bytes);
    List<StoredRows> headers = readHeaders(reader);
    // This aggregates the buffered rows, whose lookups are in progress.
    aggregation.getKeyCount();
    List<Segment> segments = sumReader.apply(reader);
    checkEnd(reader, headers.size(), segments.size());

    return IntStream.range(0, headers.size())
        .filter(index -> !segments.get(index).isEmpty())
        .mapToObj(
            index ->
                new StoredRows(
                    headers.get(index).startMillis(),
                    headers.get(index).position(),
                    List.of(segments.get(index))))
        .toList();
  }

  /** Throws FormatException if {@link #decodeRows} would. */
  static void verifyRows(AggregationSchema schema, byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int headerCount = readHeaders(reader).size();
    checkEnd(reader, headerCount, SegmentCodec.verifySums(reader, schema));
  }

  private static List<StoredRows> readHeaders(ByteReader reader) {
    reader.checkVersion("checkpoint part", VERSION);
    return reader.readList(
        () ->
            new StoredRows(
                reader.readVarLong(),
                reader.readOptional(() -> LatePosition.readFrom(reader)),
                List.of()));
  }

  private static void checkEnd(ByteReader reader, int headerCount, int segmentCount) {
    if (headerCount != segmentCount || reader.getRemainingBytes() > 0) {
      throw new FormatException(
          "checkpoint part has headerCount=%d, segmentCount=%d and remainingBytes=%d"
              .formatted(headerCount, segmentCount, reader.getRemainingBytes()));
    }
  }
}
