package dev.ridethrough.cli.load;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.Comparator;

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

  void addRecord(FileRecord record) {
    int offset = record.textOffset();
    if (recordCount++ == 0) {
      firstText = Arrays.copyOfRange(record.bytes(), offset, offset + record.textLength());
    }
    hashSum += HASHER.hashBytesToLong(record.bytes(), offset, record.textLength());
  }
}
