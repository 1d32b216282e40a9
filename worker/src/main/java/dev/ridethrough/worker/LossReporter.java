package dev.ridethrough.worker;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the control topic's list of lost panes current for the partitions of which this worker is
 * the primary.
 */
final class LossReporter {
  /** Bounds one partition's ranges, and those that precede it in a record. */
  private static final int MAX_RANGE_COUNT = WindowEnds.MAX_RANGES_PER_RECORD / 2;

  /**
   * Gateways append a dropped manifest again within this time, without a report. Its pane is
   * reported only if a later scan does not find it either.
   */
  private static final long MANIFEST_TIMEOUT_MILLIS = 30_000;

  private final Clock clock;
  private final NodeIdentity identity;
  private final ControlClient controlClient;
  private boolean isReportInFlight;
  private boolean hasPassedBarrier;

  /** The last time at which no partition lacked a manifest. */
  private long manifestsCompleteMillis;

  LossReporter(NodeEnvironment environment, ControlClient controlClient) {
    identity = environment.identity();
    clock = environment.clock();
    manifestsCompleteMillis = clock.getMonotonicMillis();
    this.controlClient = controlClient;
  }

  /** An earlier primary's report stands until this worker has read the pane. */
  void reportChanges(JobState job, Collection<PartitionState> partitions) {
    long nowMillis = clock.getMonotonicMillis();
    if (partitions.stream()
        .noneMatch(state -> state.getBacklog().findPanesWithoutManifest().hasAny())) {
      manifestsCompleteMillis = nowMillis;
    }
    if (nowMillis - manifestsCompleteMillis >= MANIFEST_TIMEOUT_MILLIS) {
      partitions.forEach(each -> each.getBacklog().retryPanesWithoutManifest());
    }

    Map<Integer, TimeRanges> changes = new TreeMap<>();
    int rangeCount = 0;
    Map<Integer, TimeRanges> lostByPartition = new TreeMap<>();
    for (PartitionState state : partitions) {
      TimeRanges reported = getReportedPanes(job, state.getPartition());
      TimeRanges lost =
          state
              .getBacklog()
              .findLostPanes()
              .subtractRanges(state.getBacklog().findPanesWithoutManifest())
              .addRanges(state.getBacklog().findLostCheckpointPanes());
      if (reported.hasAny()) {
        lost = reported.intersectRanges(state.getBacklog().findNeededPanes()).addRanges(lost);
      }
      if (lost.hasAny() || reported.hasAny()) {
        lostByPartition.merge(state.getPartition(), lost, TimeRanges::addRanges);
      }
    }
    for (Map.Entry<Integer, TimeRanges> entry : lostByPartition.entrySet()) {
      // Flow control would wait for an omitted pane forever, so the report is a superset.
      TimeRanges lost = entry.getValue().limitRangeCount(MAX_RANGE_COUNT);
      if (rangeCount <= MAX_RANGE_COUNT
          && !lost.equals(getReportedPanes(job, entry.getKey()))
          && identity.equals(job.getAssignment(entry.getKey()).primary())) {
        changes.put(entry.getKey(), lost);
        rangeCount += lost.ranges().size();
      }
    }
    boolean followsBarrier = hasPassedBarrier;
    hasPassedBarrier = false;
    if (changes.isEmpty() || isReportInFlight) {
      return;
    }
    isReportInFlight = true;
    if (followsBarrier) {
      controlClient.appendRecord(
          new ControlRecord.PanesLost(job.getLayoutId(), changes),
          Callback.of(_ -> isReportInFlight = false, _ -> isReportInFlight = false));
    } else {
      // A worker that has not read its own eviction finds the finished input trimmed.
      controlClient.awaitBarrier(
          Callback.of(
              _ -> {
                isReportInFlight = false;
                hasPassedBarrier = true;
              },
              _ -> isReportInFlight = false));
    }
  }

  private static TimeRanges getReportedPanes(JobState job, int partition) {
    return job.getLostPanesByPartition().getOrDefault(partition, TimeRanges.EMPTY);
  }
}
