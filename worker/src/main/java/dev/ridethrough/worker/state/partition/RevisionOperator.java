package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.merge.WindowPartial;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.merge.OperatorRevisions;
import dev.ridethrough.worker.merge.OperatorRevisions.Task;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes one operator's revisions in one partition. It caches the exact slices of the windows
 * that are not final, so that a revision only adds late rows to them. Replay reads what it lacks.
 */
final class RevisionOperator {
  /** Bounds the ranges of one task that a batch answers, or for which replay is planned at once. */
  private static final int MAX_RANGE_COUNT = 256;

  /** Bounds a step over windows without rows, which {@link StepBudget} does not count. */
  private static final int MAX_BATCH_WINDOW_COUNT = 8_192;

  /**
   * What the tasks lack. It is polled several times a second, and tasks with lost input stay for
   * good, so it is computed again only after a change of the tasks or of the input before their
   * positions.
   */
  private static final class TaskInput {
    final Map<RevisionSelection, TimeRanges> unreadTimes = new EnumMap<>(RevisionSelection.class);
    final Set<RevisionSelection> incompleteSelections = EnumSet.noneOf(RevisionSelection.class);
    @Nullable TimeRanges neededTimes;
  }

  private final WindowOperator onTimeOperator;
  private final OperatorPlan plan;
  private final WindowSpec window;
  private final int partition;

  private final SliceTree cache;
  private final StepMerger stepMerger;
  private final LateSlices lateSlices;

  /** The tasks of {@link #revisions}, without the windows whose partials have been emitted. */
  private final NavigableMap<Long, Task> tasksByRound = new TreeMap<>();

  private OperatorRevisions revisions =
      new OperatorRevisions(List.of(), LatePosition.ZERO, TimeRanges.EMPTY, TimeRanges.EMPTY);
  private TimeRanges cachedPanes = TimeRanges.EMPTY;

  // The closed slices and the late rows that the next checkpoint waits for.
  private TimeRanges unsavedPanes = TimeRanges.EMPTY;
  private TimeRanges unsavedPositions = TimeRanges.EMPTY;

  private long latenessMillis;

  /** Null after a change of the tasks. */
  private @Nullable TaskInput taskInput;

  /** The earliest change of {@link #cachedPanes} since {@link #getTaskInput}, or Long.MAX_VALUE. */
  private long firstChangedPaneMillis = Long.MAX_VALUE;

  RevisionOperator(WindowOperator onTimeOperator, AggregationState aggregation, int partition) {
    this.onTimeOperator = onTimeOperator;
    this.partition = partition;

    plan = onTimeOperator.getPlan();
    window = plan.window();
    cache = new SliceTree(plan, aggregation);
    stepMerger = new StepMerger(window, cache);
    lateSlices = onTimeOperator.getLateSlices();
  }

  OperatorPlan getPlan() {
    return plan;
  }

  void setRevisions(OperatorRevisions changedRevisions) {
    boolean hasSameTasks =
        tasksByRound.size() == revisions.tasks().size()
            && changedRevisions.tasks().equals(revisions.tasks());
    revisions = changedRevisions;
    if (!hasSameTasks) {
      Map<Long, Task> previousTasks = new TreeMap<>(tasksByRound);
      restartTasks();
      for (Task task : revisions.tasks()) {
        setTaskEnds(
            task,
            previousTasks.getOrDefault(task.round(), task).ends().intersectRanges(task.ends()));
      }
    }
    removePanes(cachedPanes.subtractRanges(revisions.neededPanes()));
    TimeRanges outdatedPanes = stepMerger.findOutdatedPanes(findPendingEnds());
    removePanes(outdatedPanes);
    stepMerger.separateSteps(outdatedPanes);
    stepMerger.mergeFinalSteps(revisions.finalEnds());
    // A hopping window's result at its close leaves out the later rows too.
    long pendingEndMillis =
        window.isHopping() ? onTimeOperator.getFirstPendingEnd() : Long.MAX_VALUE;
    // An update of the job may add a query whose windows follow the needed ones.
    long keptFromMillis = window.getSliceStart(revisions.minPosition().timeMillis());
    lateSlices.retainRows(
        revisions.neededPanes().addRanges(TimeRanges.of(keptFromMillis, Long.MAX_VALUE)),
        revisions.minPosition().selectEarlier(LatePosition.fromTime(pendingEndMillis)));
    lateSlices.mergeSlices(revisions.finalEnds());
  }

  /** Sets an upper bound on the lateness of any stored row. */
  void setLatenessMillis(long maxAllowedMillis) {
    latenessMillis = maxAllowedMillis;
    taskInput = null;
  }

  void restartTasks() {
    taskInput = null;
    tasksByRound.clear();
  }

