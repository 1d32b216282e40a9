package dev.ridethrough.worker.backup;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.approximation.BackupHeader;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.partition.BlockDeduplicator;
import dev.ridethrough.worker.state.partition.KeyPane;
import dev.ridethrough.worker.state.partition.Pane;
import dev.ridethrough.worker.state.partition.PaneAssembler;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.partition.SliceContent;
import dev.ridethrough.worker.state.partition.WindowOperator;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;

/** Sends one partition's backups to one standby, and tracks what that standby holds. */
final class BackupStream {
  static final int KEYS_PER_MESSAGE = 16_384;

  /** A message may overdraw the cap, so a larger one would delay the backups that are due. */
  private static final long KEY_MESSAGE_BYTES = 128 << 10;

  private static final int MAX_INCREMENT_COUNT = 8;

  /** A message shows the standby that an earlier one is lost, and keeps a reserve's copy. */
  private static final long POSITION_INTERVAL_MILLIS = 3_500;

  private record SliceKey(int operatorIndex, long startMillis, long lastEndMillis) {}

  private record HeldSlice(TimeRanges panes, boolean exact, int incrementCount) {}

  private final NodeEnvironment environment;
  private final UUID jobId;

  private final PartitionState state;
  private final NodeIdentity standby;
  private final BackupSession session;
  private final int dictionaryVersion;

  private final Map<SliceKey, HeldSlice> heldSlices = new HashMap<>();
  private final Map<Integer, TimeRanges> heldPanesByOperator = new HashMap<>();
  private final List<BackupEntry> pendingEntries = new ArrayList<>();
  private int[] heldKeyCounts;
  private Map<Pane, HeldPane> heldPanes = Map.of();
  private long openPaneBackupSealedTimeMillis;

  private long nextSequence;
  private int messageKeyCount = KEYS_PER_MESSAGE / 16;
  private long backedTimeMillis;
  private long nextPositionMillis = Long.MIN_VALUE;
  private boolean isComplete;

  BackupStream(
      NodeEnvironment environment,
      JobState job,
      PartitionState state,
      NodeIdentity standby,
      BackupSession session) {
    this.environment = environment;
    this.state = state;
    this.standby = standby;
    this.session = session;
    jobId = job.getLayoutId();

    dictionaryVersion = state.getDictionaryVersion();
    heldKeyCounts = new int[state.listAggregations().size()];
    backedTimeMillis = state.getLiveAssembler().getSealedTimeMillis();
  }

  BackupSession getSession() {
    return session;
  }

  /**
   * Continues after an update. The next open-pane backup is a whole one, and the slices of {@code
   * changedOperators} count as missing, so that backups soon meet the new budgets.
   */
  void applyPlan(Set<Integer> changedOperators) {
    heldKeyCounts = Arrays.copyOf(heldKeyCounts, state.listAggregations().size());
    heldPanes = Map.of();
    heldSlices.keySet().removeIf(key -> changedOperators.contains(key.operatorIndex()));
    heldPanesByOperator.keySet().removeAll(changedOperators);
  }

  NodeIdentity getStandby() {
    return standby;
  }

  /** Returns whether the standby's copy has been as good as the controller can make it. */
  boolean isComplete() {
    return isComplete;
  }

  void markComplete() {
    nextPositionMillis = isComplete ? nextPositionMillis : Long.MIN_VALUE;
    isComplete = true;
  }

  /** Records that every backup that is due for the panes before {@code timeMillis} is sent. */
  void setBackedTime(long timeMillis) {
    nextPositionMillis = timeMillis == backedTimeMillis ? nextPositionMillis : Long.MIN_VALUE;
    backedTimeMillis = timeMillis;
  }

  long getNextPositionMillis() {
    return nextPositionMillis;
  }

  /** Makes the next open-pane backup a whole one. */
  void discardIncrementBases() {
    heldPanes.values().forEach(HeldPane::discardBackups);
  }

  boolean hasCurrentDictionary() {
    return dictionaryVersion == state.getDictionaryVersion();
  }

  int countUnheldKeys(int aggregationIndex) {
    return state.listAggregations().get(aggregationIndex).getAggregatedKeyCount()
        - heldKeyCounts[aggregationIndex];
  }

  /** Returns the panes of open windows that the standby holds for {@code operator}. */
  TimeRanges getHeldPanes(OperatorPlan operator) {
    return heldPanesByOperator.getOrDefault(operator.index(), TimeRanges.EMPTY);
  }

  long getBackedMillis(OperatorPlan operator, long endMillis) {
    TimeRanges panes = WindowEnds.getPanes(operator.window(), endMillis);
    return getHeldPanes(operator).intersectRanges(panes).sumLengths();
  }

