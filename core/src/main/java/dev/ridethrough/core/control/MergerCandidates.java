package dev.ridethrough.core.control;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The eligible workers, ordered by their preference for the next merger. Among equal workers it
 * prefers the rack with the fewest mergers, because all mergers work at the same moment.
 */
final class MergerCandidates {
  private static final Comparator<WorkerLoad> LOAD_ORDER =
      Comparator.<WorkerLoad, Boolean>comparing(worker -> worker.atRisk)
          .thenComparing(WorkerLoad::isSlow)
          .thenComparingInt(worker -> worker.mergerCount)
          .thenComparing(worker -> worker.speed)
          .thenComparingInt(WorkerLoad::getTotalPartitionCount);

  /**
   * Spreads consecutive choices around the ring. A merger's last alternate is its neighbor there,
   * and must not be busy with a merger of its own.
   */
  private static final Comparator<WorkerLoad> RING_ORDER =
      Comparator.comparingInt(worker -> Integer.reverse(worker.ringIndex) >>> 1);

  private final WorkerLoadTable table;
  private final int[] mergerCountsByRack;

  /** Is filled at its first use, because most placement steps move no merger. */
  private final List<NavigableSet<WorkerLoad>> workersByRack = new ArrayList<>();

  MergerCandidates(WorkerLoadTable table) {
    this.table = table;
    mergerCountsByRack = new int[table.getRackCount()];
    table
        .listWorkers()
        .forEach(worker -> mergerCountsByRack[worker.rackIndex] += worker.mergerCount);
  }

  /** Returns null if no eligible worker exists outside the rack of {@code excluded}. */
  @Nullable WorkerLoad findBestWorker(@Nullable WorkerLoad excluded) {
    if (workersByRack.isEmpty()) {
      for (int rackIndex = 0; rackIndex < mergerCountsByRack.length; rackIndex++) {
        workersByRack.add(new TreeSet<>(LOAD_ORDER.thenComparing(RING_ORDER)));
      }
      table
          .listEligibleWorkers()
          .forEach(worker -> workersByRack.get(worker.rackIndex).add(worker));
    }
    return workersByRack.stream()
        .filter(workers -> !workers.isEmpty())
        .map(NavigableSet::first)
        .filter(worker -> excluded == null || worker.rackIndex != excluded.rackIndex)
        .min(
            LOAD_ORDER
                .thenComparingInt(worker -> mergerCountsByRack[worker.rackIndex])
                .thenComparing(RING_ORDER))
        .orElse(null);
  }

  void addMergerCount(WorkerLoad worker, int change) {
    boolean isCandidate =
        !workersByRack.isEmpty() && workersByRack.get(worker.rackIndex).remove(worker);
    worker.mergerCount += change;
    mergerCountsByRack[worker.rackIndex] += change;
    if (isCandidate) {
      workersByRack.get(worker.rackIndex).add(worker);
    }
  }
}
