package dev.ridethrough.worker.backup;

import dev.ridethrough.worker.state.approximation.BackupHeader;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partition.Pane;
import dev.ridethrough.worker.state.partition.PaneAssembler;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.segment.Segment;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A standby's copy of one partition's open panes. It stays encoded until a takeover. */
final class OpenPaneBackup {
  /** {@code backups} has, for each aggregation, a whole backup and then its increments. */
  private record PaneCopy(List<Long> blockIds, List<List<byte[]>> backups) {}

  private Map<Long, PaneCopy> panesByStart = Map.of();
  private BackupEntry.@Nullable OpenPanes latest;

  void applyOpenPaneBackup(BackupEntry.OpenPanes openPaneBackup) {
    Map<Long, PaneCopy> panes = new TreeMap<>();
    for (BackupEntry.OpenPane entry : openPaneBackup.panes()) {
      PaneCopy pane = entry.knownIdCount() == 0 ? createPaneCopy(entry) : getPaneCopy(entry);
      pane.blockIds().addAll(entry.blockIds());
      for (int index = 0; index < entry.segments().size(); index++) {
        byte[] backup = entry.segments().get(index);
        if (!BackupHeader.fromBackup(backup).incremental()) {
          pane.backups().get(index).clear();
        }
        pane.backups().get(index).add(backup);
      }
      panes.put(entry.startMillis(), pane);
    }
    panesByStart = panes;
    latest = openPaneBackup;
  }

  /**
   * Sets the position of the live assembler, and returns the action that opens the panes in it as
   * they are now. Does neither if the assembler starts at another pane.
   */
  Runnable planRestore(PartitionState state) {
    PaneAssembler live = state.getLiveAssembler();
    BackupEntry.OpenPanes openPaneBackup = latest;
    if (openPaneBackup == null || openPaneBackup.sealedTimeMillis() != live.getSealedTimeMillis()) {
      return () -> {};
    }
    live.setResumeOffset(openPaneBackup.resumeOffset());
    OpenPaneBackup snapshot = new OpenPaneBackup();
    snapshot.panesByStart = new TreeMap<>(panesByStart);
    snapshot.panesByStart.replaceAll(
        (_, pane) ->
            new PaneCopy(
                new LongArrayList(pane.blockIds()),
                pane.backups().stream().map(List::copyOf).toList()));
    return () ->
        live.restoreOpenPaneBackup(
            openPaneBackup.blocks(),
            openPaneBackup.resumeOffset(),
            openPaneBackup.panes().stream().map(pane -> snapshot.decodePane(state, pane)).toList());
  }

  long getSealedTimeMillis() {
    return latest == null ? 0 : latest.sealedTimeMillis();
  }

  Stream<byte[]> streamBackups() {
    return panesByStart.values().stream()
        .flatMap(pane -> pane.backups().stream())
        .flatMap(List::stream);
  }

  long getRetainedBytes() {
    long byteCount =
        latest == null
            ? 0
            : latest.panes().stream()
                .flatMap(pane -> pane.lateSegments().stream())
                .mapToLong(late -> late.segment().length)
                .sum();
    for (PaneCopy pane : panesByStart.values()) {
      byteCount += (long) Long.BYTES * pane.blockIds().size();
      for (List<byte[]> backups : pane.backups()) {
        for (byte[] backup : backups) {
          byteCount += backup.length;
        }
      }
    }
    return byteCount;
  }

  private static PaneCopy createPaneCopy(BackupEntry.OpenPane entry) {
    return new PaneCopy(
        new LongArrayList(),
        entry.segments().stream().<List<byte[]>>map(_ -> new ArrayList<>()).toList());
  }

  private PaneCopy getPaneCopy(BackupEntry.OpenPane entry) {
    return Objects.requireNonNull(panesByStart.get(entry.startMillis()));
  }

  private Pane decodePane(PartitionState state, BackupEntry.OpenPane entry) {
    List<AggregationState> aggregations = state.listAggregations();
    PaneCopy copy = getPaneCopy(entry);
    List<Segment> segments = new ArrayList<>();
    for (int index = 0; index < copy.backups().size(); index++) {
      segments.add(aggregations.get(index).decodeBackups(copy.backups().get(index)));
    }
    Pane pane =
        new Pane(
            entry.startMillis(),
            segments,
            entry.rowCount(),
            entry.lossCount(),
            entry.omitsLightKeys());
    pane.restoreLateSegments(
        state, entry.lateSegments().stream().map(late -> late.decodeSegment(state)).toList());
    pane.getDeduplicator().restoreState(copy.blockIds(), entry.admittedLimits());
    return pane;
  }
}
