package dev.ridethrough.cli.load;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * One text record and its origin.
 *
 * @param timeMillis the event time; unspecified if the record is invalid
 * @param line the record's first line, from 1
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
