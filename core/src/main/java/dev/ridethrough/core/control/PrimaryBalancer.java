package dev.ridethrough.core.control;

import dev.ridethrough.core.control.JobPlacement.Phase;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;

/**
 * One step towards equal partition counts. A worker fetches a whole log partition to use any part
 * of it, so a donor gives up the log partitions of which it uses least, and a receiver takes
 * partitions of the log partitions that it reads, or else a consecutive run.
 */
final class PrimaryBalancer {
  /** A worker below its quota, and the log partitions that it is replaying for planned moves. */
  private record Receiver(WorkerLoad worker, int quota, IntSet inboundLogPartitions) {}

  private final WorkerLoadTable table;
  private final JobState job;
  private final long offset;
  private final boolean allowsPlannedMoves;
  private final TreeSet<Integer> surplus = new TreeSet<>();

  PrimaryBalancer(WorkerLoadTable table, long offset, boolean allowsPlannedMoves) {
    this.table = table;
    this.job = table.getJob();
    this.offset = offset;
    this.allowsPlannedMoves = allowsPlannedMoves;
  }

  void balancePrimaries() {
    if (table.listEligibleWorkers().isEmpty()) {
      return;
    }
    for (int partition = 0; partition < job.getPartitionCount(); partition++) {
      WorkerLoad owner = table.findWorker(job.getAssignment(partition).findOwner());
      if (owner == null || owner.draining) {
        surplus.add(partition);
      }
    }
    List<Receiver> receivers = applyQuotas();
    receivers.forEach(receiver -> fillReceiver(receiver, true));
    receivers.forEach(receiver -> fillReceiver(receiver, false));
  }

  /** Collects the partitions above each worker's quota, and returns the workers below theirs. */
  private List<Receiver> applyQuotas() {
    List<WorkerLoad> workers = new ArrayList<>(table.listEligibleWorkers());
    int baseQuota = job.getPartitionCount() / workers.size();
    int remainder = job.getPartitionCount() % workers.size();
    workers.sort(
        Comparator.<WorkerLoad, Boolean>comparing(worker -> worker.partitions.size() <= baseQuota)
            .thenComparingInt(worker -> worker.otherJobPartitionCount));
    List<Receiver> receivers = new ArrayList<>();
    for (int index = 0; index < workers.size(); index++) {
      WorkerLoad worker = workers.get(index);
      int quota = baseQuota + (index < remainder ? 1 : 0);
      if (worker.partitions.size() > quota) {
        collectSurplus(worker, worker.partitions.size() - quota);
      } else if (worker.partitions.size() < quota) {
        receivers.add(new Receiver(worker, quota, findInboundLogPartitions(worker)));
      }
    }
    return receivers;
  }

  private void collectSurplus(WorkerLoad donor, int count) {
    int[] counts = new int[job.getPlan().layout().logPartitionCount()];
    donor.partitions.forEach(partition -> counts[job.getLogPartition(partition)]++);
    donor.partitions.stream()
        .sorted(
            Comparator.<Integer, Boolean>comparing(partition -> !isCold(partition))
                .thenComparingInt(partition -> counts[job.getLogPartition(partition)])
                .thenComparing(Comparator.reverseOrder()))
        .limit(count)
        .forEach(surplus::add);
  }

  private IntSet findInboundLogPartitions(WorkerLoad worker) {
    IntSet logPartitions = new IntOpenHashSet();
    for (int partition : worker.partitions) {
      if (job.getAssignment(partition).successor() != null) {
        logPartitions.add(job.getLogPartition(partition));
      }
    }
    return logPartitions;
  }

  private void fillReceiver(Receiver receiver, boolean requiresSibling) {
    WorkerLoad worker = receiver.worker();
    if (requiresSibling && worker.partitions.isEmpty()) {
      return;
    }
    Iterator<Integer> candidates = surplus.iterator();
    while (worker.partitions.size() < receiver.quota() && candidates.hasNext()) {
      int partition = candidates.next();
      if ((!requiresSibling || table.countSiblings(worker.partitions, partition) > 0)
          && movePartition(partition, receiver)) {
        candidates.remove();
      }
    }
  }

  /** Returns false if the move has to wait for a later step. */
  private boolean movePartition(int partition, Receiver receiver) {
    Assignment assignment = job.getAssignment(partition);
    WorkerLoad worker = receiver.worker();
    if (worker.identity.equals(assignment.primary())) {
      table.setAssignment(partition, assignment.withSuccessor(null));
    } else if (isCold(partition)) {
      table.setAssignment(partition, new Assignment(worker.identity, null, null, offset));
    } else if (allowsPlannedMoves && hasReplayCapacity(receiver, partition)) {
      receiver.inboundLogPartitions().add(job.getLogPartition(partition));
      table.setAssignment(partition, assignment.withSuccessor(worker.identity));
    } else {
      return false;
    }
    return true;
  }

  /** A receiver replays two log partitions at a time, or half of its share if that is more. */
  private boolean hasReplayCapacity(Receiver receiver, int partition) {
    int share = job.getPlan().layout().logPartitionCount() / table.listEligibleWorkers().size();
    IntSet inbound = receiver.inboundLogPartitions();
    return inbound.contains(job.getLogPartition(partition))
        || inbound.size() < Math.max(2, Math.ceilDiv(share, 2));
  }

  private boolean isCold(int partition) {
    return job.getPlacement().getPhase(partition) == Phase.COLD;
  }
}
