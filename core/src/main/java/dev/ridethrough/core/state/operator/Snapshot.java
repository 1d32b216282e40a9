package dev.ridethrough.core.state.operator;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sum of some segments, from which a partial or a backup is encoded. The intervals of {@code
 * table} include the omissions. It may share arrays with a segment, so it is valid only until the
 * state is next modified.
 *
 * @param groupIds the dictionary's ID of each group of {@code table}; a group may have no members
 * @param omissions by group of {@code table}
 */
record Snapshot(
    AggregationSchema schema,
    KeyDictionary dictionary,
    MemberTable table,
    int[] groupIds,
    @Nullable Omission[] omissions,
    boolean exact) {

  static Snapshot fromSegments(AggregationState state, List<Segment> parts) {
    Segment sum = addSegments(state, parts);
    int[] groupIds;
    KeySlots slots = sum.getSlots();
    KeyDictionary dictionary = state.getDictionary();
    RowSet memberKeys = dictionary.getMemberKeys();
    int[] keyIds = slots.isDense() ? null : slots.listKeyIds();
    int[] groupOfSlot;
    if (keyIds == null) {
      boolean hasMembers = state.getSchema().hasMembers();
      groupIds =
          IntMapping.createIdentity(hasMembers ? dictionary.getGroupCount() : slots.getSlotCount());
      groupOfSlot = hasMembers ? memberKeys.getGroupIds() : groupIds;
    } else {
      IdNumbering numbering = new IdNumbering(dictionary.getGroupCount(), keyIds.length);
      groupOfSlot = dictionary.listGroupIds(keyIds);
      numbering.resolveIds(groupOfSlot, groupOfSlot.length);
      groupIds = numbering.listIds();
    }
    MemberTable table =
        new MemberTable(
            slots.getPresentSlots(),
            slots.getSlotCount(),
            groupOfSlot,
            groupIds.length,
            slots.getMeasures(),
            memberKeys,
            keyIds);
    @Nullable Omission[] omissions = new Omission[groupIds.length];
    if (!sum.getOmissions().isEmpty()) {
      Arrays.setAll(omissions, group -> sum.getOmissions().get(groupIds[group]));
      addOmittedBounds(state.getSchema(), table.measures(), groupOfSlot, omissions, 1);
    }
    return new Snapshot(state.getSchema(), dictionary, table, groupIds, omissions, sum.isExact());
  }

  /** Adds {@code sign} times its group's omitted bounds to each slot that is not NULL. */
  static void addOmittedBounds(
      AggregationSchema schema,
      MeasureColumn[] measures,
      int[] groupOfSlot,
      @Nullable Omission[] omissions,
      int sign) {
    MeasureColumn[] groupBounds =
        MeasureColumn.createColumns(schema.measureKinds(), omissions.length);
    for (int index = 0; index < measures.length; index++) {
      for (int group = 0; group < omissions.length; group++) {
        Omission omission = omissions[group];
        if (omission != null) {
          groupBounds[index].addBounds(
              group, sign * omission.lowerBounds()[index], sign * omission.upperBounds()[index]);
        }
      }
      int[] slots = measures[index].getLower().getNonNullSlots().listIndexes();
      measures[index].addSlots(
          slots, groupBounds[index], IntMapping.selectValues(groupOfSlot, slots));
    }
  }

  /** Returns the key of each of {@code groups}. */
  RowSet selectGroupKeys(int[] groups) {
    return dictionary.getGroupKeys().selectRows(IntMapping.selectValues(groupIds, groups));
  }

  /** Returns a temporary segment, unless a single part can be read as it is. */
  private static Segment addSegments(AggregationState state, List<Segment> parts) {
    parts.forEach(part -> part.checkOwner(state));
    List<Segment> nonEmptyParts = parts.stream().filter(part -> !part.isEmpty()).toList();
    if (nonEmptyParts.size() == 1 && nonEmptyParts.getFirst().getOmissions().isEmpty()) {
      return nonEmptyParts.getFirst();
    }
    Segment sum = state.createSegment();
    nonEmptyParts.forEach(sum::addSegment);
    return sum;
  }
}
