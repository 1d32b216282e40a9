package dev.ridethrough.worker.execution;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.AggregateCall;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.state.array.IntMapping;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Computes and merges the partials of a {@link Reduction.LocalTable}. A partial is a table, unless
 * a partition has an uncertain key.
 */
public final class LocalTableMerger {
  /** A decoded text or interval takes at most this multiple of its encoding, beyond its cell. */
  private static final int OBJECT_FACTOR = 4;

  private static final int CELL_BYTES = Long.BYTES;
  private static final int TEXT_CELL_BYTES = 56;

  private final Reduction.LocalTable reduction;
  private final List<ColumnType> types;
  private final List<IntervalTable> tables = new ArrayList<>();
  private boolean isUnavailable;
  private long rowCount;
  private long encodedBytes;

  /** The row count after groups were last combined. */
  private long combinedRowCount;

  public LocalTableMerger(Reduction.LocalTable reduction) {
    this.reduction = reduction;
    types = reduction.plan().listColumnTypes();
  }

  /** Returns the partial of some keys, given the output of the plan's exchange for their rows. */
  static byte[] computePartial(
      Reduction.LocalTable reduction, IntervalTable input, TimeRange window) {
    try {
      IntervalTable table =
          TableOperator.executeTree(reduction.plan(), List.of(input).iterator(), window);
      return encodeTable(table, reduction.plan().listColumnTypes());
    } catch (UnavailableTableException _) {
      return encodeUnavailableTable();
    }
  }

  /** Throws FormatException, and changes nothing, if {@code bytes} is malformed. */
  public void addPartial(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    if (!reader.readBoolean()) {
      isUnavailable = true;
      return;
    }
    tables.add(TableCodec.readTable(reader, types));
    rowCount += tables.getLast().rowCount();
    encodedBytes += bytes.length;
    // This bounds both the memory and the work for each row.
    if (rowCount > 8 * Math.max(combinedRowCount, tables.getLast().rowCount())) {
      combineGroups();
    }
  }

  public byte[] encodePartial() {
    return isUnavailable ? encodeUnavailableTable() : encodeTable(getTable(), types);
  }

  /** Returns the output of {@code exchange}. */
  public IntervalTable buildTable(PlanNode.Exchange exchange) {
    if (isUnavailable) {
      return IntervalTable.UNAVAILABLE;
    }
    IntervalTable table = getTable();
    return new IntervalTable(
        table.rowCount(),
        exchange.values().stream().map(value -> table.columns().get(value.index())).toList(),
        table.uncertainRows(),
        IntervalColumn.NULLS);
  }

  /** Until the next partial is added, other threads may then build the table. */
  public int countTableRows() {
    return getTable().rowCount();
  }

  /** Returns a limit on the UTF-8 length of all text in the table. */
  public long countTextBytes() {
    return countTextColumns() == 0 ? 0 : encodedBytes;
  }

  public long getRetainedBytes() {
    return rowCount * (CELL_BYTES * (long) types.size() + TEXT_CELL_BYTES * countTextColumns())
        + OBJECT_FACTOR * encodedBytes;
  }

  private long countTextColumns() {
    return types.stream().filter(type -> type.kind() == ColumnType.Kind.VARCHAR).count();
  }

  private IntervalTable getTable() {
    combineGroups();
    return tables.isEmpty()
        ? new IntervalTable(0, Collections.nCopies(types.size(), IntervalColumn.NULLS))
        : UnionOperator.concatenateTables(tables);
  }

  private void combineGroups() {
    if (tables.size() < 2 || !reduction.combinesGroups()) {
      return;
    }
    PlanNode.Aggregate partial = (PlanNode.Aggregate) reduction.plan();
    // The grouping ID is one more key, and the combination adds one of its own.
    int keyCount = partial.keys().size() + 1;
    List<Integer> keyIndexes = Arrays.stream(IntMapping.createIdentity(keyCount)).boxed().toList();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : partial.calls()) {
      Expression value = referToColumn(keyCount + calls.size());
      calls.add(
          switch (call.kind()) {
            case FIRST_VALUE, LAST_VALUE ->
                new AggregateCall(call.kind(), value, referToColumn(keyCount + calls.size() + 1));
            case MIN, MAX -> new AggregateCall(call.kind(), value);
            default -> new AggregateCall(AggregateCall.Kind.SUM, value);
          });
    }
    IntervalTable combined =
        new AggregateOperator(
                keyIndexes.stream().map(this::referToColumn).toList(), List.of(keyIndexes), calls)
            .aggregateTable(UnionOperator.concatenateTables(tables));
    List<IntervalColumn> columns = new ArrayList<>(combined.columns());
    columns.remove(keyCount);
    // The columns are views of the parts, which a copy releases.
    byte[] bytes =
        encodeTable(
            new IntervalTable(
                combined.rowCount(), columns, combined.uncertainRows(), IntervalColumn.NULLS),
            types);
    tables.clear();
    rowCount = 0;
    encodedBytes = 0;
    combinedRowCount = combined.rowCount();
    addPartial(bytes);
  }

  private Expression referToColumn(int index) {
    return new Expression.ColumnReference(index, types.get(index));
  }

  private static byte[] encodeTable(IntervalTable table, List<ColumnType> types) {
    ByteWriter writer = new ByteWriter().writeBoolean(true);
    TableCodec.writeTable(writer, table, types);
    return writer.toByteArray();
  }

  private static byte[] encodeUnavailableTable() {
    return new ByteWriter().writeBoolean(false).toByteArray();
  }
}
