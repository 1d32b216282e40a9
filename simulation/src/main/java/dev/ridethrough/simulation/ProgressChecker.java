package dev.ridethrough.simulation;

import static dev.ridethrough.simulation.check.ViolationException.checkPromise;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Log.OffsetRange;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.simulation.client.JobDriver;
import dev.ridethrough.simulation.fault.BrokerFleet;
import dev.ridethrough.simulation.fault.Fleet;
import dev.ridethrough.simulation.fault.Machine;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.StoredPartition;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a simulation whose faults have ended until the cluster has recovered completely. */
record ProgressChecker(
    SimulatedCluster cluster, Fleet fleet, BrokerFleet brokers, List<JobDriver> jobs) {
  /** The time that P3 allows from a recovery to the exact results. */
  private static final long TIMEOUT_MILLIS = 300_000;

  private static final long CHECK_INTERVAL_MILLIS = 200;

  /** Waiting for the placement and the trim as well lengthens a seed, so only some seeds do. */
  private static final double CLEANUP_CHECK_PROBABILITY = 0.2;

  void checkProgress() {
    long deadlineMillis = cluster.getScheduler().getElapsedMillis() + TIMEOUT_MILLIS;
    waitUntilDone(this::continueShutdown, deadlineMillis);
    waitUntilDone(this::findAbsentMember, deadlineMillis);
    waitUntilDone(brokers::findIncompleteBroker, deadlineMillis);
    boolean checksCleanup = cluster.getScheduler().drawBoolean(CLEANUP_CHECK_PROBABILITY);
    for (JobState job : fleet.getClusterState().listJobs()) {
      waitUntilDone(
          () -> exists(job) && job.isReplacingLayout() ? "the previous layout still runs" : null,
          deadlineMillis);
      waitUntilDone(() -> findOpenRecovery(job), deadlineMillis);
      if (checksCleanup) {
        waitUntilDone(() -> findUnsettledPlacement(job), deadlineMillis);
        waitUntilDone(() -> findUntrimmedInput(job), deadlineMillis);
      }
    }
  }

  /** {@code taskFinder} describes what is outstanding, or returns null. */
  private void waitUntilDone(Supplier<@Nullable String> taskFinder, long deadlineMillis) {
    for (String task = taskFinder.get(); task != null; task = taskFinder.get()) {
      checkDeadline(task, deadlineMillis);
      cluster.getScheduler().runFor(CHECK_INTERVAL_MILLIS);
    }
  }

  private void checkDeadline(String task, long deadlineMillis) {
    checkPromise(
        cluster.getScheduler().getElapsedMillis() < deadlineMillis,
        "progress: at the deadline of %d ms, %s",
        deadlineMillis,
        task);
  }

  private @Nullable String continueShutdown() {
    String task = null;
    for (JobDriver job : jobs) {
      String jobTask = job.continueShutdown();
      if (jobTask != null) {
        task = jobTask;
      }
    }
    return task;
  }

  private @Nullable String findAbsentMember() {
    for (Machine<?> machine : fleet.listMachines()) {
      if (!machine.getMember().isReady()) {
        return machine + " is not a member";
      }
    }
    return null;
  }

  private @Nullable String findOpenRecovery(JobState job) {
    return exists(job) && job.listRecoveries().stream().anyMatch(each -> each.endMillis() == null)
        ? "a recovery has not ended: " + job.listRecoveries().getLast()
        : null;
  }

  private @Nullable String findUnsettledPlacement(JobState job) {
    Map<String, Integer> partitionCounts = new HashMap<>();
    fleet.listWorkers().forEach(worker -> partitionCounts.put(worker.toString(), 0));
    for (int index = 0; exists(job) && index < job.getPlan().layout().partitionCount(); index++) {
      Assignment assignment = job.getAssignment(index);
      if (assignment.primary() == null
          || assignment.successor() != null
          || (assignment.standby() == null && partitionCounts.size() > 1)
          || !job.isPartitionReady(index)) {
        return "partition=%d is not settled: %s".formatted(index, assignment);
      }
      partitionCounts.merge(assignment.primary().id(), 1, Integer::sum);
    }
    IntSummaryStatistics counts =
        partitionCounts.values().stream().mapToInt(Integer::intValue).summaryStatistics();
    return counts.getMax() - counts.getMin() > 1 ? "the load is uneven: " + partitionCounts : null;
  }

  /** Allows for the oldest unfinished window, and for windows that have closed since the trim. */
  private @Nullable String findUntrimmedInput(JobState job) {
    long longestWindowMillis =
        job.getPlan().queries().stream()
            .mapToLong(query -> query.window().sizeMillis())
            .max()
            .orElseThrow();
    LatenessPlan lateness = job.getPlan().source().lateness();
    long floorMillis =
        job.getClosedTimeMillis()
            - 2 * longestWindowMillis
            - 5_000
            - (lateness == null ? 0 : lateness.allowedMillis());
    for (int index = 0;
        exists(job) && index < job.getPlan().layout().logPartitionCount();
        index++) {
      LogPartition partition = Topics.getInput(job.getId(), index);
      StoredPartition stored = cluster.getBroker().findPartition(partition);
      if (stored == null) {
        return partition + " does not exist";
      }
      OffsetRange range = stored.getOffsetRange();
      if (range.endOffset() > range.startOffset()
          && stored.getRecord(range.startOffset()).timestampMillis() < floorMillis) {
        return "%s is not trimmed: %s".formatted(partition, range);
      }
    }
    return null;
  }

  /** A deletion whose outcome was unknown may still take effect. */
  private boolean exists(JobState job) {
    return fleet.getClusterState().findJob(job.getId()) != null;
  }
}
