package dev.ridethrough.core.control;

import dev.ridethrough.core.node.NodeIdentity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses standbys so that the partitions of any one rack spread over the other racks, each worker
 * up to its {@link TakeoverQuota}. Within the quotas it avoids slow workers, and in a large fleet
 * those with a merger. A standby is replaced only if it is invalid, overloaded or to be avoided,
 * because a new one needs the whole key dictionary. A valid one stays until that has arrived.
 */
final class StandbySelector {
  private static final int COUNT_BITS = 20;

  /** The search ends after this many workers if one is suitable, however large the fleet is. */
  private static final int MIN_CANDIDATE_COUNT = 32;

  /** Standbys avoid the workers with a merger if at most one in this many has one. */
  private static final int MIN_WORKERS_PER_MERGER = 4;

  /** In a smaller cluster, a worker's share of a takeover matters more than its merger. */
  private static final int MIN_MERGER_AVOIDING_WORKER_COUNT = 48;

  private final WorkerLoadTable table;
  private final JobState job;
  private final int[] rackWorkerCounts;
  private final int[] rackPartitionCounts;
  private final List<WorkerLoad> loadedWorkers;
  private final boolean avoidsMergers;
  private final Map<Integer, TakeoverQuota> quotasByRack = new HashMap<>();

  StandbySelector(WorkerLoadTable table) {
    this.table = table;
    this.job = table.getJob();
    rackWorkerCounts = new int[table.getRackCount()];
    rackPartitionCounts = new int[table.getRackCount()];
    loadedWorkers =
        table.listEligibleWorkers().stream()
            .filter(worker -> worker.partitionLoadPpm != 0)
            .toList();
    avoidsMergers =
        table.listEligibleWorkers().size() >= MIN_MERGER_AVOIDING_WORKER_COUNT
            && MIN_WORKERS_PER_MERGER
                    * table.listEligibleWorkers().stream()
                        .filter(each -> each.mergerCount > 0)
                        .count()
                <= table.listEligibleWorkers().size();
    table.listEligibleWorkers().forEach(worker -> rackWorkerCounts[worker.rackIndex]++);
    for (WorkerLoad worker : table.listWorkers()) {
      rackPartitionCounts[worker.rackIndex] += worker.partitions.size();
      worker.takeoverCounts.clear();
      for (int partition : worker.standbyPartitions) {
        worker.takeoverCounts.addTo(getPrimary(partition).rackIndex, 1);
      }
    }
  }

  /** Replaces the standbys that are missing, draining, or needlessly in their primary's rack. */
  void repairStandbys() {
    for (int partition = 0; partition < job.getPartitionCount(); partition++) {
      if (job.getAssignment(partition).primary() != null && !hasValidStandby(partition)) {
        setStandby(partition, null);
        setStandby(partition, findBestStandby(partition));
      }
      repairNextStandby(partition);
    }
    new ReserveSelector(table).repairReserves();
  }

  /** After a move, the standby is preferably the former primary, which had the capacity. */
  private void repairNextStandby(int partition) {
    Assignment assignment = job.getAssignment(partition);
    WorkerLoad owner = table.findWorker(assignment.findOwner());
    if (owner == null || isValidStandby(assignment.nextStandby(), owner)) {
      return;
    }
    if (assignment.successor() != null) {
      NodeIdentity next =
          Stream.of(assignment.primary(), assignment.standby(), assignment.reserve())
              .filter(candidate -> isValidStandby(candidate, owner))
              .findFirst()
              .orElse(null);
      table.setAssignment(partition, assignment.withNextStandby(next));
    } else if (assignment.nextStandby() != null) {
      setAssignment(partition, assignment.withNextStandby(null));
    }
  }

  /**
   * Replaces a few overloaded or avoided standbys of each primary, unless primaries are moving, and
   * returns whether it replaced any.
   */
  boolean balanceStandbys() {
    for (int partition = 0; partition < job.getPartitionCount(); partition++) {
      if (job.getAssignment(partition).successor() != null) {
        return false;
      }
    }
    Map<String, Integer> changeCounts = new HashMap<>();
    for (int partition = 0; partition < job.getPartitionCount(); partition++) {
      WorkerLoad standby = table.findWorker(job.getAssignment(partition).standby());
      if (standby == null
          || job.getAssignment(partition).nextStandby() != null
          || !(isAvoided(standby) || isOverloaded(standby, getPrimary(partition)))) {
        continue;
      }
      WorkerLoad primary = getPrimary(partition);
      WorkerLoad best = findBestStandby(partition);
      if (best != null
          && best != standby
          && isImprovement(standby, best, primary)
          && best.takeoverCounts.get(primary.rackIndex) < getTakeoverQuota(primary).getQuota(best)
          && changeCounts.merge(primary.identity.id(), 1, Integer::sum)
              <= Math.ceilDiv(primary.partitions.size(), 8)) {
        setAssignment(partition, job.getAssignment(partition).withNextStandby(best.identity));
      }
    }
    return !changeCounts.isEmpty();
  }

  private boolean hasValidStandby(int partition) {
    return isValidStandby(job.getAssignment(partition).standby(), getPrimary(partition));
  }

  private boolean isValidStandby(@Nullable NodeIdentity identity, WorkerLoad primary) {
    WorkerLoad standby = table.findWorker(identity);
    return standby != null
        && standby != primary
        && !standby.draining
        && (standby.rackIndex != primary.rackIndex || countWorkersOutsideRack(primary) == 0);
  }