  void addLateRows(TimeRanges positions, List<LateSegment> segments) {
    lateSlices.addRows(positions, segments);
  }

  void replaceStepRows(LatePosition position, List<LateSegment> segments) {
    lateSlices.replaceStepRows(position, segments);
  }

  /** Copies the exact ones of the sealed panes {@code range}. {@code panes} are those with rows. */
  void cachePanes(TimeRanges range, List<Pane> panes) {
    TimeRanges newPanes =
        selectInputTimes(range)
            .subtractRanges(cachedPanes)
            .intersectRanges(revisions.neededPanes());
    for (Pane pane : panes) {
      long startMillis = pane.getStartMillis();
      if (!pane.getSegment(plan.aggregationIndex()).isExact()) {
        newPanes =
            newPanes.subtractRanges(
                TimeRanges.of(startMillis, onTimeOperator.getPaneLayout().getPaneEnd(startMillis)));
      } else if (newPanes.containsTime(startMillis)) {
        for (Segment segment : pane.listRevisionSegments(plan.aggregationIndex(), window)) {
          if (!segment.isEmpty()) {
            cache.openSlice(window.getSliceStart(startMillis)).addExactPane(startMillis, segment);
          }
        }
      }
    }
    addCachedPanes(newPanes);
  }

  /** Marks {@code panes} as cached, after their rows have been added to {@link #getCache}. */
  void addCachedPanes(TimeRanges panes) {
    cachedPanes = cachedPanes.addRanges(panes);
    recordChangedPanes(panes);
  }

  SliceTree getCache() {
    return cache;
  }

  TimeRanges getCachedPanes() {
    return cachedPanes;
  }

  /** Returns those of {@code times} that no checkpoint replaces. */
  TimeRanges selectInputTimes(TimeRanges times) {
    return onTimeOperator.getCheckpoint().selectInputPanes(times);
  }

  void setCheckpointInput(TimeRanges panes, TimeRanges positions) {
    unsavedPanes = panes;
    unsavedPositions = positions;
  }

  /** Returns the panes, and the positions in panes, that the next checkpoint lacks. */
  TimeRanges findCheckpointTimes() {
    return unsavedPanes
        .intersectRanges(revisions.neededPanes())
        .subtractRanges(cachedPanes)
        .addRanges(unsavedPositions.subtractRanges(lateSlices.findReadTimes(LatePosition.MAX)));
  }

  /** Returns the panes, and the positions in panes, that any window still lacks. */
  TimeRanges findNeededTimes() {
    if (tasksByRound.isEmpty()) {
      return TimeRanges.EMPTY;
    }
    TaskInput input = getTaskInput();
    if (input.neededTimes == null) {
      input.neededTimes = computeUnreadTimes(Task::ends);
    }
    return input.neededTimes;
  }

  /** Returns the panes, and the positions in panes, that the selected windows still lack. */
  TimeRanges findUnreadTimes(RevisionSelection selection) {
    return tasksByRound.isEmpty()
        ? TimeRanges.EMPTY
        : getTaskInput()
            .unreadTimes
            .computeIfAbsent(
                selection, _ -> computeUnreadTimes(task -> selectEndsToRead(task, selection)));
  }

  private TimeRanges selectEndsToRead(Task task, RevisionSelection selection) {
    TimeRanges ends = selectEnds(task, selection);
    return ends.selectFirstRanges(MAX_RANGE_COUNT)
        .addRanges(ends.intersectRanges(task.unblockedEnds().selectFirstRanges(MAX_RANGE_COUNT)));
  }

  /** Requires a task. The newest one has the latest position. */
  private TaskInput getTaskInput() {
    long changeMillis = Math.min(firstChangedPaneMillis, lateSlices.takeFirstChangeMillis());
    firstChangedPaneMillis = Long.MAX_VALUE;
    if (taskInput == null
        || changeMillis < tasksByRound.lastEntry().getValue().position().getEndMillis()) {
      taskInput = new TaskInput();
    }
    return taskInput;
  }

  /** Removes the whole slices that have any of {@code panes}. */
  void removePanes(TimeRanges panes) {
    if (!panes.hasAny()) {
      return;
    }
    TimeRanges slicePanes = cache.getLayout().alignRanges(panes);
    slicePanes.ranges().forEach(cache::removeSlices);
    cachedPanes = cachedPanes.subtractRanges(slicePanes);
    recordChangedPanes(slicePanes);
  }

  private TimeRanges findPendingEnds() {
    return TimeRanges.computeUnion(tasksByRound.values().stream().map(Task::ends));
  }

  private void recordChangedPanes(TimeRanges panes) {
    if (panes.hasAny()) {
      firstChangedPaneMillis =
          Math.min(firstChangedPaneMillis, panes.ranges().getFirst().startMillis());
    }
  }

