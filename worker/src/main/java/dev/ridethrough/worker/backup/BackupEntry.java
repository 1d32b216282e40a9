package dev.ridethrough.worker.backup;

import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.partition.KeyPane;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One update of a standby's copy of a partition. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface BackupEntry {
  /** Covers the block set and the admitted limits of an open-pane backup in most jobs. */
  int BLOCK_SET_BYTES = 2_048;

  /**
   * The next keys of an aggregation's dictionary.
   *
   * @param keyCount the number of these keys
   * @param unsentCount the number of further keys that the primary has
   */
  record Keys(int aggregationIndex, int keyCount, int unsentCount, byte[] keys)
      implements BackupEntry {}

  /**
   * The sealed {@code panes} of a slice.
   *
   * @param startMillis the start of the slice
   * @param endMillis the end of the last window that contains the slice
   * @param incremental whether it adds to the slice's earlier entries, or replaces them
   * @param lateSegments the rows of other slices that arrived in {@code panes}
   * @param keyPane null unless the segment is self-contained
   */
  record Window(
      int operatorIndex,
      long startMillis,
      long endMillis,
      TimeRanges panes,
      boolean incremental,
      int lossCount,
      byte[] segment,
      List<LateBackup> lateSegments,
      @Nullable KeyPane keyPane)
      implements BackupEntry {
    /** A cumulative slice also replaces the later slices that were merged into it. */
    boolean replacesEntry(Window old) {
      return !incremental
          && old.operatorIndex == operatorIndex
          && old.endMillis == endMillis
          && (old.startMillis == startMillis || panes.containsTime(old.startMillis));
    }

    int countBytes() {
      return segment.length + lateSegments.stream().mapToInt(late -> late.segment().length).sum();
    }
  }

  /**
   * The open panes, which hold exactly {@code blocks}. The others start near {@code resumeOffset}.
   */
  record OpenPanes(long sealedTimeMillis, BlockSet blocks, long resumeOffset, List<OpenPane> panes)
      implements BackupEntry {}

  /**
   * Says that all backups that were due for the panes before {@code sealedTimeMillis} are sent.
   *
   * @param assumedUtilization the standby's live utilization with which the primary plans
   * @param isComplete whether the session's copy can replace any earlier one
   */
  record Position(
      long sealedTimeMillis, double rowsPerMilli, double assumedUtilization, boolean isComplete)
      implements BackupEntry {}

  /** A standby's correction of {@link Position#assumedUtilization}. */
  record StandbyLoad(double utilization) implements BackupEntry {}

  /**
   * The job's usual log traffic as the sender has measured it, for a standby that started later.
   */
  record InputBaseline(long bytesPerSecond, int sampleCount) implements BackupEntry {}

  /**
   * One pane of an open-pane backup.
   *
   * @param knownIdCount how many block IDs of the previous open-pane backup precede {@code
   *     blockIds}
   */
  record OpenPane(
      long startMillis,
      long rowCount,
      int lossCount,
      boolean omitsLightKeys,
      int knownIdCount,
      List<Long> blockIds,
      Map<Long, Long> admittedLimits,
      List<byte[]> segments,
      List<LateBackup> lateSegments) {}

  static BackupEntry readFrom(ByteReader reader) {
    int kind = reader.readByte();
    return switch (kind) {
      case 0 ->
          new Keys(
              reader.readVarInt(), reader.readVarInt(), reader.readVarInt(), reader.readBytes());
      case 1 ->
          new Window(
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readVarLong(),
              TimeRanges.readFrom(reader),
              reader.readBoolean(),
              reader.readVarInt(),
              reader.readBytes(),
              reader.readList(() -> LateBackup.readFrom(reader)),
              reader.readOptional(() -> new KeyPane(reader.readVarLong(), reader.readVarLong())));
      case 2 ->
          new OpenPanes(
              reader.readVarLong(),
              BlockSet.readFrom(reader),
              reader.readVarLong(),
              reader.readList(() -> readPane(reader)));
      case 3 ->
          new Position(
              reader.readVarLong(), readDouble(reader), readDouble(reader), reader.readBoolean());
      case 4 -> new InputBaseline(reader.readVarLong(), reader.readVarInt());
      case 5 -> new StandbyLoad(readDouble(reader));
      default -> throw new FormatException("backup entry has unknown kind=" + kind);
    };
  }

  /** Returns about the encoded size, which spares the message's buffer its copies. */
  default int estimateBytes() {
    return 128
        + switch (this) {
          case Keys keys -> keys.keys().length;
          case Window window -> window.countBytes();
          case OpenPanes openPaneBackup ->
              BLOCK_SET_BYTES
                  + openPaneBackup.panes().stream()
                      .mapToInt(
                          pane ->
                              Long.BYTES * pane.blockIds().size()
                                  + pane.segments().stream().mapToInt(bytes -> bytes.length).sum())
                      .sum();
          default -> 0;
        };
  }

  default void writeTo(ByteWriter writer) {
    switch (this) {
      case Keys keys ->
          writer
              .writeByte(0)
              .writeVarLong(keys.aggregationIndex())
              .writeVarLong(keys.keyCount())
              .writeVarLong(keys.unsentCount())
              .writeBytes(keys.keys());
      case Window window -> {
        writer
            .writeByte(1)
            .writeVarLong(window.operatorIndex())
            .writeVarLong(window.startMillis())
            .writeVarLong(window.endMillis());
        window.panes().writeTo(writer);
        writer.writeBoolean(window.incremental()).writeVarLong(window.lossCount());
        writer.writeBytes(window.segment());
        writer.writeList(window.lateSegments(), late -> late.writeTo(writer));
        writer.writeOptional(
            window.keyPane(),
            pane -> writer.writeVarLong(pane.startMillis()).writeVarLong(pane.minRowCount()));
      }
      case OpenPanes openPaneBackup -> {
        openPaneBackup
            .blocks()
            .writeTo(writer.writeByte(2).writeVarLong(openPaneBackup.sealedTimeMillis()));
        writer
            .writeVarLong(openPaneBackup.resumeOffset())
            .writeList(openPaneBackup.panes(), pane -> writePane(writer, pane));
      }
      case InputBaseline baseline ->
          writer
              .writeByte(4)
              .writeVarLong(baseline.bytesPerSecond())
              .writeVarLong(baseline.sampleCount());
      case Position position ->
          writer
              .writeByte(3)
              .writeVarLong(position.sealedTimeMillis())
              .writeLong(Double.doubleToLongBits(position.rowsPerMilli()))
              .writeLong(Double.doubleToLongBits(position.assumedUtilization()))
              .writeBoolean(position.isComplete());
      case StandbyLoad load ->
          writer.writeByte(5).writeLong(Double.doubleToLongBits(load.utilization()));
    }
  }

  private static double readDouble(ByteReader reader) {
    return Double.longBitsToDouble(reader.readLong());
  }

  private static OpenPane readPane(ByteReader reader) {
    return new OpenPane(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readVarInt(),
        new LongArrayList(reader.readList(reader::readLong)),
        readLimits(reader),
        reader.readList(reader::readBytes),
        reader.readList(() -> LateBackup.readFrom(reader)));
  }

  private static Map<Long, Long> readLimits(ByteReader reader) {
    Map<Long, Long> limits = new TreeMap<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      limits.put(reader.readLong(), reader.readLong());
    }
    return limits;
  }

  private static void writePane(ByteWriter writer, OpenPane pane) {
    writer.writeVarLong(pane.startMillis()).writeVarLong(pane.rowCount());
    writer.writeVarLong(pane.lossCount()).writeBoolean(pane.omitsLightKeys());
    writer.writeVarLong(pane.knownIdCount());
    writer.writeList(pane.blockIds(), writer::writeLong);
    writer.writeList(
        pane.admittedLimits().entrySet(),
        limit -> writer.writeLong(limit.getKey()).writeLong(limit.getValue()));
    writer.writeList(pane.segments(), writer::writeBytes);
    writer.writeList(pane.lateSegments(), late -> late.writeTo(writer));
  }
}
