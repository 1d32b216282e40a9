package dev.ridethrough.core.control;

import dev.ridethrough.core.control.ControlRecord.JobSubmitted;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.JobLifetime;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.plan.RecoveryPlan;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TextFormat;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** A control topic in memory, and the state after all its records. */
final class ControlTopic {
  final List<LogRecord> records = new ArrayList<>();
  final ClusterState state = new ClusterState();
  long timeMillis = 1_000_000;

  /** Applies to later submissions. */
  JobLifetime lifetime;

  ControlTopic() {
    appendRecord(new ControlRecord.Barrier());
  }

  void appendRecord(ControlRecord record) {
    records.add(new LogRecord(records.size(), timeMillis, record.encodeRecord()));
    applyRecord(state, records.getLast());
  }

  static void applyRecord(ClusterState state, LogRecord record) {
    state.applyRecord(
        ControlRecord.decodeRecord(record.value()), record.offset(), record.timestampMillis());
  }

  NodeIdentity joinWorker(int index, int rackCount) {
    String id = "worker-" + index;
    NodeIdentity worker =
        new NodeIdentity(
            id, records.size(), NodeIdentity.Role.WORKER, "rack-" + index % rackCount, id, id);
    appendRecord(new ControlRecord.NodeJoined(worker, records.size()));
    return worker;
  }

  List<NodeIdentity> joinWorkers(int workerCount, int rackCount) {
    return IntStream.range(0, workerCount).mapToObj(index -> joinWorker(index, rackCount)).toList();
  }

  void failWorker(NodeIdentity worker, NodeIdentity reporter) {
    appendRecord(new ControlRecord.NodeSuspected(worker.id(), reporter, records.size(), false));
    appendRecord(new ControlRecord.NodeSuspected(worker.id(), reporter, records.size(), true));
  }

  JobSubmitted createSubmission(String name, int partitionCount, int logPartitionCount) {
    JobPlan plan =
        new JobPlan(
            name,
            new SourcePlan("events", List.of(), 0, 0, 0, 0, 0, TextFormat.DEFAULT, null),
            List.of(),
            new PartitionLayout(partitionCount, logPartitionCount, 32),
            1_000,
            List.of(),
            List.of(),
            new RecoveryPlan(RecoveryPlan.BackupMode.ADAPTIVE, 0, null, null),
            0,
            null,
            lifetime);
    return new JobSubmitted(new UUID(name.hashCode(), records.size()), "name: " + name, plan);
  }

  JobState submitJob(String name, int partitionCount, int logPartitionCount) {
    appendRecord(createSubmission(name, partitionCount, logPartitionCount));
    return state.findJob(name);
  }

  void appendTick() {
    timeMillis += 1_000;
    appendRecord(new ControlRecord.Tick(records.size()));
  }

  /** Reports for every successor and next standby, and for every primary that is not ready. */
  void reportReady(JobState job) {
    Map<NodeIdentity, List<Integer>> reports = new LinkedHashMap<>();
    for (int partition = 0; partition < job.getPartitionCount(); partition++) {
      Assignment assignment = job.getAssignment(partition);
      if (assignment.successor() != null
          || (assignment.primary() != null && !job.isPartitionReady(partition))) {
        reports.computeIfAbsent(assignment.findOwner(), _ -> new ArrayList<>()).add(partition);
      }
      if (assignment.successor() == null && assignment.nextStandby() != null) {
        reports.computeIfAbsent(assignment.nextStandby(), _ -> new ArrayList<>()).add(partition);
      }
    }
    reports.forEach(
        (worker, partitions) ->
            appendRecord(new ControlRecord.PartitionsReady(job.getId(), partitions, worker)));
  }

  /** Ticks and reports until no rebalance is pending, and returns the number of ticks. */
  int runUntilBalanced() {
    for (int tickCount = 1; tickCount <= 100; tickCount++) {
      appendTick();
      state.listJobs().forEach(this::reportReady);
      if (!state.isRebalancePending()) {
        return tickCount;
      }
    }
    throw new AssertionError("a rebalance is still pending after 100 ticks");
  }

  static List<Assignment> listAssignments(JobState job) {
    return IntStream.range(0, job.getPartitionCount()).mapToObj(job::getAssignment).toList();
  }
}
