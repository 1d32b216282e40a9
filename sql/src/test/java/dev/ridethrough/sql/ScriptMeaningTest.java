package dev.ridethrough.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.sqloracle.JobFileTemplate;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A script means what it means in Flink, or is refused, or has a warning that says how it differs.
 */
class ScriptMeaningTest {
  private static final String SCRIPT =
      """
      SET 'pipeline.name' = 'grid';
      SET 'table.local-time-zone' = 'Europe/Berlin';
      CREATE TABLE readings (id BIGINT, wh BIGINT, price DECIMAL(10,2), due TIMESTAMP(3), label STRING,
        created TIMESTAMP_LTZ(3), WATERMARK FOR created AS created)
      WITH ('connector' = 'kafka', 'topic' = 'readings', 'format' = 'avro-confluent',
        'avro-confluent.url' = 'http://registry', 'scan.startup.mode' = 'earliest-offset', 'partition_key' = 'id');
      CREATE TABLE meters (id BIGINT PRIMARY KEY, rate DECIMAL(6,3), since TIMESTAMP(3))
      WITH ('connector' = 'upsert-kafka', 'topic' = 'meters', 'value.format' = 'json');
      CREATE VIEW selected AS SELECT * FROM readings;
      CREATE TABLE totals (id BIGINT, total DECIMAL(10,1)) WITH ('connector' = 'print');
      INSERT INTO totals SELECT r.id, SUM(wh)
      FROM TABLE(TUMBLE(TABLE selected, DESCRIPTOR(created), INTERVAL '1' DAY)) AS r
      GROUP BY window_end, r.id;
      """;
  private static final String JOINING_SCRIPT =
      SCRIPT.replace("AS r\n", "AS r JOIN meters AS m ON r.id = m.id\n");

  @Test
  void readsKafkaMessagesByFlinksDefaults() {
    JobPlan plan = planJob(JOINING_SCRIPT);

    assertThat(plan.source().optionalColumns()).containsExactly("wh", "price", "due", "label");
    assertThat(plan.source().textFormat().roundedColumns()).containsExactly("price");
    assertThat(plan.tables().getFirst().optionalColumns()).containsExactly("rate", "since");
    assertThat(plan.tables().getFirst().textFormat().roundedColumns()).containsExactly("rate");
    assertThat(plan.tables().getFirst().textFormat().timeZone()).isEqualTo("UTC");
  }

  @Test
  void keepsTheSettingsOfRunningTableInUpdate() {
    String explicit =
        JOINING_SCRIPT.replace("'value.format'", "'time_zone' = 'UTC', 'value.format'");
    JobPlan plan = planJob(JOINING_SCRIPT);
    // Earlier releases gave the table of a script the defaults of a job file.
    JobPlan released =
        plan.withTables(
            JobFiles.planFile(
                    JobFileTemplate.formatJobFile(
                            "SELECT COUNT(*) FROM $WINDOW GROUP BY window_end")
                        + """
                        tables:
                          meters:
                            columns: {id: BIGINT, rate: "DECIMAL(6,3)", since: TIMESTAMP}
                            primary_key: id
                            kafka: {topic: meters}
                        """)
                .tables());

    assertThat(UpdatePlanner.planUpdate(JOINING_SCRIPT, plan, explicit, Set.of()).changes())
        .isEmpty();
    assertThat(
            UpdatePlanner.planUpdate(JOINING_SCRIPT, released, JOINING_SCRIPT, Set.of()).changes())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DECIMAL(10,1) | AVG(price) | DECIMAL(10,1)
          BIGINT        | AVG(wh)    | BIGINT
          DECIMAL(9,2)  | SUM(price) | DECIMAL(38,2)
          INT           | SUM(wh)    | BIGINT
          """)
  void castsAggregateToTheScaleOfItsDeclaredColumn(
      String declared, String aggregate, String expected) {
    JobPlan plan = planJob(SCRIPT.replace("DECIMAL(10,1)", declared).replace("SUM(wh)", aggregate));

    assertThat(plan.queries().getFirst().resultSchema().rowColumns().getFirst().type())
        .hasToString(expected);
  }

  @Test
  void alignsWindowsOfInstantThatIsCastToTimestampToTheZone() {
    String script =
        SCRIPT
            .replace(
                "WATERMARK FOR created AS created",
                "ts AS CAST(created AS TIMESTAMP(3)), WATERMARK FOR ts AS ts")
            .replace("DESCRIPTOR(created)", "DESCRIPTOR(ts)");

    assertThat(planJob(script).queries()).isEqualTo(planJob(SCRIPT).queries());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          FROM readings; | FROM readings /*+ OPTIONS('topic' = 'other') */; | line 9: an OPTIONS hint
          SUM(wh) | SUM(EXTRACT(HOUR FROM due)) | line 11: the column due is a TIMESTAMP
          WATERMARK FOR created AS created | ts AS TO_TIMESTAMP(label, 'yyyy-MM-dd HH:mmXXX'), WATERMARK FOR ts AS ts | Flink's TO_TIMESTAMP ignores the offset
          r.id | r.price | CAST it in GROUP BY
          """)
  void refusesOnlyTheSubmittedScript(String original, String replacement, String expected) {
    String refused = SCRIPT.replace(original, replacement);
    refused = refused.contains("ts AS") ? refused.replace("(created)", "(ts)") : refused;
    String script = refused;

    assertThatThrownBy(() -> planJob(script))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining(expected);
    assertThat(JobDefinition.parseText(script).sourceText())
        .as("a stored script stays readable")
        .isEqualTo(script);
  }

