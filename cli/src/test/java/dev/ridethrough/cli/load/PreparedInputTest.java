package dev.ridethrough.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.client.BatchReply;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreparedInputTest {
  static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP, note: VARCHAR}
        partition_key: id
        event_time: ts
      queries:
        counts:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS event_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """;
  private static final JobPlan PLAN = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {10, 250})
  void findsOversizedBatchesOfShortRecordsOnlyInAWideJob(int columnCount) throws IOException {
    String columns =
        String.join("", IntStream.range(0, columnCount).mapToObj(", c%d: INT"::formatted).toList());
    JobPlan plan = TestPlans.planJob(JOB_FILE.replace(", note: VARCHAR", columns));
    Path path = directory.resolve("input.ndjson");
    Files.writeString(path, "{\"id\":1,\"ts\":1767225600000,\"c0\":1}\n".repeat(40_000));

    try (PreparedInput input = new PreparedInput(plan, plan, directory)) {
      input.readFiles(List.of(InputFile.fromPath(path, null)));

      assertThat(input.hasOversizedBatches()).isEqualTo(columnCount == 250);
    }
  }

  @Test
  void findsOversizedBatchOfShortRecordsBeforeLongOnes() throws IOException {
    String columns =
        String.join("", IntStream.range(0, 250).mapToObj(", c%d: INT"::formatted).toList());
    JobPlan plan = TestPlans.planJob(JOB_FILE.replace("note: VARCHAR", "note: VARCHAR" + columns));
    String longRecord =
        "{\"id\":1,\"ts\":1767225700000,\"note\":\"%s\"}\n".formatted("a".repeat(900));
    Path path = directory.resolve("input.ndjson");
    Files.writeString(
        path, "{\"id\":1,\"ts\":1767225600000}\n".repeat(40_000) + longRecord.repeat(10_000));

    try (PreparedInput input = new PreparedInput(plan, plan, directory)) {
      input.readFiles(List.of(InputFile.fromPath(path, null)));

      assertThat(input.hasOversizedBatches()).isTrue();
    }
  }

  /** Each ID is the record's line number. The file spans three chunks. */
  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void keepsMultiLineRecordsAndLineNumbersAcrossChunks(String lineEnd) throws Exception {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder("\uFEFF\nid,ts,note\n");
    int recordCount = 0;
    for (int line = 3; text.length() < 9 << 20; line += 3, recordCount++) {
      text.append(
          "%d,%d,\"a\n%s\"\n\n"
              .formatted(
                  line, 60_000 + random.nextInt(10_000_000), "b".repeat(random.nextInt(400))));
    }
    List<FileRecord> records = new ArrayList<>();
    try (PreparedInput input =
        readFiles(writeFile("a.csv", text.toString().replace("\n", lineEnd)))) {
      listBatches(input)
          .forEach(
              batch -> {
                RowBatch parsed = BatchParser.parseBatch("text/csv", batch.body(), PLAN);
                assertThat(
                        IntStream.range(0, parsed.getRowCount())
                            .mapToObj(parsed.getColumn(0)::getLong)
                            .toList())
                    .isEqualTo(batch.records().stream().map(FileRecord::line).toList());
                records.addAll(batch.records());
              });
      assertThat(input.getInvalidSummary().counts()).isEmpty();
    }
    assertThat(records)
        .hasSize(recordCount)
        .isSortedAccordingTo(Comparator.comparingLong(FileRecord::timeMillis));
  }

  /** A batch is 105 of these records, and the first pane has 900. */
  @Test
  void groupsOnlyBatchesOfOnePane() throws Exception {
    StringBuilder text = new StringBuilder("id,ts,note\n");
    for (int id = 0; id < 1200; id++) {
      text.append("%d,%d,%s\n".formatted(id, id < 900 ? 59_999 : 60_000, "a".repeat(40_000)));
    }
    List<Integer> groupSizes = new ArrayList<>();
    try (PreparedInput input = readFiles(writeFile("a.csv", text.toString()))) {
      input.forEachGroup(group -> groupSizes.add(group.size()));
    }
    assertThat(groupSizes).containsExactly(6, 2, 1, 3);
  }

  /** The ID is part of each batch ID, so a change would count a repeated load twice. */
  @Test
  void keepsContentIdOfFormatVersion1() throws Exception {
    try (PreparedInput input = readFiles(writeFile("a.csv", "id,ts,note\n1,9,a\n2,5,b\n"))) {
      assertThat(input.getContentId()).isEqualTo("e01808cda52080fc72e036c169ae9bf8");
    }
  }

  @Test
  void reportsLinesOfIndentedJsonAndKeepsNumberText() throws Exception {
    Path file =
        writeFile(
            "a.json",
            "[\n {\"id\": 1,\n  \"ts\": 5, \"note\": 1.50e3},\n [2],\n {\"id\": \"x\"}\n]");
    try (PreparedInput input = readFiles(file)) {
      assertThat(listBodies(input)).containsExactly("{\"id\":1,\"ts\":5,\"note\":1.50e3}\n");
      assertThat(input.getInvalidSummary().examples())
          .extracting(RejectionSummary.Example::line)
          .containsExactly(4L, 5L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv.gz", "a.csv"})
  void identifiesSameRecordsWhateverCompressionAndLineEnds(String name) throws Exception {
    Path compressed = directory.resolve(name);
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      output.write("id,ts,note\r\n1,9,a\r\n2,5,b".getBytes(UTF_8));
    }
    try (PreparedInput whole = readFiles(compressed);
        PreparedInput parts =
            readFiles(
                writeFile("b.csv", "id,ts,note\n1,9,a\n"),
                writeFile("c.csv", "id,ts,note\n2,5,b\n"))) {
      assertThat(whole.getContentId()).isEqualTo(parts.getContentId());
      assertThat(listBodies(whole))
          .isEqualTo(listBodies(parts))
          .containsExactly("id,ts,note\n2,5,b\n1,9,a\n");
    }
  }

  @Test
  void neverJoinsTwoInvalidRecordsIntoValidOne() throws Exception {
    try (PreparedInput input =
        readFiles(writeFile("a.csv", "id,ts,note\n1,5,\"a\n2,5,\"b\"\nc\"\n"))) {
      assertThat(input.listInvalidBodies())
          .map(body -> new String(body, UTF_8))
          .containsExactly("id,ts,note\n1,5,\"a\n", "id,ts,note\nc\"\n");
    }
  }

  @Test
  void warnsIfEveryEventTimeIsOnFirstDayOf1970() throws Exception {
    try (PreparedInput input = readFiles(writeFile("a.csv", "id,ts,note\n1,60000,a\n"))) {
      assertThat(input.listWarnings()).singleElement().asString().contains("timestamp_format");
    }
  }

  @Test
  void skipsEmptySpreadsheetRows() throws Exception {
    try (PreparedInput input = readFiles(writeFile("a.csv", "id,ts,note\n,,\n1,5,a\n,5,a\n"))) {
      assertThat(input.getInvalidSummary().examples())
          .extracting(RejectionSummary.Example::line)
          .containsExactly(4L);
    }
  }

  @Test
  void convertsArrowRecordsToJsonWithEveryDigit() throws Exception {
    JobPlan plan =
        JobPlanner.planJob(
            JOB_FILE.replace("note: VARCHAR", "price: 'DECIMAL(10,2)'"), new ClusterSize(1, 1));
    List<String> records = new ArrayList<>();
    try (InputStream input =
        Files.newInputStream(
            Path.of("../formats/src/test/resources/arrow/invalid-values.arrows"))) {
      new ArrowRecordReader(
              new RecordValidator(plan, false),
              0,
              (record, _, _, _) -> records.add(new String(record.bytes(), UTF_8)))
          .readStream(input);
    }
    assertThat(records)
        .containsExactly("", "", "{\"id\":7,\"ts\":\"2027-01-15T08:00:00Z\",\"price\":2.00}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"yyyy-dd-MM'T'HH:mm:ssXXX", "yyyy-dd-MM HH:mm:ssXXX"})
  void keepsArrowTimestampsUnderYearDayPattern(String pattern) {
    JobPlan plan =
        JobPlanner.planJob(
            JOB_FILE.replace("event_time: ts", "event_time: ts\n  timestamp_format: " + pattern),
            new ClusterSize(1, 1));
    RecordValidator validator = new RecordValidator(plan, false);
    var reader = new ArrowRecordReader(validator, 0, (_, _, _, _) -> {});

    for (long dayIndex = 0; dayIndex < 365; dayIndex++) {
      long timeMillis = dayIndex * 86_400_000;
      RowBatch rows = RowBatch.fromRows(plan, List.of(List.of(1L, timeMillis, "a")));
      byte[] text = reader.encodeRow(rows, 0);

      assertThat(
              validator
                  .checkText(InputFormat.NDJSON, text)
                  .versions()
                  .getFirst()
                  .getEventTimeMillis(0))
          .isEqualTo(timeMillis);
    }
  }

  @Test
  void readsFilesWhoseHeadersDifferOnlyInByteOrderMarkOrEmptyLines() throws IOException {
    Path marked = writeFile("a.csv", "\uFEFFid,ts,note\r\n1,5,a\r\n");
    Path padded = writeFile("b.csv", "\nid,ts,note\n2,6,b\n");
    try (PreparedInput input = readFiles(marked, padded);
        PreparedInput reversed = readFiles(padded, marked)) {
      assertThat(listBodies(input)).containsExactly("id,ts,note\n1,5,a\n2,6,b\n");
      assertThat(reversed.getContentId()).isEqualTo(input.getContentId());
    }
  }

  @Test
  void refusesFilesWithDifferentHeaders() {
    assertThatThrownBy(
            () -> readFiles(writeFile("a.csv", "id,ts,note\n"), writeFile("b.csv", "ts,id,note\n")))
        .hasMessageContaining("b.csv: its header differs");
  }

  @Test
  void reportsLateRecordsOfInterruptedBatchAsUnconfirmed() throws Exception {
    BatchReply reply =
        new BatchReply(1, List.of(new BatchReply.Rejection(0, "late", "closed")), false);
    try (PreparedInput input = readFiles(writeFile("a.csv", "id,ts,note\n1,5,a\n1,20000,a\n"))) {
      List<PreparedInput.Batch> batches = listBatches(input);
      LoadProgress resumed =
          LoadProgress.createInitial(List.of(), input.getFingerprint(), "file-a")
              .markInFlight(batches)
              .addReplies(batches, List.of(reply));
      assertThat(resumed.rejections().counts()).isEqualTo(Map.of("unconfirmed", 1L));
      assertThat(resumed.addReplies(batches, List.of(reply)).rejections().counts())
          .containsEntry("late", 1L);
    }
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private PreparedInput readFiles(Path... paths) {
    PreparedInput input = new PreparedInput(PLAN, PLAN, directory);
    input.readFiles(Stream.of(paths).map(path -> InputFile.fromPath(path, null)).toList());
    return input;
  }

  private static List<String> listBodies(PreparedInput input) throws IOException {
    return listBatches(input).stream().map(batch -> new String(batch.body(), UTF_8)).toList();
  }

  private static List<PreparedInput.Batch> listBatches(PreparedInput input) throws IOException {
    List<PreparedInput.Batch> batches = new ArrayList<>();
    input.forEachGroup(batches::addAll);
    return batches;
  }
}
