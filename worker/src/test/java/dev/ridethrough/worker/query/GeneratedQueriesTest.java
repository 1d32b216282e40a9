package dev.ridethrough.worker.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.sqloracle.ExpectedWindow;
import dev.ridethrough.sqloracle.GeneratedJob;
import dev.ridethrough.sqloracle.GeneratedQuery;
import dev.ridethrough.sqloracle.ReferenceEngine;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks generated queries against H2. {@code -Dsql.seeds=N} runs more jobs. */
class GeneratedQueriesTest {
  private static final int QUERY_COUNT = 12;
  private static final int RECORD_COUNT = 1200;

  private final LongAdder windowCount = new LongAdder();
  private final LongAdder inexactRowCount = new LongAdder();
  private final LongAdder unusableWindowCount = new LongAdder();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesReferenceEngineExactlyAndWithinBoundsAfterRecovery(boolean isComposite) {
    int seedCount = Integer.getInteger("sql.seeds", 30);

    LongStream.range(0, seedCount).parallel().forEach(seed -> checkJob(seed, isComposite));

    System.out.printf(
        "queries=%d windows=%s unusableWindows=%s inexactRows=%s%n",
        seedCount * QUERY_COUNT, windowCount, unusableWindowCount, inexactRowCount);
    assertThat(inexactRowCount.sum()).as("served rows with a nonzero error").isGreaterThan(1000);
    assertThat(unusableWindowCount.sum()).isPositive().isLessThan(windowCount.sum() / 2);
  }

  private void checkJob(long seed, boolean isComposite) {
    GeneratedJob generated = GeneratedJob.generateJob(seed, QUERY_COUNT, RECORD_COUNT, isComposite);
    SplittableRandom random = new SplittableRandom(seed);
    try (ReferenceEngine reference = new ReferenceEngine(generated)) {
      String jobFile = generated.formatJobFile("generated", 1 + random.nextInt(6), "");
      InProcessJob job = new InProcessJob(jobFile, generated.records());
      assertThat(job.listRejections()).as("seed=%d", seed).isEmpty();
      for (int queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
        GeneratedQuery query = generated.queries().get(queryIndex);
        for (long startMillis : GeneratedJob.listWindowStarts(query)) {
          ExpectedWindow expected = reference.computeWindow(query, startMillis);
          WindowResult exact = job.computeExactResult(queryIndex, startMillis);
          assertThat(exact.status()).as("seed=%d", seed).isEqualTo(ResultStatus.EXACT);
          expected.checkResult(job.convertToJson(exact));
          WindowResult recovered = job.computeRecoveredResult(queryIndex, startMillis, random);
          expected.checkResult(job.convertToJson(recovered));
          if (query.ranking() == null) {
            checkPositions(seed, recovered, exact);
          }
          countOutcome(recovered);
        }
      }
    } catch (SQLException | RuntimeException error) {
      throw new AssertionError("seed=" + seed, error);
    }
  }

  /** A row sink identifies a row by its position, so row i must bound the exact row i. */
  private static void checkPositions(long seed, WindowResult recovered, WindowResult exact) {
    for (int groupIndex = 0; groupIndex < recovered.groups().size(); groupIndex++) {
      List<WindowResult.Row> rows = recovered.groups().get(groupIndex).rows();
      for (int position = 0; position < rows.size(); position++) {
        List<Object> values = exact.groups().get(groupIndex).rows().get(position).values();
        List<WindowResult.Bounds> bounds = rows.get(position).bounds();
        for (int column = 0; column < bounds.size(); column++) {
          if (bounds.get(column) != null) {
            assertThat((BigDecimal) values.get(column))
                .as("seed=%d queryIndex=%d position=%d", seed, exact.queryIndex(), position)
                .isBetween(bounds.get(column).lower(), bounds.get(column).upper());
          }
        }
      }
    }
  }

  private void countOutcome(WindowResult result) {
    windowCount.increment();
    if (result.status() == ResultStatus.UNAVAILABLE
        || result.groups().stream().anyMatch(group -> group.rows().isEmpty())) {
      unusableWindowCount.increment();
    }
    inexactRowCount.add(
        result.groups().stream()
            .flatMap(group -> group.rows().stream())
            .filter(row -> row.bounds().stream().anyMatch(GeneratedQueriesTest::hasWidth))
            .count());
  }

  private static boolean hasWidth(WindowResult.Bounds bounds) {
    return bounds != null && bounds.lower().compareTo(bounds.upper()) < 0;
  }
}
