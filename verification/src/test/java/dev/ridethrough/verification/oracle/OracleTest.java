package dev.ridethrough.verification.oracle;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.generator.BatchOutcome;
import dev.ridethrough.generator.LateReadings;
import dev.ridethrough.generator.Population;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.generator.ReadingSource;
import dev.ridethrough.generator.Workload;
import dev.ridethrough.verification.job.ErrorBudget;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.job.QueryKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Compares the oracle with a direct evaluation over a list of readings. */
class OracleTest {
  private record Reading(
      long meterId,
      long feederId,
      long districtId,
      long timeMillis,
      long energyWh,
      boolean isLate) {}

  private record Window(Query query, long endMillis) {}

  private static final long END_MILLIS = 80_000;
  private static final long LATENESS_MILLIS = 25_000;
  private static final long REJECTED_SEQUENCE = 150;
  private static final ReadingSource SOURCE =
      new ReadingSource(
          new Workload(
              new Population(3, 8_000, 60, 30, ReadingSchema.INTEGER_IDS, 40),
              RateProfile.ofConstantRate(2_000),
              2,
              1_500,
              100,
              new LateReadings(5, LATENESS_MILLIS)));

  @Test
  void matchesDirectEvaluationWithoutRejectedBatch() {
    List<Reading> readings = listReadings(false);
    Map<Window, ExpectedResult> results = runOracle(false);
    assertThat(results).hasSize(3 * (8 + 2));
    results.forEach(
        (window, expected) -> {
          Map<Long, List<ExpectedRow>> truth = evaluateQuery(window, readings);
          assertThat(expected.certain()).isTrue();
          assertThat(expected.lower().keySet()).isEqualTo(truth.keySet());
          truth.forEach(
              (key, rows) ->
                  assertThat(expected.lower().get(key))
                      .startsWith(rows.toArray(ExpectedRow[]::new)));
        });
  }

  @Test
  void bracketsBothOutcomesOfUnknownBatch() {
    Map<Window, ExpectedResult> results = runOracle(true);
    assertThat(results.values().stream().filter(expected -> !expected.certain())).hasSize(9);
    for (List<Reading> readings : List.of(listReadings(false), listReadings(true))) {
      results.forEach(
          (window, expected) ->
              evaluateQuery(window, readings)
                  .forEach((key, rows) -> assertWithinRange(expected, key, rows)));
    }
  }

  @Test
  void bracketsAnyShareOfLateReadingsBeforeFinalVersion() {
    Map<Window, ExpectedResult> results = runOracle(false);
    for (int percent : new int[] {0, 50, 100}) {
      List<Reading> readings =
          listReadings(false).stream()
              .filter(reading -> !reading.isLate() || reading.timeMillis() % 100 < percent)
              .toList();
      results.forEach(
          (window, expected) ->
              evaluateQuery(window, readings)
                  .forEach(
                      (key, rows) -> assertWithinRange(expected.selectRange(false), key, rows)));
    }
  }

  private static void assertWithinRange(ExpectedResult expected, long key, List<ExpectedRow> rows) {
    List<ExpectedRow> lower = expected.lower().getOrDefault(key, List.of());
    for (int rank = 0; rank < rows.size(); rank++) {
      assertThat(rows.get(rank).value())
          .isBetween(
              rank < lower.size() ? lower.get(rank).value() : Long.MIN_VALUE,
              expected.upper().get(key).get(rank).value());
    }
  }

  private static Map<Window, ExpectedResult> runOracle(boolean isUnanswered) {
    BitSet allRows = new BitSet();
    allRows.set(0, 100);
    BatchOutcome rejection =
        new BatchOutcome(
            0,
            REJECTED_SEQUENCE,
            false,
            100,
            0,
            allRows,
            Set.of(isUnanswered ? BatchOutcome.UNKNOWN_REASON : "late"),
            true,
            0,
            0);
    Map<Window, ExpectedResult> results = new HashMap<>();
    Oracle oracle =
        new Oracle(
            SOURCE,
            new JobShape(10_000, 40_000, ErrorBudget.DEFAULT, LATENESS_MILLIS),
            (producerIndex, sequence) ->
                Optional.of(rejection)
                    .filter(_ -> producerIndex == 0 && sequence == REJECTED_SEQUENCE),
            (query, endMillis, expected) -> results.put(new Window(query, endMillis), expected));
    while (oracle.getNextEndMillis() <= END_MILLIS) {
      oracle.computeNextWindow(END_MILLIS);
    }
    return results;
  }

  private static List<Reading> listReadings(boolean includesRejectedBatch) {
    List<Reading> readings = new ArrayList<>();
    ReadingBatch batch = new ReadingBatch();
    for (long sequence = 0;
        sequence < SOURCE.getWorkload().countBatchesBefore(END_MILLIS);
        sequence++) {
      for (int producerIndex = includesRejectedBatch || sequence != REJECTED_SEQUENCE ? 0 : 1;
          producerIndex < 2;
          producerIndex++) {
        SOURCE.fillBatch(producerIndex, sequence, batch);
        for (int row = 0; row < batch.rowCount; row++) {
          readings.add(
              new Reading(
                  batch.meterIds[row],
                  batch.feederIds[row],
                  batch.districtIds[row],
                  batch.timesMillis[row],
                  batch.energiesWh[row],
                  row >= batch.firstLateRow));
        }
      }
    }
    return readings;
  }

  private static Map<Long, List<ExpectedRow>> evaluateQuery(Window window, List<Reading> readings) {
    QueryKind kind = window.query().kind();
    long windowMillis = window.query().windowMillis();
    Map<Long, List<ExpectedRow>> result = new HashMap<>();
    readings.stream()
        .filter(
            reading ->
                (reading.timeMillis() / windowMillis + 1) * windowMillis == window.endMillis())
        .collect(
            groupingBy(
                kind == QueryKind.FEEDER_LOAD ? Reading::feederId : Reading::districtId,
                groupingBy(Reading::meterId, summingLong(Reading::energyWh))))
        .forEach((key, sumsByMeter) -> result.put(key, evaluateGroup(kind, sumsByMeter)));
    return result;
  }

  private static List<ExpectedRow> evaluateGroup(QueryKind kind, Map<Long, Long> sumsByMeter) {
    return switch (kind) {
      case FEEDER_LOAD ->
          List.of(new ExpectedRow(0, sumsByMeter.values().stream().reduce(0L, Long::sum)));
      case DISTRICT_METERS -> List.of(new ExpectedRow(0, sumsByMeter.size()));
      case DISTRICT_TOP20 ->
          sumsByMeter.entrySet().stream()
              .map(entry -> new ExpectedRow(entry.getKey(), entry.getValue()))
              .sorted(
                  Comparator.comparingLong((ExpectedRow row) -> -row.value())
                      .thenComparingLong(ExpectedRow::meterId))
              .limit(20)
              .toList();
    };
  }
}
