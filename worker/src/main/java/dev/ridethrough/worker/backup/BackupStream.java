package dev.ridethrough.worker.backup;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.approximation.BackupHeader;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.partition.BlockDeduplicator;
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
  private static final int MAX_INCREMENT_COUNT = 8;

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
    jobId = job.getId();

    dictionaryVersion = state.getDictionaryVersion();
    heldKeyCounts = new int[state.listAggregations().size()];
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

  /** Returns whether the stream can go on under {@code assignment}. */
  boolean isValidFor(Assignment assignment) {
    return session.epoch() == assignment.epoch()
        && standby.equals(assignment.standby())
        && hasCurrentDictionary();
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

  /** Adds the next keys that the standby lacks, and returns their size. */
  int addKeys(int aggregationIndex) {
    if (countUnheldKeys(aggregationIndex) == 0) {
      return 0;
    }
    int fromId = heldKeyCounts[aggregationIndex];
    int toId = fromId + Math.min(KEYS_PER_MESSAGE, countUnheldKeys(aggregationIndex));
    byte[] keys = state.listAggregations().get(aggregationIndex).encodeKeys(fromId, toId);
    pendingEntries.add(new BackupEntry.Keys(aggregationIndex, keys));
    heldKeyCounts[aggregationIndex] = toId;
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
            lateSegments));
    long sealedTimeMillis = state.getLiveAssembler().getSealedTimeMillis();
    heldSlices.keySet().removeIf(old -> old.lastEndMillis() <= sealedTimeMillis);
    if (incrementCount == 0 && operator.window().isCumulative()) {
      heldSlices
          .keySet()
          .removeIf(
              old ->
                  old.operatorIndex() == operator.index()
                      && slice.panes().containsTime(old.startMillis()));
    }
    heldSlices.put(
        key,
        new HeldSlice(slice.panes(), BackupHeader.fromBackup(segment).exact(), incrementCount));
    WindowSpec window = operator.window();
    TimeRanges expiredPanes =
        TimeRanges.of(0, window.getStart(window.getFirstEnd(sealedTimeMillis - 1)));
    heldPanesByOperator.put(
        operator.index(),
        getHeldPanes(operator)
            .addRanges(slice.panes())
            .subtractRanges(expiredPanes)
            .subtractRanges(findFragmentedPanes(operator)));
    return segment.length;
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

  void addPosition(long backedTimeMillis, double standbyUtilization) {
    pendingEntries.add(
        new BackupEntry.Position(
            backedTimeMillis, state.getInputRate().getRowsPerMilli(), standbyUtilization));
  }

  /** Sends the added entries as one message, before the partition changes, and returns its size. */
  int sendEntries() {
    byte[] bytes =
        new BackupMessage(
                jobId,
                state.getPartition(),
                session,
                false,
                nextSequence++,
                pendingEntries,
                state.getPlanVersion())
            .encodeMessage();
    pendingEntries.clear();
    environment.transport().sendMessage(standby.address(), Transport.Channel.BACKUP, bytes);
    return bytes.length;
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