  /** A takeover's catch-up decides the result's delay, and would also delay a merge. */
  private boolean isAvoided(WorkerLoad worker) {
    return worker.isSlow() || (avoidsMergers && worker.mergerCount > 0);
  }

  private boolean isImprovement(WorkerLoad standby, WorkerLoad target, WorkerLoad primary) {
    return (isOverloaded(standby, primary) && exceedsMoveThreshold(standby, target, primary))
        || (isAvoided(standby)
            && isSuitable(target, primary, getTakeoverQuota(primary).getQuota(target)));
  }

  private boolean isOverloaded(WorkerLoad standby, WorkerLoad primary) {
    int quota = getTakeoverQuota(primary).getQuota(standby);
    return standby.takeoverCounts.get(primary.rackIndex) > quota + quota / 8;
  }

  /** Equal workers can report loads a third apart, and a move costs a dictionary. */
  private static boolean exceedsMoveThreshold(
      WorkerLoad standby, WorkerLoad target, WorkerLoad primary) {
    return standby.takeoverCounts.get(primary.rackIndex)
            > target.takeoverCounts.get(primary.rackIndex) + 1
        || 2L * standby.partitionLoadPpm * standby.getTotalPartitionCount()
            > 3L * target.partitionLoadPpm * target.getTotalPartitionCount();
  }

  private TakeoverQuota getTakeoverQuota(WorkerLoad primary) {
    boolean hasOneRack = countWorkersOutsideRack(primary) == 0;
    return quotasByRack.computeIfAbsent(
        primary.rackIndex,
        rackIndex ->
            TakeoverQuota.dividePartitions(
                rackPartitionCounts[rackIndex],
                hasOneRack ? table.listEligibleWorkers().size() : countWorkersOutsideRack(primary),
                loadedWorkers.stream()
                    .filter(worker -> hasOneRack || worker.rackIndex != rackIndex)
                    .toList()));
  }

  private int countWorkersOutsideRack(WorkerLoad worker) {
    return table.listEligibleWorkers().size() - rackWorkerCounts[worker.rackIndex];
  }

  private @Nullable WorkerLoad findBestStandby(int partition) {
    WorkerLoad primary = getPrimary(partition);
    TakeoverQuota quota = getTakeoverQuota(primary);
    WorkerLoad best = null;
    long bestCost = Long.MAX_VALUE;
    List<WorkerLoad> candidates = table.listEligibleWorkers();
    // Partitions are dealt in the order of this list, so the workers here read the same log
    // partition.
    long firstIndex =
        (long) partition * candidates.size() / job.getPartitionCount() - MIN_CANDIDATE_COUNT / 2;
    for (int index = 0; index < candidates.size(); index++) {
      if (index >= MIN_CANDIDATE_COUNT
          && best != null
          && isSuitable(best, primary, quota.getQuota(best))) {
        break;
      }
      WorkerLoad candidate = candidates.get(Math.floorMod(firstIndex + index, candidates.size()));
      long cost = computeCost(candidate, primary, partition, quota.getQuota(candidate));
      if (candidate != primary && cost < bestCost) {
        best = candidate;
        bestCost = cost;
      }
    }
    return best;
  }

  private boolean isSuitable(WorkerLoad candidate, WorkerLoad primary, int quota) {
    return (candidate.rackIndex != primary.rackIndex || countWorkersOutsideRack(primary) == 0)
        && !candidate.atRisk
        && !isAvoided(candidate)
        && candidate.takeoverCounts.get(primary.rackIndex) < quota;
  }

  /** Packs the criteria into one number, the most important in the highest bit. */
  private long computeCost(WorkerLoad candidate, WorkerLoad primary, int partition, int quota) {
    int takeoverCount = candidate.takeoverCounts.get(primary.rackIndex);
    int standbyQuota = Math.ceilDiv(job.getPartitionCount(), table.listEligibleWorkers().size());
    boolean belowQuota = takeoverCount < quota;
    // With one rack, scattering each worker's partitions matters more than sharing a fetch.
    boolean sharesFetch =
        belowQuota
            && candidate.rackIndex != primary.rackIndex
            && candidate.standbyPartitions.size() <= standbyQuota
            && (table.countSiblings(candidate.partitions, partition) > 0
                || table.countSiblings(candidate.standbyPartitions, partition) > 0);
    long cost = candidate.rackIndex == primary.rackIndex ? 1 : 0;
    cost = cost << 1 | (candidate.atRisk ? 1 : 0);
    cost = cost << 1 | (belowQuota ? 0 : 1);
    cost = cost << 1 | (isAvoided(candidate) ? 1 : 0);
    cost = cost << 1 | (sharesFetch ? 0 : 1);
    cost = cost << COUNT_BITS | takeoverCount;
    return cost << COUNT_BITS | candidate.standbyPartitions.size();
  }

  private void setStandby(int partition, @Nullable WorkerLoad standby) {
    setAssignment(
        partition,
        job.getAssignment(partition).withStandby(standby == null ? null : standby.identity));
  }

  private void setAssignment(int partition, Assignment assignment) {
    addTakeoverCount(partition, -1);
    table.setAssignment(partition, assignment);
    addTakeoverCount(partition, 1);
  }

  private void addTakeoverCount(int partition, int count) {
    WorkerLoad standby = table.findWorker(job.getAssignment(partition).findPlannedStandby());
    if (standby != null) {
      standby.takeoverCounts.addTo(getPrimary(partition).rackIndex, count);
    }
  }

  private WorkerLoad getPrimary(int partition) {
    return table.getWorker(job.getAssignment(partition).primary());
  }
}
