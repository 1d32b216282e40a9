package dev.ridethrough.cli.load;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * One record and its origin.
 *
 * @param timeMillis the event time; unspecified if the record is invalid
 * @param line the record's first line, or for Arrow its number; from 1
 * @param text a CSV record or a line of JSON; empty for an invalid Arrow record
 */
record FileRecord(long timeMillis, int fileIndex, long line, byte[] text) {
  static FileRecord readFrom(DataInputStream input) throws IOException {
    return new FileRecord(
        input.readLong(), input.readInt(), input.readLong(), input.readNBytes(input.readInt()));
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(timeMillis);
    output.writeInt(fileIndex);
    output.writeLong(line);
    output.writeInt(text.length);
    output.write(text);
  }
}