  private TimeRanges computeUnreadTimes(Function<Task, TimeRanges> endSelector) {
    List<TimeRanges> times = new ArrayList<>();
    for (Task task : tasksByRound.values()) {
      TimeRanges ends = endSelector.apply(task);
      for (TimeRange range : WindowEnds.getPanes(window, ends).ranges()) {
        // The ledger admits no row of a window once the closing time is the lateness past its end.
        long lastPosition =
            onTimeOperator.getPaneLayout().getPaneEnd(range.endMillis() + latenessMillis - 1);
        TimeRanges positions =
            TimeRanges.of(
                window.getFirstEnd(range.startMillis()),
                Math.min(task.position().getEndMillis(), lastPosition));
        times.add(
            TimeRanges.of(range.startMillis(), range.endMillis()).subtractRanges(cachedPanes));
        times.add(positions.subtractRanges(lateSlices.findReadTimes(task.position())));
      }
    }
    return TimeRanges.computeUnion(times.stream());
  }

  TimeRanges findUncachedPanes() {
    return TimeRanges.computeUnion(
            tasksByRound.values().stream().map(task -> WindowEnds.getPanes(window, task.ends())))
        .addRanges(unsavedPanes)
        .subtractRanges(cachedPanes);
  }

  /** Does one {@link StepBudget} of work and emits at most one batch, or returns false. */
  boolean emitRevisions(
      RevisionSelection selection, LongUnaryOperator closedAtByEnd, Consumer<PartialBatch> output) {
    if (tasksByRound.isEmpty() || getTaskInput().incompleteSelections.contains(selection)) {
      return false;
    }
    RevisionSelection taskSelection = selection;
    for (Task task : tasksByRound.values()) {
      TimeRanges ends = selectEnds(task, taskSelection);
      TimeRanges completeEnds = ends.hasAny() ? selectCompleteEnds(ends, task.position()) : ends;
      if (taskSelection != RevisionSelection.OLDEST
          && !completeEnds.containsAll(task.unblockedEnds())) {
        TimeRange firstGap = task.unblockedEnds().subtractRanges(completeEnds).ranges().getFirst();
        completeEnds = completeEnds.intersectRanges(TimeRanges.of(0, firstGap.startMillis()));
        taskSelection = selection == RevisionSelection.ALL ? selection : RevisionSelection.OLDEST;
      }
      if (completeEnds.hasAny()) {
        PartialBatch batch =
            buildBatch(task, completeEnds.selectFirstRanges(MAX_RANGE_COUNT), closedAtByEnd);
        if (batch.ends().hasAny()) {
          setTaskEnds(task, task.ends().subtractRanges(batch.ends()));
          output.accept(batch);
        }
        return true;
      }
    }
    getTaskInput().incompleteSelections.add(selection);
    return false;
  }

  /**
   * Merges two cached steps or drops one slice, and returns false if it cannot. It drops first the
   * oldest slice that no task needs, then the newest, and never the next one to emit or to store.
   */
  boolean evictSlice() {
    if (stepMerger.mergeOldestSlices(findPendingEnds())) {
      return true;
    }
    TimeRanges taskPanes = unsavedPanes;
    TimeRanges nextPanes = findNextPanes(Task::ends).addRanges(findNextPanes(Task::unblockedEnds));
    if (unsavedPanes.hasAny()) {
      long startMillis = unsavedPanes.ranges().getFirst().startMillis();
      nextPanes = nextPanes.addRanges(TimeRanges.of(startMillis, startMillis + 1));
    }
    for (Task task : tasksByRound.values()) {
      taskPanes = taskPanes.addRanges(WindowEnds.getPanes(window, task.ends()));
    }
    Long startMillis = findSliceOutside(cache.getSlices().keySet(), taskPanes);
    if (startMillis == null) {
      startMillis = findSliceOutside(cache.getSlices().descendingKeySet(), nextPanes);
    }
    if (startMillis != null) {
      long endMillis = cache.getLayout().findEnd(startMillis);
      removePanes(TimeRanges.of(startMillis, endMillis));
    }
    return startMillis != null;
  }

  int getCachedSliceCount() {
    return cache.getSlices().size();
  }

  long getCacheBytes() {
    return cache.getRetainedBytes();
  }

  Stream<Segment> streamSegments() {
    return cache.streamSegments();
  }

  private static @Nullable Long findSliceOutside(Set<Long> sliceStarts, TimeRanges panes) {
    for (long startMillis : sliceStarts) {
      if (!panes.containsTime(startMillis)) {
        return startMillis;
      }
    }
    return null;
  }

