package dev.ridethrough.simulation.check;

import static dev.ridethrough.simulation.check.ViolationException.checkPromise;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.simulation.environment.SimulatedBroker;
import dev.ridethrough.simulation.environment.StoredPartition;
import dev.ridethrough.simulation.workload.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The set of rows that exact results must count, and P1.
 *
 * <p>A row whose request ended as unknown may be counted or not, so the replies alone do not give
 * the expected result. This class takes the rows whose ID precedes the seal in the input log, with
 * the values that the producer sent. It checks that this set contains every acknowledged row and no
 * rejected one.
 */
public final class CountedRows {
  private static final int ROW_ID_COLUMN = 0;

  private final InputRecordCodec codec;
  private final List<StoredPartition> partitions = new ArrayList<>();
  private final long[] nextOffsets;
  private final long[] sealedMillis;
  private final List<Row> sentRows = new ArrayList<>();
  private final BitSet countedIds = new BitSet();
  private final BitSet rejectedIds = new BitSet();
  private final NavigableMap<Long, List<Row>> rowsByTime = new TreeMap<>();
  private long storedRowCount;

  public CountedRows(SimulatedBroker broker, UUID jobId, JobPlan plan) {
    codec = new InputRecordCodec(plan);
    nextOffsets = new long[plan.layout().logPartitionCount()];
    sealedMillis = new long[nextOffsets.length];
    for (int index = 0; index < nextOffsets.length; index++) {
      StoredPartition partition = broker.findPartition(Topics.getInput(jobId, index));
      checkPromise(partition != null, "P1: job=%s exists without its input topic", jobId);
      partitions.add(Objects.requireNonNull(partition));
    }
  }

  /** Registers rows before their first request. Their IDs must count up from 0. */
  public void addSentRows(List<Row> rows) {
    sentRows.addAll(rows);
  }

  public void checkAcknowledged(Row row) {
    readLog();
    checkPromise(
        countedIds.get((int) row.rowId()), "P1: acknowledged %s is not before its seal", row);
  }

  /** Checks, now and from now on, that a row is not counted. */
  public void checkRejected(Row row) {
    readLog();
    rejectedIds.set((int) row.rowId());
    checkPromise(!countedIds.get((int) row.rowId()), "P1: rejected %s is counted", row);
  }

  /** Returns the time before which the set is final. */
  public long getSealedMillis() {
    readLog();
    return Arrays.stream(sealedMillis).min().orElseThrow();
  }

  /** Returns the rows of all blocks ever appended, duplicates included. */
  public long getStoredRowCount() {
    readLog();
    return storedRowCount;
  }

  /** Returns the largest event time, or 0 if there is no row. */
  public long getLastTimeMillis() {
    readLog();
    return rowsByTime.isEmpty() ? 0 : rowsByTime.lastKey();
  }

  /** Returns the event times that have rows, in ascending order. */
  List<Long> listTimes() {
    readLog();
    return List.copyOf(rowsByTime.keySet());
  }

  List<Row> listRows(long startMillis, long endMillis) {
    return rowsByTime.subMap(startMillis, endMillis).values().stream()
        .flatMap(List::stream)
        .toList();
  }

  private void readLog() {
    for (int index = 0; index < nextOffsets.length; index++) {
      StoredPartition partition = partitions.get(index);
      while (nextOffsets[index] < partition.getOffsetRange().endOffset()) {
        switch (codec.decodeRecord(partition.getRecord(nextOffsets[index]++).value())) {
          case Seal seal -> sealedMillis[index] = Math.max(sealedMillis[index], seal.timeMillis());
          case Block block -> addBlock(block, sealedMillis[index]);
        }
      }
    }
  }

  private void addBlock(Block block, long partitionSealedMillis) {
    storedRowCount += block.getRowCount();
    for (int index = 0; index < block.getRowCount(); index++) {
      int rowId = (int) block.getLong(ROW_ID_COLUMN, index);
      Row row = sentRows.get(rowId);
      if (row.timeMillis() >= partitionSealedMillis && !countedIds.get(rowId)) {
        checkPromise(!rejectedIds.get(rowId), "P1: %s is stored after its rejection", row);
        countedIds.set(rowId);
        rowsByTime.computeIfAbsent(row.timeMillis(), _ -> new ArrayList<>()).add(row);
      }
    }
  }
}
