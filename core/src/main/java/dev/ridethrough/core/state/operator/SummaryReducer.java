package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.plan.Reduction;
import java.util.Optional;

/** Reduces a {@link Summary} to a {@link Partial}, without an interval for each omitted key. */
record SummaryReducer(AggregationState state, Summary summary) {
  /** Returns nothing if a ranking's group has only omitted members, and so none to list. */
  Optional<Partial> buildPartial(Reduction reduction) {
    return reduction instanceof Reduction.TopMembers ranking
        ? rankMembers(ranking)
        : Optional.of(
            PartialBuilder.buildPartial(createSnapshot(createKeyTable(summary.keys())), reduction));
  }

  private Optional<Partial> rankMembers(Reduction.TopMembers ranking) {
    KeyDictionary dictionary = state.getDictionary();
    int[] keptIds = summary.keptIds();
    MemberTable keptTable =
        new MemberTable(
            BitVector.createFull(keptIds.length),
            keptIds.length,
            dictionary.listGroupIds(keptIds),
            dictionary.getGroupCount(),
            summary.keptValues(),
            dictionary.getMemberKeys(),
            keptIds);
    Partial partial = PartialBuilder.buildPartial(createSnapshot(keptTable), ranking);

    int[] omittedCounts = createKeyTable(summary.omittedKeys()).countSlots(summary.omittedKeys());
    int[] groupIds = new int[partial.groups().getRowCount()];
    dictionary.resolveGroups(partial.groups(), groupIds);
    long limit = summary.limits()[ranking.measureIndex()];
    Accumulator bounds = partial.groupValues()[Partial.UNLISTED_BOUND].getLower();
    int boundedCount = 0;
    for (int row = 0; row < groupIds.length; row++) {
      if (omittedCounts[groupIds[row]] > 0) {
        bounds.addValue(row, ranking.descending() ? limit : ~limit);
        boundedCount += omittedCounts[groupIds[row]];
      }
    }
    return boundedCount == summary.omittedKeys().countBits()
        ? Optional.of(partial)
        : Optional.empty();
  }

  /** Returns a table of {@code keys} without their measures. */
  private MemberTable createKeyTable(BitVector keys) {
    KeyDictionary dictionary = state.getDictionary();
    return new MemberTable(
        keys,
        dictionary.getKeyCount(),
        dictionary.getMemberKeys().getGroupIds(),
        dictionary.getGroupCount(),
        new MeasureColumn[0],
        dictionary.getMemberKeys(),
        null);
  }

  private Snapshot createSnapshot(MemberTable table) {
    SlotGroups groups =
        new SlotGroups(table.groupOfSlot(), IntMapping.createIdentity(table.groupCount()), null);
    return new Snapshot(
        state.getSchema(), state.getDictionary(), table, groups, new BackupTracker(), false);
  }
}
