package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.EncodedBlock;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The log records of an admitted attempt. Building them is the expensive part of ingest, and may
 * happen on any thread.
 *
 * @param reply the answer if the ledger acknowledges the admitted range
 * @param rejections the counts for {@code reply}; null if it rejects nothing
 * @param rows kept only if some are late or future, since another attempt can change which
 */
public record PreparedBatch(
    Admission admission,
    List<EncodedBlock> blocks,
    List<byte[]> rejectedRecords,
    @Nullable EventTimeSummary summary,
    IngestReply reply,
    @Nullable BatchRejections rejections,
    @Nullable RowBatch rows) {
  /** With more ranges, a commit names only the span of its panes. */
  private static final int MAX_PANE_RANGE_COUNT = 16;

  /** {@code rowOrigins} names each row in the rejected list, or is null if its index does. */
  public static PreparedBatch encodeBatch(
      Admission admission, RowBatch rows, @Nullable IntFunction<String> rowOrigins) {
    AcceptedRange range = admission.range();
    BatchRequest request = admission.request();
    List<EncodedBlock> blocks =
        new BlockEncoder(admission.plan())
            .encodeBlocks(
                rows,
                admission.batchId(),
                range.untilMillis(),
                paneStartMillis -> !admission.isRepeat() && paneStartMillis >= range.fromMillis());
    IngestReply reply = IngestReply.fromRange(rows, admission.extent(), range);
    List<byte[]> rejectedRecords =
        admission.isRepeat()
            ? List.of()
            : RejectedCodec.encodeRecords(request.producer(), rows, reply.rejections(), rowOrigins);
    EventTimeSummary summary =
        EventTimeSummary.fromRows(
            rows, 0, rows.getRowCount(), range.untilMillis(), request.contentHash());
    RowBatch keptRows = admission.extent().isWithin(range) ? null : rows;
    return new PreparedBatch(
        admission,
        blocks,
        rejectedRecords,
        summary,
        reply,
        BatchRejections.fromReply(admission.plan(), reply, rows),
        keptRows);
  }

  /** Returns the answer for the range that the ledger acknowledged. */
  public IngestReply buildReply(AcceptedRange acceptedRange) {
    return rows == null || acceptedRange.equals(admission.range())
        ? reply
        : IngestReply.fromRange(rows, admission.extent(), acceptedRange);
  }

  /**
   * Returns the counts for the answer with {@code acceptedRange}, or null if it rejects nothing.
   */
  @Nullable BatchRejections countRejections(AcceptedRange acceptedRange) {
    return acceptedRange.equals(admission.range())
        ? rejections
        : BatchRejections.fromReply(admission.plan(), buildReply(acceptedRange), rows);
  }

  /** Returns the size of the log records. */
  public long sumRecordBytes() {
    return blocks.stream().mapToLong(block -> block.bytes().length).sum()
        + rejectedRecords.stream().mapToLong(record -> record.length).sum();
  }

  /** Omits what is already in the log if another attempt has been committed with {@code answer}. */
  PreparedBatch omitStoredRecords(@Nullable AcceptedRange answer) {
    if (answer == null) {
      return this;
    }
    List<EncodedBlock> missingBlocks = answer.equals(admission.range()) ? List.of() : blocks;
    return new PreparedBatch(admission, missingBlocks, List.of(), summary, reply, rejections, rows);
  }

  /** Returns a batch that stores this one's blocks again, under new labels. */
  PreparedBatch copyBlocks() {
    return new PreparedBatch(
        admission,
        blocks.stream().map(EncodedBlock::copyBlock).toList(),
        List.of(),
        summary,
        reply,
        rejections,
        rows);
  }

  TimeRanges computeStoredPanes() {
    PaneLayout panes = admission.plan().createPaneLayout();
    List<TimeRange> ranges = new ArrayList<>();
    for (EncodedBlock block : blocks) {
      long startMillis = block.paneStartMillis();
      if (!ranges.isEmpty()
          && (ranges.getLast().endMillis() >= startMillis
              || ranges.size() == MAX_PANE_RANGE_COUNT)) {
        startMillis = ranges.removeLast().startMillis();
      }
      ranges.add(new TimeRange(startMillis, panes.getPaneEnd(block.paneStartMillis())));
    }
    return new TimeRanges(ranges);
  }
}
