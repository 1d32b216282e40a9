package dev.ridethrough.verification.oracle;

import dev.ridethrough.generator.Population;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.verification.job.ErrorBudget;
import dev.ridethrough.verification.job.QueryKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The sums of one window by feeder, and by district and meter. */
final class WindowTable {
  private interface MeterVisitor {
    void visitMeter(int meterIndex, int districtId, long sumWh);
  }

  private record Membership(int meterIndex, int districtId) {}

  private static final int DISTRICT_BITS = 16;
  private static final long DISTRICT_MASK = (1 << DISTRICT_BITS) - 1;
  private static final int RANKING_LIMIT = QueryKind.DISTRICT_TOP20.getRowLimit();
  private static final Comparator<ExpectedRow> RANKING_ORDER =
      Comparator.comparingLong(ExpectedRow::value)
          .reversed()
          .thenComparingLong(ExpectedRow::meterId);

  private final Population population;

  /** By meter index: 0 if absent, else the sum above the meter's first district plus 1. */
  private final long[] meterCells;

  /** The sums of meters in districts other than their first. */
  private final Map<Membership, Long> movedMeterSumsWh = new HashMap<>();

  private final long[] feederSumsWh;
  private final long[] feederMagnitudesWh;
  private final boolean[] feederPresence;

  /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
  private long prefetchChecksum;

  WindowTable(Population population) {
    this.population = population;
    meterCells = new long[population.meterCount()];
    feederSumsWh = new long[population.feederCount()];
    feederMagnitudesWh = new long[population.feederCount()];
    feederPresence = new boolean[population.feederCount()];
  }

  /** Loads the rows' cells into the cache. This loop has no branch, so its misses overlap. */
  void prefetchRows(ReadingBatch batch, int fromRow, int toRow) {
    long checksum = 0;
    for (int row = fromRow; row < toRow; row++) {
      checksum += meterCells[batch.meterIndexes[row]];
    }
    prefetchChecksum = checksum;
  }

  /** Counts the row, with {@code energyWh} in place of its own energy. */
  void addRow(ReadingBatch batch, int row, long energyWh) {
    int feederId = batch.feederIds[row];
    feederSumsWh[feederId] += energyWh;
    feederMagnitudesWh[feederId] += Math.abs(energyWh);
    feederPresence[feederId] = true;
    addToMeter(batch.meterIndexes[row], batch.districtIds[row], energyWh);
  }

  /** Adds the row's energy if it is negative, to those of its groups that are already present. */
  void lowerPresentSums(ReadingBatch batch, int row) {
    long energyWh = Math.min(0, batch.energiesWh[row]);
    int meterIndex = batch.meterIndexes[row];
    int districtId = batch.districtIds[row];
    feederSumsWh[batch.feederIds[row]] += energyWh;
    if ((meterCells[meterIndex] & DISTRICT_MASK) == districtId + 1
        || movedMeterSumsWh.containsKey(new Membership(meterIndex, districtId))) {
      addToMeter(meterIndex, districtId, energyWh);
    }
  }

  void addTable(WindowTable other) {
    other.visitMeters(this::addToMeter);
    for (int feederId = 0; feederId < feederSumsWh.length; feederId++) {
      feederSumsWh[feederId] += other.feederSumsWh[feederId];
      feederMagnitudesWh[feederId] += other.feederMagnitudesWh[feederId];
      feederPresence[feederId] |= other.feederPresence[feederId];
    }
  }

  WindowTable copyTable() {
    WindowTable copy = new WindowTable(population);
    copy.addTable(this);
    return copy;
  }

  void clearTable() {
    Arrays.fill(meterCells, 0);
    movedMeterSumsWh.clear();
    Arrays.fill(feederSumsWh, 0);
    Arrays.fill(feederMagnitudesWh, 0);
    Arrays.fill(feederPresence, false);
  }

  Map<Long, List<ExpectedRow>> computeRows(QueryKind kind, ErrorBudget budget) {
    return switch (kind) {
      case FEEDER_LOAD -> listValues(streamPresentFeeders(), feederSumsWh);
      case DISTRICT_METERS -> countMeters();
      case DISTRICT_TOP20 -> rankMeters(budget);
    };
  }

