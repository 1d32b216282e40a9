package dev.ridethrough.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.client.ClientException;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.sql.UpdatePlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RepeatedLoadTest extends LoadFixture {

  @Test
  void repeatsBatchesWhateverOrderAndNamesOfFiles() throws IOException {
    allowsOverlap = true;
    loadFiles(writeCsv("a", "1,5,\n3,9,"), writeCsv("b", "2,5,"), writeCsv("c", "1,5,\n4,9,"));
    stateName = "other-state";
    loadFiles(writeCsv("a", "1,5,\n4,9,"), writeCsv("c", "2,5,"), writeCsv("b", "1,5,\n3,9,"));

    assertThat(listStoredRecords()).hasSize(5);
  }

  @Test
  void repeatsTextBatchesAfterAddedColumnMakesRecordsInvalid() throws IOException {
    Path file = writeCsv("a", "1,5,2\n2,5,n/a\n3,20000,n/a");
    loadFiles(file);
    addPriceColumn(10_000);
    stateName = "other-state";
    loadFiles(file);

    assertThat(listStoredRecords()).hasSize(3);
  }

  @Test
  void repeatsArrowBatchesAfterAddedColumn() throws IOException {
    loadFiles(ARROW_FILE);
    addPriceColumn(1_900_000_000_000L);
    stateName = "other-state";
    loadFiles(ARROW_FILE);

    assertThat(batches).hasSize(1);
  }

  @Test
  void recognizesArrowFileWhoseLaterRecordsGainColumn() throws IOException {
    loadFiles(ARROW_FILE);
    plan = updatePlan("price: 'DECIMAL(18,4)'", 10_000);
    loadFiles(ARROW_FILE);

    assertThat(batches).hasSize(1);
  }

  @Test
  void recognizesArrowFileWhoseLaterRecordsGainColumnWithoutProgress() throws IOException {
    Path file = ARROW_FILE.resolveSibling("many-panes.arrows");
    answeredBatchLimit = 0;
    assertThatThrownBy(() -> loadFiles(file)).isInstanceOf(ClientException.class);
    answeredBatchLimit = Integer.MAX_VALUE;
    // The boundary follows the stored batch, which has 256 of the file's 258 panes.
    addPriceColumn(2_560_000);
    stateName = "other-state";

    loadFiles(file);

    assertThat(batches.stream().map(StoredBatch::producerId).distinct()).hasSize(1);
    assertThat(batches.stream().flatMap(batch -> batch.body().lines()))
        .hasSize(258)
        .filteredOn(line -> line.contains("price"))
        .hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"1, late", "11, unconfirmed"})
  void reportsLateRetryAsUnconfirmedOnceItsFirstAnswerMayHaveExpired(
      int pauseMinutes, String expectedReason) throws IOException {
    retryTimeout = Duration.ofMinutes(1);
    scriptedReplies.add(new Reply(503, "{}", Duration.ofMinutes(pauseMinutes)));
    scriptedReplies.add(
        new Reply(
            422,
            "{\"accepted\":0,\"rejected\":[{\"index\":0,\"reason\":\"late\",\"message\":\"\"}]}",
            Duration.ZERO));

    assertThat(loadFiles(writeCsv("a", "1,5,")).rejections().counts())
        .containsOnlyKeys(expectedReason);
  }

  @Test
  void reportsLateRecordAsUnconfirmedIfJobHasItsBatchFromAnotherStateDirectory()
      throws IOException {
    Path file = writeCsv("a", "1,5,");
    loadFiles(file);
    stateName = "other-state";
    scriptedReplies.add(
        new Reply(
            422,
            "{\"accepted\":0,\"rejected\":[{\"index\":0,\"reason\":\"late\",\"message\":\"\"}]}",
            Duration.ZERO));

    assertThat(loadFiles(file).rejections().counts()).containsOnlyKeys("unconfirmed");
  }

  /** The two batches lie in one pane of the submitted plan, and in several of the updated one. */
  @Test
  void resumesGroupInFlightAfterAddedQueryHasShortenedPanes() throws IOException {
    StringBuilder records = new StringBuilder();
    for (int id = 0; id < 150; id++) {
      records.append("%d,%d,%s\n".formatted(id, id * 60, "1".repeat(40_000)));
    }
    Path file = writeCsv("a", records.toString());
    answeredBatchLimit = 0;
    assertThatThrownBy(() -> loadFiles(file)).isInstanceOf(ClientException.class);
    answeredBatchLimit = Integer.MAX_VALUE;
    String addedQuery =
        """
          per_second:
            sql: >
              SELECT window_start, window_end, COUNT(*) AS row_count
              FROM TABLE(TUMBLE(TABLE %s, DESCRIPTOR(ts), INTERVAL '1' SECOND))
              GROUP BY window_start, window_end
        """
            .formatted(PLAN.source().name());
    plan =
        UpdatePlanner.planUpdate(JOB_FILE, PLAN, JOB_FILE + addedQuery, Set.of())
            .createPlan(PLAN, new JobUpdate.Position(0, 0, 0, 0));

    assertThat(loadFiles(file).progress().acceptedCount()).isEqualTo(150);
    assertThat(batches).extracting(StoredBatch::sequence).containsExactly("0", "1");
    try (PreparedInput input = new PreparedInput(PLAN, plan, directory)) {
      input.readFiles(List.of(InputFile.fromPath(file, null)));
      input.forEachGroup(group -> assertThat(input.isWithinOnePane(group)).isFalse());
    }
  }

  @Test
  void acceptsBadValueOfAddedColumnBeforeItsBoundary() throws IOException {
    addPriceColumn(10_000);

    FileLoader.Report report = loadFiles(writeCsv("a", "1,5,2\n2,5,n/a"));

    assertThat(report.rejections().counts()).isEmpty();
    assertThat(report.progress().acceptedCount()).isEqualTo(2);
  }

  /** The first batch ends between two records of equal time, so the order of the files matters. */
  @Test
  void resumesLoadOfFormatVersion1InOrderOfCommandLine() throws IOException {
    String first =
        IntStream.range(0, 256)
            .mapToObj(pane -> "2,%d,".formatted(pane * 10_000))
            .collect(Collectors.joining("\n"));
    String second = "1,2550000,";
    answeredBatchLimit = 1;
    assertThatThrownBy(() -> loadFiles(writeCsv("joined", first + "\n" + second)))
        .isInstanceOf(ClientException.class);
    answeredBatchLimit = Integer.MAX_VALUE;
    Files.writeString(
        directory.resolve(stateName, batches.iterator().next().producerId() + ".json"),
        """
        {"format_version": 1, "paths": [], "next_sequence": 1, "in_flight": true,
         "accepted_count": 256, "accepted_range": {"start_millis": 0, "end_millis": 2550001},
         "rejections": {"counts": {}, "examples": []}}
        """);

    FileLoader.Report report = loadFiles(writeCsv("a", first), writeCsv("b", second));

    assertThat(report.resumedCount()).isEqualTo(256);
    assertThat(listStoredRecords()).hasSize(257).doesNotHaveDuplicates();
  }

  @Test
  void reportsRejectionOfResumedLoad() throws IOException {
    Path file = writeCsv("a", "1,5,");
    scriptedReplies.add(new Reply(503, "{}", Duration.ZERO));
    assertThatThrownBy(() -> loadFiles(file)).isInstanceOf(ClientException.class);
    scriptedReplies.add(
        new Reply(
            422,
            "{\"accepted\":0,\"rejected\":[{\"index\":0,\"reason\":\"future\",\"message\":\"\"}]}",
            Duration.ZERO));

    assertThat(loadFiles(file).rejections().counts()).containsOnlyKeys("future");
  }

  @Test
  void resumesArrowBatchInFlightWhoseRecordsGainColumn() {
    scriptedReplies.add(new Reply(503, "{}", Duration.ZERO));
    assertThatThrownBy(() -> loadFiles(ARROW_FILE)).isInstanceOf(ClientException.class);
    plan = updatePlan("price: 'DECIMAL(18,4)'", 10_000);

    assertThatCode(() -> loadFiles(ARROW_FILE)).doesNotThrowAnyException();
  }

  @Test
  void resumesArrowLoadThatAnAddedColumnHasInterrupted() throws IOException {
    scriptedReplies.add(new Reply(412, "{}", Duration.ZERO));
    assertThatThrownBy(() -> loadFiles(ARROW_FILE)).hasMessageContaining("run the same command");
    assertThat(contentType).endsWith("source-columns=2");
    plan = updatePlan("price: 'DECIMAL(18,4)'", 10_000);

    loadFiles(ARROW_FILE);

    assertThat(contentType).endsWith("source-columns=3");
    assertThat(batches).singleElement().extracting(StoredBatch::body).asString().contains("price");
  }

  @Test
  void refusesRepeatOfStoredBatchThatReachesBeyondBoundaryOfAddedColumn() throws IOException {
    Path file = ARROW_FILE.resolveSibling("many-panes.arrows");
    loadFiles(file);
    // A ledger chooses this boundary if it has rejected the last record.
    addPriceColumn(2_570_000);
    stateName = "other-state";

    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> loadFiles(file)).hasMessageContaining("counted twice");
    }
    assertThat(batches).hasSize(2);
  }

  @Test
  void loadsInputAgainOnlyAfterRestoreHasDiscardedIt() throws IOException {
    Path file = writeCsv("a", "1,5,");
    loadFiles(file);
    assertThat(loadFiles(file).resumedCount()).isEqualTo(1);
    batches.clear();
    summaries.clear();

    FileLoader.Report report = loadFiles(file);

    assertThat(listStoredRecords()).containsExactly("1,5,");
    assertThat(report.resumedCount()).isZero();
    assertThat(report.progress().acceptedCount()).isEqualTo(1);
  }

  @Test
  void declaresAWatermarkOnlyInBackfillMode() throws IOException {
    loadFiles(writeCsv("a", "1,5,"));
    assertThat(watermark).isNull();
    plan = TestPlans.planJob(JOB_FILE.replace("source:", "source:\n  mode: backfill"));

    loadFiles(writeCsv("b", "2,60500,\n2,5,\n2,61000,"));

    assertThat(watermark).isEqualTo("1970-01-01T00:01:00Z");
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 100, 800})
  void declaresNoWatermarkAtWrongTimeOfManyRecords(int wrongCount) throws IOException {
    plan = TestPlans.planJob(JOB_FILE.replace("source:", "source:\n  mode: backfill"));

    loadFiles(
        writeCsv("a", "1,2025-07-01T00:00:00Z,\n".repeat(wrongCount) + formatRecords(0, 100)));

    assertThat(watermark).startsWith("1970-01-0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2025-07-01T00:00:00Z", "2204-07-01T00:00:00Z"})
  void declaresNoWatermarkAtWrongTimes(String wrongTime) throws IOException {
    plan = TestPlans.planJob(JOB_FILE.replace("source:", "source:\n  mode: backfill"));
    String wrongRecords =
        "1,%s,\n".formatted(wrongTime).repeat(wrongTime.startsWith("2204") ? 500 : 10);

    loadFiles(writeCsv("a", wrongRecords + formatRecords(0, 100)));

    assertThat(watermark)
        .satisfiesAnyOf(
            text -> assertThat(text).isNull(), text -> assertThat(text).startsWith("1970-01-0"));
  }

  @Test
  void refusesStoredArrowBatchInFlightWithRecordsOnBothSidesOfBoundary() {
    Path file = addColumnWithinBatchInFlight();

    assertThatThrownBy(() -> loadFiles(file)).hasMessageContaining("counted twice");
    assertThat(batches).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "the added column changes the body of a stored batch, so the load is refused",
      withExceptions = AssertionError.class)
  void resumesStoredArrowBatchInFlightWithRecordsOnBothSidesOfBoundary() {
    Path file = addColumnWithinBatchInFlight();

    assertThatCode(() -> loadFiles(file)).doesNotThrowAnyException();
  }

  private Path addColumnWithinBatchInFlight() {
    Path file = ARROW_FILE.resolveSibling("many-panes.arrows");
    scriptedReplies.add(new Reply(503, "{}", Duration.ZERO));
    assertThatThrownBy(() -> loadFiles(file)).isInstanceOf(ClientException.class);
    // A ledger chooses this boundary if it has rejected the later records as future.
    addPriceColumn(10_000);
    return file;
  }

  private void addPriceColumn(long boundaryMillis) {
    plan = updatePlan("price: 'DECIMAL(10,2)'", boundaryMillis);
  }

  private static JobPlan updatePlan(String column, long boundaryMillis) {
    String text =
        JOB_FILE
            .replace("ts: TIMESTAMP", "ts: TIMESTAMP, " + column)
            .replace(
                "event_time: ts",
                "event_time: ts\n  optional_columns: [%s]".formatted(column.split(":", 2)[0]));
    return UpdatePlanner.planUpdate(JOB_FILE, PLAN, text, Set.of())
        .createPlan(PLAN, new JobUpdate.Position(boundaryMillis, 0, 0, 0));
  }
}
