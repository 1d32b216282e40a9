package dev.ridethrough.benchmarks.operator;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.result.ReducedTable;
import dev.ridethrough.generator.ReadingBatch;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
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

  long countViolations(Reduction reduction, ReducedTable table) {
    Map<Object, List<Long>> actual = new HashMap<>();
    for (ReducedTable.Row row : table.rows()) {
      long value = Objects.requireNonNull(row.values().getFirst()).lowerBound().longValueExact();
      actual.computeIfAbsent(row.key().getFirst(), _ -> new ArrayList<>()).add(value);
    }
    Map<Long, List<Long>> expected = new HashMap<>();
    switch (reduction) {
      case Reduction.MergedTopMembers _ ->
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

  private void addBatch(ReadingBatch batch) {
    for (int row = 0; row < batch.rowCount; row++) {
      feederSums.merge((long) batch.feederIds[row], batch.energiesWh[row], Long::sum);
      meterSumsByDistrict
          .computeIfAbsent((long) batch.districtIds[row], _ -> new Long2LongOpenHashMap())
          .addTo(batch.meterIds[row], batch.energiesWh[row]);
    }
  }
}
