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
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntBinaryOperator;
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

  /** By column, the length of the longest text that it has applied. */
  private final int[] maxTextBytes;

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
    maxTextBytes = new int[table.columns().size()];
    latestRows = new RowArray(table, texts);
    earlierRows = new RowArray(table, texts);
    newRow = new RowArray(table, texts);
  }

  /** As {@link TableSink#applyRows}. */
  synchronized void applyRows(Block block, long effectiveMillis) {
    int firstRow = block.getFirstRow(partition);
    RowSet probes =
        new KeyProbes(storedColumns, table.primaryKeyIndex()).loadKeys(block, partition);
    // Without valid_from, no later row starts before a deletion, so an absent key needs no row.
    boolean addsNoKey =
        table.validFromIndex() == null
            && IntStream.range(firstRow, block.getFirstRow(partition + 1))
                .allMatch(row -> TableShards.isDeletion(table, block, row));
    int[] keyIds = addsNoKey ? keys.findKeys(probes) : keys.resolveKeys(probes);
    List<ColumnVector> columns =
        IntStream.range(0, storedColumns.size())
            .mapToObj(
                column ->
                    PlainBlocks.copyColumn(
                        block, column, storedColumns.get(column).type(), partition))
            .toList();
    Arrays.setAll(
        maxTextBytes,
        column -> Math.max(maxTextBytes[column], columns.get(column).getMaxTextLength()));
    for (int row = 0; row < keyIds.length; row++) {
      int keyId = keyIds[row];
      if (keyId == NO_ROW) {
        continue;
      }
      long startMillis = TableShards.getStartMillis(table, block, firstRow + row, effectiveMillis);
      if (unreplacedKeys.get(keyId)) {
        unreplacedKeys.set(keyId, false);
        // Without valid_from, the row alone has that effect, and adds no version if it is equal.
        if (table.validFromIndex() != null) {
          deleteKey(keyId, effectiveMillis);
        }
      }
      if (keyId == keyCount) {
        latestRows.setRow(keyCount++, columns, row, startMillis, null, 0);
      } else {
        deletedKeyCount -= latestRows.isDeletion(keyId) ? 1 : 0;
        reserveTextBytes(latestRows.countAddedTextBytes(columns, row, keyId));
        newRow.setRow(0, columns, row, startMillis, latestRows, keyId);
        if (repeatsLatestRows(keyId, effectiveMillis)) {
          latestRows.copyRow(keyId, newRow, 0);
        } else {
          insertNewRow(keyId, startMillis);
        }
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

  /** Returns the length of all texts that {@link #gatherColumn} would copy. */
  long countTextBytes(int[] references, int column) {
    long byteCount = 0;
    for (int reference : references) {
      if (reference >= 0) {
        byteCount += latestRows.getTextBytes(reference, column);
      } else if (reference != NO_ROW) {
        byteCount += earlierRows.getTextBytes(-2 - reference, column);
      }
    }
    return byteCount;
  }

  int getMaxTextBytes(int column) {
    return maxTextBytes[column];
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

  /**
   * Returns whether the new row equals the key's last two. The last one then only decides ties at
   * its start, which no row can reach once the effective time has passed it.
   */
  private boolean repeatsLatestRows(int keyId, long effectiveMillis) {
    return latestRows.getStartMillis(keyId) < effectiveMillis
        && !newRow.isDeletion(0)
        && latestRows.hasEqualValues(keyId, newRow, 0)
        && histories.get(keyId) instanceof IntArrayList history
        && earlierRows.hasEqualValues(history.getInt(history.size() - 1), newRow, 0);
  }

  /** Where the arena would grow, copies only the texts that some row still has. */
  private void reserveTextBytes(long addedBytes) {
    if (texts.hasRoom(addedBytes)) {
      return;
    }
    long[] byteCount = {addedBytes};
    mapTextOffsets(
        (offset, length) -> {
          byteCount[0] += length;
          return offset;
        });
    // The free space makes the cost of the next copy proportional to the bytes that were added.
    long freeBytes = Math.max(byteCount[0] / 4, keyCount);
    byte[] previous = texts.replaceBytes(Math.toIntExact(byteCount[0] + freeBytes));
    mapTextOffsets((offset, length) -> texts.addText(previous, offset, length));
  }

  /** Calls {@code mapper} once for each text, which only the rows of one key may share. */
  private void mapTextOffsets(IntBinaryOperator mapper) {
    for (int keyId = 0; keyId < keyCount; keyId++) {
      IntArrayList history = histories.get(keyId);
      if (history == null) {
        latestRows.mapTextOffsets(keyId, mapper);
      } else {
        Int2IntMap newOffsets = new Int2IntOpenHashMap(2);
        IntBinaryOperator sharingMapper =
            (offset, length) ->
                newOffsets.computeIfAbsent(offset, _ -> mapper.applyAsInt(offset, length));
        latestRows.mapTextOffsets(keyId, sharingMapper);
        history.forEach(row -> earlierRows.mapTextOffsets(row, sharingMapper));
      }
    }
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
