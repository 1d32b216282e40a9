package dev.ridethrough.worker.table;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.table.TableSink;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** The partitioned tables of one partition, or all copied tables. */
final class TablePartition implements TableSink {
  private final Supplier<JobPlan> planSupplier;
  private final int partition;
  private final IntPredicate isTableNeeded;
  private final SortedMap<Integer, VersionedTable> tables = new TreeMap<>();

  /** The applied rows of the tables that have been dropped or replaced. */
  private long droppedRowCount;

  /** The dead rows that the tables still hold, although the latest snapshot has omitted them. */
  private long omittedRowCount;

  TablePartition(Supplier<JobPlan> planSupplier, int partition, IntPredicate isTableNeeded) {
    this.isTableNeeded = isTableNeeded;
    this.planSupplier = planSupplier;
    this.partition = partition;
  }

  @Override
  public void applyRows(int tableIndex, Block block, long effectiveMillis) {
    if (!isTableNeeded.test(tableIndex)) {
      droppedRowCount += block.getRowCount(partition);
    } else if (block.getRowCount(partition) > 0) {
      openTable(tableIndex).applyRows(block, effectiveMillis);
    }
  }

  @Override
  public void startReplacement(int tableIndex, long effectiveMillis) {
    if (tables.get(tableIndex) instanceof VersionedTable table) {
      table.startReplacement();
    }
  }

  @Override
  public void finishReplacement(int tableIndex, long effectiveMillis) {
    if (tables.get(tableIndex) instanceof VersionedTable table) {
      table.finishReplacement(effectiveMillis);
    }
  }

  VersionedTable openTable(int tableIndex) {
    return tables.computeIfAbsent(
        tableIndex,
        _ -> new VersionedTable(planSupplier.get().tables().get(tableIndex), partition));
  }

  /** Returns a copy of the map from table indexes to tables. */
  SortedMap<Integer, VersionedTable> copyTables() {
    return new TreeMap<>(tables);
  }

  /**
   * Replaces the tables with equivalent ones that have no dead rows, as a snapshot rebuilds them.
   */
  void replaceTables(TablePartition compacted) {
    tables.clear();
    tables.putAll(compacted.tables);
    droppedRowCount = 0;
    omittedRowCount = 0;
  }

  void recordSnapshot() {
    omittedRowCount = countAppliedRows() - countLiveRows();
  }

  long countDeadRowsSinceSnapshot() {
    return countAppliedRows() - countLiveRows() - omittedRowCount;
  }

  /** Removes the rows that apply only before {@code floorMillis}, and the unneeded tables. */
  void removeDeadRows(long floorMillis) {
    copyTables()
        .forEach(
            (index, table) -> {
              if (isTableNeeded.test(index)) {
                table.removeRowsBefore(floorMillis);
              } else {
                droppedRowCount += table.getAppliedRowCount();
                tables.remove(index);
              }
            });
  }

  long countLiveRows() {
    return tables.values().stream().mapToLong(VersionedTable::countLiveRows).sum();
  }

  /** Returns how many rows it has applied since it was last rebuilt from a snapshot, with those. */
  long countAppliedRows() {
    return droppedRowCount
        + tables.values().stream().mapToLong(VersionedTable::getAppliedRowCount).sum();
  }

  long getRetainedBytes() {
    return tables.values().stream().mapToLong(VersionedTable::getRetainedBytes).sum();
  }
}
