package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.measure.TopSelection;
import java.util.Arrays;

/**
 * Keeps the merge of a partition-local ranking near the size of its output. It drops only exact
 * members that enough other exact members precede, as a partition's own partial does.
 */
final class MemberPruner {
  /** Fewer members are selected faster at once, at the end of the merge. */
  private static final int MIN_MEMBER_COUNT = 1_024;

  private final Reduction.TopMembers ranking;

  /** By group, a score that {@code ranking.limit()} members reach, or Long.MIN_VALUE. */
  private long[] minScores = {};

  private int keptCount;

  MemberPruner(Reduction.TopMembers ranking) {
    this.ranking = ranking;
  }

  /** Returns {@code partial}, whose group IDs are the merge's, without hopeless members. */
  Partial filterMembers(Partial partial) {
    if (minScores.length == 0 || !hasPlainScores(partial)) {
      return partial;
    }
    long[] values = partial.memberValues()[ranking.measureIndex()].getLower().getLows();
    int[] groupIds = partial.members().getGroupIds();
    long complement = ranking.descending() ? 0 : -1;
    int[] rows = new int[partial.members().getRowCount()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      int group = groupIds[row];
      rows[count] = row;
      count += group >= minScores.length || (values[row] ^ complement) >= minScores[group] ? 1 : 0;
    }
    return selectMembers(partial, Arrays.copyOf(rows, count));
  }

  /** Returns each group's first members if {@code merged} has doubled, or else {@code merged}. */
  Partial pruneMembers(Partial merged) {
    int memberCount = merged.members().getRowCount();
    if (memberCount < Math.max(MIN_MEMBER_COUNT, 2L * keptCount) || !hasPlainScores(merged)) {
      return merged;
    }
    TopSelection selection = new TopSelection(merged.createMemberTable(), ranking);
    minScores = selection.computeScores(ranking.limit()).minScores();
    keptCount = selection.getSlots().length;
    return keptCount == memberCount ? merged : selectMembers(merged, selection.getSlots());
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * minScores.length;
  }

  /** Returns whether every ranked value is exact, not NULL, and one long. */
  private boolean hasPlainScores(Partial partial) {
    MeasureColumn measure = partial.memberValues()[ranking.measureIndex()];
    return measure.isExact()
        && !measure.hasCarries()
        && measure.getLower().getNonNullSlots().countBits() == partial.members().getRowCount();
  }

  private static Partial selectMembers(Partial partial, int[] rows) {
    return new Partial(
        partial.scales(),
        partial.groups(),
        partial.groupValues(),
        partial.members().selectRows(rows),
        MeasureColumn.selectSlots(partial.memberValues(), rows));
  }
}
