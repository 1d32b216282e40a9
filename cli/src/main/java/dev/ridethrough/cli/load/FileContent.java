package dev.ridethrough.cli.load;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.Stream;

/** A summary of the valid records of one file. */
final class FileContent {
  /** Depends neither on the files' names nor on their order on the command line. */
  static final Comparator<FileContent> CANONICAL_ORDER =
      Comparator.<FileContent, byte[]>comparing(file -> file.firstText, Arrays::compareUnsigned)
          .thenComparingLong(file -> file.hashSum);

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private byte[] firstText = {};
  private long recordCount;
  private long hashSum;
  private long minHash = Long.MAX_VALUE;

  void addRecord(FileRecord record) {
    int offset = record.textOffset();
    if (recordCount++ == 0) {
      firstText = Arrays.copyOfRange(record.bytes(), offset, offset + record.textLength());
    }
    long hash = HASHER.hashBytesToLong(record.bytes(), offset, record.textLength());
    hashSum += hash;
    minHash = Math.min(minHash, hash);
  }

  boolean isEmpty() {
    return recordCount == 0;
  }

  /** Is equal for files with the same records in any order. */
  long getHashSum() {
    return hashSum;
  }

  /** An extended copy of the file shares the first of these, and a reordered one the second. */
  Stream<Long> streamSampleHashes() {
    return isEmpty() ? Stream.empty() : Stream.of(HASHER.hashBytesToLong(firstText), minHash);
  }
}
