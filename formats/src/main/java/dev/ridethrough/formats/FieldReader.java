package dev.ridethrough.formats;

import dev.ridethrough.core.codec.ByteReader;

/** Reads one value of a binary message, and appends it if the job declares its column. */
interface FieldReader {
  void readValue(ByteReader input) throws InvalidRecordException;

  /** Returns a reader that rejects the record. */
  static FieldReader createRefusal(String message) {
    return _ -> {
      throw new InvalidRecordException(message);
    };
  }
}