  private void setTaskEnds(Task task, TimeRanges ends) {
    taskInput = null;
    tasksByRound.put(
        task.round(),
        new Task(task.round(), task.position(), ends, ends.intersectRanges(task.unblockedEnds())));
  }

  /**
   * The oldest window is that of the whole job, so that every partition selects the same one. If it
   * needs a lost pane, it may never finish, so the oldest unblocked window is selected too.
   */
  private TimeRanges selectEnds(Task task, RevisionSelection selection) {
    if (selection == RevisionSelection.ALL || !task.ends().hasAny()) {
      return task.ends();
    }
    TimeRanges unblockedEnds =
        selection == RevisionSelection.IN_ORDER
            ? task.unblockedEnds()
            : findOldestEnd(task.round(), Task::unblockedEnds);
    return task.ends()
        .intersectRanges(findOldestEnd(task.round(), Task::ends).addRanges(unblockedEnds));
  }

  /** Returns the job's oldest window among {@code endsByTask}, if it belongs to {@code round}. */
  private TimeRanges findOldestEnd(long round, Function<Task, TimeRanges> endsByTask) {
    for (Task task : revisions.tasks()) {
      TimeRanges ends = endsByTask.apply(task);
      if (ends.hasAny()) {
        long endMillis = WindowEnds.getFirstEnd(window, ends);
        return task.round() == round
            ? WindowEnds.createEnds(window, endMillis, endMillis)
            : TimeRanges.EMPTY;
      }
    }
    return TimeRanges.EMPTY;
  }

  /** Returns the panes of the first window among {@code endsByTask} that has not been emitted. */
  private TimeRanges findNextPanes(Function<Task, TimeRanges> endsByTask) {
    return tasksByRound.values().stream()
        .map(endsByTask)
        .filter(TimeRanges::hasAny)
        .findFirst()
        .map(ends -> WindowEnds.getPanes(window, WindowEnds.getFirstEnd(window, ends)))
        .orElse(TimeRanges.EMPTY);
  }

  /** A window's late rows arrive from the end of its first slice to the lateness past its end. */
  private TimeRanges selectCompleteEnds(TimeRanges ends, LatePosition position) {
    long fromMillis = window.getFirstPaneStart(WindowEnds.getFirstEnd(window, ends));
    long toMillis = Math.min(position.getEndMillis(), ends.ranges().getLast().endMillis() - 1);
    TimeRanges panes = cachedPanes.intersectRanges(TimeRanges.of(fromMillis, toMillis));
    List<TimeRanges> incompletePanes = new ArrayList<>();
    for (TimeRange unread :
        TimeRanges.of(fromMillis, position.getEndMillis())
            .subtractRanges(lateSlices.findReadTimes(position))
            .ranges()) {
      long startMillis =
          Math.max(
              0,
              onTimeOperator.getPaneLayout().getPaneStart(unread.startMillis()) - latenessMillis);
      long endMillis = window.getSliceStart(unread.endMillis() - 1);
      incompletePanes.add(TimeRanges.of(startMillis, endMillis));
    }
    panes = panes.subtractRanges(TimeRanges.computeUnion(incompletePanes.stream()));
    return ends.intersectRanges(WindowEnds.findCoveredEnds(window, panes));
  }

  /** Returns a batch for a prefix of {@code ends}, which is empty if the budget went into sums. */
  private PartialBatch buildBatch(Task task, TimeRanges ends, LongUnaryOperator closedAtByEnd) {
    StepBudget budget = new StepBudget();
    List<WindowPartial> partials = new ArrayList<>();
    long limitMillis = 0;
    int rangeIndex = 0;
    for (int windowCount = 0;
        windowCount < MAX_BATCH_WINDOW_COUNT
            && rangeIndex < ends.ranges().size()
            && !budget.isExhausted();
        windowCount++) {
      TimeRange range = ends.ranges().get(rangeIndex);
      long endMillis = window.getFirstEnd(Math.max(limitMillis, range.startMillis()) - 1);
      Optional<List<byte[]>> reductions =
          cache.encodePartials(endMillis, lateSlices, task.position(), budget);
      if (reductions.isEmpty()) {
        break;
      }
      if (!reductions.get().isEmpty()) {
        budget.chargeWindow(reductions.get());
        partials.add(
            new WindowPartial(endMillis, closedAtByEnd.applyAsLong(endMillis), reductions.get()));
      }
      limitMillis = endMillis + 1;
      rangeIndex += limitMillis < range.endMillis() ? 0 : 1;
    }
    return new PartialBatch(
        plan.index(),
        List.of(partition),
        ends.intersectRanges(TimeRanges.of(0, limitMillis)),
        true,
        partials,
        task.round());
  }
}
