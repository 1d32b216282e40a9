package dev.ridethrough.postgres.differential;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.WindowResult.Group;
import dev.ridethrough.core.result.WindowResult.Row;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.runtime.api.ResultSource;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;

/**
 * Random exact results of the jobs east and west, each with a query usage. Their windows surround
 * clock changes of the zones in which the statements run.
 */
final class GeneratedTables implements ResultSource {
  static final List<String> TEXTS =
      List.of(
          "",
          "a",
          "A_b",
          "axb",
          "a%b",
          " pad ",
          "b,c",
          "Émile",
          "x\\y",
          "it's",
          "😀z",
          "12",
          "-3.50",
          "line\nend",
          "aaa",
          "NULL");

  private static final long WINDOW_MILLIS = 1_800_000;
  private static final List<String> CLOCK_CHANGES =
      List.of(
          "2024-03-10T07:00:00Z",
          "2024-03-31T01:00:00Z",
          "2024-04-06T15:00:00Z",
          "2024-09-08T04:00:00Z",
          "2024-10-27T01:00:00Z",
          "2024-11-03T06:00:00Z",
          "2025-01-01T00:00:00Z");
  private static final String JOB_FILE =
      """
      name: %s
      source:
        name: orders
        columns: {feeder: INT, item: VARCHAR, code: BIGINT, active: BOOLEAN, units: BIGINT, price: "DECIMAL(12,2)", ts: TIMESTAMP}
        partition_key: feeder
        event_time: ts
      queries:
        usage:
          sql: >
            SELECT window_start, window_end, feeder, item, code, active,
              SUM(units) AS units, SUM(price) AS revenue, MAX(ts) AS last_order
            FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(ts), INTERVAL '30' MINUTE))
            GROUP BY window_start, window_end, feeder, item, code, active
      """;
  private static final String TABLE_DEFINITION =
      """
      CREATE SCHEMA %1$s;
      CREATE TABLE %1$s.usage (window_start timestamptz, window_end timestamptz, feeder int, item text,
        code bigint, active boolean, units numeric(38,0), revenue numeric(38,2), last_order timestamptz,
        status text, version bigint, units_lower numeric(38,0), units_upper numeric(38,0),
        revenue_lower numeric(38,2), revenue_upper numeric(38,2),
        last_order_lower timestamptz, last_order_upper timestamptz)
      """;

  private final Random random;
  private final Map<UUID, List<ServedResult>> resultsByJobId = new LinkedHashMap<>();

  /** Also stores the rows in {@code reference}. */
  GeneratedTables(long seed, Connection reference) throws SQLException {
    random = new Random(seed);
    for (String jobName : List.of("east", "west")) {
      QueryHandle query =
          new QueryHandle(
              new UUID(0, resultsByJobId.size()),
              JobPlanner.planJob(JOB_FILE.formatted(jobName), new ClusterSize(1, 1)),
              0);
      reference.createStatement().execute(TABLE_DEFINITION.formatted(jobName));
      List<ServedResult> results = new ArrayList<>();
      for (String change : CLOCK_CHANGES) {
        for (int step = -1; step <= 2; step++) {
          long endMillis = Instant.parse(change).toEpochMilli() + step * WINDOW_MILLIS;
          results.add(createVersion(query, endMillis, results.size() + 1, reference));
        }
      }
      resultsByJobId.put(query.jobId(), results);
    }
  }

  @Override
  public void checkToken() {}

  @Override
  public List<QueryHandle> listQueries() {
    return resultsByJobId.values().stream().map(results -> results.getFirst().query()).toList();
  }

  @Override
  public Page readPage(QueryHandle query, long fromEndMillis, long toEndMillis) {
    return new Page(
        resultsByJobId.get(query.jobId()).stream()
            .filter(
                result ->
                    result.version().windowEndMillis() >= fromEndMillis
                        && result.version().windowEndMillis() < toEndMillis)
            .toList(),
        true);
  }

  @Override
  public boolean hasPendingWindows(QueryHandle query, long fromEndMillis, long toEndMillis) {
    return false;
  }

  @Override
  public Page readLatest(QueryHandle query) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Subscription openSubscription(QueryHandle query) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Subscription.Batch pollBatch(Subscription subscription) {
    throw new UnsupportedOperationException();
  }

  @Override
  public IntFunction<byte[]> createRecordSource(ServedResult result) {
    return resultsByJobId
            .get(result.query().jobId())
            .get((int) result.version().version() - 1)
            .records()
        ::get;
  }

  /** The window and {@code code} identify a row. */
  private ServedResult createVersion(
      QueryHandle query, long endMillis, int version, Connection reference) throws SQLException {
    List<Group> groups = new ArrayList<>();
    PreparedStatement insert =
        reference.prepareStatement(
            "INSERT INTO %s.usage VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, 'exact', %d)"
                .formatted(query.plan().name(), version));
    for (int index = random.nextInt(2); index >= 0; index--) {
      List<Object> key =
          Arrays.asList(
              replaceWithNull(BigDecimal.valueOf(random.nextInt(-3, 8))),
              replaceWithNull(TEXTS.get(random.nextInt(TEXTS.size()))),
              BigDecimal.valueOf(
                  2 * random.nextLong(-3, random.nextInt(4) == 0 ? 5_000_000_000L : 5) + index),
              replaceWithNull(random.nextBoolean()));
      List<Object> values =
          Arrays.asList(
              replaceWithNull(
                  BigDecimal.valueOf(
                      random.nextLong(-20, random.nextInt(6) == 0 ? 1L << 60 : 200))),
              replaceWithNull(
                  BigDecimal.valueOf(
                      5 * random.nextLong(-50, random.nextBoolean() ? 100 : 1_000_000), 2)),
              replaceWithNull(
                  Instant.ofEpochMilli(endMillis - 1 - random.nextLong(WINDOW_MILLIS))));
      groups.add(new Group(key, ResultStatus.EXACT, List.of(new Row(values, List.of()))));
      List<Object> row =
          new ArrayList<>(
              List.of(
                  Instant.ofEpochMilli(endMillis - WINDOW_MILLIS),
                  Instant.ofEpochMilli(endMillis)));
      row.addAll(key);
      row.addAll(values);
      for (int column = 0; column < row.size(); column++) {
        insert.setObject(
            column + 1,
            row.get(column) instanceof Instant time
                ? time.atOffset(ZoneOffset.UTC)
                : row.get(column));
      }
      insert.execute();
    }
    List<byte[]> records =
        new ResultRecordCodec(query.plan())
            .encodeCandidate(
                new WindowResult(0, endMillis, endMillis, ResultStatus.EXACT, null, groups), 1);
    return new ServedResult(
        query,
        new ResultVersion(
            endMillis,
            version,
            ResultStatus.EXACT,
            endMillis,
            endMillis,
            List.of((long) version),
            records.getFirst().length),
        records);
  }

  private Object replaceWithNull(Object value) {
    return random.nextInt(8) == 0 ? null : value;
  }
}
