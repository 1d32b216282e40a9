package dev.ridethrough.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.cli.load.RecordHashes.HashedRecord;
import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.SourceMode;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.formats.MalformedBatchException;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/**
 * Input files that have been read, checked and sorted by event time. Its batches are a function of
 * the records, the submitted job and the {@link BatchSize} alone, so every run, also after an
 * update, sends the same sequences with the same bodies.
 */
public final class PreparedInput implements Closeable {
  private static final long SORT_MEMORY_BYTES = 32L << 20;

  /** Each pane of a batch costs one append to each log partition. */
  private static final int MAX_BATCH_PANES = 256;

  /** With its NULLs. A gateway reserves about 100 MB for as many. */
  private static final int MAX_BATCH_VALUE_COUNT = 8_000_000;

  /** Bounds memory. It is 4 batches of 45-byte records, and at most 6 full batches. */
  private static final int MAX_GROUP_BYTES = 28 << 20;

  /** A request body, and the origin of each of its records. */
  record Batch(byte[] body, RecordList records) {}

  private final JobPlan submittedPlan;
  private final JobPlan plan;
  private final PaneLayout submittedPanes;
  private final RecordValidator validator;
  private final Path temporaryDirectory;
  private final NullColumns nullColumns;
  private final RecordSorter sorter;
  private final RecordHashes hashes;
  private final LoadWatermark watermark;
  private final List<String> fileDigests = new ArrayList<>();
  private final RejectionSummary invalidSummary = RejectionSummary.createEmpty();
  private final RecordList invalidSamples = new RecordList();
  private final LongSummaryStatistics eventTimes = new LongSummaryStatistics();
  private InputFormat format = InputFormat.NDJSON;
  private byte[] header = new byte[0];
  private BatchSize batchSize = BatchSize.REGULAR;
  private long textByteCount;
  private int minRecordByteCount = Integer.MAX_VALUE;
  private boolean keepsRecords = true;
  private String contentId = "";
  private LoadIdentity identity = new LoadIdentity("", List.of(), List.of());
  private List<InputFile> inputFiles = List.of();

  public PreparedInput(JobPlan submittedPlan, JobPlan plan, Path temporaryDirectory) {
    this(submittedPlan, plan, temporaryDirectory, false);
  }

  /** With {@code isDryRun}, every record that a gateway would reject as invalid is invalid. */
  public PreparedInput(
      JobPlan submittedPlan, JobPlan plan, Path temporaryDirectory, boolean isDryRun) {
    this.temporaryDirectory = temporaryDirectory;
    submittedPanes = submittedPlan.createUnsplitPaneLayout();
    this.submittedPlan = submittedPlan;
    this.plan = plan;
    validator = new RecordValidator(plan, isDryRun);
    nullColumns = new NullColumns(plan.source());
    watermark = new LoadWatermark(plan.source());
    sorter = new RecordSorter(temporaryDirectory, SORT_MEMORY_BYTES);
    hashes = new RecordHashes(submittedPlan.source(), temporaryDirectory, SORT_MEMORY_BYTES);
  }

  /** Reads every file. They must have one format and, for CSV, one header. */
  public void readFiles(List<InputFile> files) {
    readFiles(files, _ -> false);
  }

  public void readFiles(List<InputFile> files, ProgressDirectory directory) throws IOException {
    readFiles(files, directory::hasProgress);
  }

  /** {@code hasProgress} tells whether a load with a content ID has begun. */
  void readFiles(List<InputFile> files, Predicate<String> hasProgress) {
    try (InputStreams streams =
        new InputStreams(temporaryDirectory, findLastColumnEpochIndex() > 0)) {
      readFiles(files, hasProgress, streams);
    } catch (IOException cause) {
      throw RecordSorter.createDiskException(temporaryDirectory, cause);
    }
  }

  private void readFiles(List<InputFile> files, Predicate<String> hasProgress, InputStreams streams)
      throws IOException {
    long totalBytes = files.stream().mapToLong(InputFile::getByteCount).sum();
    try (ProgressBar progress = new ProgressBar("Reading", totalBytes, "bytes");
        InputOrder order =
            new InputOrder(
                files.size(), keepsRecords ? sorter::addRecord : _ -> {}, temporaryDirectory)) {
      for (int index = 0; index < files.size(); index++) {
        InputFile file = files.get(index);
        MessageDigest digest = DigestUtils.getSha256Digest();
        try (InputStream input =
            new DigestInputStream(streams.openStream(file, progress::addProgress), digest)) {
          if (file.format() != files.getFirst().format()) {
            throw new MalformedBatchException("only files of one format can be loaded together");
          }
          readFile(input, file.format(), index, createSink(order));
        } catch (IOException | MalformedBatchException cause) {
          throw new ConfigurationException(
              "cannot load %s: %s".formatted(file.path(), cause.getMessage()), cause);
        }
        fileDigests.add(HexFormat.of().formatHex(digest.digest()));
      }
      LoadIdentity earlier = findEarlierIdentity(files, hasProgress, streams);
      List<Integer> fileOrder = order.chooseFileOrder(header, hasProgress, earlier);
      contentId = order.finishInput(header, fileOrder);
      inputFiles = files;
      identity =
          Objects.requireNonNullElse(earlier, new LoadIdentity(contentId, fileOrder, List.of()))
              .addLastTime(eventTimes.getMax());
    }
  }

