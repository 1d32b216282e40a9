package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MassRecovery;
import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerAlternates;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.control.PeerMonitor.ProbeRate;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.merge.MergeRelay;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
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

  private static final long CLOSE_MARGIN_MILLIS = 1_000;

  /** With shorter panes, a close may always be in progress. */
  private static final long MIN_DEFERRING_PANE_MILLIS = 3_000;

  /** After a mass recovery, the inputs open their connections at random times in this period. */
  private static final long CONNECTION_PERIOD_MILLIS = 10_000;

  private final NodeEnvironment environment;
  private final PeerMonitor peers;
  private final MergerAlternates alternates;
  private final HedgeBudget silenceBudget = new HedgeBudget(10);

  /** Separate, so that a job whose windows are always slow still hedges a paused merger. */
  private final HedgeBudget latenessBudget = new HedgeBudget(3);

  /**
   * The primaries of the mergers to which this worker sends, which are probed fast, and of those to
   * which it would send after a failure.
   */
  private final Map<NodeIdentity, ProbeRate> downstreamWorkers = new LinkedHashMap<>();

  /** The primaries and first alternates of those mergers. */
  private final Set<NodeIdentity> connectedWorkers = new LinkedHashSet<>();

  private final Map<MergerId, ProbeRate> leafMergers = new LinkedHashMap<>();
  private long placementVersion;
  private long nextCloseEpochMillis = Long.MAX_VALUE;
  private long nextKeepAliveMillis = Long.MIN_VALUE;
  private long suspensionEndMillis = Long.MIN_VALUE;
  private boolean isMassRecovery;
  private boolean hasReplicatedMergers;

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
    Set<NodeIdentity> previousWorkers = Set.copyOf(connectedWorkers);
    updateDownstreamWorkers(job, finished);
    hasReplicatedMergers =
        finished.listRunningOperators().stream()
            .allMatch(operator -> EarlyMergeTree.carriesSeals(job, operator));
    isMassRecovery = MassRecovery.isInProgress(job);
    if (!updateSuspension(job) && !previousWorkers.containsAll(connectedWorkers)) {
      nextKeepAliveMillis = Long.MIN_VALUE;
    }
  }

  /** Keeps the mergers probed while a close is imminent or unfinished, and connections open. */
  void prepareForClose(JobState job, long nowMillis) {
    updateSuspension(job);
    long untilCloseMillis = nextCloseEpochMillis - environment.clock().getEpochMillis();
    if (untilCloseMillis <= PROBE_LEAD_MILLIS && !isSuspended()) {
      // A large fleet rarely loses both replicas of a merger, and its probes delay the merges.
      boolean probesSlowly = hasReplicatedMergers && peers.getIntervalFactor() > 1;
      downstreamWorkers.forEach(
          (worker, rate) -> peers.isSilent(worker, probesSlowly ? ProbeRate.SLOW : rate));
    }
    // Handshakes compete with a close, so they keep a distance from it.
    if (nowMillis >= nextKeepAliveMillis
        && (Math.abs(untilCloseMillis) > CLOSE_MARGIN_MILLIS
            || job.getPlan().paneMillis() < MIN_DEFERRING_PANE_MILLIS)) {
      nextKeepAliveMillis = nowMillis + KEEP_ALIVE_INTERVAL_MILLIS;
      connectedWorkers.forEach(worker -> openConnections(job, worker));
    }
  }

  void recordBatch(PartialBatch batch) {
    silenceBudget.recordClose(batch.getLastEndMillis());
    latenessBudget.recordClose(batch.getLastEndMillis());
  }

  boolean isSilent(NodeIdentity worker) {
    return !isSuspended() && peers.isSilent(worker);
  }

  /** Returns whether {@code batch}, which was added {@code ageMillis} ago, is hedged now. */
  boolean requestHedge(PartialBatch batch, NodeIdentity primary, long ageMillis, boolean answered) {
    if (isSuspended()) {
      return false;
    }
    boolean isLate =
        answered
            ? batch.exact() && ageMillis >= peers.getIntervalFactor() * FINISH_TIMEOUT_MILLIS
            : ageMillis >= peers.getIntervalFactor() * ANSWER_TIMEOUT_MILLIS;
    return peers.getSilenceMillis(primary) >= FAILOVER_SILENCE_MILLIS
        || (peers.isSilent(primary) && silenceBudget.requestHedge(batch.getLastEndMillis()))
        || (isLate && latenessBudget.requestHedge(batch.getLastEndMillis()));
  }

  /** Returns the first alternate that is not silent, or null. */
  @Nullable NodeIdentity findAlternate(JobState job, MergerId merger) {
    return alternates.listAlternates(job, merger).stream()
        .filter(worker -> !peers.isSilent(worker))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether it has rescheduled the keep-alives. */
  private boolean updateSuspension(JobState job) {
    if (isMassRecovery || MassRecovery.mayBeResuming(job, peers)) {
      suspensionEndMillis = Long.MAX_VALUE;
      nextKeepAliveMillis = Long.MAX_VALUE;
    } else if (suspensionEndMillis == Long.MAX_VALUE) {
      long nowMillis = environment.clock().getMonotonicMillis();
      nextKeepAliveMillis = nowMillis + environment.random().nextLong(CONNECTION_PERIOD_MILLIS);
      suspensionEndMillis = nowMillis + CONNECTION_PERIOD_MILLIS * 3 / 2;
    } else {
      return false;
    }
    return true;
  }

  private boolean isSuspended() {
    return environment.clock().getMonotonicMillis() < suspensionEndMillis;
  }

  private void openConnections(JobState job, NodeIdentity worker) {
    peers.isSilent(worker, ProbeRate.SLOW);
    MergeRelay.sendMessage(
        environment,
        new MergeRelay.Route(worker.address(), null),
        new MergeMessage.KeepAlive(job.getLayoutId(), false));
  }

  private void updateDownstreamWorkers(JobState job, FinishedWindows finished) {
    if (placementVersion != job.getPlacement().getVersion()) {
      placementVersion = job.getPlacement().getVersion();
      updateLeafMergers(job);
    }
    downstreamWorkers.clear();
    connectedWorkers.clear();
    leafMergers.forEach((merger, rate) -> addDownstreamWorker(job, merger, rate));
    NodeIdentity self = environment.identity();
    MergeTree tree = job.getMergeTree();
    List<MergerId> mergers = new ArrayList<>(tree.listMergers());
    if (finished.operators().stream().anyMatch(operator -> operator.isSharded(tree))) {
      mergers.addAll(tree.listShards());
      for (ProbeRate rate : new TreeSet<>(leafMergers.values())) {
        tree.listShards().forEach(shard -> addDownstreamWorker(job, shard, rate));
      }
    }
    for (MergerId merger : mergers) {
      NodeIdentity primary = job.getMergerAssignment(merger).primary();
      MergerId parent = tree.getParent(merger);
      if (parent != null
          && primary != null
          && (self.equals(primary) || alternates.listAlternates(job, merger).indexOf(self) == 0)) {
        addDownstreamWorker(job, parent, self.equals(primary) ? ProbeRate.FAST : ProbeRate.SLOW);
      }
    }
  }

  private void updateLeafMergers(JobState job) {
    leafMergers.clear();
    for (int partition = 0; partition < job.getPlan().layout().partitionCount(); partition++) {
      Assignment assignment = job.getAssignment(partition);
      if (environment.identity().equals(assignment.primary())) {
        leafMergers.put(job.getMergeTree().getLeafMerger(partition), ProbeRate.FAST);
      } else if (environment.identity().equals(assignment.standby())) {
        leafMergers.putIfAbsent(job.getMergeTree().getLeafMerger(partition), ProbeRate.SLOW);
      }
    }
  }

  private void addDownstreamWorker(JobState job, MergerId merger, ProbeRate rate) {
    alternates.listCandidates(job, merger).stream().limit(2).forEach(connectedWorkers::add);
    NodeIdentity primary = job.getMergerAssignment(merger).primary();
    if (primary != null && downstreamWorkers.get(primary) != ProbeRate.FAST) {
      downstreamWorkers.put(primary, rate);
    }
  }
}
