package dev.ridethrough.benchmarks.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.verification.job.QueryKind;
import dev.ridethrough.verification.oracle.ExpectedRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ExpectedAnswersTest {
  private static final long START_MILLIS = ComparisonOptions.BACKFILL_START_MILLIS + 99_000;
  private static final int DURATION_MILLIS = 2_000;

  /** The span crosses the end of a period, and is generated in other batches than the oracle's. */
  @ParameterizedTest
  @EnumSource(BaselineReadings.MeterOrder.class)
  void matchesDirectAggregationOfTheReadings(BaselineReadings.MeterOrder order) {
    BaselineReadings readings = new BaselineReadings(20_000, 40_000, order);
    Map<Long, Long> feederSums = new HashMap<>();
    Map<Long, Map<Long, Long>> meterSumsByDistrict = new HashMap<>();
    ReadingBatch batch = new ReadingBatch();
    for (int partition = 0; partition < BaselineReadings.PARTITION_COUNT; partition++) {
      readings.fillBatch(partition, START_MILLIS, DURATION_MILLIS, batch);
      for (int row = 0; row < batch.rowCount; row++) {
        feederSums.merge((long) batch.feederIds[row], batch.energiesWh[row], Long::sum);
        meterSumsByDistrict
            .computeIfAbsent((long) batch.districtIds[row], _ -> new HashMap<>())
            .merge(batch.meterIds[row], batch.energiesWh[row], Long::sum);
      }
    }
    ExpectedAnswers answers = new ExpectedAnswers(readings);
    Function<QueryKind, Map<Long, List<ExpectedRow>>> rows =
        kind -> answers.computeRows(kind, START_MILLIS, START_MILLIS + DURATION_MILLIS);

    assertThat(rows.apply(QueryKind.FEEDER_LOAD)).hasSameSizeAs(feederSums);
    feederSums.forEach(
        (feederId, sum) ->
            assertThat(rows.apply(QueryKind.FEEDER_LOAD).get(feederId))
                .containsExactly(new ExpectedRow(0, sum)));
    meterSumsByDistrict.forEach(
        (districtId, sums) -> {
          assertThat(rows.apply(QueryKind.DISTRICT_METERS).get(districtId))
              .containsExactly(new ExpectedRow(0, sums.size()));
          assertThat(rows.apply(QueryKind.DISTRICT_TOP20).get(districtId))
              .startsWith(
                  sums.entrySet().stream()
                      .sorted(
                          Map.Entry.<Long, Long>comparingByValue()
                              .reversed()
                              .thenComparing(Map.Entry.comparingByKey()))
                      .limit(20)
                      .map(entry -> new ExpectedRow(entry.getKey(), entry.getValue()))
                      .toArray(ExpectedRow[]::new));
        });
  }
}
