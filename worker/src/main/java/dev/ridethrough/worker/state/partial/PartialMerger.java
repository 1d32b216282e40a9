package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.execution.IntervalColumn;
import dev.ridethrough.worker.execution.IntervalTable;
import dev.ridethrough.worker.execution.LocalTableMerger;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.vector.KeyTable;
import dev.ridethrough.worker.state.vector.RowSet;
import dev.ridethrough.worker.state.vector.ValueVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the partials of one reduction over disjoint sets of partitions. The order of the partials
 * does not change any value.
 */
public final class PartialMerger {
  private final AggregationSchema schema;
  private final Reduction reduction;
  private final ReductionOperator operator;
  private final double[] scales;
  private final KeyTable groups;
  private final MeasureColumn[] groupValues;
  private final @Nullable MemberPruner pruner;
  private KeyTable members;
  private MeasureColumn[] memberValues;

  /** For a {@link Reduction.LocalTable} it takes all partials, and the tables above stay empty. */
  private final @Nullable LocalTableMerger localTable;

  /** The result for the partials added so far, once it has been requested. */
  private @Nullable Partial merged;

  private long @Nullable [] textBytesByKey;

  public PartialMerger(JobPlan plan, Reduction reduction) {
    this.reduction = reduction;
    localTable =
        reduction instanceof Reduction.LocalTable local ? new LocalTableMerger(local) : null;
    operator = ReductionOperator.createOperator(reduction);
    pruner = reduction instanceof Reduction.TopMembers ranking ? new MemberPruner(ranking) : null;
    schema = AggregationSchema.fromPlan(plan, reduction.aggregationIndex());
    scales = new double[schema.getMeasureCount()];
    groups = new KeyTable(schema.createGroupRows());
    groupValues = MeasureColumn.createColumns(operator.listGroupKinds(schema), 0);
    members = new KeyTable(schema.createMemberRows());
    memberValues = MeasureColumn.createColumns(operator.listMemberKinds(schema), 0);
  }

  /** Throws FormatException, and changes nothing, if {@code bytes} is malformed. */
  public void addPartial(byte[] bytes) {
    if (localTable != null) {
      localTable.addPartial(bytes);
      return;
    }
    Partial partial = Partial.decodePartial(schema, operator, bytes);
    merged = null;
    textBytesByKey = null;
    Arrays.setAll(scales, index -> scales[index] + partial.scales()[index]);
    int[] groupIds = groups.resolveKeys(partial.groups());
    addValues(groupValues, groups.getKeys().getRowCount(), groupIds, partial.groupValues());
    partial.members().translateGroupIds(groupIds);
    addMembers(partial);
  }

  private void addMembers(Partial partial) {
    Partial added = partial;
    if (pruner != null) {
      Partial pruned = pruner.pruneMembers(listAllRows());
      if (pruned.members() != members.getKeys()) {
        members = new KeyTable(pruned.members());
        memberValues = pruned.memberValues();
      }
      added = pruner.filterMembers(partial);
    }
    int[] rows = addKeys(members, added.members(), operator.hasDisjointMembers());
    addValues(memberValues, members.getKeys().getRowCount(), rows, added.memberValues());
  }

  /** Returns the ID of each key. Keys that no other partial has need no lookup. */
  private static int[] addKeys(KeyTable table, RowSet keys, boolean areNew) {
    if (!areNew) {
      return table.resolveKeys(keys);
    }
    int firstId = table.getKeys().getRowCount();
    table.getKeys().appendRows(keys);
    return IntMapping.createRange(firstId, firstId + keys.getRowCount());
  }

  /** Returns the merged partial, for the next merger. */
  public byte[] encodePartial() {
    if (localTable != null) {
      return localTable.encodePartial();
    }
    return (operator.allowsEarlyCompletion() ? getMergedPartial() : listAllRows()).encodePartial();
  }

  /** Returns the completed partial of a shard, whose members no other shard has. */
  public byte[] encodeCompletedPartial() {
    return getMergedPartial().encodePartial();
  }

  /**
   * Returns the output of {@code exchange} as a view, which is valid until the next partial is
   * added. The rows of a ranking are in order of group, then rank.
   */
  public IntervalTable buildTable(PlanNode.Exchange exchange) {
    if (localTable != null) {
      return localTable.buildTable(exchange);
    }
    Partial partial = getMergedPartial();
    List<IntervalColumn> columns = new ArrayList<>();
    exchange.keys().forEach(key -> columns.add(createKeyColumn(partial, key)));
    exchange.values().forEach(value -> columns.add(operator.createValueColumn(partial, value)));
    return new IntervalTable(
        countTableRows(),
        columns,
        new BitVector(),
        operator.createUnlistedBounds(partial, exchange.values()));
  }

  private IntervalColumn createKeyColumn(Partial partial, Expression.ColumnReference key) {
    int memberIndex = key.index() - schema.groupTypes().size();
    ValueVector vector =
        memberIndex < 0
            ? partial.groups().getColumn(key.index())
            : partial.members().getColumn(memberIndex);
    IntervalColumn column = new PartialColumns.KeyColumn(vector, key.type());
    return memberIndex < 0 && operator.outputsMembers()
        ? column.selectRows(partial.members().getGroupIds())
        : column;
  }

  public AggregationSchema getSchema() {
    return schema;
  }

  public int getMeasureCount() {
    return schema.getMeasureCount();
  }

  /** Returns the UTF-8 length of each element of the key, over all rows of the merged table. */
  public long[] countTextBytesByKey() {
    if (localTable != null) {
      return new long[] {localTable.countTextBytes()};
    }
    if (textBytesByKey == null) {
      textBytesByKey = sumTextLengths();
    }
    return textBytesByKey;
  }

  private long[] sumTextLengths() {
    Partial partial = getMergedPartial();
    int[] rows = IntMapping.createIdentity(countTableRows());
    if (!operator.outputsMembers()) {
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
    if (localTable != null) {
      return localTable.countTableRows();
    }
    Partial partial = getMergedPartial();
    return (operator.outputsMembers() ? partial.members() : partial.groups()).getRowCount();
  }

  /** Returns the memory of the partials added so far. */
  public long getRetainedBytes() {
    return (localTable == null ? 0 : localTable.getRetainedBytes())
        + (pruner == null ? 0 : pruner.getRetainedBytes())
        + groups.getRetainedBytes()
        + members.getRetainedBytes()
        + Arrays.stream(groupValues).mapToLong(MeasureColumn::getRetainedBytes).sum()
        + Arrays.stream(memberValues).mapToLong(MeasureColumn::getRetainedBytes).sum();
  }

  public Reduction getReduction() {
    return reduction;
  }

  public Partial getMergedPartial() {
    if (merged == null) {
      merged = operator.completePartial(listAllRows());
    }
    return merged;
  }

  private Partial listAllRows() {
    return new Partial(scales, groups.getKeys(), groupValues, members.getKeys(), memberValues);
  }

  private static void addValues(
      MeasureColumn[] target, int slotCount, int[] targetSlots, MeasureColumn[] source) {
    Arrays.stream(target).forEach(column -> column.ensureCapacity(slotCount));
    MeasureColumn.addColumns(target, targetSlots, source);
  }
}
