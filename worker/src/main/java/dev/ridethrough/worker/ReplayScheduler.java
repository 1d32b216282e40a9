package dev.ridethrough.worker;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.Recovery;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.StepDeadline;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.core.time.TokenBucket;
import dev.ridethrough.worker.backup.WorkerSpeed;
import dev.ridethrough.worker.state.partition.PaneAssembler;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.table.WorkerTables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads one job's sealed panes that its partitions still need. The backlog is derived from the
 * windows without an exact result, so no crash can forget it. Panes without which a current window
 * has no result come first, and then the oldest, and then those of revisions. Lost panes are tried
 * again when there is nothing else to read. An approximate open pane is read before its seal,
 * unless that is near.
 */
final class ReplayScheduler {
  /** Bounds one worker's load on the brokers, and the memory of its replay cursors. */
  private static final int MAX_SCAN_COUNT = 3;

  private static final long PLANNING_INTERVAL_MILLIS = 500;
  private static final long MIN_MEASURED_BYTES = 32 << 20;

  /** A longer time between two steps is a pause of replay, and no wait for the log. */
  private static final long MAX_WAIT_NANOS = 20_000_000;

  private static final long MIN_LOST_PANE_DELAY_MILLIS = 1_000;
  private static final long MAX_LOST_PANE_DELAY_MILLIS = 30_000;

  /** A live pane that ends within this time of now is replayed only after its seal. */
  private static final long NEAR_SEAL_MILLIS = 12_000;

  /** The replay limit ends for a backlog of this age, which must be exact within five minutes. */
  private static final long MAX_LIMITED_MILLIS = 210_000;

  /** For this long after its start, a recovery that has ended may have left revisions to replay. */
  private static final long REVISION_DEADLINE_MILLIS = 300_000;

  private record Task(
      int logPartition, boolean urgent, TimeRange range, Map<PartitionState, TimeRanges> panes) {}

  private static final class Run {
    final LogScan scan;
    final boolean urgent;
    final boolean revises;
    long busyNanos;

    /** The time for which it had no record, and when its latest step found none. */
    long waitNanos;

    OptionalLong idleAtNanos = OptionalLong.empty();

    Run(LogScan scan, boolean urgent, boolean revises) {
      this.revises = revises;
      this.scan = scan;
      this.urgent = urgent;
    }

    boolean isRebuilding() {
      return scan.listAssemblers().stream().anyMatch(PaneAssembler::isRebuilding);
    }
  }

  private final NodeEnvironment environment;
  private final ToLongFunction<Recovery> recoveryAgeMillis;
  private final JobState job;

  private final InputRecordCodec codec;
  private final WorkerTables tables;
  private final WorkerSpeed speed;
  private final @Nullable TokenBucket rowLimit;
  private final ReadCounters counters = new ReadCounters();
  private final List<Run> runs = new ArrayList<>();

  /** By log partition, the end of the lost panes that the current pass of retries has reached. */
  private final Map<Integer, Long> retriedEndMillis = new TreeMap<>();

  private long lostMillisAtRetry;
  private long limitedRowCount;
  private long lostPaneDelayMillis = MIN_LOST_PANE_DELAY_MILLIS;
  private long lastRunMillis;
  private long idleAtMillis;
  private long nextPlanningMillis = Long.MIN_VALUE;
  private int idleIntervalFactor = 1;
  private long pauseTimeMillis = Long.MAX_VALUE;
  private boolean allowsUrgentScans = true;
  private int runIndex;

  ReplayScheduler(
      NodeEnvironment environment,
      ToLongFunction<Recovery> recoveryAgeMillis,
      JobState job,
      InputRecordCodec codec,
      WorkerTables tables,
      WorkerSpeed speed) {
    this.tables = tables;
    this.recoveryAgeMillis = recoveryAgeMillis;
    this.environment = environment;
    this.codec = codec;
    this.speed = speed;
    lastRunMillis = environment.clock().getMonotonicMillis();
    idleAtMillis = lastRunMillis;
    this.job = job;

    Long maxRowsPerSecond = job.getPlan().recovery().maxReplayRowsPerSecond();
    rowLimit =
        maxRowsPerSecond == null
            ? null
            : new TokenBucket(environment.clock(), maxRowsPerSecond, 0.1);
  }

  ReadCounters getCounters() {
    return counters;
  }

  long getPendingBytes() {
    return runs.stream().mapToLong(run -> run.scan.getPendingBytes()).sum();
  }

  /** Returns whether it reads a pane without which a current window has no result. */
  boolean hasUrgentScan() {
    return isActive() && runs.stream().anyMatch(run -> run.urgent);
  }

