package dev.ridethrough.core.control;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each partition an {@link Assignment#reserve} outside the racks of its primary and standby.
 * It spreads them evenly, so that the standbys after a rack loss need little rebalancing.
 */
final class ReserveSelector {
  /** The search ends after this many workers if one is valid, however large the fleet is. */
  private static final int MIN_CANDIDATE_COUNT = 32;

  private static final int MIN_RACK_COUNT = 3;

  private final WorkerLoadTable table;
  private final JobState job;

  /** By {@link WorkerLoad#ringIndex}. */
  private final Int2IntOpenHashMap reserveCounts = new Int2IntOpenHashMap();

  ReserveSelector(WorkerLoadTable table) {
    this.table = table;
    job = table.getJob();
  }

  void repairReserves() {
    IntList invalidPartitions = new IntArrayList();
    for (int partition = 0; partition < job.getPartitionCount(); partition++) {
      Assignment assignment = job.getAssignment(partition);
      WorkerLoad reserve = table.findWorker(assignment.reserve());
      if (reserve != null && isValidReserve(reserve, assignment)) {
        reserveCounts.addTo(reserve.ringIndex, 1);
      } else {
        invalidPartitions.add(partition);
      }
    }
    for (int partition : invalidPartitions) {
      Assignment assignment = job.getAssignment(partition);
      WorkerLoad best =
          assignment.standby() == null || table.getRackCount() < MIN_RACK_COUNT
              ? null
              : findBestReserve(partition);
      if (best != null) {
        reserveCounts.addTo(best.ringIndex, 1);
        table.setAssignment(partition, assignment.withReserve(best.identity));
      } else if (assignment.reserve() != null) {
        table.setAssignment(partition, assignment.withReserve(null));
      }
    }
  }

  private static boolean isValidReserve(WorkerLoad worker, Assignment assignment) {
    String rack = worker.identity.rack();
    return !worker.draining
        && assignment.primary() != null
        && assignment.standby() != null
        && !rack.equals(assignment.primary().rack())
        && !rack.equals(assignment.standby().rack());
  }

  private @Nullable WorkerLoad findBestReserve(int partition) {
    List<WorkerLoad> candidates = table.listEligibleWorkers();
    // A takeover fetches whole log partitions, so the partitions of one stay together.
    for (int sibling = partition - 1;
        sibling >= 0 && job.getLogPartition(sibling) == job.getLogPartition(partition);
        sibling--) {
      if (table.findWorker(job.getAssignment(sibling).reserve()) instanceof WorkerLoad shared
          && isValidReserve(shared, job.getAssignment(partition))
          && computeCost(shared) < 2 * job.getPartitionCount() / candidates.size()) {
        return shared;
      }
    }
    long firstIndex = (long) partition * candidates.size() / job.getPartitionCount();
    WorkerLoad best = null;
    for (int index = 0;
        index < candidates.size() && (best == null || index < MIN_CANDIDATE_COUNT);
        index++) {
      WorkerLoad candidate = candidates.get(Math.floorMod(firstIndex + index, candidates.size()));
      if (isValidReserve(candidate, job.getAssignment(partition))
          && (best == null || computeCost(candidate) < computeCost(best))) {
        best = candidate;
      }
    }
    return best;
  }

  private int computeCost(WorkerLoad worker) {
    return reserveCounts.get(worker.ringIndex)
        + worker.standbyPartitions.size()
        + (worker.atRisk || worker.isSlow() ? job.getPartitionCount() : 0);
  }
}
