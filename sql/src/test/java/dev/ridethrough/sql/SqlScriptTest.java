package dev.ridethrough.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.plan.JobChange;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.SinkFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlScriptTest {
  private static final String HEADER =
      """
      SET 'pipeline.name' = 'shop';
      CREATE TABLE orders (country STRING, id BIGINT, amount DECIMAL(12, 2), ts TIMESTAMP(3),
        WATERMARK FOR ts AS ts - INTERVAL '2' SECOND);
      """;
  private static final String WINDOW =
      "TABLE(TUMBLE(TABLE orders, DESCRIPTOR(ts), INTERVAL '1' MINUTE))";
  private static final String SUMS =
      "SELECT window_start, window_end, country, SUM(amount) AS revenue FROM "
          + WINDOW
          + " GROUP BY window_start, window_end, country";
  private static final String KAFKA_SCRIPT =
      """
      /* A job as it runs on Flink; with a semicolon. */
      SET 'execution.checkpointing.interval' = '10 s';
      SET 'table.local-time-zone' = 'Europe/Berlin';
      SET 'pipeline.name' = 'shop';
      SET 'queries.daily.v2.error_budget.relative' = '1%';
      SET 'source.optional_columns' = 'amount, note';
      DROP TABLE IF EXISTS orders;
      CREATE TEMPORARY TABLE IF NOT EXISTS orders (
        `id` BIGINT NOT NULL COMMENT 'the customer''s; ID',
        amount NUMERIC(12, 2),
        note VARCHAR(20),
        tags MAP<STRING, ARRAY<ROW<a INT NOT NULL, b INT>>>,
        kafka_offset BIGINT METADATA FROM 'offset' VIRTUAL,
        created BIGINT,
        ts AS TO_TIMESTAMP_LTZ(`created`, 3),
        WATERMARK FOR ts AS ts - INTERVAL '0.25' SECONDS
      ) COMMENT 'orders' WITH (
        'connector' = 'kafka',
        'topic' = 'orders',
        'properties.bootstrap.servers' = 'kafka-1:9092',
        'properties.group.id' = 'shop',
        'scan.startup.mode' = 'timestamp',
        'scan.startup.timestamp-millis' = '1700000000000',
        'format' = 'json'
      );
      CREATE TABLE `daily.v2` (window_start TIMESTAMP(3), customer BIGINT, total DECIMAL(38, 2))
        WITH ('connector' = 'print');
      CREATE VIEW paid AS SELECT * FROM orders WHERE note <> 'it''s; -- free';
      EXECUTE STATEMENT SET
      BEGIN
        INSERT INTO `daily.v2`
        SELECT window_start, id, SUM(amount)
        FROM TABLE(TUMBLE(TABLE paid, DESCRIPTOR(ts), INTERVAL '1' DAY))
        GROUP BY window_start, window_end, id;
      END;
      """;

  @Test
  void plansTheExampleLikeItsJobFile() throws IOException {
    assertThat(planJob(Files.readString(Path.of("../examples/gridwell.sql"))))
        .isEqualTo(planJob(Files.readString(Path.of("../examples/gridwell.yaml"))));
  }

  @Test
  void plansAFlinkJobLikeItsJobFile() {
    JobPlan expected =
        planJob(
            """
            name: shop
            source:
              name: orders
              columns: {id: BIGINT, amount: "DECIMAL(12,2)", note: VARCHAR, created: TIMESTAMP}
              event_time: created
              watermark_delay: 250ms
              timestamp_format: epoch_millis
              time_zone: UTC
              optional_columns: [amount, note]
              rounded_columns: [amount]
              kafka: {topic: orders, bootstrap_servers: "kafka-1:9092", start: "2023-11-14T22:13:20Z"}
            queries:
              daily.v2:
                time_zone: Europe/Berlin
                error_budget: 1%
                sql: |
                  SELECT window_start, id AS customer, SUM(amount) AS total
                  FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(created), INTERVAL '1' DAY))
                  WHERE note <> 'it''s; -- free'
                  GROUP BY window_start, window_end, id
            """);

    assertThat(planJob(KAFKA_SCRIPT)).isEqualTo(expected);
    assertThat(planJob("\uFEFF" + KAFKA_SCRIPT.replace("\n", "\r\n"))).isEqualTo(expected);
    assertThat(String.join("\n", JobDefinition.parseText(KAFKA_SCRIPT).warnings()))
        .contains("line 2: Flink's setting 'execution.checkpointing.interval'")
        .contains("column tags", "column kafka_offset", "'properties.group.id'")
        .doesNotContain("column ts", "local-time-zone");
  }

  @Test
  void keepsUtcWindowsForATimestampWithoutZone() {
    String script = HEADER + "INSERT INTO sums " + SUMS;

    assertThat(planJob("SET 'table.local-time-zone' = 'Asia/Kolkata';" + script))
        .isEqualTo(planJob(script));
  }

  @Test
  void readsViewsThroughOtherViewsAndBesideAWithClause() {
    String script =
        HEADER
            + """
            CREATE VIEW unused AS SELECT missing FROM nowhere;
            CREATE VIEW renamed (land, id, price, ts) AS SELECT * FROM orders;
            CREATE VIEW windowed AS SELECT * FROM %s;
            CREATE MATERIALIZED VIEW sums AS WITH w AS (SELECT * FROM windowed)
            SELECT window_start, window_end, land AS country, SUM(price) AS revenue FROM w
            GROUP BY window_start, window_end, land -- no semicolon\
            """
                .formatted(WINDOW.replace("orders", "renamed"));

    assertThat(planJob(script)).isEqualTo(planJob(HEADER + "INSERT INTO sums " + SUMS));
  }

  @Test
  void joinsAVersionedTableAndPartitionsByItsKey() {
    JobPlan plan =
        planJob(
            HEADER
                + """
                CREATE TABLE customers (id BIGINT PRIMARY KEY NOT ENFORCED, tier INT, since TIMESTAMP(3),
                  WATERMARK FOR since AS since)
                WITH ('connector' = 'upsert-kafka', 'topic' = 'customers', 'key.format' = 'json', 'value.format' = 'json');
                CREATE VIEW joined AS SELECT o.amount, o.ts, c.tier
                FROM orders o JOIN customers FOR SYSTEM_TIME AS OF o.ts AS c ON o.id = c.id;
                INSERT INTO tiers SELECT window_start, window_end, tier, SUM(amount) AS total
                FROM TUMBLE(TABLE joined, DESCRIPTOR(ts), INTERVAL '10' MINUTES)
                GROUP BY window_start, window_end, tier;
                """);

    assertThat(plan.source().partitionKeyIndex()).isEqualTo(1);
    assertThat(plan.tables())
        .singleElement()
        .satisfies(
            table -> {
              assertThat(table.partitioned()).isTrue();
              assertThat(table.validFromIndex()).isEqualTo(2);
              assertThat(table.kafka().topic()).isEqualTo("customers");
            });
  }

  @Test
  void choosesTheRankedColumnAsPartitionKeyAndKeepsItInAnUpdate() {
    String sums = "INSERT INTO sums " + SUMS + ";";
    String customers =
        "INSERT INTO customers SELECT country, COUNT(DISTINCT id) FROM %s GROUP BY window_end, country;"
            .formatted(WINDOW);
    JobDefinition definition = JobDefinition.parseText(HEADER + sums + customers);
    JobPlan plan = planJob(definition.sourceText());

    assertThat(plan.source().partitionKeyIndex()).isEqualTo(1);
    assertThat(plan.source().allowsNullKey()).isTrue();
    assertThat(JobPlanner.listWarnings(definition, plan)).singleElement().asString().contains("id");
    assertThat(planJob(HEADER + sums).source().partitionKeyIndex()).isZero();
    assertThat(
            UpdatePlanner.planUpdate(definition.sourceText(), plan, HEADER + sums, Set.of())
                .changes())
        .extracting(JobChange::subject)
        .containsExactly("customers");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " WITH ('connector' = 'upsert-kafka', 'topic' = 'countries')"})
  void keepsADeclaredTableWhoseLastJoinAnUpdateRemoves(String options) {
    String script =
        HEADER
            + "CREATE TABLE countries (code STRING PRIMARY KEY, region INT)%s; INSERT INTO sums %s;"
                .formatted(options, SUMS);
    String joining =
        script
            + "INSERT INTO regions SELECT region, COUNT(*) FROM %s JOIN countries ON country = code GROUP BY window_end, region;"
                .formatted(WINDOW);
    JobPlan plan = planJob(joining);

    assertThat(UpdatePlanner.planUpdate(joining, plan, script, Set.of()).plan().tables())
        .hasSize(1)
        .isEqualTo(plan.tables());
    assertThat(planJob(script).tables()).hasSize(options.isEmpty() ? 1 : 0);
  }

  @Test
  void writesEachKafkaTableToItsTopicAlsoAfterItsQueryIsRemoved() {
    String insert =
        "CREATE TABLE %1$s (s TIMESTAMP, e TIMESTAMP, c STRING, r DOUBLE) WITH ('connector' ="
            + " 'kafka', 'topic' = 'to-%1$s', 'format' = 'json'); INSERT INTO %1$s "
            + SUMS
            + ";";
    String script = HEADER + insert.formatted("a") + "INSERT INTO unwritten " + SUMS + ";";
    JobPlan plan = planJob(script + insert.formatted("b"));

    assertThat(plan.sinkFormat()).isEqualTo(SinkFormat.FINAL_ROWS);
    assertThat(plan.resultSink().queryTopics()).isEqualTo(Map.of("a", "to-a", "b", "to-b"));
    assertThat(
            UpdatePlanner.planUpdate(script + insert.formatted("b"), plan, script, Set.of())
                .plan()
                .resultSink())
        .isEqualTo(plan.resultSink());
    assertThat(
            UpdatePlanner.planUpdate(script + insert.formatted("b"), plan, script, Set.of("b"))
                .plan()
                .resultSink()
                .listTopics())
        .containsExactly("to-a");
    assertThatThrownBy(
            () ->
                planJob(
                    script
                        + insert
                            .formatted("b")
                            .replace(
                                "'format' = 'json'", "'properties.bootstrap.servers' = 'other:1'")))
        .hasMessageContaining("need the same 'properties.bootstrap.servers'");
  }

  @Test
  void takesTheDefaultNameOnlyWithoutOne() {
    String script = HEADER + "INSERT INTO sums " + SUMS + " -- comment";
    JobDefinition unnamed = JobDefinition.parseText(script.replace("SET 'pipeline", "-- '"));

    assertThat(planJob(unnamed.withDefaultName("file").sourceText()).name()).isEqualTo("file");
    assertThat(JobDefinition.parseText(script).withDefaultName("file").sourceText())
        .isEqualTo(script);
    assertThatThrownBy(() -> planJob(unnamed.sourceText())).hasMessageContaining("pipeline.name");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          note <> | nothing <> | line 28: query daily.v2: the column nothing
          SUM(amount) | SUM(price) | line 32: query daily.v2: the column price
          , total DECIMAL(38, 2) | ~~ | has 3 columns
          'json' | 'debezium-json' | line 24: 'format' = 'debezium-json' is not supported
          'kafka', | 'datagen', | line 18: 'connector' = 'datagen' is not supported
          'kafka', | 'upsert-kafka', | every message of a source is a new record
          'print' | 'jdbc' | line 27: 'connector' = 'jdbc' is not supported
          'print' | 'upsert-kafka' | the option 'topic' is missing
          'timestamp', | 'group-offsets', | a job keeps its own offsets
          'topic' | 'topic-pattern' | line 19: source.topic-pattern: unknown key
          source.optional_columns | source.event_time | line 6: source.event_time: it is already set at line 16
          source.optional_columns | eror_budget | line 6: eror_budget: unknown key
          TO_TIMESTAMP_LTZ(`created`, 3) | PROCTIME() | the event time ts must be
          WATERMARK FOR ts AS ts - | WATERMARK FOR ts AS created - | line 16: write one watermark
          semicolon. */ | semicolon. | a quote or comment is not closed
          CREATE VIEW paid AS | ~~ | line 28: a query needs a name
          CREATE VIEW paid | CREATE VIEW orders | already declared
          CREATE VIEW paid | CREATE FUNCTION paid | expected TABLE, VIEW or MATERIALIZED VIEW
          """)
  void namesTheLineAndCauseOfAnError(String original, String replacement, String expected) {
    String script = "SET 'hidden' = 'false'; " + KAFKA_SCRIPT.replace(original, replacement);

    assertThatThrownBy(() -> planJob(script))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining(expected);
  }

  @Test
  void refusesCredentialsWithoutRepeatingThem() {
    String script = KAFKA_SCRIPT.replace("group.id' = 'shop'", "sasl.jaas.config' = 'secret'");

    assertThatThrownBy(() -> planJob(script))
        .hasMessageContaining("--external-kafka-config")
        .hasMessageNotContaining("secret");
  }

  @Test
  void refusesASecondStream() {
    String script =
        HEADER
            + "CREATE TABLE refunds (ts TIMESTAMP, WATERMARK FOR ts AS ts);"
            + "INSERT INTO a %s; INSERT INTO b %s"
                .formatted(SUMS, SUMS.replace("orders", "refunds"));

    assertThatThrownBy(() -> planJob(script)).hasMessageContaining("several streams");
  }

  @Test
  void reportsEveryMutationAsAnErrorOfTheScript() {
    Random random = new Random(1);
    int refusedCount = 0;
    for (int attempt = 0; attempt < 2_000; attempt++) {
      int start = random.nextInt(KAFKA_SCRIPT.length());
      int end = Math.min(KAFKA_SCRIPT.length(), start + random.nextInt(12));
      String insertion = String.valueOf("();,'`\" <.".charAt(random.nextInt(10)));
      try {
        planJob(KAFKA_SCRIPT.substring(0, start) + insertion + KAFKA_SCRIPT.substring(end));
      } catch (JobFileException _) {
        refusedCount++;
      }
    }

    assertThat(refusedCount).isBetween(1_000, 1_999);
  }

  private static JobPlan planJob(String text) {
    return JobPlanner.planJob(text, new ClusterSize(3, 3));
  }
}
