package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.result.ReducedTable;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.measure.MemberTable;
import dev.ridethrough.worker.state.measure.TopSelection;
import dev.ridethrough.worker.state.vector.KeyTable;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the partials of one reduction over disjoint sets of partitions. The order of the partials
 * does not change any value.
 */
public final class PartialMerger {
  private final AggregationSchema schema;
  private final Reduction reduction;
  private final double[] scales;
  private final KeyTable groups;
  private final MeasureColumn[] groupValues;
  private final KeyTable members;
  private final MeasureColumn[] memberValues;

  /** The result for the partials added so far, once it has been requested. */
  private @Nullable Partial merged;

  private long @Nullable [] textBytesByKey;

  public PartialMerger(JobPlan plan, Reduction reduction) {
    this.reduction = reduction;
    schema = AggregationSchema.fromPlan(plan, reduction.aggregationIndex());
    scales = new double[schema.getMeasureCount()];
    groups = new KeyTable(schema.createGroupRows());
    groupValues = MeasureColumn.createColumns(Partial.listGroupKinds(schema, reduction), 0);
    members = new KeyTable(schema.createMemberRows());
    memberValues = MeasureColumn.createColumns(Partial.listMemberKinds(schema, reduction), 0);
  }

  /** Throws FormatException, and changes nothing, if {@code bytes} is malformed. */
  public void addPartial(byte[] bytes) {
    Partial partial = Partial.decodePartial(schema, reduction, bytes);
    merged = null;
    textBytesByKey = null;
    Arrays.setAll(scales, index -> scales[index] + partial.scales()[index]);
    int[] groupIds = groups.resolveKeys(partial.groups());
    addValues(groupValues, groups.getKeys().getRowCount(), groupIds, partial.groupValues());
    partial.members().translateGroupIds(groupIds);
    RowSet memberKeys = members.getKeys();
    if (reduction instanceof Reduction.TopMembers) {
      // A ranked member lives in one partition, so it needs no lookup.
      int firstRow = memberKeys.getRowCount();
      memberKeys.appendRows(partial.members());
      int[] rows = IntMapping.createRange(firstRow, memberKeys.getRowCount());
      addValues(memberValues, memberKeys.getRowCount(), rows, partial.memberValues());
    } else {
      int[] rows = members.resolveKeys(partial.members());
      addValues(memberValues, memberKeys.getRowCount(), rows, partial.memberValues());
    }
  }

  /** Returns the merged partial, for the next merger. */
  public byte[] encodePartial() {
    return (reduction instanceof Reduction.MergedTopMembers ? listAllRows() : getMergedPartial())
        .encodePartial();
  }

  /** Returns the merged table. The rows of a ranking are in order of group, then rank. */
  public ReducedTable buildTable() {
    return buildTable(_ -> true);
  }

  /** As {@link #buildTable()}, with null for each measure whose index is not selected. */
  public ReducedTable buildTable(IntPredicate measureSelector) {
    return TableBuilder.buildTable(schema, reduction, getMergedPartial(), measureSelector);
  }

  public int getMeasureCount() {
    return schema.getMeasureCount();
  }

  /** Returns the UTF-8 length of each element of the key, over all rows of the merged table. */
  public long[] countTextBytesByKey() {
    if (textBytesByKey == null) {
      textBytesByKey = sumTextLengths();
    }
    return textBytesByKey;
  }

  private long[] sumTextLengths() {
    Partial partial = getMergedPartial();
    int[] rows = IntMapping.createIdentity(countTableRows());
    if (!Partial.isRanking(reduction)) {
      return partial.groups().countTextBytes(rows).toArray();
    }
    int[] groupIds = Arrays.copyOf(partial.members().getGroupIds(), rows.length);
    return LongStream.concat(
            partial.groups().countTextBytes(groupIds), partial.members().countTextBytes(rows))
        .toArray();
  }

  /**
   * Returns the row count of the merged table. Until the next partial is added, other threads may
   * then build the table.
   */
  public int countTableRows() {
    Partial partial = getMergedPartial();
    return (Partial.isRanking(reduction) ? partial.members() : partial.groups()).getRowCount();
  }

  /** Returns the memory of the partials added so far. */
  public long getRetainedBytes() {
    return groups.getRetainedBytes()
        + members.getRetainedBytes()
        + Arrays.stream(groupValues).mapToLong(MeasureColumn::getRetainedBytes).sum()
        + Arrays.stream(memberValues).mapToLong(MeasureColumn::getRetainedBytes).sum();
  }

  public Reduction getReduction() {
    return reduction;
  }

  public Partial getMergedPartial() {
    if (merged == null) {
      merged =
          switch (reduction) {
            // A member that is unlisted now stays unlisted after more partials, so its bound is
            // kept.
            case Reduction.TopMembers ranking -> selectTopMembers(ranking, groupValues);
            case Reduction.MergedTopMembers ranking ->
                selectTopMembers(
                    ranking.createRanking(),
                    MeasureColumn.createColumns(
                        Partial.listGroupKinds(schema, reduction), groups.getKeys().getRowCount()));
            default -> listAllRows();
          };
    }
    return merged;
  }

  private Partial listAllRows() {
    return new Partial(scales, groups.getKeys(), groupValues, members.getKeys(), memberValues);
  }

  private Partial selectTopMembers(Reduction.TopMembers ranking, MeasureColumn[] bounds) {
    RowSet memberKeys = members.getKeys();
    int memberCount = memberKeys.getRowCount();
    int groupCount = groups.getKeys().getRowCount();
    MemberTable table =
        new MemberTable(
            BitVector.createFull(memberCount),
            memberCount,
            memberKeys.getGroupIds(),
            groupCount,
            memberValues,
            memberKeys,
            null);
    int[] slots = new TopSelection(table, ranking).sortSlots();
    PartialBuilder.addUnlistedBounds(
        table, ranking, slots, bounds[Partial.UNLISTED_BOUND].getLower());
    return new Partial(
        scales,
        groups.getKeys(),
        bounds,
        memberKeys.selectRows(slots),
        MeasureColumn.selectSlots(memberValues, slots));
  }

  private static void addValues(
      MeasureColumn[] target, int slotCount, int[] targetSlots, MeasureColumn[] source) {
    Arrays.stream(target).forEach(column -> column.ensureCapacity(slotCount));
    MeasureColumn.addColumns(target, targetSlots, source);
  }
}
