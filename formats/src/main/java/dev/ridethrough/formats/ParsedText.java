package dev.ridethrough.formats;

import dev.ridethrough.core.block.RowBatch;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * A batch and the byte range of each of its records in the body, without the line terminator.
 *
 * @param headerEnd the end of the CSV header, without its line terminator; 0 for other formats
 */
public record ParsedText(RowBatch batch, int headerEnd, IntList recordStarts, IntList recordEnds) {
  static ParsedText buildText(
      BatchBuilder builder, byte[] body, int headerEnd, IntList starts, IntList ends) {
    RowBatch batch =
        builder.buildBatch(row -> Utf8.decodeRecord(body, starts.getInt(row), ends.getInt(row)));
    return new ParsedText(batch, headerEnd, starts, ends);
  }
}