  boolean holdsApproximation(OperatorPlan operator, long endMillis) {
    HeldSlice held =
        heldSlices.get(createKey(operator, operator.window().getFirstPaneStart(endMillis)));
    return (held != null && !held.exact())
        || (holdsOpenPaneBackup()
            && heldPanes.values().stream()
                .anyMatch(pane -> pane.isLossy(operator.aggregationIndex())));
  }

  /** Returns the rows of {@code pane} that a usable open-pane backup holds. */
  long countBackedRows(Pane pane) {
    HeldPane held = heldPanes.get(pane);
    return held != null && holdsOpenPaneBackup() ? held.getRowCount() : 0;
  }

  /** Returns about how many calls of {@link #addKeys} the standby needs. */
  int countKeyMessages(int aggregationIndex) {
    return Math.ceilDiv(countUnheldKeys(aggregationIndex), messageKeyCount);
  }

  /** Adds the next keys that the standby lacks, and returns their size. */
  int addKeys(int aggregationIndex) {
    if (countUnheldKeys(aggregationIndex) == 0) {
      return 0;
    }
    int fromId = heldKeyCounts[aggregationIndex];
    int toId = fromId + Math.min(messageKeyCount, countUnheldKeys(aggregationIndex));
    byte[] keys = state.listAggregations().get(aggregationIndex).encodeKeys(fromId, toId);
    heldKeyCounts[aggregationIndex] = toId;
    pendingEntries.add(
        new BackupEntry.Keys(
            aggregationIndex, toId - fromId, countUnheldKeys(aggregationIndex), keys));
    messageKeyCount =
        Math.clamp(KEY_MESSAGE_BYTES * (toId - fromId) / keys.length, 1, KEYS_PER_MESSAGE);
    return keys.length;
  }

  /** Adds {@code slice}, or its last pane if an exact copy lacks only that; returns the size. */
  int addSlice(OperatorPlan operator, SliceContent slice, Completeness completeness) {
    SliceKey key = createKey(operator, slice.startMillis());
    HeldSlice held = heldSlices.get(key);
    Pane pane = state.getLastSealedPane();
    TimeRanges panes = slice.panes();
    List<Segment> segments = slice.segments();
    int incrementCount = 0;
    if (held != null
        && held.exact()
        && held.incrementCount() < MAX_INCREMENT_COUNT
        && pane != null) {
      TimeRanges lastPane =
          TimeRanges.of(
              pane.getStartMillis(), state.getPaneLayout().getPaneEnd(pane.getStartMillis()));
      if (completeness.equals(Completeness.EXACT)
          && lastPane.equals(panes.subtractRanges(held.panes()))) {
        panes = lastPane;
        segments = pane.listSliceSegments(operator.aggregationIndex(), operator.window());
        incrementCount = held.incrementCount() + 1;
      }
    }
    byte[] segment =
        state
            .listAggregations()
            .get(operator.aggregationIndex())
            .encodeBackup(segments, completeness);
    TimeRanges sentPanes = panes;
    List<LateBackup> lateSegments =
        LateBackup.encodeSegments(
            state,
            slice.lateSegments().stream()
                .filter(late -> sentPanes.containsTime(late.position().timeMillis()))
                .toList());
    addAllKeys(operator.aggregationIndex());
    pendingEntries.add(
        new BackupEntry.Window(
            operator.index(),
            key.startMillis(),
            key.lastEndMillis(),
            panes,
            incrementCount > 0,
            slice.lossCount() + 1,
            segment,
            lateSegments,
            null));
    recordSlice(
        operator,
        key,
        new HeldSlice(slice.panes(), BackupHeader.fromBackup(segment).exact(), incrementCount));
    return segment.length;
  }

  /** Adds a self-contained {@code backup} of {@code slice}, and returns its size. */
  int addSelfContainedSlice(
      OperatorPlan operator, SliceContent slice, Pane keyPane, byte[] backup) {
    SliceKey key = createKey(operator, slice.startMillis());
    pendingEntries.add(
        new BackupEntry.Window(
            operator.index(),
            key.startMillis(),
            key.lastEndMillis(),
            slice.panes(),
            false,
            slice.lossCount() + 1,
            backup,
            List.of(),
            new KeyPane(keyPane.getStartMillis(), keyPane.getRowCount())));
    recordSlice(operator, key, new HeldSlice(slice.panes(), false, 0));
    return backup.length;
  }

