package dev.ridethrough.cli.load;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.formats.MalformedBatchException;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Input files that have been read, checked and sorted by event time. Its batches are a function of
 * the records and the job alone, so every run sends the same sequences with the same bodies.
 */
public final class PreparedInput implements Closeable {
  private static final long SORT_MEMORY_BYTES = 64L << 20;
  private static final int BATCH_BYTES = 4 << 20;

  /** Each pane of a batch costs one append to each log partition. */
  private static final int MAX_BATCH_PANES = 256;

  /** A request body, and the origin of each of its records. */
  record Batch(byte[] body, List<FileRecord> records) {}

  private final JobPlan plan;
  private final RecordSorter sorter;
  private final HashStream128 contentHash = Hashing.xxh3_128().hashStream();
  private final RejectionSummary invalidSummary = RejectionSummary.createEmpty();
  private final List<FileRecord> invalidSamples = new ArrayList<>();
  private final LongSummaryStatistics eventTimes = new LongSummaryStatistics();
  private InputFormat format = InputFormat.NDJSON;
  private byte[] header = new byte[0];
  private long invalidSampleBytes;

  public PreparedInput(JobPlan plan, Path temporaryDirectory) {
    this.plan = plan;
    sorter = new RecordSorter(temporaryDirectory, SORT_MEMORY_BYTES);
  }

  /** Reads every file. They must have one format and, for CSV, one header. */
  public void readFiles(List<InputFile> files) {
    long totalBytes = files.stream().mapToLong(InputFile::getByteCount).sum();
    try (ProgressBar progress = new ProgressBar("Reading", totalBytes, "bytes")) {
      for (int index = 0; index < files.size(); index++) {
        InputFile file = files.get(index);
        try (InputStream input = file.openStream(progress::addProgress)) {
          if (file.format() != files.getFirst().format()) {
            throw new MalformedBatchException("only files of one format can be loaded together");
          }
          readFile(input, file.format(), index);
        } catch (IOException | MalformedBatchException cause) {
          throw new ConfigurationException(
              "cannot load %s: %s".formatted(file.path(), cause.getMessage()), cause);
        }
      }
    }
  }

  /** Returns the count and the range of the valid records' event times. */
  public LongSummaryStatistics getEventTimes() {
    return eventTimes;
  }

  public RejectionSummary getInvalidSummary() {
    return invalidSummary;
  }

  /** Identifies the valid records, whatever the files' names, compression and line ends. */
  String getContentId() {
    return HexFormat.of().formatHex(contentHash.copy().putByteArray(header).get().toByteArray());
  }

  String getContentType() {
    return format.getMediaType();
  }

  /** Returns the first invalid records, so that they reach the job's rejected list. */
  List<byte[]> listInvalidBodies() {
    return invalidSamples.isEmpty() ? List.of() : encodeInvalidRecords(invalidSamples);
  }

  /** Passes on the valid records in event-time order. */
  void forEachBatch(Consumer<Batch> consumer) throws IOException {
    List<FileRecord> records = new ArrayList<>();
    long byteCount = 0;
    int paneCount = 0;
    for (Iterator<FileRecord> sorted = sorter.iterateSorted(); sorted.hasNext(); ) {
      FileRecord record = sorted.next();
      if (records.isEmpty()
          || plan.getPaneStart(record.timeMillis()) > records.getLast().timeMillis()) {
        paneCount++;
      }
      records.add(record);
      byteCount += record.text().length;
      if (byteCount >= BATCH_BYTES || paneCount == MAX_BATCH_PANES || !sorted.hasNext()) {
        consumer.accept(new Batch(encodeBody(records), records));
        records = new ArrayList<>();
        byteCount = 0;
        paneCount = 0;
      }
    }
  }

  @Override
  public void close() throws IOException {
    sorter.close();
  }

  private void readFile(InputStream input, InputFormat fileFormat, int fileIndex)
      throws IOException {
    TextRecordReader reader = new TextRecordReader(plan.source(), fileIndex, this::addRecord);
    format = fileFormat == InputFormat.CSV ? InputFormat.CSV : InputFormat.NDJSON;
    switch (fileFormat) {
      case CSV, NDJSON -> reader.readLines(input, fileFormat);
      case JSON -> reader.readJson(input);
      case ARROW ->
          new ArrowRecordReader(plan.source(), fileIndex, this::addRecord).readStream(input);
    }
    if (header.length == 0) {
      header = reader.getHeader();
    } else if (reader.getHeader().length > 0 && !Arrays.equals(header, reader.getHeader())) {
      throw new MalformedBatchException("its header differs from that of the first file");
    }
  }

  private void addRecord(FileRecord record, @Nullable String error) throws IOException {
    if (error == null) {
      contentHash.putByteArray(record.text());
      eventTimes.accept(record.timeMillis());
      sorter.addRecord(record);
      return;
    }
    invalidSummary.addRejection(record, RejectionSummary.INVALID, error);
    if (record.text().length > 0
        && invalidSamples.size() < RejectionSummary.MAX_EXAMPLES
        && invalidSampleBytes < BATCH_BYTES) {
      invalidSamples.add(record);
      invalidSampleBytes += record.text().length;
    }
  }

  /** Splits the records until no two stray quotes in one body join their records into one. */
  private List<byte[]> encodeInvalidRecords(List<FileRecord> records) {
    byte[] body = encodeBody(records);
    RowBatch batch = BatchParser.parseBatch(format, body, plan.source());
    if (batch.getRowCount() == records.size() && batch.getRejectedCount() == records.size()) {
      return List.of(body);
    }
    int middle = records.size() / 2;
    return middle == 0
        ? List.of()
        : Stream.of(records.subList(0, middle), records.subList(middle, records.size()))
            .flatMap(half -> encodeInvalidRecords(half).stream())
            .toList();
  }

  private byte[] encodeBody(List<FileRecord> records) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    body.writeBytes(header);
    for (FileRecord record : records) {
      body.writeBytes(record.text());
      body.write('\n');
    }
    return body.toByteArray();
  }
}
