package dev.ridethrough.cli.load;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A stable external merge sort by event time. Its temporary files are private to the user, and on
 * POSIX systems they are unlinked once open, so that none outlives the process.
 */
final class RecordSorter implements Closeable {
  private static final int RECORD_OVERHEAD_BYTES = 72;
  private static final int MAX_MERGED_RUNS = 64;
  private static final int BUFFER_BYTES = 1 << 16;

  /** Sorted records in a file. {@code level} counts the merges that they have been through. */
  private record Run(FileChannel channel, long recordCount, int level) {}

  private final Path temporaryDirectory;
  private final long memoryBytes;
  private final List<FileRecord> buffer = new ArrayList<>();

  /** Oldest first, so levels never increase along the list. */
  private final List<Run> runs = new ArrayList<>();

  private long bufferedBytes;

  RecordSorter(Path temporaryDirectory, long memoryBytes) {
    this.temporaryDirectory = temporaryDirectory;
    this.memoryBytes = memoryBytes;
  }

  void addRecord(FileRecord record) throws IOException {
    buffer.add(record);
    bufferedBytes += record.text().length + RECORD_OVERHEAD_BYTES;
    if (bufferedBytes >= memoryBytes) {
      runs.add(writeRun(sortBuffer(), 0));
      buffer.clear();
      bufferedBytes = 0;
      mergeFullLevels();
    }
  }

  /** Returns all records in order. The iterator throws UncheckedIOException. */
  Iterator<FileRecord> iterateSorted() throws IOException {
    List<Iterator<FileRecord>> sources = readRuns(runs);
    sources.add(sortBuffer());
    return mergeSources(sources);
  }

  @Override
  public void close() throws IOException {
    closeRuns(runs);
  }

  private Iterator<FileRecord> sortBuffer() {
    buffer.sort(Comparator.comparingLong(FileRecord::timeMillis));
    return buffer.iterator();
  }

  private void mergeFullLevels() throws IOException {
    while (runs.size() >= MAX_MERGED_RUNS
        && runs.get(runs.size() - MAX_MERGED_RUNS).level() == runs.getLast().level()) {
      List<Run> inputs = runs.subList(runs.size() - MAX_MERGED_RUNS, runs.size());
      Run merged = writeRun(mergeSources(readRuns(inputs)), runs.getLast().level() + 1);
      closeRuns(inputs);
      runs.add(merged);
    }
  }

  private Run writeRun(Iterator<FileRecord> records, int level) {
    try {
      FileChannel channel =
          FileChannel.open(
              Files.createTempFile(temporaryDirectory, "ridethrough-sort-", null),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
      DataOutputStream output =
          new DataOutputStream(
              new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
      long recordCount = 0;
      for (; records.hasNext(); recordCount++) {
        records.next().writeTo(output);
      }
      output.flush();
      return new Run(channel, recordCount, level);
    } catch (IOException cause) {
      throw new ConfigurationException(
          "cannot sort in temp-dir=%s (%s); it needs up to twice the input's size"
              .formatted(temporaryDirectory, cause),
          cause);
    }
  }

  private static List<Iterator<FileRecord>> readRuns(List<Run> runs) throws IOException {
    List<Iterator<FileRecord>> sources = new ArrayList<>();
    for (Run run : runs) {
      DataInputStream input =
          new DataInputStream(
              new BufferedInputStream(
                  Channels.newInputStream(run.channel().position(0)), BUFFER_BYTES));
      sources.add(Stream.generate(() -> readRecord(input)).limit(run.recordCount()).iterator());
    }
    return sources;
  }

  private static FileRecord readRecord(DataInputStream input) {
    try {
      return FileRecord.readFrom(input);
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }

  private static void closeRuns(List<Run> runs) throws IOException {
    for (Run run : runs) {
      run.channel().close();
    }
    runs.clear();
  }

  private static Iterator<FileRecord> mergeSources(List<Iterator<FileRecord>> sources) {
    record Head(FileRecord record, int sourceIndex) {}
    PriorityQueue<Head> heads =
        new PriorityQueue<>(
            Comparator.<Head>comparingLong(head -> head.record().timeMillis())
                .thenComparingInt(Head::sourceIndex));
    IntConsumer advanceSource =
        index -> {
          if (sources.get(index).hasNext()) {
            heads.add(new Head(sources.get(index).next(), index));
          }
        };
    IntStream.range(0, sources.size()).forEach(advanceSource);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !heads.isEmpty();
      }

      @Override
      public FileRecord next() {
        Head head = heads.remove();
        advanceSource.accept(head.sourceIndex());
        return head.record();
      }
    };
  }
}
