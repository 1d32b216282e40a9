package dev.ridethrough.core.worker;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.StepDeadline;
import dev.ridethrough.core.state.partition.PaneAssembler;
import dev.ridethrough.core.state.partition.PartitionState;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.core.worker.backup.BackupScheduler;
import dev.ridethrough.core.worker.backup.StandbyCopy;
import dev.ridethrough.core.worker.backup.StandbyStore;
import dev.ridethrough.core.worker.merge.FinishedWindows;
import dev.ridethrough.core.worker.merge.MergeService;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts, restores and stops one job's partitions on this worker, as its assignments change. */
final class PartitionHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionHost.class);

  /** In a live job, a partition that stays this far behind skips to the newest pane. */
  private static final long MAX_LAG_MILLIS = 30_000;

  /** A lag must last this long, as a close can be announced before its seal has been fetched. */
  private static final long LAG_PERSISTENCE_MILLIS = 2_000;

  /** A partition that is being loaded, and the short steps that remain. */
  private record Restore(PartitionState state, boolean usesBackups, Deque<BooleanSupplier> steps) {}

  private final NodeEnvironment environment;
  private final MergeService mergeService;
  private final StandbyStore standbyStore;
  private final BackupScheduler backups;
  private final LiveReader live;
  private final ReplayScheduler replay;
  private final SortedMap<Integer, PartitionState> partitions = new TreeMap<>();
  private final Set<Integer> successorPartitions = new TreeSet<>();
  private final Set<Integer> lostPartitions = new TreeSet<>();
  private final Map<Integer, Long> laggingSinceMillis = new HashMap<>();
  private final TreeSet<Integer> partitionsToRestore = new TreeSet<>();
  private final List<PartitionState> partitionsToStart = new ArrayList<>();
  private @Nullable Restore restore;
  private long placementVersion;
  private int nextEmittingPartition;

  PartitionHost(
      NodeEnvironment environment,
      MergeService mergeService,
      StandbyStore standbyStore,
      BackupScheduler backups,
      LiveReader live,
      ReplayScheduler replay) {
    this.environment = environment;
    this.mergeService = mergeService;
    this.standbyStore = standbyStore;
    this.backups = backups;
    this.live = live;
    this.replay = replay;
  }

  Collection<PartitionState> listPartitions() {
    return partitions.values();
  }

  /** Returns the statistics of the partitions' retained bytes, with the one being restored. */
  LongSummaryStatistics measurePartitions() {
    return Stream.concat(
            partitions.values().stream(), Stream.ofNullable(restore).map(Restore::state))
        .mapToLong(PartitionState::getRetainedBytes)
        .summaryStatistics();
  }

  /** Omits the lost partitions, whose backlog their new primaries replay. */
  List<PartitionState> listAssignedPartitions() {
    return partitions.values().stream()
        .filter(state -> !lostPartitions.contains(state.getPartition()))
        .toList();
  }

  TimeRanges findMissingPanes() {
    return partitions.values().stream()
        .map(PartitionState::findMissingPanes)
        .reduce(TimeRanges.EMPTY, TimeRanges::addRanges);
  }

  void handleJobChange(JobState job, FinishedWindows finished) {
    if (placementVersion != job.getPlacementVersion()) {
      placementVersion = job.getPlacementVersion();
      applyAssignments(job);
    }
    List.copyOf(lostPartitions).forEach(partition -> releasePartition(job, partition));
    partitions.values().forEach(state -> state.dropFinishedWindows(finished.endsByOperator()));
  }

  private void applyAssignments(JobState job) {
    NodeIdentity identity = environment.identity();
    for (int partition = 0; partition < job.getPlan().layout().partitionCount(); partition++) {
      Assignment assignment = job.getAssignment(partition);
      boolean primary = identity.equals(assignment.primary());
      if (!primary && !identity.equals(assignment.successor())) {
        releasePartition(job, partition);
        continue;
      }
      lostPartitions.remove(partition);
      // A successor that is promoted before it has caught up is faster from its backups.
      if (primary
          && successorPartitions.remove(partition)
          && standbyStore.holdsCopy(partition)
          && getPartition(partition).findMissingPanes().hasAny()) {
        stopPartition(partition);
      }
      if (!partitions.containsKey(partition)) {
        partitionsToRestore.add(partition);
      } else if (primary) {
        standbyStore.takeCopy(partition);
      } else {
        // One step may fold both the end of this worker's time as primary and a move back to it.
        successorPartitions.add(partition);
      }
    }
  }

  /**
   * Keeps a lost partition running until its new primary is ready. If this worker was suspected
   * falsely, its partials are then still on time, and the mergers drop the duplicates.
   */
  private void releasePartition(JobState job, int partition) {
    PartitionState state = partitions.get(partition);
    if (state == null || job.isPartitionReady(partition) || state.findMissingPanes().hasAny()) {
      stopPartition(partition);
    } else {
      successorPartitions.remove(partition);
      lostPartitions.add(partition);
      replay.stopPartition(state);
    }
  }

  /** Restores partitions until {@code deadline}, and starts reading after the last. */
  int startPartitions(JobState job, FinishedWindows finished, StepDeadline deadline) {
    if (!partitionsToRestore.isEmpty()) {
      return deadline.repeatAction(() -> continueRestore(job, finished));
    }
    if (partitionsToStart.isEmpty()) {
      return 0;
    }
    live.startPartitions(partitionsToStart);
    partitionsToStart.clear();
    replay.requestPlanning();
    return 1;
  }

  /** Runs one step of emission, in round-robin order, because a window needs every partition. */
  boolean emitPendingWindows(boolean isLive, long maxEndMillis) {
    return emitPendingWindows(partitions.tailMap(nextEmittingPartition), isLive, maxEndMillis)
        || emitPendingWindows(partitions.headMap(nextEmittingPartition), isLive, maxEndMillis);
  }

  private boolean emitPendingWindows(
      Map<Integer, PartitionState> candidates, boolean isLive, long maxEndMillis) {
    for (PartitionState state : candidates.values()) {
      if (state.emitPendingWindows(isLive, maxEndMillis)) {
        nextEmittingPartition = state.getPartition() + 1;
        return true;
      }
    }
    return false;
  }

  boolean isStartingPartitions() {
    return !partitionsToRestore.isEmpty() || !partitionsToStart.isEmpty();
  }

  /** Moves the live position of partitions that left panes to replay or, if skipsLag, that lag. */
  void restartStalledPartitions(JobState job, boolean skipsLag) {
    long nowMillis = environment.clock().getMonotonicMillis();
    long minSealedMillis =
        job.getClosedTimeMillis() - Math.max(MAX_LAG_MILLIS, 2 * job.getPlan().paneMillis());
    for (PartitionState state : partitions.values()) {
      PaneAssembler assembler = state.getLiveAssembler();
      if (assembler.isComplete()) {
        restartLive(state, assembler.getSealedTimeMillis());
      } else if (!skipsLag || assembler.getSealedTimeMillis() >= minSealedMillis) {
        laggingSinceMillis.remove(state.getPartition());
      } else if (nowMillis
              - laggingSinceMillis.computeIfAbsent(state.getPartition(), _ -> nowMillis)
          >= LAG_PERSISTENCE_MILLIS) {
        restartLive(state, job.getClosedTimeMillis());
      }
    }
  }

  /** Returns the partitions that are live and exact, but not yet recorded as such. */
  List<Integer> listNewlyReadyPartitions(JobState job) {
    return listAssignedPartitions().stream()
        .filter(
            s ->
                successorPartitions.contains(s.getPartition())
                    || !job.isPartitionReady(s.getPartition()))
        .filter(state -> live.hasCaughtUp(state) && !state.findUnreadPanes().hasAny())
        .filter(
            state ->
                !job.isLive()
                    || state.getLiveAssembler().getSealedTimeMillis() >= job.getClosedTimeMillis())
        .map(PartitionState::getPartition)
        .toList();
  }

  /** Ignores successors, because no window waits for them. */
  boolean isAnyAwaitingSeal(JobState job, List<PaneAssembler> idleAssemblers) {
    return partitions.values().stream()
        .filter(state -> !successorPartitions.contains(state.getPartition()))
        .map(PartitionState::getLiveAssembler)
        .filter(assembler -> assembler.getSealedTimeMillis() < job.getClosedTimeMillis())
        .anyMatch(idleAssemblers::contains);
  }

  void stopAllPartitions() {
    List.copyOf(partitionsToRestore).forEach(this::stopPartition);
    List.copyOf(partitions.keySet()).forEach(this::stopPartition);
  }

  /** Runs one step, or returns false if no partition is left to restore. */
  private boolean continueRestore(JobState job, FinishedWindows finished) {
    if (partitionsToRestore.isEmpty()) {
      return false;
    }
    if (restore == null) {
      restore = beginRestore(job, finished, partitionsToRestore.first());
    } else if (restore.steps.isEmpty()) {
      completeRestore(job, finished, restore);
      restore = null;
    } else if (restore.steps.getFirst().getAsBoolean()) {
      restore.steps.removeFirst();
    }
    return true;
  }

  private Restore beginRestore(JobState job, FinishedWindows finished, int partition) {
    boolean primary = environment.identity().equals(job.getAssignment(partition).primary());
    // A successor starts from the log alone, so that a planned move causes no approximate result.
    StandbyCopy copy = primary ? standbyStore.takeCopy(partition) : null;
    long startMillis =
        LiveStart.chooseStartMillis(
            job,
            finished,
            copy == null ? OptionalLong.empty() : copy.getSealedTimeMillis(),
            environment.clock().getEpochMillis());
    PartitionState state =
        new PartitionState(
            job.getPlan(), finished.operators(), partition, startMillis, mergeService::sendBatch);
    state.dropFinishedWindows(finished.endsByOperator());
    return new Restore(
        state, copy != null, copy == null ? new ArrayDeque<>() : copy.planRestore(state));
  }

  private void completeRestore(JobState job, FinishedWindows finished, Restore completed) {
    PartitionState state = completed.state;
    int partition = state.getPartition();
    boolean primary = environment.identity().equals(job.getAssignment(partition).primary());
    state.dropFinishedWindows(finished.endsByOperator());
    if (completed.usesBackups && job.isLive()) {
      backups.deferBackups();
    }
    if (!primary) {
      successorPartitions.add(partition);
    }
    partitionsToRestore.remove(partition);
    partitions.put(partition, state);
    partitionsToStart.add(state);
    backups.addPartition(job, state);
    LOGGER.info(
        "Started job={} partition={} as {} from {} at startMillis={}, with missingMillis={}",
        job.getPlan().name(),
        partition,
        primary ? "primary" : "successor",
        completed.usesBackups ? "backups" : "the log",
        state.getLiveAssembler().getSealedTimeMillis(),
        state.findMissingPanes().sumLengths());
  }

  private void restartLive(PartitionState state, long startMillis) {
    LOGGER.info(
        "Moved partition={} to startMillis={}; replay reads the gap",
        state.getPartition(),
        startMillis);
    laggingSinceMillis.remove(state.getPartition());
    live.stopPartition(state);
    state.restartLive(startMillis);
    partitionsToStart.remove(state);
    partitionsToStart.add(state);
  }

  private void stopPartition(int partition) {
    if (restore != null && restore.state.getPartition() == partition) {
      restore = null;
    }
    partitionsToRestore.remove(partition);
    PartitionState state = partitions.remove(partition);
    if (state != null) {
      successorPartitions.remove(partition);
      lostPartitions.remove(partition);
      laggingSinceMillis.remove(partition);
      partitionsToStart.remove(state);
      live.stopPartition(state);
      replay.stopPartition(state);
      backups.removePartition(partition);
    }
  }

  private PartitionState getPartition(int partition) {
    return Objects.requireNonNull(partitions.get(partition));
  }
}