  @Test
  void acceptsTimestampColumnThatIsReadInTheZone() {
    String script = SCRIPT.replace("SUM(wh)", "SUM(EXTRACT(HOUR FROM due))");

    assertThat(planJob("SET 'source.time_zone' = 'Europe/Berlin';" + script).queries()).hasSize(1);
    assertThat(planJob(script.replace("Europe/Berlin", "UTC")).queries()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SUM(wh) | AVG(wh) | query totals: AVG and variances of integers
          SUM(wh) | VAR_POP(wh) | query totals: AVG and variances of integers
          SUM(wh) | SUM(price) * 0.00001 | query totals: a decimal product
          SUM(wh) | SUM(CAST(wh AS FLOAT)) | query totals: a CAST to FLOAT
          SUM(wh) | COUNT(DISTINCT CAST(created AS STRING)) | three fractional digits
          SUM(wh) | MAX(EXTRACT(EPOCH FROM created)) | query totals: EXTRACT(EPOCH)
          SUM(wh) | COUNT(DISTINCT CAST(created AS TIMESTAMP(0))) | are instants
          SUM(wh) | SUM(wh) / TIMESTAMPDIFF(HOUR, window_start, window_end) | are instants
          SUM(wh) | COUNT(REGEXP_EXTRACT(label, '[a-z&&[^e]]')) | RE2's syntax
          INTERVAL '1' DAY | INTERVAL '15' MINUTE | an hour that a clock change repeats
          SUM(wh) | SUM(wh / 1000.0) | query totals: a decimal quotient
          window_end, r.id; | window_end, r.id QUALIFY RANK() OVER (PARTITION BY window_end ORDER BY SUM(wh)) <= 1; | a NULL aggregate ranks last
          ~AS r~ | AS r JOIN meters AS m ON r.id = m.id | a change of a table applies
          wh BIGINT | wh FLOAT | line 3: the column wh is read as DOUBLE
          due TIMESTAMP(3) | due TIMESTAMP(6) | line 3: the column due keeps only milliseconds
          ~'scan.startup.mode' = 'earliest-offset',~ | ~~ | starts at the earliest message
          ~'format' = 'avro-confluent',~ | ~'format' = 'json',~ | these JSON messages are rejected
          SET 'table.local-time-zone' = 'Europe/Berlin'; | ~~ | Flink uses its machine's zone
          """)
  void warnsOfDifferenceOnlyIfItAffectsTheScript(
      String original, String replacement, String expected) {
    assertThat(listWarnings(SCRIPT)).noneMatch(warning -> warning.contains(expected));
    assertThat(listWarnings(SCRIPT.replace(original, replacement)))
        .anyMatch(warning -> warning.contains(expected));
  }

  private static List<String> listWarnings(String script) {
    return JobPlanner.listWarnings(JobDefinition.parseText(script), planJob(script));
  }

  private static JobPlan planJob(String text) {
    return JobPlanner.planJob(text, new ClusterSize(3, 3));
  }
}
