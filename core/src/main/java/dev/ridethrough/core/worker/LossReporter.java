package dev.ridethrough.core.worker;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.state.partition.PartitionState;
import dev.ridethrough.core.time.TimeRanges;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the control topic's list of lost panes current for the partitions of which this worker is
 * the primary.
 */
final class LossReporter {
  private final NodeIdentity identity;
  private final ControlClient controlClient;
  private boolean isReportInFlight;

  LossReporter(NodeIdentity identity, ControlClient controlClient) {
    this.identity = identity;
    this.controlClient = controlClient;
  }

  /** An earlier primary's report stands until this worker has read the pane. */
  void reportChanges(JobState job, Collection<PartitionState> partitions) {
    Map<Integer, TimeRanges> changes = new TreeMap<>();
    for (PartitionState state : partitions) {
      TimeRanges reported =
          job.getLostPanesByPartition().getOrDefault(state.getPartition(), TimeRanges.EMPTY);
      TimeRanges lost =
          reported.hasAny()
              ? reported.intersectRanges(state.findNeededPanes()).addRanges(state.findLostPanes())
              : state.findLostPanes();
      if (!lost.equals(reported)
          && identity.equals(job.getAssignment(state.getPartition()).primary())) {
        changes.put(state.getPartition(), lost);
      }
    }
    if (!changes.isEmpty() && !isReportInFlight) {
      isReportInFlight = true;
      controlClient.appendRecord(
          new ControlRecord.PanesLost(job.getId(), changes),
          Callback.of(_ -> isReportInFlight = false, _ -> isReportInFlight = false));
    }
  }
}
