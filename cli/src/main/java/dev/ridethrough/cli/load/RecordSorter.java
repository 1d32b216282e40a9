package dev.ridethrough.cli.load;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * A stable external merge sort by event time. One buffer is sorted and written in the background
 * while the other fills.
 */
final class RecordSorter implements Closeable {
  private static final int MAX_MERGED_RUNS = 64;

  /** Records in order of event time. */
  interface SortedRecords extends Iterator<FileRecord> {
    /** Returns the event time of the next record, which must exist. */
    long peekTimeMillis();
  }

  private final Path temporaryDirectory;
  private final long bufferBytes;
  private final BackgroundTask spill = new BackgroundTask();

  /** Oldest first, so levels never increase along the list. A running spill owns it. */
  private final List<SortedRun> runs = new ArrayList<>();

  private RecordList buffer = new RecordList();
  private RecordList spilledBuffer = new RecordList();

  RecordSorter(Path temporaryDirectory, long memoryBytes) {
    this.temporaryDirectory = temporaryDirectory;
    bufferBytes = memoryBytes / 2;
  }

  void addRecord(FileRecord record) {
    buffer.add(record);
    if (buffer.getByteCount() >= bufferBytes) {
      RecordList fullBuffer = buffer;
      spill.startTask(() -> spillBuffer(fullBuffer));
      buffer = spilledBuffer;
      spilledBuffer = fullBuffer;
    }
  }

  /** Returns all records in order. The iterator throws UncheckedIOException. */
  SortedRecords iterateSorted() throws IOException {
    spill.awaitCompletion();
    spilledBuffer = new RecordList();
    List<Iterator<FileRecord>> sources = readRuns(runs);
    sources.add(buffer.iterateSorted());
    return mergeSources(sources);
  }

  @Override
  public void close() throws IOException {
    spill.close();
    closeRuns(runs);
  }

  private void spillBuffer(RecordList records) {
    try {
      runs.add(SortedRun.writeRun(temporaryDirectory, records.iterateSorted(), 0));
      records.clear();
      mergeFullLevels();
    } catch (IOException cause) {
      throw createDiskException(temporaryDirectory, cause);
    }
  }

  static ConfigurationException createDiskException(Path temporaryDirectory, IOException cause) {
    return new ConfigurationException(
        "cannot sort in temp-dir=%s (%s); it needs up to three times the input's size"
            .formatted(temporaryDirectory, cause),
        cause);
  }

  private void mergeFullLevels() throws IOException {
    while (runs.size() >= MAX_MERGED_RUNS
        && runs.get(runs.size() - MAX_MERGED_RUNS).level() == runs.getLast().level()) {
      List<SortedRun> inputs = runs.subList(runs.size() - MAX_MERGED_RUNS, runs.size());
      SortedRun merged =
          SortedRun.writeRun(
              temporaryDirectory, mergeSources(readRuns(inputs)), runs.getLast().level() + 1);
      closeRuns(inputs);
      runs.add(merged);
    }
  }

  private static List<Iterator<FileRecord>> readRuns(List<SortedRun> runs) throws IOException {
    List<Iterator<FileRecord>> sources = new ArrayList<>();
    for (SortedRun run : runs) {
      sources.add(run.iterateRecords());
    }
    return sources;
  }

  private static void closeRuns(List<SortedRun> runs) throws IOException {
    for (SortedRun run : runs) {
      run.close();
    }
    runs.clear();
  }

  private static SortedRecords mergeSources(List<Iterator<FileRecord>> sources) {
    PriorityQueue<Cursor> cursors = new PriorityQueue<>();
    for (int index = 0; index < sources.size(); index++) {
      if (sources.get(index).hasNext()) {
        cursors.add(new Cursor(sources.get(index), index));
      }
    }
    return new SortedRecords() {
      @Override
      public long peekTimeMillis() {
        return cursors.element().record.timeMillis();
      }

      @Override
      public boolean hasNext() {
        return !cursors.isEmpty();
      }

      @Override
      public FileRecord next() {
        Cursor cursor = cursors.element();
        FileRecord record = cursor.record;
        if (!cursor.source.hasNext()) {
          cursors.remove();
          return record;
        }
        FileRecord nextRecord = cursor.source.next();
        if (nextRecord.timeMillis() == record.timeMillis()) {
          cursor.record = nextRecord;
        } else {
          cursors.remove().record = nextRecord;
          cursors.add(cursor);
        }
        return record;
      }
    };
  }

  /** The next record of one source. Of equal times, that of the earlier source comes first. */
  private static final class Cursor implements Comparable<Cursor> {
    final Iterator<FileRecord> source;
    final int sourceIndex;
    FileRecord record;

    Cursor(Iterator<FileRecord> source, int sourceIndex) {
      this.source = source;
      this.sourceIndex = sourceIndex;
      record = source.next();
    }

    @Override
    public int compareTo(Cursor other) {
      int order = Long.compare(record.timeMillis(), other.record.timeMillis());
      return order != 0 ? order : Integer.compare(sourceIndex, other.sourceIndex);
    }
  }
}
