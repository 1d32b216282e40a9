package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.Reduction;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Encodes a snapshot as a backup, which {@link BackupDecoder} reads. In order:
 *
 * <ol>
 *   <li>the version, and whether the backup is exact;
 *   <li>the listed keys: IDs for those that the standby holds, then the others inline;
 *   <li>the positions, among the listed keys, of those whose values are kept;
 *   <li>the omissions, and each measure's shifts, by group in order of first appearance;
 *   <li>the kept values, each shifted right by its group's shift.
 * </ol>
 */
final class BackupEncoder {
  static final int VERSION = 1;

  private BackupEncoder() {}

  static byte[] encodeBackup(Snapshot snapshot, int heldKeyCount, Completeness completeness) {
    MemberTable table = snapshot.table();
    List<RankingForecast> forecasts = new ArrayList<>();
    for (Reduction reduction : completeness.reductions()) {
      if (completeness.allowsError()
          && reduction instanceof Reduction.TopMembers ranking
          && forecasts.stream().noneMatch(forecast -> forecast.ranking().equals(ranking))) {
        forecasts.add(RankingForecast.fromSnapshot(snapshot, ranking, completeness));
      }
    }
    OmissionPolicy.Selection selection =
        new OmissionPolicy(snapshot, completeness, forecasts).selectMembers(heldKeyCount);
    int[] listedSlots = selection.listedSlots();
    int[] valueSlots = IntMapping.selectAscending(listedSlots, selection.valuePositions());

    int[][] shifts =
        chooseShifts(new RoundingPolicy(snapshot, completeness, forecasts), table, valueSlots);
    boolean exact =
        snapshot.exact()
            && Arrays.stream(selection.omissions()).allMatch(Objects::isNull)
            && Arrays.stream(shifts).flatMapToInt(Arrays::stream).allMatch(shift -> shift == 0);

    ByteWriter writer = new ByteWriter().writeByte(VERSION).writeBoolean(exact);
    writeKeys(writer, snapshot.dictionary(), table.listKeyIds(listedSlots), heldKeyCount);
    IntegerCodec.writeIndexes(writer, selection.valuePositions());
    IdNumbering numbering = new IdNumbering(table.groupCount(), listedSlots.length);
    for (int index = 0;
        index < listedSlots.length && numbering.getCount() < table.groupCount();
        index++) {
      numbering.resolveId(table.groupOfSlot()[listedSlots[index]]);
    }
    int[] groups = numbering.listIds();
    Omission.writeOmissions(writer, selection.omissions(), groups, shifts.length);
    MeasureColumn[] values = MeasureColumn.selectSlots(table.measures(), valueSlots);
    for (int index = 0; index < values.length; index++) {
      IntegerCodec.writeInts(writer, IntMapping.selectValues(shifts[index], groups), groups.length);
      values[index].quantizeBounds(valueSlots, table.groupOfSlot(), shifts[index]);
    }
    MeasureColumn.writeColumns(writer, values, valueSlots.length);
    return writer.toByteArray();
  }

  private static int[][] chooseShifts(RoundingPolicy policy, MemberTable table, int[] valueSlots) {
    int[] valueCounts = new int[table.groupCount()];
    int[] groupOfSlot = table.groupOfSlot();
    for (int slot : valueSlots) {
      valueCounts[groupOfSlot[slot]]++;
    }
    int[][] shifts = new int[table.measures().length][];
    Arrays.setAll(shifts, index -> policy.chooseShifts(index, valueCounts));
    return shifts;
  }

  private static void writeKeys(
      ByteWriter writer, KeyDictionary dictionary, int[] keyIds, int heldKeyCount) {
    int position = Arrays.binarySearch(keyIds, heldKeyCount);
    int heldCount = position >= 0 ? position : -position - 1;
    writer.writeVarLong(heldKeyCount);
    IntegerCodec.writeIndexes(writer, IntArrays.trim(keyIds, heldCount));
    dictionary.writeKeys(writer, Arrays.copyOfRange(keyIds, heldCount, keyIds.length));
  }
}
