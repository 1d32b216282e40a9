package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.execution.BuildBudget;
import dev.ridethrough.worker.execution.IntervalColumn;
import dev.ridethrough.worker.execution.IntervalTable;
import dev.ridethrough.worker.execution.LocalPlanSlices;
import dev.ridethrough.worker.memory.StepMemory;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.segment.Snapshot;
import dev.ridethrough.worker.state.vector.LongVector;
import dev.ridethrough.worker.state.vector.RowSet;
import dev.ridethrough.worker.state.vector.ValueVector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Presents keys and measures to the table operators. */
public final class PartialColumns {
  record KeyColumn(ValueVector vector, ColumnType type) implements IntervalColumn {
    @Override
    public @Nullable Object getValue(int row) {
      BuildBudget.checkCancellation();
      Object value = vector.getValue(row);
      return value instanceof Long stored ? Values.decodeLong(stored, type) : value;
    }

    @Override
    public LongColumn readLongs(int rowCount, ColumnType expectedType) {
      LongColumn longs = new LongColumn(((LongVector) vector).getValues());
      for (int row = 0; vector.hasNulls() && row < rowCount; row++) {
        longs.nullRows().set(row, vector.isNull(row));
      }
      return longs;
    }
  }

  record ValueColumn(MeasureColumn measure, ColumnType type) implements IntervalColumn {
    @Override
    public @Nullable Object getValue(int row) {
      BuildBudget.checkCancellation();
      return measure.decodeValue(row, type);
    }

    @Override
    public LongColumn readLongs(int rowCount, ColumnType expectedType) {
      return measure.readLongs(rowCount);
    }
  }

  private PartialColumns() {}

  /**
   * Runs the plan of {@code reduction} on one partition's rows of {@code window}.
   *
   * @param partitionKeyIndex the partition key's index among the aggregation's group columns
   * @return null unless {@code memory} admits the plan and its output
   */
  public static byte @Nullable [] computeLocalPartial(
      Reduction.LocalTable reduction,
      Snapshot snapshot,
      int partitionKeyIndex,
      TimeRange window,
      StepMemory memory) {
    PlanNode.Exchange exchange = reduction.plan().listNodes(PlanNode.Exchange.class).getFirst();
    // Without member columns, each slot is the group of the same number.
    int[] groups = snapshot.table().presentSlots().listIndexes();
    RowSet keys = snapshot.selectGroupKeys(groups);
    List<IntervalColumn> columns = new ArrayList<>();
    exchange
        .keys()
        .forEach(key -> columns.add(new KeyColumn(keys.getColumn(key.index()), key.type())));
    exchange
        .values()
        .forEach(
            value ->
                columns.add(
                    new ValueColumn(snapshot.table().measures()[value.index()], value.type())
                        .selectRows(groups)));
    int keyIndex =
        exchange.keys().stream().map(ColumnReference::index).toList().indexOf(partitionKeyIndex);
    return LocalPlanSlices.computePartial(
        reduction,
        new IntervalTable(groups.length, columns),
        keyIndex,
        exchange.keys().get(keyIndex).type(),
        window,
        memory);
  }
}
