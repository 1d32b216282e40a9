package dev.ridethrough.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.formats.MessageParser;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Parses records for a planned job as HTTP bodies, Kafka messages and files. */
class AbsentJsonColumnTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          load_kw | SUM(load_kw)     | 1   | "data":{"load_kw":7}     | only inside 'data'
          load_kw | SUM(load_kw)     | 1   | "a":[{"b":{"LOAD_KW":7}}] | only inside 'a'
          load_kw | SUM(load_kw)     | 1   | "kW":7                   | 'kW'
          load_kw | AVG(load_kw)     | 1   | "peakLoadKw":7           | 'peakLoadKw'
          load_kw | MAX(load_kw * 2) | 100 | "power":7                | 'power'
          m.kw    | SUM("m.kw")      | 1   | "kw":7                   | 'kw'
          m.kw    | SUM("m.kw")      | 1   | "m":[{"kw":7}]           | 'm'
          """)
  void rejectsRecordsWithValueUnderAnotherKey(
      String column, String aggregate, int recordCount, String fields, String expectedMessage)
      throws IOException {
    JobPlan plan = planJob(column, aggregate);
    for (RowBatch batch : parseEveryWay(plan, recordCount, fields)) {
      assertThat(batch.getRejectedCount()).isEqualTo(recordCount);
      assertThat(batch.listRejections().getFirst().message()).contains(column, expectedMessage);
    }
    try (PreparedInput input = readFile(plan, listRecords(recordCount, fields))) {
      assertThat(input.getEventTimes().getCount()).isZero();
      assertThat(input.getInvalidSummary().examples().getFirst().message())
          .contains(expectedMessage);
      assertThat(input.listWarnings()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          m.kw     | SUM("m.kw")               | 1   | "m":{"v":230,"kw":7}        | 7 | 0
          m.kw     | SUM("m.kw")               | 1   | "m.kw":7                    | 7 | 0
          a.b.c    | SUM("a.b.c")              | 1   | "A":{"b":{"c":7},"x":[{}]}  | 7 | 0
          m.kw     | SUM("m.kw")               | 1   | "m":null                    |   | 0
          meter.kw | SUM("meter.kw")           | 1   | "meter":{"volts":230}       |   | 1
          load_kw  | SUM(load_kw)              | 1   | "a":{"load_kw":1},"load_kw":7 | 7 | 0
          load_kw  | SUM(load_kw)              | 99  |                             |   | 0
          load_kw  | SUM(load_kw)              | 100 |                             |   | 1
          load_kw  | SUM(load_kw)              | 99  | "firmware":3                |   | 1
          load_kw  | SUM(load_kw)              | 100 | "firmware":3,"load_kw":null |   | 0
          load_kw  | COUNT(load_kw)            | 100 | "firmware":3                |   | 1
          load_kw  | SUM(COALESCE(load_kw, 0)) | 100 | "firmware":3                |   | 1
          """)
  void readsPathsAndOptionalKeys(
      String column,
      String aggregate,
      int recordCount,
      String fields,
      Long expectedValue,
      int expectedWarningCount) {
    for (RowBatch batch : parseEveryWay(planJob(column, aggregate), recordCount, fields)) {
      assertThat(batch.listRejections()).isEmpty();
      assertThat(batch.getColumn(2).getValue(0)).isEqualTo(expectedValue);
      assertThat(batch.listWarnings())
          .hasSize(expectedWarningCount)
          .allMatch(warning -> warning.contains(column));
    }
  }

  @Test
  void warnsOfColumnOnlyIfNullInWholeFile() throws IOException {
    JobPlan plan = planJob("load_kw", "SUM(load_kw)");
    try (PreparedInput input = readFile(plan, List.of("{\"id\":1,\"ts\":5}"))) {
      assertThat(input.listWarnings()).singleElement().asString().contains("load_kw");
    }
    List<String> records =
        List.of("{\"id\":1,\"ts\":5,\"kw\":1}\n".repeat(200), "{\"id\":1,\"ts\":5,\"load_kw\":1}");
    try (PreparedInput input = readFile(plan, records)) {
      assertThat(input.getEventTimes().getCount()).isEqualTo(201);
      assertThat(input.listWarnings()).isEmpty();
    }
  }

  @Test
  void reportsRecordsThatAreInvalidOnlyInTheirSortedBatch() throws IOException {
    List<String> records =
        IntStream.range(0, 600)
            .mapToObj(
                pane ->
                    "{\"id\":1,\"ts\":%d,\"site\":1%s}"
                        .formatted(pane * 10_000, pane < 200 || pane >= 550 ? ",\"wh\":1" : ""))
            .toList();
    try (PreparedInput input = readFile(planJob("wh", "SUM(wh)"), records)) {
      assertThat(input.checkBatches()).isEqualTo(600 - 256);
      assertThat(input.getInvalidSummary().counts()).containsEntry("invalid", 256L);
      assertThat(input.getInvalidSummary().examples().getFirst().line()).isEqualTo(257);
    }
  }

  private PreparedInput readFile(JobPlan plan, List<String> records) throws IOException {
    Path file = Files.write(directory.resolve("input.ndjson"), records);
    PreparedInput input = new PreparedInput(plan, plan, directory);
    input.readFiles(List.of(InputFile.fromPath(file, null)));
    return input;
  }

  private static List<RowBatch> parseEveryWay(JobPlan plan, int recordCount, String fields) {
    List<String> records = listRecords(recordCount, fields);
    return List.of(
        BatchParser.parseBatch(
            "application/x-ndjson", String.join("\n", records).getBytes(UTF_8), plan),
        BatchParser.parseBatch("application/json", records.toString().getBytes(UTF_8), plan),
        parseMessages(records, plan));
  }

  private static RowBatch parseMessages(List<String> records, JobPlan plan) {
    MessageParser parser = new MessageParser(InputSchema.fromPlan(plan), 0, null);
    records.stream()
        .map(record -> record.getBytes(UTF_8))
        .forEach(bytes -> parser.parseMessage(bytes, 0, bytes.length));
    return parser.buildBatch();
  }

  private static List<String> listRecords(int recordCount, String fields) {
    return Collections.nCopies(
        recordCount, "{\"id\":1,\"ts\":5" + (fields == null ? "" : "," + fields) + "}");
  }

  private static JobPlan planJob(String column, String aggregate) {
    return JobPlanner.planJob(
        """
        name: job
        source:
          name: events
          columns: {id: BIGINT, ts: TIMESTAMP, %s: BIGINT}
          partition_key: id
          event_time: ts
          timestamp_format: epoch_millis
        queries:
          totals:
            sql: >
              SELECT window_start, window_end, %s AS total
              FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
              GROUP BY window_start, window_end
        """
            .formatted(column, aggregate),
        new ClusterSize(1, 1));
  }
}
