package dev.ridethrough.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.plan.SinkFormat;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The topics and the format of a script's Kafka tables, at its submission and in updates. */
class SinkUpdateTest {
  private static final String SELECT =
      "SELECT window_start, COUNT(*) AS n FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(ts), INTERVAL"
          + " '1' MINUTE)) GROUP BY window_start, window_end;\n";
  private static final String HEADER =
      """
      SET 'pipeline.name' = 'shop';
      CREATE TABLE orders (id BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts);
      CREATE MATERIALIZED VIEW unwritten AS
      """
          + SELECT;
  private static final String ROWS_SETTING = "SET 'results.kafka.format' = 'rows';\n";
  private static final String SCRIPT = HEADER + formatInsert("counts");

  @Test
  void keepsTheSinkOfItsOnlyQueryUntilThatIsDiscarded() {
    JobPlan plan = planJob(SCRIPT);

    JobPlan updated = planUpdate(SCRIPT, plan, HEADER).plan();

    assertThat(updated.resultSink()).isEqualTo(plan.resultSink());
    assertThat(updated.sinkFormat()).isEqualTo(SinkFormat.FINAL_ROWS);
    assertThat(planUpdate(SCRIPT, plan, HEADER, "counts").plan().resultSink()).isNull();
  }

  @Test
  void refusesAnotherFormatForTheTopicOfARunningOrRemovedQuery() {
    JobPlan plan = planJob(SCRIPT);
    String renamed = HEADER + ROWS_SETTING + formatInsert("renamed");

    assertThatThrownBy(() -> planUpdate(SCRIPT, plan, SCRIPT + ROWS_SETTING))
        .hasMessageContaining("another format needs another topic");
    assertThatThrownBy(() -> planUpdate(SCRIPT, plan, renamed))
        .hasMessageContainingAll("[counts]", "format=final_rows", "--discard");
    assertThat(planUpdate(SCRIPT, plan, renamed, "counts").plan().hasRowSink()).isTrue();
  }

  @Test
  void refusesToLeaveTheKafkaOfAQueryThatItRemoves() {
    String moved = HEADER + formatInsert("renamed").replace("first:1", "second:1");

    assertThatThrownBy(() -> planUpdate(SCRIPT, planJob(SCRIPT), moved))
        .hasMessageContainingAll("counts", "bootstrap_servers", "--discard");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'kafka' | 'upsert-kafka' | PRIMARY KEY
          'json' | 'json', 'key.fields' = 'n' | key.fields
          'json' | 'json', 'json.timestamp-format.standard' = 'ISO-8601' | the standard 'SQL'
          started TIMESTAMP | started TIMESTAMP_LTZ | local time
          """)
  void refusesOtherMessagesThanFlinksUnlessTheJobWritesVersions(
      String original, String replacement, String expectedMessage) {
    String script = SCRIPT.replace(original, replacement);

    assertThatThrownBy(() -> planJob(script)).hasMessageContaining(expectedMessage);

    // An earlier release gave the script without the setting this plan.
    JobPlan plan = planJob(script + ROWS_SETTING);
    assertThat(planUpdate(script, plan, script + formatInsert("added")).plan().hasRowSink())
        .isTrue();
  }

  private static String formatInsert(String name) {
    return ("CREATE TABLE %1$s (started TIMESTAMP(3), n BIGINT) WITH ('connector' = 'kafka',"
                + " 'topic' = '%1$s', 'properties.bootstrap.servers' = 'first:1', 'format' ="
                + " 'json');\n"
                + "INSERT INTO %1$s ")
            .formatted(name)
        + SELECT;
  }

  private static JobPlan planJob(String script) {
    return JobPlanner.planJob(script, new ClusterSize(1, 1));
  }

  private static JobUpdate planUpdate(
      String currentScript, JobPlan plan, String script, String... discardedNames) {
    return UpdatePlanner.planUpdate(currentScript, plan, script, Set.of(discardedNames));
  }
}
