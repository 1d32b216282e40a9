package dev.ridethrough.worker.table;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.PlainBlocks;
import dev.ridethrough.core.expression.TableReader;
import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads single rows of the copied tables, while the event loop applies later changes. */
final class CopiedTableReader implements TableReader {
  private final JobPlan plan;
  private final Map<Integer, VersionedTable> tables;
  private final Map<Integer, KeyProbes> probesByTable = new HashMap<>();

  /** {@code tables} omits those without rows. */
  CopiedTableReader(JobPlan plan, Map<Integer, VersionedTable> tables) {
    this.plan = plan;
    this.tables = tables;
  }

  @Override
  public @Nullable Object readValue(Lookup lookup, Object key, long timeMillis) {
    VersionedTable table = tables.get(lookup.tableIndex());
    RowSet probe = table == null ? null : createProbe(lookup.tableIndex(), key);
    if (table == null || probe == null) {
      return EMPTY.readValue(lookup, key, timeMillis);
    }
    synchronized (table) {
      int[] references = table.findRows(probe, timeMillis, _ -> timeMillis);
      if (lookup.columnIndex() == Lookup.ROW_EXISTS) {
        return references[0] != VersionedTable.NO_ROW;
      }
      ColumnVector values = table.gatherColumn(references, lookup.columnIndex());
      return values.getValue(0) instanceof Long stored
          ? Values.decodeLong(stored, values.getType())
          : values.getValue(0);
    }
  }

  /** Returns null for a computed number that no key can equal. */
  private @Nullable RowSet createProbe(int tableIndex, Object key) {
    List<Column> schema = List.of(plan.tables().get(tableIndex).getKeyColumn());
    ColumnVector keys = new ColumnVector(schema.getFirst().type(), 1);
    try {
      keys.appendValue(key instanceof String ? key : Values.encodeLong(key, keys.getType()));
    } catch (ArithmeticException _) {
      return null;
    }
    int[] firstRow = {0};
    Block block =
        PlainBlocks.decodeBlock(
            schema, PlainBlocks.encodeBlocks(List.of(keys), firstRow, firstRow).getFirst());
    return probesByTable
        .computeIfAbsent(tableIndex, _ -> new KeyProbes(schema, 0))
        .loadKeys(block, 0);
  }
}
