package dev.ridethrough.sql;

import static dev.ridethrough.sql.JobFiles.planFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.JobLifetime;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.plan.RecoveryPlan;
import dev.ridethrough.core.plan.RecoveryPlan.BackupMode;
import dev.ridethrough.core.plan.TextFormat;
import dev.ridethrough.sqloracle.JobFileTemplate;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobFileTest {
  private static final String MINIMAL_FILE =
      JobFileTemplate.formatJobFile("SELECT COUNT(*) FROM $WINDOW GROUP BY window_end");

  private static String addSourceSettings(String settings) {
    return MINIMAL_FILE.replace("queries:", settings.indent(2) + "queries:");
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 2", "1, 3, 3", "1, 6, 6", "1, 20, 6", "3, 3, 6", "1, 50, 10"})
  void derivesLogPartitionCountFromClusterSize(int brokerCount, int workerCount, int expected) {
    JobPlan plan = JobPlanner.planJob(MINIMAL_FILE, new ClusterSize(brokerCount, workerCount));

    assertThat(plan.layout().logPartitionCount()).isEqualTo(expected);
  }

  @Test
  void readsInputConversions() {
    String settings =
        """
        csv_decimal_separator: ","
        csv_event_time_fields: ["", time]
        rounded_columns: [VALUE]
        """;

    assertThat(planFile(addSourceSettings(settings)).source().textFormat())
        .isEqualTo(new TextFormat(',', null, null, ',', List.of("", "time"), List.of("value")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "csv_decimal_separator: x | is not",
        "csv_event_time_fields: [day, DAY] | appears twice",
        "rounded_columns: [id] | must be DECIMAL",
        "rounded_columns: [volts] | is not in source.columns"
      })
  void refusesInvalidInputConversion(String setting, String expected) {
    assertThatThrownBy(() -> planFile(addSourceSettings(setting))).hasMessageContaining(expected);
  }

  @Test
  void readsEveryFloatingPointTypeAsDouble() {
    for (String name : List.of("DOUBLE", "double precision", "FLOAT", "REAL")) {
      JobPlan plan = planFile(MINIMAL_FILE.replace("amount: BIGINT", "amount: " + name));

      assertThat(plan.source().columns())
          .anyMatch(column -> column.type().toString().equals("DOUBLE"));
    }
  }

  @Test
  void appliesDefaults() {
    JobPlan plan = JobPlanner.planJob(MINIMAL_FILE, new ClusterSize(12, 600));

    assertThat(plan.layout()).isEqualTo(new PartitionLayout(1200, 120, 64));
    assertThat(plan.queries().getFirst().errorBudget()).isEqualTo(ErrorBudget.ZERO);
    assertThat(plan.recovery()).isEqualTo(new RecoveryPlan(BackupMode.ADAPTIVE, 3000, null, null));
    assertThat(plan.source().maxLogBytes()).isEqualTo(64L << 30);
    assertThat(plan.resultRetentionMillis()).isEqualTo(86_400_000);
  }

  @Test
  void readsEverySetting() {
    JobPlan plan =
        planFile(
            addSourceSettings(
                    """
                    watermark_delay: 1.5s
                    producer_timeout: 2m
                    partitions: 10
                    log_partitions: 2
                    max_log_size: 300MiB
                    csv_separator: "\\t"
                    timestamp_format: dd/MM/yyyy HH:mm
                    time_zone: Europe/London
                    kafka: {topic: input, bootstrap_servers: "a:1, b:2", idle_timeout: 1h}
                    """)
                + """
                    error_budget: {relative: 0.5%, absolute: 100}
                error_budget: 2%
                backup: {mode: fixed_interval, interval: 250ms}
                recovery: {delay_target: 4s}
                replay: {max_records_per_second: 7}
                merge: {fan_in: 4}
                results: {retention: 2h, kafka: {topic: output}}
                """);

    assertThat(plan.source().watermarkDelayMillis()).isEqualTo(1500);
    assertThat(plan.source().producerTimeoutMillis()).isEqualTo(120_000);
    assertThat(plan.source().maxLogBytes()).isEqualTo(300 << 20);
    assertThat(plan.source().textFormat())
        .isEqualTo(new TextFormat('\t', "dd/MM/yyyy HH:mm", "Europe/London"));
    assertThat(plan.source().kafka())
        .isEqualTo(new KafkaEndpoint("input", "a:1,b:2", 3_600_000L, null, null));
    assertThat(plan.layout()).isEqualTo(new PartitionLayout(10, 2, 4));
    assertThat(plan.queries().getFirst().errorBudget())
        .isEqualTo(new ErrorBudget(new BigDecimal("0.005"), new BigDecimal("100")));
    assertThat(plan.recovery())
        .isEqualTo(new RecoveryPlan(BackupMode.FIXED_INTERVAL, 250, 7L, 4_000L));
    assertThat(plan.resultRetentionMillis()).isEqualTo(7_200_000);
    assertThat(plan.resultSink()).isEqualTo(new KafkaEndpoint("output", null));
  }

  @ParameterizedTest
  @CsvSource({"2s, 2000, 1000", "2m, 120000, 30000", "1h, 3600000, 60000"})
  void derivesRevisionIntervalFromLateness(String lateness, long millis, long intervalMillis) {
    assertThat(planFile(addSourceSettings("allowed_lateness: " + lateness)).source().lateness())
        .isEqualTo(new LatenessPlan(millis, intervalMillis));
  }

  @Test
  void plansZeroLatenessLikeNone() {
    assertThat(planFile(addSourceSettings("allowed_lateness: 0s")))
        .isEqualTo(planFile(MINIMAL_FILE));
  }

  @Test
  void keepsDelayTargetAboveWatermarkDelay() {
    RecoveryPlan defaults = planFile(MINIMAL_FILE).recovery();

    assertThat(defaults.computeDelayTargetMillis(100)).isEqualTo(800);
    assertThat(defaults.computeDelayTargetMillis(5_000)).isEqualTo(5_300);
    assertThatThrownBy(() -> planFile(MINIMAL_FILE + "recovery: {delay_target: 300ms}"))
        .hasMessageContaining("includes watermark_delay=");
  }

  @Test
  void readsLifetime() {
    assertThat(planFile(MINIMAL_FILE).lifetime()).isNull();
    assertThat(planFile(MINIMAL_FILE + "time_to_live: 2d").lifetime())
        .isEqualTo(new JobLifetime(172_800_000, false));
    assertThat(planFile(MINIMAL_FILE + "time_to_live: 1h\nhidden: true").isHidden()).isTrue();
  }

  @Test
  void refusesHiddenJobWithoutShortTimeToLive() {
    for (String settings : List.of("hidden: true", "hidden: true\ntime_to_live: 2h")) {
      assertThatThrownBy(() -> planFile(MINIMAL_FILE + settings))
          .hasMessageContaining("time_to_live of at most 1h");
    }
    assertThatThrownBy(() -> planFile(MINIMAL_FILE + "hidden: 1"))
        .hasMessageContaining("not true or false");
  }

  @Test
  void readsFileWithByteOrderMarkAndCrlf() {
    assertThat(planFile("\uFEFF# 😀\r\n" + MINIMAL_FILE.replace("\n", "\r\n") + "# end\r\n"))
        .isEqualTo(planFile(MINIMAL_FILE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          allowed_lateness: 30d     | use longer windows or slides
          revision_interval: 5s     | needs an allowed_lateness
          partition: 3              | source.partition: unknown key
          partitions: 0             | not an integer from 1 to 4096
          log_partitions: 49        | not an integer from 1 to 48
          watermark_delay: 500      | one of the units ms, s, m, h, d
          watermark_delay:          | expected a single value
          max_log_size: 1KiB        | outside the range 1MiB to 1024TiB
          max_log_size: 63MiB       | max_log_size must be at least
          csv_separator: ab         | not one ASCII punctuation character
          timestamp_format: bogus   | not epoch_seconds, epoch_millis or a date-time pattern
          time_zone: Mars           | not a time zone
          kafka: {topic: ridethrough.control} | are internal
          kafka: {topic: ridethrough_probe} | collides with
          kafka: {topic: a, bootstrap_servers: b} | host:port
          kafka: {topic: a, start: today} | not earliest, latest or a time
          kafka: {topic: a, schema_registry: registry} | not a URL
          kafka: {topic: a, schema_registry: "http://a:b@c"} | holds no credentials
          event_time: ts            | the key appears twice
          a: b: c                   | invalid YAML
          """)
  void reportsLineAndCauseOfInvalidSourceSetting(String setting, String expectedCause) {
    assertThatThrownBy(() -> planFile(addSourceSettings(setting)))
        .isInstanceOf(JobFileException.class)
        .hasMessageStartingWith("line 7: ")
        .hasMessageContaining(expectedCause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          name: test        | name: a/b                 | line 1: name: a name has
          name: test        | error_budget: 0           | line 1: the key 'name' is missing
          tag: VARCHAR      | tag: BINARY               | line 4: source.columns.tag: the type 'BINARY'
          tag: VARCHAR      | ID: INT                   | only in letter case
          tag: VARCHAR      | window_end: INT           | reserved
          DECIMAL(6,2)      | DECIMAL(19,2)             | precision from 1 to 18
          event_time: ts    | event_time: id            | line 6: source.event_time: the column is BIGINT
          partition_key: id | partition_key: key        | line 5: source.partition_key: 'key' is not in
          name: test        | error_budget: 0.5\\nname: a | is not a percentage
          name: test        | backup: {mode: x}\\nname: a | not one of adaptive, full, none
          """)
  void reportsCauseOfInvalidSetting(String original, String replacement, String expectedCause) {
    String file = MINIMAL_FILE.replace(original, replacement.replace("\\n", "\n"));

    assertThatThrownBy(() -> planFile(file))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining(expectedCause);
  }

  @Test
  void refusesEmptyOversizedAndDeeplyNestedFiles() {
    assertThatThrownBy(() -> planFile("")).hasMessage("line 1: the job file is empty");
    assertThatThrownBy(() -> planFile("#".repeat(70_000))).hasMessageContaining("limit of 65536");
    assertThatThrownBy(() -> planFile("[".repeat(60_000))).isInstanceOf(JobFileException.class);
  }

  @Test
  void throwsOnlyJobFileExceptionOnMutatedFiles() {
    String file =
        JobFileTemplate.formatJobFile(
            "SELECT tag, id, CAST(AVG(value) FILTER (WHERE tag IN ('a', 'b')) AS DECIMAL(9,2)) AS"
                + " v, CASE WHEN COUNT(DISTINCT amount) > 1 THEN ROUND(SUM(value), 1) END\n"
                + "FROM $WINDOW AS w WHERE NOT amount BETWEEN -1 AND 2 GROUP BY window_end, tag,"
                + " id\n"
                + "QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY v DESC) <= 3");
    List<String> tokens = List.of(file.split("(?<=[ (),:\n])|(?=[(),:])"));
    Random random = new Random(1);
    int refusedCount = 0;
    int mutantCount = Integer.getInteger("sql.mutants", 3000);
    for (int index = 0; index < mutantCount; index++) {
      String[] mutant = tokens.toArray(String[]::new);
      for (int count = random.nextInt(2); count >= 0; count--) {
        mutant[random.nextInt(mutant.length)] =
            random.nextInt(3) == 0 ? "" : tokens.get(random.nextInt(tokens.size()));
      }
      try {
        PlanExplainer.explainPlan(planFile(String.join("", mutant)));
      } catch (JobFileException refusal) {
        refusedCount++;
      } catch (RuntimeException error) {
        throw new AssertionError(String.join("", mutant), error);
      }
    }
    assertThat(refusedCount).isBetween(mutantCount / 2, mutantCount - 1);
  }
}
