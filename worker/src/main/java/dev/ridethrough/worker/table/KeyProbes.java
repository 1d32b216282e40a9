package dev.ridethrough.worker.table;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.ColumnQueue;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.worker.state.vector.QueuedRows;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.List;

/** Loads one column of a partition's rows in a block as probes of a {@link KeyTable}. */
final class KeyProbes extends QueuedRows {
  private final ColumnQueue[] queues;
  private final RowSet probes;

  KeyProbes(List<Column> schema, int column) {
    super(0, 0);
    endSlice = 1;
    queues = new ColumnQueue[] {new ColumnQueue(schema, column)};
    probes = new RowSet(List.of(schema.get(column).type()), false);
  }

  /** The result is valid until the next call. */
  RowSet loadKeys(Block block, int partition) {
    rowCount = block.getRowCount(partition);
    queues[0].clearSlices();
    queues[0].appendSlice(block, block.getFirstRow(partition), rowCount);
    return probes.loadRows(queues, this);
  }
}
