package dev.ridethrough.worker.backup;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.approximation.BackupHeader;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partition.KeyPane;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.partition.WindowOperator;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A standby's copy of one partition. Its values stay encoded until a restore. */
public final class StandbyCopy {
  private final BackupSession session;
  private final StandbyDictionary dictionary = new StandbyDictionary();
  private final List<BackupEntry.Window> windows = new ArrayList<>();
  private final OpenPaneBackup openPaneBackup = new OpenPaneBackup();
  private BackupEntry.@Nullable Position position;
  private long nextSequence;
  private long updatedAtMillis;

  StandbyCopy(BackupSession session) {
    this.session = session;
  }

  /** Returns the event time from which the primary's panes have to be read again at once. */
  public OptionalLong getSealedTimeMillis() {
    return position == null ? OptionalLong.empty() : OptionalLong.of(position.sealedTimeMillis());
  }

  /**
   * Starts to load this copy as it is now. The copy stays valid, and may change meanwhile.
   *
   * @param stateFactory creates an empty partition on the given dictionaries
   */
  public PartitionRestore beginRestore(
      JobPlan plan, int partition, Function<List<AggregationState>, PartitionState> stateFactory) {
    StandbyDictionary.Decoder decoder = dictionary.takeDecoder(plan, partition);
    PartitionState state = stateFactory.apply(decoder.aggregations);
    Deque<BooleanSupplier> steps = new ArrayDeque<>();
    steps.add(decoder::runStep);
    List<TimeRanges> skippedEnds =
        new ArrayList<>(Collections.nCopies(state.listOperators().size(), TimeRanges.EMPTY));
    windows.forEach(window -> steps.add(runOnce(() -> restoreWindow(state, window, skippedEnds))));
    steps.add(runOnce(openPaneBackup.planRestore(state)));
    if (position != null) {
      state.getInputRate().addSample(position.rowsPerMilli(), 0);
    }
    return new PartitionRestore(state, true, steps, skippedEnds);
  }

  boolean isComplete() {
    return position != null && position.isComplete();
  }

  long getUpdatedAtMillis() {
    return updatedAtMillis;
  }

  boolean holdsSelfContainedBackup() {
    return windows.stream().anyMatch(window -> window.keyPane() != null);
  }

  boolean holdsValues() {
    return streamBackups().findAny().isPresent();
  }

  boolean omitsValues() {
    return streamBackups().map(BackupHeader::fromBackup).anyMatch(BackupHeader::omitsValues);
  }

  /** Returns the start of the panes of the latest open-pane backup, or 0. */
  long getOpenPaneBackupTimeMillis() {
    return openPaneBackup.getSealedTimeMillis();
  }

  StandbyDictionary getDictionary() {
    return dictionary;
  }

  BackupSession getSession() {
    return session;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Applies the message whose sequence is {@link #getNextSequence}. */
  void applyEntries(List<BackupEntry> entries, long nowMillis) {
    updatedAtMillis = nowMillis;
    nextSequence++;
    for (BackupEntry entry : entries) {
      switch (entry) {
        case BackupEntry.Keys added -> dictionary.addKeys(added);
        case BackupEntry.Window window -> addWindow(window);
        case BackupEntry.OpenPanes newer -> openPaneBackup.applyOpenPaneBackup(newer);
        case BackupEntry.InputBaseline _, BackupEntry.StandbyLoad _ -> {}
        case BackupEntry.Position newer -> position = newer;
      }
    }
  }

  void dropFinishedWindows(List<TimeRanges> finishedEndsByOperator) {
    windows.removeIf(
        window ->
            finishedEndsByOperator.get(window.operatorIndex()).containsTime(window.endMillis()));
  }

  long getRetainedBytes() {
    return openPaneBackup.getRetainedBytes()
        + dictionary.getRetainedBytes()
        + windows.stream().mapToLong(BackupEntry.Window::countBytes).sum();
  }

  private Stream<byte[]> streamBackups() {
    return Stream.concat(
        windows.stream().map(BackupEntry.Window::segment), openPaneBackup.streamBackups());
  }

  private static BooleanSupplier runOnce(Runnable action) {
    return () -> {
      action.run();
      return true;
    };
  }

  private static void restoreWindow(
      PartitionState state, BackupEntry.Window window, List<TimeRanges> skippedEnds) {
    int index = window.operatorIndex();
    WindowOperator operator = state.listOperators().get(index);
    skippedEnds.set(
        index,
        skippedEnds
            .get(index)
            .addRanges(operator.skipContainedWindows(window.startMillis(), window.panes())));
    if (window.keyPane() instanceof KeyPane keyPane) {
      operator.restoreSelfContainedSlice(
          window.startMillis(), window.panes(), window.segment(), window.lossCount(), keyPane);
      return;
    }
    Segment segment =
        state
            .listAggregations()
            .get(operator.getPlan().aggregationIndex())
            .decodeBackup(window.segment());
    if (operator.restoreSlice(window.startMillis(), window.panes(), segment, window.lossCount())) {
      operator.restoreLateRows(
          window.panes(),
          window.lateSegments().stream().map(late -> late.decodeSegment(state)).toList());
    }
  }

  private void addWindow(BackupEntry.Window window) {
    windows.removeIf(window::replacesEntry);
    windows.add(window);
  }
}
