package dev.ridethrough.cli.load;

/**
 * One record and its origin. Its text is {@code bytes[textOffset, textOffset + textLength)}: a CSV
 * record or a line of JSON, and empty for an invalid Arrow record. It shares {@code bytes} with
 * other records, so keep records in a {@link RecordList}, which copies their text.
 *
 * @param timeMillis the event time; unspecified if the record is invalid
 * @param line the record's first line, or for Arrow its number; from 1
 */
record FileRecord(
    long timeMillis, int fileIndex, long line, byte[] bytes, int textOffset, int textLength) {
  FileRecord(long timeMillis, int fileIndex, long line, byte[] text) {
    this(timeMillis, fileIndex, line, text, 0, text.length);
  }
}