  boolean isActive() {
    return !runs.isEmpty();
  }

  /** Returns whether it reads panes of a window that has no exact result. */
  boolean isRecovering() {
    return isActive() && runs.stream().anyMatch(run -> !run.revises);
  }

  void requestPlanning() {
    nextPlanningMillis = Long.MIN_VALUE;
  }

  /** Closes the cursors, and leaves the assemblers unchanged. */
  void closeScans() {
    runs.forEach(run -> run.scan.close());
    runs.clear();
  }

  /** Stops replay for {@code partition}. Only its open panes are lost. */
  void stopPartition(PartitionState partition) {
    for (Run run : runs) {
      List<PaneAssembler> stopped =
          run.scan.listAssemblers().stream()
              .filter(assembler -> assembler.feeds(partition))
              .toList();
      run.scan.listAssemblers().removeAll(stopped);
      stopped.forEach(PaneAssembler::close);
    }
    stopRuns(run -> run.scan.listAssemblers().isEmpty());
  }

  /** Multiplies the interval after a planning that has found nothing to read. */
  void setIdleIntervalFactor(int factor) {
    idleIntervalFactor = factor;
  }

  /**
   * Starts scans as needed. Unless urgent, none reads from {@code pauseTimeMillis} on.
   *
   * @param allowsUrgentScans false once the worker keeps too many partials even for current windows
   */
  void planScans(
      Supplier<List<PartitionState>> partitions, long pauseTimeMillis, boolean allowsUrgentScans) {
    this.pauseTimeMillis = pauseTimeMillis;
    this.allowsUrgentScans = allowsUrgentScans;
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis < nextPlanningMillis) {
      return;
    }
    List<Task> tasks =
        listTasks(partitions.get(), each -> each.getBacklog().findUnreadPanes(), allowsUrgentScans);
    List<Task> revisionTasks =
        tasks.isEmpty()
            ? listTasks(
                partitions.get(), each -> each.getBacklog().findUnreadRevisionPanes(), false)
            : List.of();
    boolean revises = !revisionTasks.isEmpty();
    if (revises) {
      tasks = revisionTasks;
    } else {
      stopRuns(run -> run.revises);
    }
    idleAtMillis = tasks.isEmpty() && countRuns(true) == 0 ? nowMillis : idleAtMillis;
    if (rowLimit != null && !tasks.isEmpty()) {
      idleAtMillis = Math.min(idleAtMillis, nowMillis - computeRecoveryAgeMillis(revises));
      idleAtMillis = Math.min(idleAtMillis, nowMillis - (revises ? computeRoundAgeMillis() : 0));
    }
    if (tasks.isEmpty() && runs.isEmpty() && nowMillis - lastRunMillis >= lostPaneDelayMillis) {
      tasks = takeRetryTasks(partitions.get());
      lastRunMillis = nowMillis;
    } else if (!runs.isEmpty()) {
      lastRunMillis = nowMillis;
    }
    int intervalFactor = tasks.isEmpty() && runs.isEmpty() ? idleIntervalFactor : 1;
    nextPlanningMillis = nowMillis + intervalFactor * PLANNING_INTERVAL_MILLIS;
    boolean hasUrgentTask = tasks.stream().anyMatch(Task::urgent);
    stopRuns(run -> isPaused(run) || (hasUrgentTask && !run.urgent));
    for (Task task : tasks) {
      boolean allowed =
          task.urgent() || (!hasUrgentTask && task.range().startMillis() < pauseTimeMillis);
      if (allowed && countRuns(false) < MAX_SCAN_COUNT && !isRunning(task)) {
        startRun(task, revises);
      }
    }
    if ((tasks.isEmpty() || revises) && pauseTimeMillis == Long.MAX_VALUE) {
      startRebuilds(partitions.get());
    }
  }

  /**
   * Selects the lost ranges in round-robin order, because some may never return. After one has
   * returned, the next retry follows with the minimum delay.
   */
  private List<Task> takeRetryTasks(List<PartitionState> partitions) {
    if (partitions.stream().noneMatch(state -> findUnretriedPanes(state).hasAny())) {
      retriedEndMillis.clear();
    }
    List<Task> tasks =
        listTasks(partitions, this::findUnretriedPanes, false).stream()
            .limit(MAX_SCAN_COUNT)
            .toList();
    tasks.forEach(task -> retriedEndMillis.put(task.logPartition(), task.range().endMillis()));
    long lostMillis =
        partitions.stream()
            .mapToLong(state -> state.getBacklog().findLostPanes().sumLengths())
            .sum();
    lostPaneDelayMillis =
        tasks.isEmpty() || lostMillis < lostMillisAtRetry
            ? MIN_LOST_PANE_DELAY_MILLIS
            : Math.min(2 * lostPaneDelayMillis, MAX_LOST_PANE_DELAY_MILLIS);
    lostMillisAtRetry = lostMillis;
    return tasks;
  }

  private TimeRanges findUnretriedPanes(PartitionState state) {
    TimeRanges panes = state.getBacklog().findLostPanes();
    for (Map.Entry<Integer, Long> retried : retriedEndMillis.entrySet()) {
      panes =
          panes.subtractRanges(
              state
                  .findLogPartitionTimes(retried.getKey())
                  .intersectRanges(TimeRanges.of(0, retried.getValue())));
    }
    return panes;
  }

  /** Returns the age of the recovery that caused the backlog, perhaps on another worker, or 0. */
  private long computeRecoveryAgeMillis(boolean revises) {
    List<Recovery> recoveries = job.listRecoveries();
    if (recoveries.isEmpty()) {
      return 0;
    }
    Recovery last = recoveries.getLast();
    long ageMillis = recoveryAgeMillis.applyAsLong(last);
    return last.endMillis() == null || (revises && ageMillis < REVISION_DEADLINE_MILLIS)
        ? ageMillis
        : 0;
  }

  /** A worker can be idle between the rounds of one backlog, while others replay for them. */
  private long computeRoundAgeMillis() {
    return job.getRevisions().listRounds().stream()
        .filter(round -> job.isLive() && round.hasPendingWindow())
        .mapToLong(round -> job.getClosedTimeMillis() - round.position().getEndMillis())
        .findFirst()
        .orElse(0);
  }

  /** Rebuilds have their own limit, because one that lacks a block waits for the pane's seal. */
  private void startRebuilds(List<PartitionState> partitions) {
    Map<Integer, List<PaneAssembler>> targetsByLogPartition = new TreeMap<>();
    for (PartitionState state : partitions) {
      PaneAssembler live = state.getLiveAssembler();
      if (live.needsRebuild()
          && !isNearSeal(state)
          && environment.identity().equals(job.getAssignment(state.getPartition()).primary())) {
        targetsByLogPartition
            .computeIfAbsent(state.getLiveLogPartition(), _ -> new ArrayList<>())
            .add(live);
      }
    }
    targetsByLogPartition.forEach(
        (logPartition, targets) -> {
          if (countRuns(true) < MAX_SCAN_COUNT) {
            List<PaneAssembler> rebuilders =
                targets.stream().map(PaneAssembler::startRebuild).toList();
            runs.add(new Run(openScan(logPartition, rebuilders), false, false));
          }
        });
  }

  private boolean isNearSeal(PartitionState state) {
    long endMillis =
        state.getPaneLayout().getPaneEnd(state.getLiveAssembler().getSealedTimeMillis());
    return job.isLive()
        && Math.abs(endMillis - environment.clock().getEpochMillis()) < NEAR_SEAL_MILLIS;
  }

  private long countRuns(boolean isRebuilding) {
    return runs.stream().filter(run -> run.isRebuilding() == isRebuilding).count();
  }

  /** Reads for a few milliseconds, within the job's replay limit. */
  int readRecords() {
    for (int count = runs.size(); count > 0; count--) {
      runIndex = (runIndex + 1) % runs.size();
      Run run = runs.get(runIndex);
      long startNanos = environment.clock().getNanos();
      int workCount =
          run.scan.readRecords(
              StepDeadline.startStep(environment.clock()).deadlineNanos(), () -> admitsRecord(run));
      long endNanos = environment.clock().getNanos();
      run.busyNanos += endNanos - startNanos;
      run.waitNanos += Math.min(MAX_WAIT_NANOS, startNanos - run.idleAtNanos.orElse(startNanos));
      run.idleAtNanos = workCount == 0 ? OptionalLong.of(endNanos) : OptionalLong.empty();
      if (workCount > 0) {
        run.scan.listAssemblers().forEach(PaneAssembler::finishRebuildIfCaughtUp);
      }
      if (isComplete(run)) {
        recordFetchSpeed(run);
        stopRuns(run::equals);
        requestPlanning();
        return 1;
      }
      if (workCount > 0) {
        return workCount;
      }
    }
    return 0;
  }

  private boolean admitsRecord(Run run) {
    if (isComplete(run) || (isPaused(run) && !run.scan.isSealing())) {
      return false;
    }
    if (rowLimit == null) {
      return true;
    }
    boolean isOverdue =
        environment.clock().getMonotonicMillis() - idleAtMillis >= MAX_LIMITED_MILLIS;
    rowLimit.takeTokens(isOverdue ? 0 : counters.getRowCount() - limitedRowCount);
    limitedRowCount = counters.getRowCount();
    // A seal waits too, because its manifest can release any number of held blocks.
    return isOverdue || rowLimit.exceedsFraction(0);
  }

  private boolean isPaused(Run run) {
    return run.urgent
        ? !allowsUrgentScans
        : pauseTimeMillis != Long.MAX_VALUE && run.scan.getSealedTimeMillis() >= pauseTimeMillis;
  }

  private static boolean isComplete(Run run) {
    for (PaneAssembler assembler : run.scan.listAssemblers()) {
      if (!assembler.isComplete()) {
        return false;
      }
    }
    return true;
  }

  private void recordFetchSpeed(Run run) {
    if (rowLimit == null && run.scan.getFetchedBytes() >= MIN_MEASURED_BYTES) {
      // Pauses and live work do not count. Concurrent scans wait at the same time.
      speed.recordFetch(run.scan.getFetchedBytes(), run.busyNanos + run.waitNanos / runs.size());
    }
  }

  /** Returns one task for each log partition with a backlog, in order of priority. */
  private List<Task> listTasks(
      Collection<PartitionState> partitions,
      Function<PartitionState, TimeRanges> paneSelector,
      boolean allowsUrgent) {
    Map<Integer, Map<PartitionState, TimeRanges>> unreadByLogPartition = new TreeMap<>();
    for (PartitionState partition : partitions) {
      TimeRanges unread = paneSelector.apply(partition);
      while (unread.hasAny()) {
        int logPartition = partition.findLogPartition(unread.ranges().getFirst().startMillis());
        TimeRanges times = partition.findLogPartitionTimes(logPartition);
        unreadByLogPartition
            .computeIfAbsent(logPartition, _ -> new LinkedHashMap<>())
            .put(partition, unread.intersectRanges(times));
        unread = unread.subtractRanges(times);
      }
    }
    return unreadByLogPartition.entrySet().stream()
        .map(entry -> createTask(entry.getKey(), entry.getValue(), allowsUrgent))
        .sorted(
            Comparator.comparing((Task task) -> !task.urgent())
                .thenComparingLong(task -> task.range().startMillis()))
        .toList();
  }

  private static Task createTask(
      int logPartition, Map<PartitionState, TimeRanges> unread, boolean allowsUrgent) {
    TimeRanges allUnread = TimeRanges.computeUnion(unread.values().stream());
    TimeRanges missing =
        unread.keySet().stream()
            .map(
                each ->
                    each.getBacklog()
                        .findMissingPanes()
                        .intersectRanges(each.findLogPartitionTimes(logPartition)))
            .reduce(TimeRanges.EMPTY, TimeRanges::addRanges);
    boolean urgent = allowsUrgent && missing.hasAny();
    TimeRanges candidates = urgent ? missing : allUnread;
    TimeRange range = candidates.ranges().getFirst();
    Map<PartitionState, TimeRanges> panes = new LinkedHashMap<>(unread);
    panes.replaceAll((_, all) -> all.intersectRanges(new TimeRanges(List.of(range))));
    panes.values().removeIf(selected -> !selected.hasAny());
    return new Task(logPartition, urgent, range, panes);
  }

  /** A partition has one replay at a time, but one that was taken over later starts its own. */
  private boolean isRunning(Task task) {
    for (Run run : runs) {
      task.panes()
          .keySet()
          .removeIf(
              partition ->
                  run.scan.listAssemblers().stream()
                      .anyMatch(
                          assembler -> assembler.feeds(partition) && !assembler.isRebuilding()));
    }
    return task.panes().isEmpty();
  }

  private void startRun(Task task, boolean revises) {
    List<PaneAssembler> assemblers = new ArrayList<>();
    task.panes()
        .forEach(
            (partition, panes) ->
                assemblers.add(
                    revises
                        ? partition.openRevisionAssembler(panes)
                        : partition.openAssembler(panes)));

    runs.add(new Run(openScan(task.logPartition(), assemblers), task.urgent(), revises));
  }

  private LogScan openScan(int logPartition, List<PaneAssembler> assemblers) {
    return new LogScan(
        environment, job, codec, tables, logPartition, Log.ReadClass.REPLAY, counters, assemblers);
  }

  private void stopRuns(Predicate<Run> condition) {
    for (Run run : runs.stream().filter(condition).toList()) {
      for (PaneAssembler assembler : run.scan.listAssemblers()) {
        if (run.revises) {
          assembler.getOwner().getBacklog().recordRevisionPass(assembler);
        }
        assembler.close();
      }
      run.scan.close();
      runs.remove(run);
    }
  }
}
