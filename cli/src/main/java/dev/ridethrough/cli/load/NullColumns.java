package dev.ridethrough.cli.load;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.SourcePlan;
import java.util.BitSet;
import java.util.List;

/** Tracks the source columns that are NULL in every row that was added. */
final class NullColumns {
  private final SourcePlan source;
  private final BitSet columns = new BitSet();

  NullColumns(SourcePlan source) {
    this.source = source;
    columns.set(0, source.columns().size());
  }

  void addRow(RowBatch batch, int row) {
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      columns.set(column, batch.getColumn(column).isNull(row));
    }
  }

  List<String> listNames() {
    return columns.stream().mapToObj(column -> source.columns().get(column).name()).toList();
  }
}
