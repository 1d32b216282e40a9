package dev.ridethrough.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.formats.MessageParser;
import dev.ridethrough.formats.SchemaUnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    String yaml = formatJobFile(column, aggregate, "");
    JobPlan earlierPlan = TestPlans.planVersion1Job(yaml);
    for (JobPlan plan :
        List.of(TestPlans.planJob(yaml), TestPlans.updateJob(earlierPlan, yaml, yaml, 10_000))) {
      assertRejected(plan, recordCount, fields, column, expectedMessage);
    }
  }

  private void assertRejected(
      JobPlan plan, int recordCount, String fields, String column, String expectedMessage)
      throws IOException {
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
          load_kw  | SUM(load_kw)              | 1   | "a":{"load_kw":1},"load_kw":7 | 7 | 0
          load_kw  | SUM(load_kw)              | 99  |                             |   | 0
          load_kw  | SUM(load_kw)              | 100 |                             |   | 1
          load_kw  | SUM(load_kw)              | 100 | "firmware":3,"load_kw":null |   | 0
          """)
  void readsPathsAndAbsentKeysInAJobOfAnEarlierRelease(
      String column,
      String aggregate,
      int recordCount,
      String fields,
      Long expectedValue,
      int expectedWarningCount) {
    for (RowBatch batch : parseEveryWay(planVersion1Job(column, aggregate), recordCount, fields)) {
      assertThat(batch.listRejections()).isEmpty();
      assertThat(batch.getColumn(2).getValue(0)).isEqualTo(expectedValue);
      assertThat(batch.listWarnings())
          .hasSize(expectedWarningCount)
          .allMatch(warning -> warning.contains(column));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SUM(load_kw)", "COUNT(DISTINCT load_kw)", "SUM(COALESCE(load_kw, 0))"})
  void rejectsAnyUndeclaredKeyBesideAReadColumnUnlessItIsOptional(String aggregate)
      throws IOException {
    JobPlan plan = TestPlans.planJob(formatJobFile("load_kw", aggregate, ""));
    assertRejected(plan, 1, "\"road_kw\":7", "load_kw", "source.optional_columns");

    plan = TestPlans.planJob(formatJobFile("load_kw", aggregate, "optional_columns: [load_kw]"));
    for (RowBatch batch : parseEveryWay(plan, 100, "\"road_kw\":7")) {
      assertThat(batch.listRejections()).isEmpty();
      assertThat(batch.listWarnings()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          load_kw | SUM(load_kw)  |
          load_kw | SUM(load_kw)  | "firmware":null
          load_kw | SUM(load_kw)  | "firmware":3,"load_kw":null
          load_kw | COUNT(*)      | "load":3
          m.kw    | SUM("m.kw")   | "firmware":3,"m":null
          m.1.kw  | SUM("m.1.kw") | "m":[{"kw":1,"volts":230}]
          """)
  void readsNullWhereNoOtherKeyCanChangeAResult(String column, String aggregate, String fields) {
    for (RowBatch batch :
        parseEveryWay(TestPlans.planJob(formatJobFile(column, aggregate, "")), 100, fields)) {
      assertThat(batch.listRejections()).isEmpty();
      assertThat(batch.getColumn(2).getValue(0)).isNull();
    }
  }

  @Test
  void judgesARecordTheSameInEveryBatch() {
    JobPlan plan =
        TestPlans.planJob(
            formatJobFile("load_kw", "SUM(load_kw)", "")
                .replace("timestamp_format: epoch_millis", ""));
    List<String> fields =
        List.of("", ",\"load_kw\":1", ",\"kw\":1", ",\"power\":1", ",\"a\":{\"load_kw\":1}");
    long[] times = {5, 46_393, 20_270_106, 1_800_000_000_000L};
    Random random = new Random(1);
    for (int round = 0; round < 50; round++) {
      List<String> records =
          Stream.generate(
                  () ->
                      "{\"id\":1,\"ts\":%d%s}"
                          .formatted(
                              times[random.nextInt(times.length)],
                              fields.get(random.nextInt(fields.size()))))
              .limit(random.nextInt(2, 120))
              .toList();
      RowBatch batch = parseMessages(records, plan);
      for (int row = 0; row < records.size(); row++) {
        assertThat(batch.isRejected(row))
            .as(records.get(row))
            .isEqualTo(parseMessages(List.of(records.get(row)), plan).isRejected(0));
      }
    }
  }

  @Test
  void changesTheRulesOnlyFromTheBoundaryOfAnUpdate() {
    String yaml = formatJobFile("wh", "SUM(wh)", "");
    JobPlan plan =
        TestPlans.updateJob(
            TestPlans.planJob(yaml),
            yaml,
            formatJobFile("wh", "SUM(wh)", "optional_columns: [wh]"),
            10_000);

    RowBatch batch =
        parseMessages(
            List.of("{\"id\":1,\"ts\":9999,\"x\":1}", "{\"id\":1,\"ts\":10000,\"x\":1}"), plan);

    assertThat(batch.listRejections()).map(Rejection::index).containsExactly(0);
    assertThat(batch.getMaxPlanRejectedTimeMillis()).isEqualTo(9_999);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id":1,"ts":5,"energy":1} | optional_columns: [wh]
          {"id":1,"ts":46000,"wh":1} | timestamp_format: epoch_millis
          """)
  void rejectsOrPausesAmbiguousInputOfAnEarlierReleaseUntilAnUpdateStatesTheSetting(
      String record, String setting) {
    String yaml = formatJobFile("wh", "SUM(wh)", "").replace("timestamp_format: epoch_millis", "");
    JobPlan plan = TestPlans.planVersion1Job(yaml);
    String key = "source." + setting.substring(0, setting.indexOf(':'));

    assertThat(
            BatchParser.parseBatch("application/x-ndjson", record.getBytes(UTF_8), plan)
                .listRejections())
        .singleElement()
        .matches(rejection -> rejection.message().contains(key));
    assertThatThrownBy(() -> parseMessages(List.of(record), plan))
        .isInstanceOf(SchemaUnavailableException.class)
        .hasMessageContaining(key);
    assertThat(parseMessages(List.of("{"), plan).getRejectedCount()).isOne();

    String updatedYaml = yaml.replace("event_time: ts", "event_time: ts\n  " + setting);
    JobPlan updated = TestPlans.updateJob(plan, yaml, updatedYaml, 60_000);
    assertThat(parseMessages(List.of(record), updated).listRejections()).isEmpty();
    JobPlan confirmed = TestPlans.updateJob(plan, yaml, yaml, 60_000);
    assertThat(parseMessages(List.of(record), confirmed).getRejectedCount()).isOne();
  }

  @Test
  void requiresAnAddedColumnOnceAnUpdateNoLongerListsItAsOptional() {
    String yaml = formatJobFile("wh", "SUM(wh)", "");
    String requiredYaml =
        formatJobFile("wh: BIGINT, volts", "SUM(volts)", "").replace("totals", "sums");
    String optionalYaml =
        requiredYaml.replace("event_time: ts", "event_time: ts\n  optional_columns: [volts]");
    JobPlan submitted = TestPlans.planJob(yaml);
    assertThatThrownBy(() -> TestPlans.updateJob(submitted, yaml, requiredYaml, 10_000))
        .hasMessageContaining("[volts] in source.optional_columns");

    JobPlan plan =
        TestPlans.updateJob(
            TestPlans.updateJob(submitted, yaml, optionalYaml, 10_000),
            optionalYaml,
            requiredYaml,
            20_000);

    List<String> records =
        List.of(
            "{\"id\":1,\"ts\":19999,\"wh\":1,\"v\":1}", "{\"id\":1,\"ts\":20000,\"wh\":1,\"v\":1}");
    byte[] csv = "id,ts,wh,v\n1,19999,1,1\n1,20000,1,1\n".getBytes(UTF_8);
    for (RowBatch batch :
        List.of(parseMessages(records, plan), BatchParser.parseBatch("text/csv", csv, plan))) {
      assertThat(batch.listRejections()).map(Rejection::index).containsExactly(1);
    }
  }

  @Test
  void requiresADeclaredColumnThatAnAddedQueryReads() {
    String yaml = formatJobFile("load_kw", "COUNT(*)", "");
    JobPlan plan =
        TestPlans.updateJob(
            TestPlans.planJob(yaml),
            yaml,
            formatJobFile("load_kw", "SUM(load_kw)", "").replace("totals", "sums"),
            10_000);

    RowBatch batch =
        parseMessages(
            List.of("{\"id\":1,\"ts\":9999,\"x\":1}", "{\"id\":1,\"ts\":10000,\"x\":1}"), plan);

    assertThat(batch.listRejections()).map(Rejection::index).containsExactly(1);
  }

  @Test
  void warnsOfColumnOnlyIfNullInWholeFile() throws IOException {
    JobPlan plan = planVersion1Job("load_kw", "SUM(load_kw)");
    try (PreparedInput input = readFile(plan, List.of("{\"id\":1,\"ts\":5}"))) {
      assertThat(input.listWarnings()).singleElement().asString().contains("load_kw");
    }
    List<String> records =
        List.of("{\"id\":1,\"ts\":5}\n".repeat(200), "{\"id\":1,\"ts\":5,\"load_kw\":1}");
    try (PreparedInput input = readFile(plan, records)) {
      assertThat(input.getEventTimes().getCount()).isEqualTo(201);
      assertThat(input.listWarnings()).isEmpty();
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

  private static JobPlan planVersion1Job(String column, String aggregate) {
    return TestPlans.planVersion1Job(formatJobFile(column, aggregate, ""));
  }

  private static String formatJobFile(String column, String aggregate, String sourceKey) {
    return """
    name: job
    source:
      name: events
      columns: {id: BIGINT, ts: TIMESTAMP, %s: BIGINT}
      partition_key: id
      event_time: ts
      timestamp_format: epoch_millis
      %s
    queries:
      totals:
        sql: >
          SELECT window_start, window_end, %s AS total
          FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
          GROUP BY window_start, window_end
    """
        .formatted(column, sourceKey, aggregate);
  }
}
