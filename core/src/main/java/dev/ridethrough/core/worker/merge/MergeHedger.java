package dev.ridethrough.core.worker.merge;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerAlternates;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a batch also goes to an alternate of its merger, and to which one. Every input of a
 * merger applies the same rules, so the alternate receives them all. See {@code
 * journal/hedged-merging.md}.
 */
final class MergeHedger {
  /** A batch is late if its merger has not answered it within this time. */
  private static final long ANSWER_TIMEOUT_MILLIS = 250;

  /** An exact batch is late if its window has not finished within this time. */
  private static final long FINISH_TIMEOUT_MILLIS = 1_000;

  /** A merger that is silent for this long does no work, so its hedges need no budget. */
  private static final long FAILOVER_SILENCE_MILLIS = 1_000;

  /** Mergers are probed from this long before a close, so that a silent one is known by then. */
  private static final long PROBE_LEAD_MILLIS = 400;

  /** Shorter than the transport's idle timeout, so that a hedge waits for no handshake. */
  private static final long KEEP_ALIVE_INTERVAL_MILLIS = 20_000;

  private final NodeEnvironment environment;
  private final PeerMonitor peers;
  private final MergerAlternates alternates;
  private final HedgeBudget silenceBudget = new HedgeBudget(10);

  /** Separate, so that a job whose windows are always slow still hedges a paused merger. */
  private final HedgeBudget latenessBudget = new HedgeBudget(3);

  /** The primaries of the mergers to which this worker sends, or would send after a failure. */
  private final Set<NodeIdentity> downstreamWorkers = new LinkedHashSet<>();

  private long nextCloseEpochMillis = Long.MAX_VALUE;
  private long nextKeepAliveMillis = Long.MIN_VALUE;

  MergeHedger(NodeEnvironment environment, ClusterState state, PeerMonitor peers) {
    this.environment = environment;
    this.peers = peers;
    alternates = new MergerAlternates(state);
  }

  void handleJobChange(JobState job, FinishedWindows finished) {
    nextCloseEpochMillis =
        job.isLive()
            ? finished.findFirstUnfinishedEndMillis()
                + job.getPlan().source().watermarkDelayMillis()
            : Long.MAX_VALUE;
    downstreamWorkers.clear();
    for (MergerId merger : listDownstreamMergers(job)) {
      NodeIdentity primary = job.getMergerAssignment(merger).primary();
      if (primary != null) {
        downstreamWorkers.add(primary);
      }
    }
  }

  /** While a close is imminent or unfinished, keeps the mergers probed and connections open. */
  void prepareForClose(JobState job, long nowMillis) {
    if (environment.clock().getEpochMillis() < nextCloseEpochMillis - PROBE_LEAD_MILLIS) {
      return;
    }
    downstreamWorkers.forEach(peers::isSilent);
    if (nowMillis < nextKeepAliveMillis) {
      return;
    }
    nextKeepAliveMillis = nowMillis + KEEP_ALIVE_INTERVAL_MILLIS;
    for (NodeIdentity primary : downstreamWorkers) {
      sendKeepAlive(job, primary);
      alternates.listAlternates(primary).stream().limit(1).forEach(w -> sendKeepAlive(job, w));
    }
  }

  void recordBatch(PartialBatch batch) {
    silenceBudget.recordClose(batch.getLastEndMillis());
    latenessBudget.recordClose(batch.getLastEndMillis());
  }

  boolean isSilent(NodeIdentity worker) {
    return peers.isSilent(worker);
  }

  /** Returns whether {@code batch}, which was added {@code ageMillis} ago, is hedged now. */
  boolean requestHedge(PartialBatch batch, NodeIdentity primary, long ageMillis, boolean answered) {
    boolean isLate =
        answered
            ? batch.exact() && ageMillis >= FINISH_TIMEOUT_MILLIS
            : ageMillis >= ANSWER_TIMEOUT_MILLIS;
    return peers.getSilenceMillis(primary) >= FAILOVER_SILENCE_MILLIS
        || (peers.isSilent(primary) && silenceBudget.requestHedge(batch.getLastEndMillis()))
        || (isLate && latenessBudget.requestHedge(batch.getLastEndMillis()));
  }

  /** Returns the first alternate that is not silent, or null. */
  @Nullable NodeIdentity findAlternate(NodeIdentity primary) {
    return alternates.listAlternates(primary).stream()
        .filter(worker -> !peers.isSilent(worker))
        .findFirst()
        .orElse(null);
  }

  private void sendKeepAlive(JobState job, NodeIdentity worker) {
    MergeRelay.sendMessage(
        environment,
        new MergeRelay.Route(worker.address(), null),
        new MergeMessage.KeepAlive(job.getId()));
  }

  private Set<MergerId> listDownstreamMergers(JobState job) {
    NodeIdentity self = environment.identity();
    MergeTree tree = job.getMergeTree();
    Set<MergerId> mergers = new LinkedHashSet<>();
    for (int partition = 0; partition < job.getPlan().layout().partitionCount(); partition++) {
      Assignment assignment = job.getAssignment(partition);
      if (self.equals(assignment.primary()) || self.equals(assignment.standby())) {
        mergers.add(tree.getLeafMerger(partition));
      }
    }
    for (MergerId merger : tree.listMergers()) {
      NodeIdentity primary = job.getMergerAssignment(merger).primary();
      MergerId parent = tree.getParent(merger);
      if (parent != null
          && primary != null
          && (self.equals(primary) || alternates.listAlternates(primary).indexOf(self) == 0)) {
        mergers.add(parent);
      }
    }
    return mergers;
  }
}
