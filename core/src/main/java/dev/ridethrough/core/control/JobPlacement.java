package dev.ridethrough.core.control;

import dev.ridethrough.core.control.ClusterSnapshot.AssignmentSnapshot;
import dev.ridethrough.core.control.ClusterSnapshot.JobSnapshot;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.PartitionLayout;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The workers that run the partitions and mergers of one layout of a job. */
public final class JobPlacement {
  /** What the primary of a partition holds. */
  enum Phase {
    /** It started without a backup, so moving the partition discards little. */
    COLD,
    /** It was the standby, and is not exact yet. */
    RESTORED,
    /** It has reported that it is live and exact. */
    READY
  }

  private final MergeTree mergeTree;
  private final Assignment[] assignments;
  private final Assignment[] mergerAssignments;
  private final Phase[] phases;
  private long version = 1;

  JobPlacement(PartitionLayout layout) {
    mergeTree = new MergeTree(layout);
    assignments = new Assignment[layout.partitionCount()];
    mergerAssignments = new Assignment[mergeTree.listMergers().size()];
    phases = new Phase[assignments.length];
    Arrays.fill(assignments, Assignment.NONE);
    Arrays.fill(mergerAssignments, Assignment.NONE);
    Arrays.fill(phases, Phase.COLD);
  }

  MergeTree getMergeTree() {
    return mergeTree;
  }

  Assignment getAssignment(int partition) {
    return assignments[partition];
  }

  Assignment getMergerAssignment(MergerId merger) {
    return merger.isShard()
        ? getAssignment(mergeTree.getHostPartition(merger))
        : mergerAssignments[mergeTree.getOrdinal(merger)];
  }

  /** Returns a positive number that grows whenever the assignment of a partition changes. */
  public long getVersion() {
    return version;
  }

  /** Returns whether {@code worker} is the primary of any partition or merger. */
  boolean hasPrimary(NodeIdentity worker) {
    return Stream.concat(Arrays.stream(mergerAssignments), Arrays.stream(assignments))
        .anyMatch(assignment -> worker.equals(assignment.primary()));
  }

  /** Returns whether the worker has any role in a partition. */
  boolean namesWorker(String id) {
    return Arrays.stream(assignments).anyMatch(assignment -> assignment.namesWorker(id));
  }

  boolean hasMerger(NodeIdentity worker) {
    return Arrays.stream(mergerAssignments)
        .anyMatch(assignment -> assignment.namesWorker(worker.id()));
  }

  Phase getPhase(int partition) {
    return phases[partition];
  }

  void setPhase(int partition, Phase phase) {
    phases[partition] = phase;
  }

  void setAssignment(int partition, Assignment assignment) {
    assignments[partition] = assignment;
    version++;
  }

  void setMergerAssignment(MergerId merger, Assignment assignment) {
    mergerAssignments[mergeTree.getOrdinal(merger)] = assignment;
  }

  List<AssignmentSnapshot> createPartitionSnapshots() {
    return Arrays.stream(assignments).map(AssignmentSnapshot::fromAssignment).toList();
  }

  List<AssignmentSnapshot> createMergerSnapshots() {
    return Arrays.stream(mergerAssignments).map(AssignmentSnapshot::fromAssignment).toList();
  }

  List<Phase> listPhases() {
    return List.of(phases);
  }

  void restoreSnapshot(JobSnapshot snapshot, Membership membership) {
    Arrays.setAll(assignments, index -> snapshot.partitions().get(index).toAssignment(membership));
    Arrays.setAll(
        mergerAssignments, index -> snapshot.mergers().get(index).toAssignment(membership));
    Arrays.setAll(phases, snapshot.phases()::get);
    version++;
  }
}
