package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of the strings of a block's column that is stored with a {@link TextPattern}. The pattern
 * is followed by the lengths, and then the lanes.
 */
record PatternText(TextPattern pattern, PackedLongs lengths, List<PackedLongs> lanes) {
  /** Returns whether the pattern saves a quarter or more of the bytes of {@code rows}. */
  static boolean isSmaller(TextPattern pattern, ColumnVector column, int[] rows) {
    boolean isUniform = column.hasUniformTextLength();
    long textBytes = isUniform ? (long) rows.length * column.getMaxTextLength() : 0;
    for (int index = 0; !isUniform && index < rows.length; index++) {
      textBytes += column.getTextLength(rows[index]);
    }
    // Without the pattern, lengths that vary need offsets of at least a byte.
    long plainBytes = textBytes + (isUniform ? 0 : rows.length);
    return 4 * pattern.computeMaxBytes(rows.length, isUniform) <= 3 * plainBytes;
  }

  static PatternText readFrom(ByteReader reader, byte[] bytes, int rowCount) {
    TextPattern pattern = TextPattern.readFrom(reader);
    PackedLongs lengths = PackedLongs.readFrom(reader, bytes, rowCount);
    List<PackedLongs> lanes = new ArrayList<>();
    while (lanes.size() < pattern.getLaneCount()) {
      lanes.add(PackedLongs.readFrom(reader, bytes, rowCount));
    }
    return new PatternText(pattern, lengths, lanes);
  }

  /** See {@link TextPattern#expandRows}. */
  void expandRows(int firstRow, int count, ByteWriter target, long @Nullable [] ends) {
    pattern.expandRows(lengths, lanes, firstRow, count, target, ends);
  }
}
