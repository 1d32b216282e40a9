package dev.ridethrough.benchmarks.operator;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.worker.execution.IntervalColumn;
import dev.ridethrough.worker.execution.IntervalTable;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks the tables of one range of event time against hash maps filled from the generator. */
final class PaneOracle {
  private final Map<Long, Long> feederSums = new HashMap<>();
  private final Map<Long, Long2LongOpenHashMap> meterSumsByDistrict = new HashMap<>();

  PaneOracle(GridwellInput input, long fromMillis, long toMillis) {
    GridwellInput.listSequences(fromMillis, toMillis)
        .mapToObj(input::generateBatch)
        .forEach(this::addBatch);
  }

  long countViolations(Reduction reduction, IntervalTable table) {
    Map<Object, List<Long>> actual = new HashMap<>();
    for (int row = 0; row < table.rowCount(); row++) {
      long value = readLong(table.columns().getLast(), row);
      actual
          .computeIfAbsent(readLong(table.columns().getFirst(), row), _ -> new ArrayList<>())
          .add(value);
    }
    Map<Long, List<Long>> expected = new HashMap<>();
    switch (reduction) {
      case Reduction.MergedTopMembers _, Reduction.LocalTable _ ->
          throw new IllegalArgumentException(
              "reduction=" + reduction + " is not in the Gridwell job");
      case Reduction.AllKeys _ ->
          feederSums.forEach((feeder, sum) -> expected.put(feeder, List.of(sum)));
      case Reduction.DistinctCount _ ->
          meterSumsByDistrict.forEach(
              (district, sums) -> expected.put(district, List.of((long) sums.size())));
      case Reduction.TopMembers ranking ->
          meterSumsByDistrict.forEach(
              (district, sums) ->
                  expected.put(
                      district,
                      sums.values()
                          .longStream()
                          .map(sum -> -sum)
                          .sorted()
                          .limit(ranking.limit())
                          .mapToObj(sum -> -sum)
                          .toList()));
    }
    return Math.abs(actual.size() - expected.size())
        + expected.entrySet().stream()
            .filter(entry -> !entry.getValue().equals(actual.get(entry.getKey())))
            .count();
  }

  private static long readLong(IntervalColumn column, int row) {
    return ((BigDecimal) Objects.requireNonNull(column.getValue(row))).longValueExact();
  }

  private void addBatch(ReadingBatch batch) {
    for (int row = 0; row < batch.rowCount; row++) {
      feederSums.merge((long) batch.feederIds[row], batch.energiesWh[row], Long::sum);
      meterSumsByDistrict
          .computeIfAbsent((long) batch.districtIds[row], _ -> new Long2LongOpenHashMap())
          .addTo(batch.meterIds[row], batch.energiesWh[row]);
    }
  }
}