  Set<Long> findNearZeroFeeders() {
    return streamPresentFeeders()
        .filter(feederId -> 20 * Math.abs(feederSumsWh[feederId]) < feederMagnitudesWh[feederId])
        .mapToObj(Long::valueOf)
        .collect(Collectors.toSet());
  }

  private void addToMeter(int meterIndex, int districtId, long energyWh) {
    long cell = meterCells[meterIndex];
    if (cell == 0 | (cell & DISTRICT_MASK) == districtId + 1) {
      meterCells[meterIndex] = Math.addExact(cell | districtId + 1, energyWh << DISTRICT_BITS);
    } else {
      movedMeterSumsWh.merge(new Membership(meterIndex, districtId), energyWh, Long::sum);
    }
  }

  private void visitMeters(MeterVisitor visitor) {
    for (int meterIndex = 0; meterIndex < meterCells.length; meterIndex++) {
      long cell = meterCells[meterIndex];
      if (cell != 0) {
        visitor.visitMeter(meterIndex, (int) (cell & DISTRICT_MASK) - 1, cell >> DISTRICT_BITS);
      }
    }
    movedMeterSumsWh.forEach(
        (key, sumWh) -> visitor.visitMeter(key.meterIndex(), key.districtId(), sumWh));
  }

  private IntStream streamPresentFeeders() {
    return IntStream.range(0, feederPresence.length).filter(feederId -> feederPresence[feederId]);
  }

  private Map<Long, List<ExpectedRow>> countMeters() {
    long[] counts = new long[population.districtCount()];
    visitMeters((_, districtId, _) -> counts[districtId]++);
    return listValues(IntStream.range(0, counts.length).filter(id -> counts[id] > 0), counts);
  }

  private Map<Long, List<ExpectedRow>> rankMeters(ErrorBudget budget) {
    long[] thresholdsWh = findRankingCutoffs();
    for (int districtId = 0; districtId < thresholdsWh.length; districtId++) {
      if (thresholdsWh[districtId] != Long.MIN_VALUE) {
        // A valid interval holds the true value of its rank, and is at most two tolerances wide.
        thresholdsWh[districtId] -=
            2 * budget.computeTolerance(Math.abs(thresholdsWh[districtId])) + 2;
      }
    }
    Map<Long, List<ExpectedRow>> rankings = new HashMap<>();
    visitMeters(
        (meterIndex, districtId, sumWh) -> {
          if (sumWh >= thresholdsWh[districtId]) {
            rankings
                .computeIfAbsent((long) districtId, _ -> new ArrayList<>())
                .add(new ExpectedRow(population.getMeterId(meterIndex), sumWh));
          }
        });
    rankings.values().forEach(rows -> rows.sort(RANKING_ORDER));
    return rankings;
  }

  /** Returns each district's 20th largest sum, or Long.MIN_VALUE if it has fewer meters. */
  private long[] findRankingCutoffs() {
    long[] cutoffsWh = new long[population.districtCount()];
    Arrays.fill(cutoffsWh, Long.MIN_VALUE);
    List<PriorityQueue<Long>> heaps =
        IntStream.range(0, cutoffsWh.length).mapToObj(_ -> new PriorityQueue<Long>()).toList();
    visitMeters(
        (_, districtId, sumWh) -> {
          if (sumWh > cutoffsWh[districtId]) {
            PriorityQueue<Long> heap = heaps.get(districtId);
            heap.add(sumWh);
            if (heap.size() > RANKING_LIMIT) {
              heap.remove();
            }
            cutoffsWh[districtId] = heap.size() == RANKING_LIMIT ? heap.element() : Long.MIN_VALUE;
          }
        });
    return cutoffsWh;
  }

  private static Map<Long, List<ExpectedRow>> listValues(IntStream keys, long[] values) {
    return keys.boxed()
        .collect(
            Collectors.toMap(Integer::longValue, key -> List.of(new ExpectedRow(0, values[key]))));
  }
}
