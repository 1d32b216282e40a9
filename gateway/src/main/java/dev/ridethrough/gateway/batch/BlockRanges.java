package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.block.Series;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.SortedMap;
import java.util.TreeMap;

/** Durable blocks with consecutive sequences, for each of some series and log partitions. */
public record BlockRanges(SortedMap<Series, SortedMap<Integer, Range>> rangesBySeries) {
  /**
   * The sequences {@code [firstSequence, endSequence)}, within {@code [firstOffset, endOffset)}.
   */
  public record Range(long firstSequence, long endSequence, long firstOffset, long endOffset) {
    Range mergeRange(Range other) {
      return new Range(
          Math.min(firstSequence, other.firstSequence),
          Math.max(endSequence, other.endSequence),
          Math.min(firstOffset, other.firstOffset),
          Math.max(endOffset, other.endOffset));
    }
  }

  public BlockRanges() {
    this(new TreeMap<>());
  }

  public static BlockRanges readFrom(ByteReader reader) {
    BlockRanges blocks = new BlockRanges();
    for (int seriesCount = reader.readVarInt(); seriesCount > 0; seriesCount--) {
      Series series = Series.readFrom(reader);
      for (int rangeCount = reader.readVarInt(); rangeCount > 0; rangeCount--) {
        int logPartition = reader.readVarInt();
        long sequence = reader.readVarLong();
        long offset = reader.readVarLong();
        blocks.addRange(
            series,
            logPartition,
            new Range(
                sequence, sequence + reader.readVarLong(), offset, offset + reader.readVarLong()));
      }
    }
    return blocks;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(rangesBySeries.size());
    rangesBySeries.forEach(
        (series, ranges) -> {
          series.writeTo(writer);
          writer.writeVarLong(ranges.size());
          ranges.forEach(
              (logPartition, range) ->
                  writer
                      .writeVarLong(logPartition)
                      .writeVarLong(range.firstSequence)
                      .writeVarLong(range.firstOffset)
                      .writeVarLong(range.endSequence - range.firstSequence)
                      .writeVarLong(range.endOffset - range.firstOffset));
        });
  }

  /** Adds a block. The caller must also add every block between it and the earlier ones. */
  public void addBlock(Series series, int logPartition, long sequence, long offset) {
    addRange(series, logPartition, new Range(sequence, sequence + 1, offset, offset + 1));
  }

  private void addRange(Series series, int logPartition, Range range) {
    rangesBySeries
        .computeIfAbsent(series, _ -> new TreeMap<>())
        .merge(logPartition, range, Range::mergeRange);
  }
}
