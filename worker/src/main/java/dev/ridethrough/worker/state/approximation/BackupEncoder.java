package dev.ridethrough.worker.state.approximation;

import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.BitmapCodec;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.array.IntegerCodec;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.measure.MemberTable;
import dev.ridethrough.worker.state.segment.Snapshot;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a snapshot as a backup, which {@link BackupDecoder} reads. In order:
 *
 * <ol>
 *   <li>the {@link BackupHeader};
 *   <li>the listed keys: all present ones, or in an increment those that have changed;
 *   <li>those among them whose values are kept, if some are omitted, which no increment does;
 *   <li>for each measure, its NULL slots or the limit of the omitted values, each group's shift,
 *       and the kept values.
 * </ol>
 */
public final class BackupEncoder {

  private final Snapshot snapshot;
  private final MemberTable table;
  private final boolean incremental;
  private final boolean omitsValues;
  private final BitVector listedSlots;
  private final OmissionPolicy.Selection omission;
  private final BitVector keptSlots;
  private final int[][] shiftsByMeasure;

  /** Chooses what a whole backup of sealed panes keeps. */
  public static BackupEncoder createForSlice(Snapshot snapshot, Completeness completeness) {
    OmissionPolicy policy = new OmissionPolicy(snapshot, completeness);
    List<RankingForecast> forecasts = policy.forecastRankings();
    return new BackupEncoder(
        snapshot, completeness, forecasts, policy.selectSlots(forecasts, null), null);
  }

  /**
   * Chooses what a backup of an open pane keeps. A large ranking is either a summary or exact.
   *
   * @param changedKeys the keys of an increment of a dense snapshot, or null if it must be whole
   * @param omittableKeys restricts the keys whose values may be omitted, unless it is null
   */
  public static BackupEncoder createForOpenPane(
      Snapshot snapshot,
      Completeness completeness,
      @Nullable BitVector changedKeys,
      @Nullable BitVector omittableKeys) {
    OmissionPolicy policy = new OmissionPolicy(snapshot, completeness);
    boolean isLarge = policy.isLargeRanking();
    if (!isLarge || policy.expectsOmission(changedKeys, omittableKeys)) {
      List<RankingForecast> forecasts = policy.forecastRankings();
      OmissionPolicy.Selection omission = policy.selectSlots(forecasts, omittableKeys);
      if (!isLarge || omission.slots().countBits() > 0) {
        return new BackupEncoder(snapshot, completeness, forecasts, omission, changedKeys);
      }
    }
    return new BackupEncoder(
        snapshot,
        Completeness.EXACT,
        List.of(),
        new OmissionPolicy.Selection(new BitVector(), new long[0]),
        changedKeys);
  }

  private BackupEncoder(
      Snapshot snapshot,
      Completeness completeness,
      List<RankingForecast> forecasts,
      OmissionPolicy.Selection omission,
      @Nullable BitVector changedKeys) {
    this.snapshot = snapshot;
    this.omission = omission;
    table = snapshot.table();
    omitsValues = omission.slots().countBits() > 0;
    incremental = changedKeys != null && !omitsValues;
    listedSlots = changedKeys == null || omitsValues ? table.presentSlots() : changedKeys;

    keptSlots = listedSlots.subtractBits(omission.slots());
    RoundingPolicy rounding = new RoundingPolicy(snapshot, completeness, forecasts);
    shiftsByMeasure = new int[table.measures().length][];
    Arrays.setAll(shiftsByMeasure, index -> rounding.chooseShifts(index, keptSlots.countBits()));
  }

  public byte[] encodeBackup() {
    boolean exact =
        snapshot.exact()
            && !omitsValues
            && Arrays.stream(shiftsByMeasure).allMatch(shifts -> shifts.length == 0);
    int expectedBytes = 256 + table.slotCount() / 8 + (omitsValues ? 3 : 2) * keptSlots.countBits();
    ByteWriter writer = new ByteWriter(expectedBytes);
    new BackupHeader(exact, incremental, omitsValues, snapshot.empty()).writeTo(writer);
    writeKeys(writer);
    if (omitsValues) {
      writeSummary(writer);
    } else {
      writeMeasures(writer);
    }
    snapshot.tracker().setOmittedKeys(omission.slots());
    if (omitsValues) {
      // Many absent keys show that a pane has few rows for each key.
      snapshot.tracker().stopTrackingKeys(listedSlots.countBits() < table.slotCount() * 0.9);
    }

    return writer.toByteArray();
  }

  private void writeKeys(ByteWriter writer) {
    writer.writeVarLong(snapshot.dictionary().getKeyCount()).writeVarLong(table.slotCount());
    writer.writeOptional(table.keyIds(), ids -> IntegerCodec.writeInts(writer, ids, ids.length));
    BitmapCodec.writeBits(writer, listedSlots, table.slotCount());
  }

  private void writeMeasures(ByteWriter writer) {
    for (int index = 0; index < shiftsByMeasure.length; index++) {
      MeasureColumn column = table.measures()[index];
      BitVector nullSlots = keptSlots.subtractBits(column.getLower().getNonNullSlots());
      BitmapCodec.writeBits(writer, nullSlots, table.slotCount());
      writeColumn(writer, index, column, keptSlots.subtractBits(nullSlots), table.groupOfSlot());
    }
  }

  /** Writes the kept values as consecutive slots. None is NULL. */
  private void writeSummary(ByteWriter writer) {
    int[] slots = keptSlots.listIndexes();
    BitmapCodec.writeSparseBits(writer, slots);
    int[] groups = IntMapping.selectValues(table.groupOfSlot(), slots);
    MeasureColumn[] columns = MeasureColumn.selectSlots(table.measures(), slots);
    for (int index = 0; index < columns.length; index++) {
      writer.writeVarLong(omission.limitsByMeasure()[index]);
      writeColumn(writer, index, columns[index], BitVector.createFull(slots.length), groups);
    }
  }

  private void writeColumn(
      ByteWriter writer,
      int measureIndex,
      MeasureColumn column,
      BitVector slots,
      int[] groupOfSlot) {
    int[] shifts = shiftsByMeasure[measureIndex].length == 0 ? null : shiftsByMeasure[measureIndex];
    writer.writeOptional(shifts, values -> writeShifts(writer, values));
    new BackupColumn(slots, groupOfSlot, shifts).writeColumn(writer, column);
  }

  private void writeShifts(ByteWriter writer, int[] shiftsByGroup) {
    int[] shifts = IntMapping.selectValues(shiftsByGroup, snapshot.groups().listInPortableOrder());
    IntegerCodec.writeInts(writer.writeVarLong(shifts.length), shifts, shifts.length);
  }
}
