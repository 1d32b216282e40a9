package dev.ridethrough.worker.table;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.PlainBlocks;
import dev.ridethrough.core.node.ArrayFootprint;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.table.TableShards;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.vector.KeyTable;
import dev.ridethrough.worker.state.vector.RowSet;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * One partition of one table, with the rows that apply at each event time; {@link TableSink} has
 * the rules. A key's latest row is at its ID in one array, and the few earlier rows in another.
 *
 * <p>A <em>row reference</em> is a key ID, {@link #NO_ROW}, or {@code -2} less the index of an
 * earlier row. Only the event loop modifies it. Another thread reads it under its monitor.
 */
final class VersionedTable {
  static final int NO_ROW = KeyTable.ABSENT;

  /** A map entry and a list with its array. */
  private static final int HISTORY_BYTES = 96;

  private static final int OVERHEAD_BYTES = 2_048;

  private final TablePlan table;
  private final int partition;
  private final List<Column> storedColumns;
  private final KeyTable keys;
  private final TextArena texts = new TextArena();
  private final RowArray latestRows;
  private final RowArray earlierRows;

  /** Holds the row that is being inserted. */
  private final RowArray newRow;

  /** By key ID, its indexes in {@link #earlierRows}, in the order of their starts. Never empty. */
  private final Int2ObjectOpenHashMap<IntArrayList> histories = new Int2ObjectOpenHashMap<>();

  private final IntArrayList freeRows = new IntArrayList();

  /** The IDs of the keys for which the current replacement has had no row yet. */
  private BitSet unreplacedKeys = new BitSet();

  private int earlierRowCapacity;
  private int keyCount;
  private int deletedKeyCount;
  private long appliedRowCount;

  VersionedTable(TablePlan table, int partition) {
    this.table = table;
    this.partition = partition;
    storedColumns = TableShards.listStoredColumns(table);
    keys = new KeyTable(new RowSet(List.of(table.getKeyColumn().type()), false));
    latestRows = new RowArray(table, texts);
    earlierRows = new RowArray(table, texts);
    newRow = new RowArray(table, texts);
  }

  /** As {@link TableSink#applyRows}. */
  synchronized void applyRows(Block block, long effectiveMillis) {
    int[] keyIds =
        keys.resolveKeys(
            new KeyProbes(storedColumns, table.primaryKeyIndex()).loadKeys(block, partition));
    List<ColumnVector> columns =
        IntStream.range(0, storedColumns.size())
            .mapToObj(
                column ->
                    PlainBlocks.copyColumn(
                        block, column, storedColumns.get(column).type(), partition))
            .toList();
    int firstRow = block.getFirstRow(partition);
    for (int row = 0; row < keyIds.length; row++) {
      int keyId = keyIds[row];
      long startMillis = TableShards.getStartMillis(table, block, firstRow + row, effectiveMillis);
      if (unreplacedKeys.get(keyId)) {
        unreplacedKeys.set(keyId, false);
        // Without valid_from, the row alone has that effect, and adds no version if it is equal.
        if (table.validFromIndex() != null) {
          deleteKey(keyId, effectiveMillis);
        }
      }
      if (keyId == keyCount) {
        latestRows.setRow(keyCount++, columns, row, startMillis);
      } else {
        deletedKeyCount -= latestRows.isDeletion(keyId) ? 1 : 0;
        newRow.setRow(0, columns, row, startMillis);
        insertNewRow(keyId, startMillis);
      }
      deletedKeyCount += latestRows.isDeletion(keyId) ? 1 : 0;
    }
    appliedRowCount += keyIds.length;
  }

  /** As {@link TableSink#startReplacement}. */
  void startReplacement() {
    unreplacedKeys.set(0, keyCount);
  }

  synchronized void finishReplacement(long effectiveMillis) {
    unreplacedKeys.stream().forEach(keyId -> deleteKey(keyId, effectiveMillis));
    appliedRowCount += unreplacedKeys.cardinality();
    unreplacedKeys = new BitSet();
  }

  /**
   * Returns a reference to the row of each probe at its event time.
   *
   * @param minTimeMillis at most every value of {@code timesMillis}, which is then rarely called
   */
  synchronized int[] findRows(RowSet probes, long minTimeMillis, IntToLongFunction timesMillis) {
    int[] references = keys.findKeys(probes);
    for (int index = 0; index < references.length; index++) {
      int keyId = references[index];
      if (keyId != NO_ROW
          && (latestRows.getStartMillis(keyId) > minTimeMillis || latestRows.isDeletion(keyId))) {
        references[index] = findRow(keyId, timesMillis.applyAsLong(index));
      }
    }
    return references;
  }

  /** Returns one column, other than the key, of the referenced rows. */
  ColumnVector gatherColumn(int[] references, int column) {
    ColumnVector values = new ColumnVector(storedColumns.get(column).type(), references.length);
    for (int reference : references) {
      if (reference >= 0) {
        latestRows.copyValue(reference, column, values);
      } else if (reference == NO_ROW) {
        values.appendNull();
      } else {
        earlierRows.copyValue(-2 - reference, column, values);
      }
    }
    return values;
  }

  /** Removes the earlier rows that apply only before {@code floorMillis}. */
  synchronized void removeRowsBefore(long floorMillis) {
    var iterator = histories.int2ObjectEntrySet().fastIterator();
    while (iterator.hasNext()) {
      var entry = iterator.next();
      IntArrayList history = entry.getValue();
      int count =
          latestRows.getStartMillis(entry.getIntKey()) <= floorMillis
              ? history.size()
              : Math.max(0, countStartedRows(history, floorMillis) - 1);
      freeRows.addElements(freeRows.size(), history.elements(), 0, count);
      history.removeElements(0, count);
      if (history.isEmpty()) {
        iterator.remove();
      }
    }
  }

  /**
   * Returns blocks that rebuild the rows of the key IDs in {@code [fromId, toId)}. They omit a key
   * that has only a deletion.
   */
  List<byte[]> encodeKeys(int fromId, int toId) {
    IntArrayList references = new IntArrayList();
    ColumnVector keyValues = new ColumnVector(table.getKeyColumn().type(), toId - fromId);
    for (int keyId = fromId; keyId < toId; keyId++) {
      IntArrayList history = histories.get(keyId);
      if (history != null) {
        history.forEach(row -> references.add(-2 - row));
      }
      if (history != null || !latestRows.isDeletion(keyId)) {
        references.add(keyId);
      }
      while (keyValues.getRowCount() < references.size()) {
        keyValues.appendValue(keys.getKeys().getColumn(0).getValue(keyId));
      }
    }
    int[] rows = references.toIntArray();
    List<ColumnVector> columns = new ArrayList<>();
    for (int column = 0; column < table.columns().size(); column++) {
      columns.add(column == table.primaryKeyIndex() ? keyValues : gatherColumn(rows, column));
    }
    ColumnVector starts = new ColumnVector(storedColumns.get(columns.size()).type(), rows.length);
    ColumnVector deletions = new ColumnVector(storedColumns.getLast().type(), rows.length);
    for (int reference : rows) {
      RowArray array = reference >= 0 ? latestRows : earlierRows;
      int row = reference >= 0 ? reference : -2 - reference;
      starts.appendLong(array.getStartMillis(row));
      deletions.appendLong(array.isDeletion(row) ? 1 : 0);
    }
    columns.addAll(List.of(starts, deletions));
    int[] partitions = new int[rows.length];
    Arrays.fill(partitions, partition);
    return PlainBlocks.encodeBlocks(columns, partitions, IntMapping.createIdentity(rows.length));
  }

  int getKeyCount() {
    return keyCount;
  }

  /** Returns about how many rows {@link #encodeKeys} has for all keys. */
  long countLiveRows() {
    return keyCount - deletedKeyCount + 2L * (earlierRowCapacity - freeRows.size());
  }

  long getAppliedRowCount() {
    return appliedRowCount;
  }

  long getRetainedBytes() {
    return OVERHEAD_BYTES
        + keys.getRetainedBytes()
        + latestRows.getRetainedBytes()
        + earlierRows.getRetainedBytes()
        + ArrayFootprint.computeBytes(texts.getBytes())
        + (long) HISTORY_BYTES * histories.size()
        + 2L * Integer.BYTES * earlierRowCapacity;
  }

  private int findRow(int keyId, long timeMillis) {
    if (latestRows.getStartMillis(keyId) <= timeMillis) {
      return latestRows.isDeletion(keyId) ? NO_ROW : keyId;
    }
    IntArrayList history = histories.get(keyId);
    int count = history == null ? 0 : countStartedRows(history, timeMillis);
    return count == 0 || earlierRows.isDeletion(history.getInt(count - 1))
        ? NO_ROW
        : -2 - history.getInt(count - 1);
  }

  private void deleteKey(int keyId, long startMillis) {
    if (!latestRows.isDeletion(keyId) || latestRows.getStartMillis(keyId) > startMillis) {
      deletedKeyCount += latestRows.isDeletion(keyId) ? 0 : 1;
      newRow.setDeletion(0, startMillis);
      insertNewRow(keyId, startMillis);
    }
  }

  private void insertNewRow(int keyId, long startMillis) {
    long latestMillis = latestRows.getStartMillis(keyId);
    if (startMillis > latestMillis) {
      // With valid_from, even an unchanged row decides ties with later ones.
      if (table.validFromIndex() != null || !latestRows.hasEqualValues(keyId, newRow, 0)) {
        IntArrayList history = openHistory(keyId);
        history.add(addEarlierRow(latestRows, keyId));
        latestRows.copyRow(keyId, newRow, 0);
      }
    } else if (newRow.isDeletion(0) || latestRows.isDeletion(keyId)) {
      removeEarlierRowsFrom(keyId, startMillis);
      latestRows.copyRow(keyId, newRow, 0);
    } else if (startMillis == latestMillis) {
      breakTie(latestRows, keyId);
    } else {
      IntArrayList history = openHistory(keyId);
      int count = countStartedRows(history, startMillis);
      if (count > 0 && earlierRows.getStartMillis(history.getInt(count - 1)) == startMillis) {
        breakTie(earlierRows, history.getInt(count - 1));
      } else {
        history.add(count, addEarlierRow(newRow, 0));
      }
    }
  }

  private void breakTie(RowArray rows, int row) {
    if (newRow.getValidFromMillis(0) >= rows.getValidFromMillis(row)) {
      rows.copyRow(row, newRow, 0);
    }
  }

  private void removeEarlierRowsFrom(int keyId, long startMillis) {
    IntArrayList history = histories.get(keyId);
    if (history != null) {
      int count = countStartedRows(history, startMillis - 1);
      freeRows.addElements(freeRows.size(), history.elements(), count, history.size() - count);
      history.size(count);
      if (count == 0) {
        histories.remove(keyId);
      }
    }
  }

  private IntArrayList openHistory(int keyId) {
    return histories.computeIfAbsent(keyId, _ -> new IntArrayList(1));
  }

  private int addEarlierRow(RowArray source, int sourceRow) {
    int row = freeRows.isEmpty() ? earlierRowCapacity++ : freeRows.popInt();
    earlierRows.copyRow(row, source, sourceRow);
    return row;
  }

  /** Returns how many rows of {@code history} start by {@code timeMillis}. */
  private int countStartedRows(IntArrayList history, long timeMillis) {
    int low = 0;
    for (int high = history.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (earlierRows.getStartMillis(history.getInt(middle)) <= timeMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
