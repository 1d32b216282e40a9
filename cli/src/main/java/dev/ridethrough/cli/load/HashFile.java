package dev.ridethrough.cli.load;

import dev.ridethrough.cli.load.RecordHashes.HashedRecord;
import dev.ridethrough.core.time.TimeRange;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Optional;
import org.apache.kafka.common.utils.Utils;

/**
 * The sorted hashes of the records of one finished load that were not yet final. They follow a
 * format version byte and the job's final time.
 */
record HashFile(Path path) {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + Long.BYTES;

  void writeHashes(RecordHashes hashes, TimeRange acceptedRange, long finalMillis)
      throws IOException {
    Path temporaryFile = path.resolveSibling(path.getFileName() + ".tmp");
    try (var output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(temporaryFile)))) {
      output.writeByte(FORMAT_VERSION);
      output.writeLong(finalMillis);
      for (Iterator<HashedRecord> records = hashes.iterateSorted(); records.hasNext(); ) {
        HashedRecord record = records.next();
        if (record.timeMillis() >= Math.max(finalMillis, acceptedRange.startMillis())
            && record.timeMillis() < acceptedRange.endMillis()) {
          output.writeLong(record.hash());
        }
      }
    }
    Utils.flushFileIfExists(temporaryFile);
    Utils.atomicMoveWithFallback(temporaryFile, path);
  }

  /** A restore of the cluster can lower {@code finalMillis} below that of the file. */
  boolean isCompleteFrom(long finalMillis) throws IOException {
    if (Files.notExists(path) || Files.size(path) < HEADER_BYTES) {
      return false;
    }
    try (DataInputStream input = openInput()) {
      return input.readByte() == FORMAT_VERSION && input.readLong() <= finalMillis;
    }
  }

  /** Returns one of {@code hashes}, from {@code finalMillis} on, that the file has too. */
  Optional<HashedRecord> findSharedRecord(RecordHashes hashes, long finalMillis)
      throws IOException {
    try (DataInputStream input = openInput()) {
      input.skipNBytes(HEADER_BYTES);
      Iterator<HashedRecord> records = hashes.iterateSorted();
      HashedRecord record = null;
      for (long count = (Files.size(path) - HEADER_BYTES) / Long.BYTES; count > 0; count--) {
        long hash = input.readLong();
        while (records.hasNext() && (record == null || record.hash() < hash)) {
          record = records.next();
        }
        if (record != null && record.hash() == hash && record.timeMillis() >= finalMillis) {
          return Optional.of(record);
        }
      }
      return Optional.empty();
    }
  }

  private DataInputStream openInput() throws IOException {
    return new DataInputStream(new BufferedInputStream(Files.newInputStream(path)));
  }
}
