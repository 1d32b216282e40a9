package dev.ridethrough.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.EncodedBlock;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.JobChange;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.sqloracle.JobFileTemplate;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpdatePlannerTest {
  private static final String SUMS =
      "SELECT window_start, window_end, tag, SUM(amount) AS total FROM $WINDOW GROUP BY"
          + " window_start, window_end, tag";
  private static final String FILTERED =
      "SELECT window_start, window_end, SUM(10 / amount) AS total FROM $WINDOW WHERE amount <> 0"
          + " GROUP BY window_start, window_end";

  private String text = JobFileTemplate.formatJobFile(SUMS, FILTERED);
  private JobPlan plan = JobFiles.planFile(text);

  @Test
  void keepsIndexesAndSharesOnlyAggregationsThatHaveEveryMeasure() {
    JobPlan submitted = plan;

    applyUpdate(
        JobFileTemplate.formatJobFile(SUMS, FILTERED, SUMS, SUMS.replace("SUM", "MAX")), 20_000);

    assertThat(plan.queries()).startsWith(submitted.queries().toArray(QueryPlan[]::new));
    assertThat(plan.aggregations())
        .startsWith(submitted.aggregations().toArray(AggregationPlan[]::new));
    assertThat(
            plan.queries().stream()
                .map(query -> query.listReductions().getFirst().aggregationIndex()))
        .containsExactly(0, 1, 0, 2);
  }

  @ParameterizedTest
  @CsvSource({"time_zone, UTC, Europe/Berlin", "timestamp_format, epoch_millis, epoch_seconds"})
  void addsATimeSettingButNeverChangesOne(String key, String value, String otherValue) {
    String setting = "event_time: ts\n  %s: %s".formatted(key, value);

    assertThat(applyUpdate(text.replace("event_time: ts", setting), 20_000))
        .extracting(JobChange::subject)
        .containsExactly("source." + key);
    assertThatThrownBy(() -> applyUpdate(text.replace(value, otherValue), 30_000))
        .hasMessageContaining("cannot change source." + key);
  }

  @Test
  void replacesStoredQueryThatThisReleaseRefuses() {
    String counts = SUMS.replace("SUM(amount)", "COUNT(*)");
    plan = JobFiles.planFile(JobFileTemplate.formatJobFile(counts));
    text = JobFileTemplate.formatJobFile(counts.replace("(*)", "(events.*)"));

    assertThat(applyUpdate(JobFileTemplate.formatJobFile(counts), 20_000))
        .extracting(JobChange::kind)
        .containsExactly(JobChange.Kind.QUERY_CHANGED);
  }

  @Test
  void replacesPlanThatAnEarlierReleaseDerivedFromTheSameText() {
    plan = JobFiles.planFile(JobFileTemplate.formatJobFile(SUMS + " HAVING tag > ''"));
    text = JobFileTemplate.formatJobFile(SUMS + " HAVING total > 2");

    assertThat(applyUpdate(text, 20_000))
        .extracting(JobChange::kind)
        .containsExactly(JobChange.Kind.QUERY_CHANGED);
    assertThat(UpdatePlanner.planUpdate(text, plan, text, Set.of()).changes()).isEmpty();
  }

  @Test
  void reportsNoChangeForEqualSettingsInOtherWords() {
    String reworded =
        text.replace("id: BIGINT, ts: TIMESTAMP", "ts: TIMESTAMP, id: BIGINT")
            .replace("event_time: ts", "event_time: ts\n  watermark_delay: 0.5s\n  partitions: 48")
            .replace("SELECT", "select /* comment */");

    assertThat(applyUpdate(reworded, 0)).isEmpty();
    assertThat(plan.history().epochs()).hasSize(1);
  }

  @Test
  void leavesNoWindowBetweenRemovedQueryAndItsSuccessor() {
    String hopping =
        "TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '20' SECOND, INTERVAL '60' SECOND))";
    applyUpdate(JobFileTemplate.formatJobFile(SUMS, FILTERED, SUMS.replace("$WINDOW", hopping)), 0);

    List<JobChange> changes = applyUpdate(text.replace("q2:", "renamed:"), 130_000);

    assertThat(changes)
        .containsExactly(
            new JobChange(JobChange.Kind.QUERY_ADDED, "renamed", null, null, 140_000),
            new JobChange(JobChange.Kind.QUERY_REMOVED, "q2", null, null, 180_000));
    assertThat(plan.getInactiveEnds(3)).isEqualTo(plan.getActiveEnds(2));
  }

  @Test
  void usesSmallerPanesOnlyWhileAQueryNeedsThem() {
    String original = text;
    String shorter = "TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '4' SECOND))";
    applyUpdate(
        JobFileTemplate.formatJobFile(SUMS, FILTERED, SUMS.replace("$WINDOW", shorter)), 30_000);
    applyUpdate(original, 42_000);

    assertThat(
            LongStream.of(29_000, 31_000, 43_000, 47_000, 57_000)
                .map(plan.createPaneLayout()::getPaneEnd))
        .containsExactly(30_000L, 32_000L, 44_000L, 50_000L, 60_000L);
    assertThat(LongStream.of(29_000, 33_000, 37_000, 49_000).map(plan::getLastWindowEnd))
        .containsExactly(20_000L, 30_000L, 36_000L, 44_000L);
  }

  @Test
  void keepsTheBudgetOfClosedWindows() {
    applyUpdate(text + "error_budget: 1%\n", 20_000);
    applyUpdate(text.replace("1%", "2%"), 40_000);

    assertThat(
            LongStream.of(20_000, 40_000, 50_000)
                .mapToObj(end -> plan.getErrorBudget(0, end).relative().doubleValue()))
        .containsExactly(0.0, 0.01, 0.02);
  }

  @Test
  void computesOldExpressionsAndReadsAddedColumnOnlyFromTheBoundary() {
    applyUpdate(
        JobFileTemplate.formatJobFile(
                SUMS, FILTERED, SUMS.replace("amount", "tax * 9000000000000000000"))
            .replace("tag: VARCHAR", "tax: INT, tag: VARCHAR")
            .replace("event_time: ts", "event_time: ts\n  optional_columns: [tax]"),
        20_000);
    RowBatch rows =
        RowBatch.fromRows(
            plan,
            LongStream.of(19_999, 20_000)
                .mapToObj(time -> List.of(1L, time, "a", 5L, 0L, 0L, 2L))
                .toList());

    new DerivedColumnEvaluator(plan).addDerivedColumns(rows);
    List<EncodedBlock> blocks = new BlockEncoder(plan).encodeBlocks(rows, 1, Long.MAX_VALUE);

    assertThat(rows.listRejections()).extracting(Rejection::index).containsExactly(1);
    assertThat(blocks).hasSize(1);
    // A worker that lacks the update reads the earlier panes.
    JobPlan submitted = JobFiles.planQueries(SUMS, FILTERED);
    Block block = (Block) new InputRecordCodec(submitted).decodeRecord(blocks.getFirst().bytes());
    assertThat(block.getValue(submitted.listLogColumns().size() - 1, 0)).isEqualTo(2L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          name: test        | name: other                        | name from 'test' to 'other'
          ~tag: VARCHAR, ~  | ~~                                 | tag cannot be removed or renamed
          amount: BIGINT    | amount: INT                        | cannot change from BIGINT
          partition_key: id | partition_key: tag                 | source.partition_key from 'id' to 'tag'
          event_time: ts    | event_time: ts$  partitions: 7     | multiple of the running job's 48, such as 48
          queries:          | backup: {mode: none}$queries:      | backup.mode
          queries:          | time_to_live: 1h$queries:          | time_to_live
          AS total          | AS sum_total                       | of its result columns; give it a new name
          """)
  void refusesChangeWithItsReason(String oldPart, String newPart, String reason) {
    String yaml = text.replace(oldPart, newPart.replace('$', '\n'));

    assertThatThrownBy(() -> applyUpdate(yaml, 0))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void continuesChangedQueryUnderItsNameAndDiscardsEveryDefinition() {
    applyUpdate(text.replace("SUM(amount)", "SUM(2 * amount)"), 20_000);
    applyUpdate(text.replace("SUM(2 * amount)", "SUM(3 * amount)"), 40_000);

    assertThat(plan.listDefinitionIndexes(0)).containsExactly(0, 2, 3);
    assertThat(plan.getActiveEnds(0)).isEqualTo(TimeRanges.of(1, 20_001));
    assertThat(plan.getActiveEnds(2)).isEqualTo(TimeRanges.of(20_001, 40_001));
    assertThat(plan.listRemovedQueryIndexes()).isEmpty();
    assertThat(plan.history().updates().getLast().changes())
        .containsExactly(new JobChange(JobChange.Kind.QUERY_CHANGED, "q0", null, null, 40_000));
    assertThat(
            UpdatePlanner.planUpdate(
                    text, plan, text.replace("AS total", "AS other"), Set.of("q0", "q1"))
                .discardedQueryIndexes())
        .containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void changesSourceSettingsAndSink() {
    applyUpdate(
        text.replace(
                "event_time: ts",
                "event_time: ts\n  producer_timeout: 7s\n  rounded_columns: [value]")
            + "results: {kafka: {topic: t}}\n",
        20_000);

    assertThat(plan.history().updates().getLast().changes())
        .extracting(JobChange::subject)
        .containsExactly(
            "source.rounded_columns", "source.producer_timeout", "results.kafka.topic");
    assertThat(plan.history().epochs())
        .extracting(epoch -> epoch.listRoundedColumns(plan))
        .containsExactly(List.of(), List.of("value"));
    assertThat(plan.source().producerTimeoutMillis()).isEqualTo(7_000);
  }

  @Test
  void refusesToDiscardAQueryThatTheFileKeeps() {
    assertThatThrownBy(() -> UpdatePlanner.planUpdate(text, plan, text, Set.of("q0")))
        .hasMessageContaining("cannot discard 'q0'");
  }

  @Test
  void reusesTheNameOfARemovedQueryWithASinkOnlyIfItIsDiscarded() {
    String original = text + "\nresults: {kafka: {topic: output}}\n";
    text = original;
    plan = JobFiles.planFile(text);
    applyUpdate(original.replace("q1:", "renamed:"), 20_000);

    assertThatThrownBy(() -> applyUpdate(original, 40_000)).hasMessageContaining("--discard q1");
    assertThat(UpdatePlanner.planUpdate(text, plan, original, Set.of("q1")).changes())
        .extracting(JobChange::kind)
        .contains(JobChange.Kind.QUERY_DISCARDED, JobChange.Kind.QUERY_ADDED);
  }

  @Test
  void endsTheWindowsOfAnEventTimeWithThoseThatAQueryPublishes() {
    String original = text;
    String week =
        SUMS.replace("$WINDOW", "TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '7' DAY))");
    long weekMillis = 7 * 86_400_000L;
    long shortEndMillis = plan.findLastActiveEnd(weekMillis);
    applyUpdate(JobFileTemplate.formatJobFile(SUMS, FILTERED, week), 20_000);
    assertThat(plan.findLastActiveEnd(30_000)).isLessThan(weekMillis);
    assertThat(plan.findLastActiveEnd(weekMillis)).isEqualTo(2 * weekMillis);

    applyUpdate(original, weekMillis + 20_000);
    assertThat(plan.findLastActiveEnd(weekMillis + 30_000)).isEqualTo(2 * weekMillis);
    assertThat(plan.findLastActiveEnd(2 * weekMillis)).isEqualTo(shortEndMillis + weekMillis);

    plan =
        UpdatePlanner.planUpdate(text, plan, text, Set.of("q2"))
            .createPlan(
                plan, new JobUpdate.Position(weekMillis + 40_000, weekMillis + 40_000, 0, 0));
    assertThat(plan.findLastActiveEnd(weekMillis)).isEqualTo(shortEndMillis);
  }

  private List<JobChange> applyUpdate(String yaml, long boundaryMillis) {
    JobUpdate update =
        JobUpdate.decodeUpdate(UpdatePlanner.planUpdate(text, plan, yaml, Set.of()).encodeUpdate());
    plan = update.createPlan(plan, new JobUpdate.Position(boundaryMillis, boundaryMillis, 0, 0));
    text = yaml;
    return plan.history().updates().getLast().changes();
  }
}
