package dev.ridethrough.cli.load;

import dev.ridethrough.core.block.RowBatch;
import org.jspecify.annotations.Nullable;

/** Receives the records of a file in order. */
interface RecordSink {
  /** {@code error} is the cause if the record is invalid. Otherwise {@code row} has its values. */
  void acceptRecord(FileRecord record, @Nullable String error, RowBatch batch, int row);
}
