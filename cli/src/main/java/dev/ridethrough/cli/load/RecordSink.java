package dev.ridethrough.cli.load;

import org.jspecify.annotations.Nullable;

/** Receives the records of a file in order. */
interface RecordSink {
  /** {@code error} is the cause if the record is invalid. */
  void acceptRecord(FileRecord record, @Nullable String error);
}
