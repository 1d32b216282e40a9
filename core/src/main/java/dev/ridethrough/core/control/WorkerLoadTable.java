package dev.ridethrough.core.control;

import dev.ridethrough.core.node.NodeIdentity;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One job's assignments indexed by worker. It is derived for each placement step, in time linear in
 * the workers and partitions, so a snapshot needs to store only the assignments.
 */
final class WorkerLoadTable {
  private final JobState job;
  private final Map<String, WorkerLoad> workers = new LinkedHashMap<>();
  private final List<WorkerLoad> eligibleWorkers = new ArrayList<>();
  private final Map<String, Integer> rackIndexes = new HashMap<>();

  WorkerLoadTable(
      JobState job, List<JobState> allJobs, Membership nodes, RebalanceSchedule schedule) {
    this.job = job;
    for (NodeState node : nodes.listWorkers()) {
      String rack = node.identity().rack();
      int rackIndex = rackIndexes.computeIfAbsent(rack, _ -> rackIndexes.size());
      WorkerLoad worker =
          new WorkerLoad(
              node,
              workers.size(),
              rackIndex,
              schedule.isRackFailing(rack),
              nodes.getStallThresholds().classifyWorker(node));
      workers.put(node.identity().id(), worker);
      if (!worker.draining) {
        eligibleWorkers.add(worker);
      }
    }
    for (int partition = 0; partition < job.getPartitionCount(); partition++) {
      indexPartition(partition);
    }
    allJobs.forEach(this::countSharedLoad);
  }

  JobState getJob() {
    return job;
  }

  int getRackCount() {
    return rackIndexes.size();
  }

  Iterable<WorkerLoad> listWorkers() {
    return workers.values();
  }

  /** Returns the workers that may receive work, in ring order, which mixes the racks. */
  List<WorkerLoad> listEligibleWorkers() {
    return eligibleWorkers;
  }

  @Nullable WorkerLoad findWorker(@Nullable NodeIdentity identity) {
    return identity == null ? null : workers.get(identity.id());
  }

  WorkerLoad getWorker(@Nullable NodeIdentity identity) {
    return Objects.requireNonNull(findWorker(identity));
  }

  /** Returns how many of {@code partitions} share the log partition of {@code partition}. */
  int countSiblings(IntList partitions, int partition) {
    int logPartition = job.getLogPartition(partition);
    int start = job.getPlan().layout().getFirstPartition(logPartition);
    int end = job.getPlan().layout().getFirstPartition(logPartition + 1);
    int siblingCount = 0;
    for (int index = 0; index < partitions.size(); index++) {
      if (partitions.getInt(index) >= start && partitions.getInt(index) < end) {
        siblingCount++;
      }
    }
    return siblingCount;
  }

  void setAssignment(int partition, Assignment assignment) {
    WorkerLoad owner = findWorker(job.getAssignment(partition).findOwner());
    if (owner != null) {
      owner.partitions.rem(partition);
    }
    WorkerLoad standby = findWorker(job.getAssignment(partition).findPlannedStandby());
    if (standby != null) {
      standby.standbyPartitions.rem(partition);
    }
    job.getPlacement().setAssignment(partition, assignment);
    indexPartition(partition);
  }

  private void indexPartition(int partition) {
    WorkerLoad owner = findWorker(job.getAssignment(partition).findOwner());
    if (owner != null) {
      owner.partitions.add(partition);
    }
    WorkerLoad standby = findWorker(job.getAssignment(partition).findPlannedStandby());
    if (standby != null) {
      standby.standbyPartitions.add(partition);
    }
  }

  private void countSharedLoad(JobState otherJob) {
    for (MergerId merger : otherJob.getMergeTree().listMergers()) {
      Assignment assignment = otherJob.getMergerAssignment(merger);
      if (findWorker(assignment.primary()) instanceof WorkerLoad primary) {
        primary.mergerCount++;
      }
      if (findWorker(assignment.standby()) instanceof WorkerLoad standby) {
        standby.mergerCount++;
      }
    }
    if (otherJob == job) {
      return;
    }
    for (int partition = 0; partition < otherJob.getPartitionCount(); partition++) {
      WorkerLoad worker = findWorker(otherJob.getAssignment(partition).findOwner());
      if (worker != null) {
        worker.otherJobPartitionCount++;
      }
    }
  }
}
