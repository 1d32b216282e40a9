package dev.ridethrough.benchmarks.flink;

import static dev.ridethrough.benchmarks.flink.BaselineReadings.PARTITION_COUNT;

import dev.ridethrough.benchmarks.support.Tasks;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.verification.job.QueryKind;
import dev.ridethrough.verification.oracle.ExpectedRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Computes true results by generating the readings again. It shares no code with either engine. */
final class ExpectedAnswers {
  /** An approximate ranking may list meters that are just outside the true top 20. */
  private static final int RANKING_LENGTH = 64;

  private static final int BATCH_MILLIS = 10;
  private static final Comparator<ExpectedRow> RANKING_ORDER =
      Comparator.comparingLong(ExpectedRow::value)
          .reversed()
          .thenComparingLong(ExpectedRow::meterId);

  private record Span(long startMillis, long durationMillis) {}

  private final BaselineReadings readings;
  private final Map<Span, Map<QueryKind, Map<Long, List<ExpectedRow>>>> cache = new HashMap<>();

  ExpectedAnswers(BaselineReadings readings) {
    this.readings = readings;
  }

  /** Returns the rows by group key, over the readings with a time in [startMillis, endMillis). */
  Map<Long, List<ExpectedRow>> computeRows(QueryKind kind, long startMillis, long endMillis) {
    Span span = new Span(startMillis % BaselineReadings.PERIOD_MILLIS, endMillis - startMillis);
    return Objects.requireNonNull(cache.computeIfAbsent(span, this::computeAnswers).get(kind));
  }

  private Map<QueryKind, Map<Long, List<ExpectedRow>>> computeAnswers(Span span) {
    long[][] meterSumsWh = new long[PARTITION_COUNT][];
    Tasks.runConcurrently(
        PARTITION_COUNT, partition -> meterSumsWh[partition] = sumMeters(partition, span));
    long[] feederSumsWh = new long[BaselineReadings.FEEDER_COUNT];
    long[] meterCounts = new long[BaselineReadings.DISTRICT_COUNT];
    long[] cutoffsWh = new long[BaselineReadings.DISTRICT_COUNT];
    Map<Long, List<ExpectedRow>> rankings = new HashMap<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      for (int meterIndex = 0; meterIndex < meterSumsWh[partition].length; meterIndex++) {
        long sumWh = meterSumsWh[partition][meterIndex];
        int feederId = readings.getFeederId(partition, meterIndex);
        int districtId = readings.getDistrictId(feederId);
        feederSumsWh[feederId] += sumWh;
        meterCounts[districtId] += Long.signum(sumWh);
        if (sumWh > 0 && sumWh >= cutoffsWh[districtId]) {
          List<ExpectedRow> ranking =
              rankings.computeIfAbsent((long) districtId, _ -> new ArrayList<>());
          ranking.add(new ExpectedRow(readings.getMeterId(partition, meterIndex), sumWh));
          ranking.sort(RANKING_ORDER);
          if (ranking.size() > RANKING_LENGTH) {
            cutoffsWh[districtId] = ranking.removeLast().value();
          }
        }
      }
    }
    return Map.of(
        QueryKind.FEEDER_LOAD, listPositiveValues(feederSumsWh),
        QueryKind.DISTRICT_METERS, listPositiveValues(meterCounts),
        QueryKind.DISTRICT_TOP20, rankings);
  }

  private long[] sumMeters(int partition, Span span) {
    long[] sumsWh = new long[readings.countMeters(partition)];
    ReadingBatch batch = new ReadingBatch();
    for (long offsetMillis = 0;
        offsetMillis < span.durationMillis();
        offsetMillis += BATCH_MILLIS) {
      readings.fillBatch(partition, span.startMillis() + offsetMillis, BATCH_MILLIS, batch);
      for (int row = 0; row < batch.rowCount; row++) {
        sumsWh[batch.meterIndexes[row]] += batch.energiesWh[row];
      }
    }
    return sumsWh;
  }

  private static Map<Long, List<ExpectedRow>> listPositiveValues(long[] valuesByKey) {
    Map<Long, List<ExpectedRow>> rows = new HashMap<>();
    for (int key = 0; key < valuesByKey.length; key++) {
      if (valuesByKey[key] > 0) {
        rows.put((long) key, List.of(new ExpectedRow(0, valuesByKey[key])));
      }
    }
    return rows;
  }
}
