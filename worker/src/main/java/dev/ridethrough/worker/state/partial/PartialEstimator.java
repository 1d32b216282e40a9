package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.measure.MemberTable;
import dev.ridethrough.worker.state.segment.Snapshot;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.Arrays;

/** Estimates the peak memory of building and encoding one partition's partial. */
public final class PartialEstimator {
  /** The selected keys, and the encoder's buffer while it doubles. */
  private static final int KEY_FACTOR = 4;

  /** The selected values, and their encoding, which packs them. */
  private static final int MEMBER_VALUE_FACTOR = 2;

  /** Each measure of a group also has a total of its negative values. */
  private static final int GROUP_VALUE_FACTOR = 2 * MEMBER_VALUE_FACTOR;

  private PartialEstimator() {}

  /** For a {@link Reduction.LocalTable} it omits the plan, which admits its own memory. */
  public static long estimateBytes(Reduction reduction, Snapshot snapshot) {
    MemberTable table = snapshot.table();
    int rowCount = table.presentSlots().countBits();
    long groupBytes =
        estimateKeyBytes(
            snapshot.dictionary().getGroupKeys(), Math.min(rowCount, table.groupCount()));
    long memberBytes = estimateKeyBytes(table.memberKeys(), rowCount);
    long valueBytes =
        Arrays.stream(table.measures()).mapToLong(MeasureColumn::getRetainedBytes).sum();
    return switch (reduction) {
      case Reduction.LocalTable _ -> groupBytes;
      case Reduction.AllKeys _ -> KEY_FACTOR * groupBytes + GROUP_VALUE_FACTOR * valueBytes;
      case Reduction.MergedTopMembers _ ->
          KEY_FACTOR * (groupBytes + memberBytes) + MEMBER_VALUE_FACTOR * valueBytes;
      case Reduction.DistinctCount count ->
          KEY_FACTOR * (groupBytes + (count.partitionLocal() ? 0 : memberBytes));
      case Reduction.TopMembers ranking -> {
        double listedShare =
            Math.min(1, (double) ranking.limit() * table.groupCount() / Math.max(1, rowCount));
        yield KEY_FACTOR * groupBytes
            + (long) (listedShare * (KEY_FACTOR * memberBytes + MEMBER_VALUE_FACTOR * valueBytes));
      }
    };
  }

  /** Assumes that the selected keys have the mean size. */
  private static long estimateKeyBytes(RowSet keys, int selectedCount) {
    int keyCount = keys.getRowCount();
    return keys.getRetainedBytes() * Math.min(selectedCount, keyCount) / Math.max(1, keyCount);
  }
}
