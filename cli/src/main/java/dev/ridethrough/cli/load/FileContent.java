package dev.ridethrough.cli.load;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** A summary of the valid records of one file. */
final class FileContent {
  /** Depends neither on the files' names nor on their order on the command line. */
  static final Comparator<FileContent> CANONICAL_ORDER =
      Comparator.<FileContent, byte[]>comparing(file -> file.firstText, Arrays::compareUnsigned)
          .thenComparingLong(file -> file.hashSum);

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** With this many, another input that has a tenth of the records has a sample in 97% of cases. */
  private static final int MIN_HASH_COUNT = 32;

  private final NavigableSet<Long> minHashes = new TreeSet<>();
  private byte[] firstText = {};
  private long recordCount;
  private long hashSum;
  private long lastHash;

  static long hashRecord(FileRecord record) {
    return HASHER.hashBytesToLong(record.bytes(), record.textOffset(), record.textLength());
  }

  void addRecord(FileRecord record) {
    int offset = record.textOffset();
    if (recordCount++ == 0) {
      firstText = Arrays.copyOfRange(record.bytes(), offset, offset + record.textLength());
    }
    lastHash = hashRecord(record);
    hashSum += lastHash;
    if (minHashes.size() < MIN_HASH_COUNT) {
      minHashes.add(lastHash);
    } else if (lastHash < minHashes.last() && minHashes.add(lastHash)) {
      minHashes.removeLast();
    }
  }

  boolean isEmpty() {
    return recordCount == 0;
  }

  /** Is equal for files with the same records in any order. */
  long getHashSum() {
    return hashSum;
  }

  /** Returns the hashes of the first and the last record, and the lowest hashes. */
  Stream<Long> streamSampleHashes() {
    return isEmpty()
        ? Stream.empty()
        : Stream.concat(Stream.of(HASHER.hashBytesToLong(firstText), lastHash), minHashes.stream());
  }
}
