package dev.ridethrough.migration;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/** The offsets of a replica that release 0.1.0 had synced and not trimmed. No crash loses them. */
record SyncedRange(long startOffset, long endOffset) {
  static final String FILE_NAME = "synced-ranges";

  // A slot holds a partition's name and two copies of its range. The first intact copy applies.
  private static final int SLOT_BYTES = 512;
  private static final int NAME_BYTES = 256;
  private static final int COPY_BYTES = 128;

  // Positions in a copy.
  private static final int START_OFFSET_INDEX = 20;
  private static final int CONTIGUOUS_OFFSET_INDEX = 28;
  private static final int END_OFFSET_INDEX = 36;
  private static final int CHECKSUM_INDEX = 124;

  /** Returns the intact ranges that are not empty, by the name of the partition's directory. */
  static Map<String, SyncedRange> decodeRanges(byte[] file) {
    Map<String, SyncedRange> ranges = new HashMap<>();
    for (int position = 0; position + SLOT_BYTES <= file.length; position += SLOT_BYTES) {
      for (int copyIndex = 0; copyIndex < 2; copyIndex++) {
        ByteBuffer copy =
            ByteBuffer.wrap(file).slice(position + NAME_BYTES + copyIndex * COPY_BYTES, COPY_BYTES);
        CRC32C checksum = new CRC32C();
        checksum.update(file, position, NAME_BYTES);
        checksum.update(copy.slice(0, CHECKSUM_INDEX));
        if ((int) checksum.getValue() == copy.getInt(CHECKSUM_INDEX)) {
          long trimmedOffset = copy.getLong(START_OFFSET_INDEX);
          long endOffset = copy.getLong(END_OFFSET_INDEX);
          if (trimmedOffset < endOffset) {
            // Release 0.1.0 allowed gaps below the contiguous offset.
            ranges.put(
                new String(file, position, NAME_BYTES, US_ASCII).trim(),
                new SyncedRange(
                    Math.max(trimmedOffset, copy.getLong(CONTIGUOUS_OFFSET_INDEX)), endOffset));
          }
          break;
        }
      }
    }
    return ranges;
  }
}
