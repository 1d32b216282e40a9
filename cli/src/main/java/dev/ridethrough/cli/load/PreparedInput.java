package dev.ridethrough.cli.load;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.formats.MalformedBatchException;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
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
 * the records and the submitted job alone, so every run, also after an update, sends the same
 * sequences with the same bodies.
 */
public final class PreparedInput implements Closeable {
  private static final long SORT_MEMORY_BYTES = 32L << 20;
  private static final int BATCH_BYTES = 4 << 20;

  /** Each pane of a batch costs one append to each log partition. */
  private static final int MAX_BATCH_PANES = 256;

  /** Bounds memory. It is 4 batches of 45-byte records, and at most 6 full batches. */
  private static final int MAX_GROUP_BYTES = 28 << 20;

  /** A request body, and the origin of each of its records. */
  record Batch(byte[] body, RecordList records) {}

  private final JobPlan plan;
  private final PaneLayout submittedPanes;
  private final InputSchema schema;
  private final NullColumns nullColumns;
  private final RecordSorter sorter;
  private final HashStream128 contentHash = Hashing.xxh3_128().hashStream();
  private final RejectionSummary invalidSummary = RejectionSummary.createEmpty();
  private final RecordList invalidSamples = new RecordList();
  private final LongSummaryStatistics eventTimes = new LongSummaryStatistics();
  private InputFormat format = InputFormat.NDJSON;
  private byte[] header = new byte[0];

  public PreparedInput(JobPlan submittedPlan, JobPlan plan, Path temporaryDirectory) {
    submittedPanes = submittedPlan.createPaneLayout();
    this.plan = plan;
    schema = InputSchema.fromPlan(submittedPlan).withSource(plan.source());
    nullColumns = new NullColumns(plan.source());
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

  /** Describes what is valid in the input as a whole, but probably not intended. */
  public List<String> listWarnings() {
    if (eventTimes.getCount() == 0) {
      return List.of();
    }
    List<String> warnings = new ArrayList<>();
    for (String name : nullColumns.listNames()) {
      warnings.add("the column " + name + " is NULL or absent in every record");
    }
    if (plan.source().textFormat().timestampFormat() == null
        && eventTimes.getMax() < Duration.ofDays(1).toMillis()) {
      warnings.add(
          "every event time is on 1970-01-01; without source.timestamp_format, a number is epoch"
              + " milliseconds");
    }
    return warnings;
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

  /**
   * Passes on the valid records in event-time order, in groups of batches that may be sent
   * concurrently: a group is one batch, or lies within one pane, so that none of its batches can
   * close a window of another.
   */
  void forEachGroup(Consumer<List<Batch>> consumer) throws IOException {
    List<Batch> group = new ArrayList<>();
    long groupBytes = 0;
    for (Iterator<FileRecord> sorted = sorter.iterateSorted(); sorted.hasNext(); ) {
      Batch batch = readBatch(sorted);
      if (!group.isEmpty()
          && (groupBytes + batch.records().getByteCount() > MAX_GROUP_BYTES
              || plan.getPaneStart(batch.records().getLast().timeMillis())
                  > group.getFirst().records().getFirst().timeMillis())) {
        consumer.accept(group);
        group = new ArrayList<>();
        groupBytes = 0;
      }
      group.add(batch);
      groupBytes += batch.records().getByteCount();
    }
    if (!group.isEmpty()) {
      consumer.accept(group);
    }
  }

  @Override
  public void close() throws IOException {
    sorter.close();
  }

  private void readFile(InputStream input, InputFormat fileFormat, int fileIndex)
      throws IOException {
    TextRecordReader reader = new TextRecordReader(schema, fileIndex, nullColumns, this::addRecord);
    format = fileFormat == InputFormat.CSV ? InputFormat.CSV : InputFormat.NDJSON;
    switch (fileFormat) {
      case CSV, NDJSON -> reader.readLines(input, fileFormat);
      case JSON -> reader.readJson(input);
      case ARROW ->
          new ArrowRecordReader(schema, fileIndex, nullColumns, this::addRecord).readStream(input);
    }
    if (header.length == 0) {
      header = reader.getHeader();
    } else if (reader.getHeader().length > 0 && !Arrays.equals(header, reader.getHeader())) {
      throw new MalformedBatchException("its header differs from that of the first file");
    }
  }

  private void addRecord(FileRecord record, @Nullable String error) {
    if (error == null) {
      contentHash.putBytes(record.bytes(), record.textOffset(), record.textLength());
      contentHash.putInt(record.textLength());
      eventTimes.accept(record.timeMillis());
      sorter.addRecord(record);
      return;
    }
    invalidSummary.addRejection(record, RejectionSummary.INVALID, error);
    if (record.textLength() > 0
        && invalidSamples.size() < RejectionSummary.MAX_EXAMPLES
        && invalidSamples.getTextByteCount() < BATCH_BYTES) {
      invalidSamples.add(record);
    }
  }

  /** Splits the records until no two stray quotes in one body join their records into one. */
  private List<byte[]> encodeInvalidRecords(List<FileRecord> records) {
    RecordList copies = new RecordList();
    copies.addAll(records);
    byte[] body = copies.encodeBody(header);
    RowBatch batch = BatchParser.parseBatch(format, body, schema);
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

  private Batch readBatch(Iterator<FileRecord> sorted) {
    RecordList records = new RecordList();
    int paneCount = 0;
    long paneEndMillis = Long.MIN_VALUE;
    while (sorted.hasNext()
        && records.getTextByteCount() < BATCH_BYTES
        && paneCount < MAX_BATCH_PANES) {
      FileRecord record = sorted.next();
      if (record.timeMillis() >= paneEndMillis) {
        paneEndMillis = submittedPanes.getPaneEnd(record.timeMillis());
        paneCount++;
      }
      records.add(record);
    }
    return new Batch(records.encodeBody(header), records);
  }
}
