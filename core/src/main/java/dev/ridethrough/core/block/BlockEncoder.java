package dev.ridethrough.core.block;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.PartitionLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a batch as one block for each pane and log partition, split into parts where it might
 * exceed {@link Log#MAX_RECORD_BYTES}. The parts and their IDs depend only on the batch's valid
 * rows and its ID, so every attempt at a batch produces the same ones. Thread-safe.
 */
public final class BlockEncoder {
  private static final Hasher64 BLOCK_ID_HASHER = Hashing.xxh3_64();

  // These bound the buffers of the parts that are written together.
  private static final int MAX_PENDING_ROW_COUNT = 128 << 10;
  private static final int MAX_PENDING_PART_COUNT = 1024;

  /** A batch up to this size stays in the cache, so its parts are written singly, in one buffer. */
  private static final int CACHED_BATCH_BYTES = 3 << 19;

  private final JobPlan plan;

  public BlockEncoder(JobPlan plan) {
    this.plan = plan;
  }

  /**
   * Rejects the rows that are too large for any block. {@link #encodeBlocks} does so too; this call
   * makes the rejections known before a batch has an ID.
   */
  public void rejectOversizedRows(RowBatch batch) {
    List<InputEpoch> epochs = plan.history().epochs();
    for (int index = 0; index < epochs.size(); index++) {
      new RowSizes(plan, epochs.get(index), plan.layout(), batch)
          .rejectOversizedRows(getEpochTimes(index));
    }
  }

  private ValueRange getEpochTimes(int epochIndex) {
    List<InputEpoch> epochs = plan.history().epochs();
    long endMillis =
        epochIndex + 1 < epochs.size() ? epochs.get(epochIndex + 1).fromMillis() : Long.MAX_VALUE;
    return new ValueRange(epochs.get(epochIndex).fromMillis(), endMillis - 1);
  }

  /** Encodes every pane. */
  public List<EncodedBlock> encodeBlocks(RowBatch batch, long batchId, long admittedUntilMillis) {
    return encodeBlocks(batch, batchId, admittedUntilMillis, _ -> true, null);
  }

  /**
   * Returns the blocks in order of pane, then log partition. A row too large for any block is
   * rejected in {@code batch}, so read its rejections after this call.
   *
   * @param admittedUntilMillis rows with a larger event time are left out
   * @param includesPane is given an unsplit pane's start, and returns false to leave the pane out
   * @param late its rows share blocks, which precede the others of their arrival pane
   */
  public List<EncodedBlock> encodeBlocks(
      RowBatch batch,
      long batchId,
      long admittedUntilMillis,
      LongPredicate includesPane,
      @Nullable LateRange late) {
    int columnCount = plan.countBatchColumns();
    if (batch.getColumnCount() != columnCount) {
      throw new IllegalArgumentException(
          "batch has columnCount=%d, expected %d including derived columns"
              .formatted(batch.getColumnCount(), columnCount));
    }
    ValueRange times = batch.computeEventTimeRange();
    List<InputEpoch> epochs = plan.history().epochs();
    List<EncodedBlock> blocks = new ArrayList<>();
    for (int index = 0; index < epochs.size(); index++) {
      InputEpoch epoch = epochs.get(index);
      ValueRange epochTimes = getEpochTimes(index);
      if (epochTimes.minimum() <= times.maximum() && times.minimum() <= epochTimes.maximum()) {
        blocks.addAll(
            new Encoding(
                    batch,
                    batchId,
                    admittedUntilMillis,
                    epoch,
                    epochTimes,
                    late == null ? null : late.selectTimes(epochTimes))
                .encodePanes(includesPane.and(epochTimes::containsValue)));
      }
    }
    return blocks;
  }

  /** The state of one call, for the rows of one epoch. */
  private final class Encoding {
    private final RowBatch batch;
    private final long batchId;
    private final long admittedUntilMillis;

    private final @Nullable LateRange late;

    private final PartitionLayout layout;
    private final RowSizes sizes;
    private final ValueRange batchTimes;
    private final boolean admitsAllRows;
    private final RowOrder order;
    private final BlockWriter writer;
    private final List<BlockWriter.Part> parts = new ArrayList<>();
    private final List<EncodedBlock> blocks = new ArrayList<>();
    private int pendingRowCount;

    Encoding(
        RowBatch batch,
        long batchId,
        long admittedUntilMillis,
        InputEpoch epoch,
        ValueRange times,
        @Nullable LateRange late) {
      this.late = late;

      this.batch = batch;
      this.batchId = batchId;
      this.admittedUntilMillis = admittedUntilMillis;
      // The rows of an epoch before the arrival pane's are all late.
      InputEpoch paneEpoch =
          late == null || late.arrivalPaneMillis() <= times.maximum()
              ? epoch
              : plan.findEpoch(late.arrivalPaneMillis());
      layout = paneEpoch.findLayout(plan);
      int planVersion =
          layout.equals(epoch.findLayout(plan)) ? epoch.planVersion() : paneEpoch.planVersion();
      sizes = new RowSizes(plan, epoch, layout, batch);
      sizes.rejectOversizedRows(times);
      List<ColumnVector> columns = sizes.listColumns();
      batchTimes = batch.computeEventTimeRange();
      admitsAllRows = batchTimes.maximum() <= admittedUntilMillis;
      order = RowOrder.sortRows(plan, layout.partitionCount(), batch, late);
      if (fitsInCache()) {
        // The request has waited for its admission, and has probably moved to another core.
        columns.forEach(ColumnVector::prefetchValues);
      }
      writer = new BlockWriter(columns, order.partitions(), planVersion);
      writer.findTextPatterns();
    }

    List<EncodedBlock> encodePanes(LongPredicate includesPane) {
      int[] rows = order.rows();
      PaneLayout unsplitPanes = plan.createUnsplitPaneLayout();
      // The rows that an attempt rejects as late count too, so that all attempts choose one pane.
      long firstPaneMillis = plan.getPaneStart(batchTimes.minimum());
      int index = 0;
      for (int paneEnd : order.paneEnds()) {
        long paneStartMillis = unsplitPanes.getPaneStart(batch.getEventTimeMillis(rows[index]));
        if (paneStartMillis <= admittedUntilMillis && includesPane.test(paneStartMillis)) {
          while (index < paneEnd) {
            // A late block's ID must differ from that of the batch's block in the arrival pane.
            index =
                late != null && late.containsTime(paneStartMillis)
                    ? encodeLogPartition(
                        late.arrivalPaneMillis(), ~late.fromMillis(), index, paneEnd)
                    : encodeLogPartition(
                        Math.max(paneStartMillis, firstPaneMillis),
                        paneStartMillis,
                        index,
                        paneEnd);
          }
        }
        index = paneEnd;
      }
      writeParts();
      return blocks;
    }

    /** Encodes the log partition that starts at {@code startIndex}, and returns its end index. */
    private int encodeLogPartition(long paneStartMillis, long idSeed, int startIndex, int paneEnd) {
      int[] rows = order.rows();
      int[] partitions = order.partitions();
      int logPartition = layout.getLogPartition(partitions[rows[startIndex]]);
      int endPartition = layout.getFirstPartition(logPartition + 1);
      int endIndex = RowOrder.findPartitionEnd(rows, partitions, startIndex, paneEnd, endPartition);
      int index = startIndex;
      for (int part = 0; index < endIndex; part++) {
        int partStart = index;
        index = sizes.findPartEnd(rows, partStart, endIndex);
        long blockId = BLOCK_ID_HASHER.hashLongLongLongToLong(batchId, idSeed, part);
        addPart(blockId, paneStartMillis, partStart, index);
      }
      return index;
    }

    private void addPart(long blockId, long paneStartMillis, int startIndex, int endIndex) {
      int[] rows = Arrays.copyOfRange(order.rows(), startIndex, endIndex);
      if (!admitsAllRows) {
        rows =
            Arrays.stream(rows)
                .filter(row -> batch.getEventTimeMillis(row) <= admittedUntilMillis)
                .toArray();
      }
      if (rows.length > 0) {
        long limitMillis =
            rows.length == endIndex - startIndex ? Long.MAX_VALUE : admittedUntilMillis;
        parts.add(new BlockWriter.Part(blockId, paneStartMillis, limitMillis, rows));
        pendingRowCount += rows.length;
      }
      if (pendingRowCount >= MAX_PENDING_ROW_COUNT
          || parts.size() >= MAX_PENDING_PART_COUNT
          || fitsInCache()) {
        writeParts();
      }
    }

    private boolean fitsInCache() {
      return batch.getRowCount() * sizes.getMaxRowBytes() <= CACHED_BATCH_BYTES;
    }

    private void writeParts() {
      List<byte[]> encodings = writer.writeBlocks(parts);
      for (int index = 0; index < parts.size(); index++) {
        BlockWriter.Part part = parts.get(index);
        int logPartition = layout.getLogPartition(order.partitions()[part.rows()[0]]);
        blocks.add(
            new EncodedBlock(
                logPartition,
                part.paneStartMillis(),
                encodings.get(index),
                part.rows().length,
                late != null && late.containsTime(batch.getEventTimeMillis(part.rows()[0]))));
      }
      parts.clear();
      pendingRowCount = 0;
    }
  }
}
