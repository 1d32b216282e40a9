package dev.ridethrough.benchmarks.sql;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.execution.IntervalColumn;
import dev.ridethrough.worker.execution.IntervalTable;
import dev.ridethrough.worker.execution.ResultBuilder;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Times the result builder and the derived columns on one thread. Run it with {@code
 * tools/run-module benchmarks dev.ridethrough.benchmarks.sql.SqlBenchmark}.
 */
public final class SqlBenchmark {
  private static final String JOB_TEMPLATE =
      """
      name: benchmark
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP, amount: BIGINT}
        partition_key: id
        event_time: ts
      error_budget: 0.5%%
      queries:
        q:
          sql: |
            SELECT id, SUM(%s) AS total
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            %s GROUP BY window_end, id %s
      """;
  private static final String TOP_TWENTY =
      "HAVING total > 0 QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY total) <= 20";
  private static final int BATCH_ROW_COUNT = 10_000;

  private SqlBenchmark() {}

  public static void main(String[] arguments) {
    for (int keyCount : new int[] {6000, 2_000_000}) {
      measureResult("exact groups", "", keyCount, true);
      measureResult("approximate groups", "", keyCount, false);
      measureResult("approximate top 20", TOP_TWENTY, keyCount, false);
    }
    measureDerivedColumns("amount", "WHERE amount > 100");
    measureDerivedColumns("CASE WHEN amount > 500 THEN amount * 0.25 ELSE amount END", "");
    measureDerivedColumns("amount / 3.0", "WHERE amount BETWEEN 100 AND 900");
  }

  private static void measureResult(String name, String clauses, int keyCount, boolean exact) {
    SplittableRandom random = new SplittableRandom(1);
    long[] keys = random.longs(keyCount).toArray();
    long[] sums = random.longs(keyCount, 10_000, 10_000_000).toArray();
    IntervalColumn sumColumn =
        row ->
            exact
                ? BigDecimal.valueOf(sums[row])
                : new Uncertain.Range(
                    BigDecimal.valueOf(sums[row]), BigDecimal.valueOf(sums[row] + 10));
    List<IntervalTable> tables =
        List.of(
            new IntervalTable(keyCount, List.of(row -> BigDecimal.valueOf(keys[row]), sumColumn)));
    ResultBuilder builder = new ResultBuilder(planJob("amount", "", clauses), 0);
    reportTimes(
        name + ", keys=" + keyCount,
        Math.max(5, 1_000_000 / keyCount),
        () -> {
          long startNanos = System.nanoTime();
          WindowResult result = builder.buildResult(10_000, 10_000, exact, tables);
          long elapsedNanos = System.nanoTime() - startNanos;
          int rowCount = result.groups().stream().mapToInt(group -> group.rows().size()).sum();
          checkCount(rowCount, clauses.isEmpty() ? keyCount : 20);
          return elapsedNanos;
        });
  }

  private static void measureDerivedColumns(String argument, String filter) {
    JobPlan plan = planJob(argument, filter, "");
    SplittableRandom random = new SplittableRandom(1);
    List<List<Long>> rows =
        Stream.generate(() -> List.of(random.nextLong(), 0L, random.nextLong(1000)))
            .limit(BATCH_ROW_COUNT)
            .toList();
    DerivedColumnEvaluator evaluator = new DerivedColumnEvaluator(plan);
    reportTimes(
        "SUM(%s) %s, rows=%d".formatted(argument, filter, BATCH_ROW_COUNT),
        1000,
        () -> {
          RowBatch batch = RowBatch.fromRows(plan, rows);
          long startNanos = System.nanoTime();
          evaluator.addDerivedColumns(batch);
          long elapsedNanos = System.nanoTime() - startNanos;
          checkCount(batch.getRowCount() - batch.getRejectedCount(), BATCH_ROW_COUNT);
          return elapsedNanos;
        });
  }

  private static JobPlan planJob(String argument, String filter, String clauses) {
    return JobPlanner.planJob(
        JOB_TEMPLATE.formatted(argument, filter, clauses), new ClusterSize(1, 1));
  }

  private static void checkCount(int rowCount, int expectedRowCount) {
    if (rowCount != expectedRowCount) {
      throw new AssertionError("rowCount=%d, expected %d".formatted(rowCount, expectedRowCount));
    }
  }

  private static void reportTimes(String name, int runCount, LongSupplier timedRun) {
    long[] nanos = new long[runCount];
    Arrays.setAll(nanos, _ -> timedRun.getAsLong());
    long firstNanos = nanos[0];
    Arrays.sort(nanos);
    System.out.printf(
        "%s: first %.2f ms, median %.2f ms%n", name, firstNanos / 1e6, nanos[runCount / 2] / 1e6);
  }
}