  private void recordSlice(OperatorPlan operator, SliceKey key, HeldSlice slice) {
    long sealedTimeMillis = state.getLiveAssembler().getSealedTimeMillis();
    heldSlices.keySet().removeIf(old -> old.lastEndMillis() <= sealedTimeMillis);
    if (slice.incrementCount() == 0 && operator.window().isCumulative()) {
      heldSlices
          .keySet()
          .removeIf(
              old ->
                  old.operatorIndex() == operator.index()
                      && slice.panes().containsTime(old.startMillis()));
    }
    heldSlices.put(key, slice);
    WindowSpec window = operator.window();
    TimeRanges expiredPanes =
        TimeRanges.of(0, window.getStart(window.getFirstEnd(sealedTimeMillis - 1)));
    heldPanesByOperator.put(
        operator.index(),
        getHeldPanes(operator)
            .addRanges(slice.panes())
            .subtractRanges(expiredPanes)
            .subtractRanges(findFragmentedPanes(operator)));
  }

  /**
   * Returns panes of a cumulative slice that the standby holds as too many former slices. They
   * count as missing, so that one backup replaces those.
   */
  private TimeRanges findFragmentedPanes(OperatorPlan operator) {
    if (!operator.window().isCumulative()) {
      return TimeRanges.EMPTY;
    }
    WindowOperator slices = state.listOperators().get(operator.index());
    LongSummaryStatistics mergedStarts =
        heldSlices.keySet().stream()
            .filter(key -> key.operatorIndex() == operator.index())
            .mapToLong(SliceKey::startMillis)
            .filter(startMillis -> slices.findSliceStart(startMillis) != startMillis)
            .summaryStatistics();
    return mergedStarts.getCount() <= MAX_INCREMENT_COUNT
        ? TimeRanges.EMPTY
        : TimeRanges.of(slices.findSliceStart(mergedStarts.getMin()), mergedStarts.getMin());
  }

  private static SliceKey createKey(OperatorPlan operator, long startMillis) {
    return new SliceKey(operator.index(), startMillis, operator.window().getLastEnd(startMillis));
  }

  /** Adds the open panes. */
  void addOpenPaneBackup(BiFunction<Pane, HeldPane, List<byte[]>> encoder) {
    PaneAssembler live = state.getLiveAssembler();
    List<BackupEntry.OpenPane> panes = new ArrayList<>();
    Map<Pane, HeldPane> openPanes = new HashMap<>();
    for (Pane pane : live.listOpenPanes()) {
      HeldPane held = heldPanes.getOrDefault(pane, new HeldPane(heldKeyCounts.length));
      List<byte[]> backups = encoder.apply(pane, held);
      BlockDeduplicator deduplicator = pane.getDeduplicator();
      int knownIdCount = held.replaceBlockIdCount(deduplicator.getIdCount());
      panes.add(
          new BackupEntry.OpenPane(
              pane.getStartMillis(),
              pane.getRowCount(),
              pane.getLossCount() + 1,
              pane.omitsLightKeys() || held.omitsLightKeys(),
              knownIdCount,
              deduplicator.listIds(knownIdCount),
              deduplicator.getAdmittedLimits(),
              backups,
              LateBackup.encodeSegments(state, pane.listLateSegments())));
      held.setRowCount(pane.getRowCount());
      openPanes.put(pane, held);
    }
    heldPanes = openPanes;
    for (int index = 0; index < heldKeyCounts.length; index++) {
      addAllKeys(index);
    }
    openPaneBackupSealedTimeMillis = live.getSealedTimeMillis();

    pendingEntries.add(
        new BackupEntry.OpenPanes(
            openPaneBackupSealedTimeMillis,
            live.copyAppliedBlocks(),
            live.getResumeOffset().orElse(0),
            panes));
  }

  void addEntry(BackupEntry entry) {
    pendingEntries.add(entry);
  }

  void addPosition(double standbyUtilization) {
    nextPositionMillis = environment.clock().getMonotonicMillis() + POSITION_INTERVAL_MILLIS;
    pendingEntries.add(
        new BackupEntry.Position(
            backedTimeMillis,
            state.getInputRate().getRowsPerMilli(),
            standbyUtilization,
            isComplete));
  }

  /** Sends the added entries as one message, before the partition changes, and returns its size. */
  int sendEntries() {
    if (pendingEntries.isEmpty()) {
      return 0;
    }
    int byteCount =
        new BackupMessage(
                jobId,
                state.getPartition(),
                session,
                false,
                nextSequence++,
                pendingEntries,
                state.getPlanVersion())
            .sendTo(environment.transport(), standby.address());
    pendingEntries.clear();
    return byteCount;
  }

  /** Encoding aggregates the buffered rows, so the keys are added after it and before its entry. */
  private void addAllKeys(int aggregationIndex) {
    while (countUnheldKeys(aggregationIndex) > 0) {
      addKeys(aggregationIndex);
    }
  }

  private boolean holdsOpenPaneBackup() {
    return openPaneBackupSealedTimeMillis == state.getLiveAssembler().getSealedTimeMillis();
  }
}
