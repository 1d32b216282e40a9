package dev.ridethrough.core.control;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The eligible workers, ordered by their preference for the next merger. */
final class MergerCandidates {
  private static final Comparator<WorkerLoad> PREFERENCE =
      Comparator.<WorkerLoad, Boolean>comparing(worker -> worker.atRisk)
          .thenComparingInt(worker -> worker.mergerCount)
          .thenComparingInt(WorkerLoad::getTotalPartitionCount)
          .thenComparingInt(worker -> worker.ringIndex);

  private final List<WorkerLoad> workers;

  /** Is filled at its first use, because most placement steps move no merger. */
  private final NavigableSet<WorkerLoad> sortedWorkers = new TreeSet<>(PREFERENCE);

  MergerCandidates(List<WorkerLoad> workers) {
    this.workers = workers;
  }

  /** Requires at least one worker. */
  WorkerLoad getBestWorker() {
    if (sortedWorkers.isEmpty()) {
      sortedWorkers.addAll(workers);
    }
    return sortedWorkers.first();
  }

  void addMergerCount(WorkerLoad worker, int change) {
    boolean isCandidate = sortedWorkers.remove(worker);
    worker.mergerCount += change;
    if (isCandidate) {
      sortedWorkers.add(worker);
    }
  }
}
