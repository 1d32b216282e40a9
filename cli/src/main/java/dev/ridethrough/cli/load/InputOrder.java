package dev.ridethrough.cli.load;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the records of all files to the sorter in the canonical order of the files, and derives
 * the content ID from them in that order.
 */
final class InputOrder implements Closeable {
  private final List<FileContent> contents;
  private final Consumer<FileRecord> sorter;
  private final HashStream128 contentHash = Hashing.xxh3_128().hashStream();

  /** Null for a single file. */
  private final @Nullable RecordSpool spool;

  InputOrder(int fileCount, Consumer<FileRecord> sorter, Path temporaryDirectory)
      throws IOException {
    contents = Stream.generate(FileContent::new).limit(fileCount).toList();
    this.sorter = sorter;
    spool = fileCount > 1 ? new RecordSpool(temporaryDirectory) : null;
  }

  void addRecord(FileRecord record) {
    contents.get(record.fileIndex()).addRecord(record);
    hashRecord(record);
    if (spool == null) {
      sorter.accept(record);
    } else {
      spool.addRecord(record);
    }
  }

  /**
   * Returns the indexes of the files in their canonical order.
   *
   * @param hasProgress tells whether a load with an ID has begun. One that began with progress
   *     format 1 has the order of the command line, and keeps it.
   * @param earlier decides the order if it is not null
   */
  List<Integer> chooseFileOrder(
      byte[] header, Predicate<String> hasProgress, @Nullable LoadIdentity earlier) {
    Stream<Integer> indexes = IntStream.range(0, contents.size()).boxed();
    if (hasProgress.test(formatId(header))) {
      return indexes.toList();
    }
    return earlier != null
        ? earlier.fileOrder()
        : indexes.sorted(Comparator.comparing(contents::get, FileContent.CANONICAL_ORDER)).toList();
  }

  /** Returns the content ID. */
  String finishInput(byte[] header, List<Integer> fileOrder) throws IOException {
    if (spool != null) {
      contentHash.reset();
      for (int fileIndex : fileOrder) {
        spool.forEachRecord(
            fileIndex,
            record -> {
              hashRecord(record);
              sorter.accept(record);
            });
      }
    }
    return formatId(header);
  }

  @Override
  public void close() throws IOException {
    if (spool != null) {
      spool.close();
    }
  }

  private void hashRecord(FileRecord record) {
    contentHash.putBytes(record.bytes(), record.textOffset(), record.textLength());
    contentHash.putInt(record.textLength());
  }

  private String formatId(byte[] header) {
    return HexFormat.of().formatHex(contentHash.copy().putByteArray(header).get().toByteArray());
  }
}