  /** Returns the index of the first epoch with all columns; 0 if earlier ones do not matter. */
  private int findLastColumnEpochIndex() {
    return validator.isDryRun()
        ? 0
        : plan.history().epochs().stream()
            .map(InputEpoch::sourceColumnCount)
            .toList()
            .indexOf(plan.source().columns().size());
  }

  /** Returns null if no load from before the last added column can have stored any record. */
  private @Nullable LoadIdentity findEarlierIdentity(
      List<InputFile> files, Predicate<String> hasProgress, InputStreams streams)
      throws IOException {
    List<InputEpoch> epochs = plan.history().epochs();
    int epochIndex = findLastColumnEpochIndex();
    if (epochIndex == 0 || eventTimes.getMin() >= epochs.get(epochIndex).fromMillis()) {
      return null;
    }
    JobPlan earlierPlan = plan.selectSourceColumns(epochs.get(epochIndex - 1).sourceColumnCount());
    try (PreparedInput earlier =
        new PreparedInput(submittedPlan, earlierPlan, temporaryDirectory)) {
      earlier.keepsRecords = false;
      earlier.readFiles(files, hasProgress, streams);
      return earlier.identity;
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

  /**
   * Applies parser version 1's rules for a whole batch to the sorted batches, as the gateway will,
   * and adds the rejections to the invalid summary. Returns the count of the remaining valid
   * records.
   */
  public long checkBatches() throws IOException {
    long validCount = 0;
    for (RecordSorter.SortedRecords sorted = sorter.iterateSorted(); sorted.hasNext(); ) {
      Batch batch = readBatch(sorted);
      RowBatch rows = validator.checkText(format, batch.body()).versions().getFirst();
      validCount += rows.getRowCount() - rows.getRejectedCount();
      for (Rejection rejection : rows.listRejections()) {
        invalidSummary.addRejection(
            batch.records().get(rejection.index()), RejectionSummary.INVALID, rejection.message());
      }
    }
    return validCount;
  }

  public RejectionSummary getInvalidSummary() {
    return invalidSummary;
  }

  /** Identifies the valid records, whatever the files' names, order, compression and line ends. */
  String getContentId() {
    return contentId;
  }

  /**
   * Returns whether regular batches may get 413, as short records of many columns would. The
   * shortest record decides, because all short ones may be in one batch.
   */
  boolean hasOversizedBatches() {
    long maxRecordCount =
        Math.min(eventTimes.getCount(), BatchSize.REGULAR.getByteCount() / minRecordByteCount + 1);
    return maxRecordCount * plan.countBatchColumns() > MAX_BATCH_VALUE_COUNT;
  }

  long getTextByteCount() {
    return textByteCount;
  }

  void setBatchSize(BatchSize batchSize) {
    this.batchSize = batchSize;
  }

  LoadIdentity getIdentity() {
    return identity;
  }

  /** Returns whether a column that was added after {@code planVersion} may have changed it. */
  boolean mayDifferFromVersion(Batch batch, int planVersion) {
    return !identity.contentId().equals(contentId)
        && plan.history().hasNewerEpoch(planVersion, batch.records().getLast().timeMillis());
  }

  RecordHashes getHashes() {
    return hashes;
  }

  /** Throws if two files have the same record. Equal records of one file are separate events. */
  public void checkFileOverlap() throws IOException {
    if (inputFiles.size() == 1) {
      return;
    }
    HashedRecord previous = null;
    for (Iterator<HashedRecord> records = hashes.iterateSorted(); records.hasNext(); ) {
      HashedRecord record = records.next();
      if (previous != null
          && previous.hash() == record.hash()
          && previous.fileIndex() != record.fileIndex()) {
        throw new ConfigurationException(
            ("%s and %s are equal in every column that the job was submitted with, so that record"
                    + " would be counted twice; give it in one file only, or if these are separate"
                    + " events, set --allow-overlap")
                .formatted(describeOrigin(previous), describeOrigin(record)));
      }
      previous = record;
    }
  }

  String describeOrigin(HashedRecord record) {
    return inputFiles.get(record.fileIndex()).describeLine(record.line());
  }

  InputFingerprint getFingerprint() {
    return new InputFingerprint(fileDigests);
  }

  /** Returns null unless only declared watermarks close the job's windows. */
  @Nullable LoadWatermark findWatermark() {
    return plan.source().mode() == SourceMode.BACKFILL ? watermark : null;
  }

  /** Converted Arrow records lack the columns that an update adds later. */
  String getContentType() {
    return inputFiles.getFirst().format() == InputFormat.ARROW
        ? format.getMediaType() + "; source-columns=" + plan.source().columns().size()
        : format.getMediaType();
  }

  /** Returns the first invalid records, so that they reach the job's rejected list. */
  List<byte[]> listInvalidBodies() {
    return invalidSamples.isEmpty() ? List.of() : encodeInvalidRecords(invalidSamples);
  }

  /**
   * Passes on the valid records in event-time order, in groups that no update changes: a group is
   * one batch, or lies within one pane of the submitted plan.
   */
  void forEachGroup(Consumer<List<Batch>> consumer) throws IOException {
    List<Batch> group = new ArrayList<>();
    long groupBytes = 0;
    for (RecordSorter.SortedRecords sorted = sorter.iterateSorted(); sorted.hasNext(); ) {
      Batch batch = readBatch(sorted);
      watermark.addBatch(batch.records());
      if (!group.isEmpty()
          && (groupBytes + batch.records().getByteCount() > MAX_GROUP_BYTES
              || submittedPanes.getPaneStart(batch.records().getLast().timeMillis())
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

  /**
   * Returns whether no batch of {@code group} can close a window of another, by the current plan.
   */
  boolean isWithinOnePane(List<Batch> group) {
    return plan.createUnsplitPaneLayout()
            .getPaneStart(group.getLast().records().getLast().timeMillis())
        <= group.getFirst().records().getFirst().timeMillis();
  }

  @Override
  public void close() throws IOException {
    try (hashes) {
      sorter.close();
    }
  }

  private void readFile(InputStream input, InputFormat fileFormat, int fileIndex, RecordSink sink)
      throws IOException {
    TextRecordReader reader = new TextRecordReader(validator, fileIndex, sink);
    format = fileFormat == InputFormat.CSV ? InputFormat.CSV : InputFormat.NDJSON;
    switch (fileFormat) {
      case CSV, NDJSON -> reader.readLines(input, fileFormat);
      case JSON -> reader.readJson(input);
      case ARROW -> new ArrowRecordReader(validator, fileIndex, sink).readStream(input);
    }
    if (header.length == 0) {
      header = reader.getHeader();
    } else if (reader.getHeader().length > 0 && !Arrays.equals(header, reader.getHeader())) {
      header = stripHeaderPrefix(header);
      if (!Arrays.equals(header, stripHeaderPrefix(reader.getHeader()))) {
        throw new MalformedBatchException("its header differs from that of the first file");
      }
    }
  }

  /** Removes a byte-order mark and empty lines. */
  private static byte[] stripHeaderPrefix(byte[] header) {
    return new String(header, UTF_8).replaceFirst("^\\x{FEFF}?[\\r\\n]*", "").getBytes(UTF_8);
  }

  private RecordSink createSink(InputOrder order) {
    return (record, error, batch, row) -> {
      if (error != null) {
        addInvalidRecord(record, error);
        return;
      }
      eventTimes.accept(record.timeMillis());
      watermark.addRecord(record.timeMillis(), record.textLength());
      textByteCount += record.textLength() + 1;
      minRecordByteCount = Math.min(minRecordByteCount, record.textLength() + 1);
      order.addRecord(record);
      if (keepsRecords) {
        hashes.addRecord(record, batch, row);
      }
      // A batch with fewer columns has a row that only an earlier version of the job accepts.
      if (batch.getColumnCount() >= plan.source().columns().size()) {
        nullColumns.addRow(batch, row);
      }
    };
  }

  private void addInvalidRecord(FileRecord record, String error) {
    invalidSummary.addRejection(record, RejectionSummary.INVALID, error);
    if (record.textLength() > 0
        && invalidSamples.size() < RejectionSummary.MAX_EXAMPLES
        && invalidSamples.getTextByteCount() < BatchSize.SMALL.getByteCount()) {
      invalidSamples.add(record);
    }
  }

  /** Splits the records until no two stray quotes in one body join their records into one. */
  private List<byte[]> encodeInvalidRecords(List<FileRecord> records) {
    RecordList copies = new RecordList();
    copies.addAll(records);
    byte[] body = copies.encodeBody(header);
    RowBatch batch = validator.checkText(format, body).versions().getFirst();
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

  private Batch readBatch(RecordSorter.SortedRecords sorted) {
    long limitMillis = identity.findBatchLimit(sorted.peekTimeMillis());
    RecordList records = new RecordList();
    int paneCount = 0;
    long paneEndMillis = Long.MIN_VALUE;
    while (sorted.hasNext()
        && sorted.peekTimeMillis() <= limitMillis
        && records.getTextByteCount() < batchSize.getByteCount()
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
