package dev.ridethrough.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobChange;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.plan.KafkaEnd;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.SourceMode;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.UnknownSchemaAction;
import dev.ridethrough.sqloracle.JobFileTemplate;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceSettingsTest {
  private static final String FILE =
      JobFileTemplate.formatJobFile("SELECT SUM(amount) FROM $WINDOW GROUP BY window_end");
  private static final String REGISTRY = "topic: input, schema_registry: 'http://registry'";
  private static final long BOUNDARY_MILLIS = 20_000;
  private static final long UPDATE_TIME_MILLIS = 5_000;

  private static String formatFile(String... sourceLines) {
    return FILE.replace("event_time: ts", "event_time: ts\n  " + String.join("\n  ", sourceLines));
  }

  private static JobPlan applyUpdate(String currentFile, JobPlan current, String file) {
    byte[] update = UpdatePlanner.planUpdate(currentFile, current, file, Set.of()).encodeUpdate();
    return applyUpdate(current, update);
  }

  private static JobPlan applyUpdate(JobPlan current, byte[] update) {
    return JobUpdate.decodeUpdate(update)
        .createPlan(current, new JobUpdate.Position(BOUNDARY_MILLIS, 0, 0, UPDATE_TIME_MILLIS));
  }

  private static byte[] removeParserVersions(byte[] json) {
    return new String(json, UTF_8).replace(",\"parserVersion\":3", "").getBytes(UTF_8);
  }

  @Test
  void readsSourceKeys() {
    SourcePlan source =
        JobFiles.planFile(
                formatFile(
                    "mode: backfill",
                    "optional_columns: [AMOUNT, tag]",
                    "kafka: {"
                        + REGISTRY
                        + ", end: '1970-01-01T00:01:00Z', subject: s,"
                        + " compacted: true, unknown_schema: reject}"))
            .source();

    assertThat(source.mode()).isEqualTo(SourceMode.BACKFILL);
    assertThat(source.optionalColumns()).containsExactly("tag", "amount");
    assertThat(source.kafka())
        .isEqualTo(
            new KafkaEndpoint(
                "input",
                null,
                null,
                null,
                "http://registry",
                new KafkaEnd(60_000L),
                "s",
                true,
                UnknownSchemaAction.REJECT,
                null,
                null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          mode: batch                                   | not one of live, backfill
          optional_columns: [price]                     | 'price' is not in source.columns
          optional_columns: [ts]                        | is the event_time
          optional_columns: [id]                        | is the partition_key
          kafka: {topic: t, end: earliest}              | is not latest or a time
          kafka: {topic: t, start: latest, end: latest} | is not after start
          kafka: {topic: t, start: '2027-01-01T00:00Z', end: '2026-01-01T00:00Z'} | is not after start
          kafka: {topic: t, subject: s}                 | subject: it needs schema_registry
          kafka: {topic: t, unknown_schema: reject}     | unknown_schema: it needs schema_registry
          """)
  void refusesInvalidSourceKey(String line, String expectedMessage) {
    assertThatThrownBy(() -> JobFiles.planFile(formatFile(line)))
        .isInstanceOf(JobFileException.class)
        .hasMessageStartingWith("line 7: ")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void updatesKafkaSettingsAtOnce() {
    String file = formatFile("kafka: {" + REGISTRY + "}") + "results: {kafka: {topic: first}}";
    String newFile =
        file.replace("topic: first", "topic: second")
            .replace(REGISTRY, REGISTRY + ", compacted: true, unknown_schema: reject");

    JobPlan plan = applyUpdate(file, JobFiles.planFile(file), newFile);

    assertThat(plan.source()).isEqualTo(JobFiles.planFile(newFile).source());
    assertThat(plan.resultSink()).isEqualTo(new KafkaEndpoint("second", null));
    assertThat(plan.history().epochs()).hasSize(1);
    assertThat(plan.history().updates().getLast().changes())
        .containsExactly(
            new JobChange(
                JobChange.Kind.SETTING,
                "source.kafka.compacted",
                "false",
                "true",
                UPDATE_TIME_MILLIS),
            new JobChange(
                JobChange.Kind.SETTING,
                "source.kafka.unknown_schema",
                "pause",
                "reject",
                UPDATE_TIME_MILLIS),
            new JobChange(
                JobChange.Kind.SETTING,
                "results.kafka.topic",
                "first",
                "second",
                UPDATE_TIME_MILLIS));
  }

  @Test
  void updatesMaxLogSize() {
    JobPlan plan = applyUpdate(FILE, JobFiles.planFile(FILE), formatFile("max_log_size: 1TiB"));

    assertThat(plan.source().maxLogBytes()).isEqualTo(1L << 40);
    assertThat(plan.history().updates().getLast().changes())
        .containsExactly(
            new JobChange(
                JobChange.Kind.SETTING,
                "source.max_log_size",
                "64GiB",
                "1TiB",
                UPDATE_TIME_MILLIS));
  }

  @Test
  void namesOnlyTheFixedKeyOfARefusedUpdate() {
    String file = formatFile("kafka: {topic: input}");
    String newFile = formatFile("kafka: {topic: input, compacted: true, end: latest}");

    assertThatThrownBy(() -> applyUpdate(file, JobFiles.planFile(file), newFile))
        .hasMessageContaining("cannot change source.kafka.end from its default to 'latest';");
  }

  @Test
  void appliesOptionalColumnsFromTheBoundary() {
    JobPlan plan =
        applyUpdate(FILE, JobFiles.planFile(FILE), formatFile("optional_columns: [tag]"));

    assertThat(plan.findEpoch(BOUNDARY_MILLIS - 1).optionalColumns()).isEmpty();
    assertThat(plan.findEpoch(BOUNDARY_MILLIS).optionalColumns()).containsExactly("tag");
  }

  @Test
  void raisesParserVersionInNewUpdateButNotInReplayedOne() {
    JobPlan stored =
        JsonCodec.decodeValue(
            3,
            removeParserVersions(JsonCodec.encodeValue(3, JobFiles.planFile(FILE))),
            JobPlan.class);
    byte[] update =
        UpdatePlanner.planUpdate(FILE, stored, FILE + "error_budget: 1%", Set.of()).encodeUpdate();

    assertThat(applyUpdate(stored, update).history().epochs())
        .extracting(InputEpoch::fromMillis, InputEpoch::parserVersion)
        .containsExactly(tuple(0L, 1), tuple(BOUNDARY_MILLIS, 3));
    assertThat(applyUpdate(stored, removeParserVersions(update)).history().epochs())
        .isEqualTo(stored.history().epochs());
  }

  @Test
  void defaultsToLatenessInKafkaJobUnlessItsFileStatesIt() {
    String file = formatFile("kafka: {topic: input}");
    String explicitFile = formatFile("kafka: {topic: input}", "allowed_lateness: 0s");
    JobPlan stored = JobFiles.planFile(explicitFile);
    JobPlan submitted = JobFiles.planFile(file);
    LatenessPlan updated =
        new LatenessPlan(120_000, 30_000, new LatenessPlan.History(0, 0, 120_000));

    assertThat(submitted.source().lateness()).isEqualTo(new LatenessPlan(120_000, 30_000));
    assertThat(JobFiles.planFile(FILE).source().lateness()).isNull();
    assertThat(applyUpdate(file, stored, file + "error_budget: 1%").source().lateness())
        .isEqualTo(updated);
    assertThat(UpdatePlanner.planDefaultLateness(explicitFile, stored)).isEmpty();
    assertThat(UpdatePlanner.planDefaultLateness(file, submitted)).isEmpty();
    JobPlan upgraded =
        applyUpdate(
            stored, UpdatePlanner.planDefaultLateness(file, stored).orElseThrow().encodeUpdate());
    assertThat(upgraded.source()).isEqualTo(stored.source().withLateness(updated));
    assertThat(upgraded.history().epochs()).isEqualTo(stored.history().epochs());
    assertThat(applyUpdate(file, submitted, file + "error_budget: 1%").source())
        .isEqualTo(submitted.source());
  }

  @Test
  void updatesJobWhoseStoredFileHasARemovedKey() {
    String storedFile = FILE + "backup: {ignored_inputs: [fan_in]}\n";

    assertThatThrownBy(() -> JobFiles.planFile(storedFile)).hasMessageContaining("unknown key");
    assertThat(
            applyUpdate(storedFile, JobFiles.planFile(FILE), FILE + "error_budget: 1%")
                .getVersion())
        .isOne();
  }
}
