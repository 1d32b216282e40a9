package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.EncodedBlock;
import dev.ridethrough.core.block.LateRange;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.LateArrival;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The log records of an admitted attempt. Building them is the expensive part of ingest, and may
 * happen on any thread.
 *
 * @param reply the response if the ledger acknowledges the admitted range
 * @param rejections the counts for {@code reply}; null if it rejects nothing
 * @param latePanes the panes of the rows in late blocks
 * @param validity that of {@code reply}
 * @param rows kept only if another attempt can change which are late, future or invalid
 */
public record PreparedBatch(
    Admission admission,
    List<EncodedBlock> blocks,
    TimeRanges latePanes,
    List<byte[]> rejectedRecords,
    @Nullable EventTimeSummary summary,
    IngestReply reply,
    RowValidity validity,
    @Nullable BatchRejections rejections,
    @Nullable RowBatch rows) {
  /** With more ranges, a commit names a superset of its panes. */
  private static final int MAX_PANE_RANGE_COUNT = 16;

  /** The limit for stored panes that follow a long gap. The ledger keeps four times as many. */
  private static final int MAX_SPARSE_RANGE_COUNT = 256;

  /** The empty windows of a gap this long would slow the sealing if they seemed to have rows. */
  private static final long LONG_GAP_PANE_COUNT = 1_000;

  /**
   * Encodes the body of a request. A repeat is parsed again, by {@code parser}, if an update has
   * changed the plan since its first commit.
   */
  public static PreparedBatch encodeRequest(
      Admission admission, RowBatch rows, Function<JobPlan, RowBatch> parser) {
    JobPlan firstPlan = admission.firstPlan();
    if (firstPlan == null) {
      return encodeBatch(admission, rows, null);
    }
    RowBatch firstRows = parser.apply(firstPlan);
    return encodeBatch(admission.useFirstPlan(BatchExtent.fromRows(firstRows)), firstRows, null);
  }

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
                paneStartMillis -> !admission.isRepeat() && paneStartMillis >= range.fromMillis(),
                admission.late());
    IngestReply reply = IngestReply.fromRange(rows, admission, range);

    List<byte[]> rejectedRecords =
        admission.isRepeat()
            ? List.of()
            : RejectedCodec.encodeRecords(
                request.producer(),
                rows,
                reply.rejections(),
                rowOrigins,
                admission.rejectionLimit());
    EventTimeSummary summary =
        EventTimeSummary.fromRows(
            rows, 0, rows.getRowCount(), range.untilMillis(), request.contentHash());
    RowValidity validity = RowValidity.fromReply(reply);
    RowBatch keptRows =
        admission.extent().isWithin(range)
                && !admission.needsRestoredResponse(validity)
                && !listsAfterCommit(admission, validity)
            ? null
            : rows;
    return new PreparedBatch(
        admission,
        blocks,
        findLatePanes(admission, rows),
        rejectedRecords,
        summary,
        reply,
        validity,
        BatchRejections.fromReply(admission.plan(), reply, rows),
        keptRows);
  }

  /** Returns the response for the range that the ledger acknowledged. */
  public IngestReply buildReply(AcceptedRange acceptedRange) {
    return rows == null || acceptedRange.equals(admission.range())
        ? reply
        : IngestReply.fromRange(rows, admission, acceptedRange);
  }

  /**
   * Returns the counts for the response with {@code acceptedRange}, or null if it rejects nothing.
   */
  public @Nullable BatchRejections countRejections(AcceptedRange acceptedRange) {
    return acceptedRange.equals(admission.range())
        ? rejections
        : BatchRejections.fromReply(admission.plan(), buildReply(acceptedRange), rows);
  }

  /** Returns whether {@link #buildReply} gives {@code response}. */
  public boolean canBuildReply(BatchResponse response) {
    return hasValidityOf(response)
        && (rows != null
            || response.range().equals(admission.range())
            || (!admission.isRepeat() && admission.extent().isWithin(response.range())));
  }

  /** Returns whether {@code response} has other invalid or future rows than this attempt. */
  public boolean isSupersededBy(BatchResponse response) {
    return !hasValidityOf(response)
        || response.range().untilMillis() != admission.range().untilMillis();
  }

  private boolean hasValidityOf(BatchResponse response) {
    return response.validity() == null || response.validity().equals(validity);
  }

  /**
   * A retry may accept the future rows of an attempt that is never committed, and after an update
   * also its invalid ones.
   */
  private static boolean listsAfterCommit(Admission admission, RowValidity validity) {
    return admission.request().sourceAdvance() == null
        && (admission.range().untilMillis() != Long.MAX_VALUE || validity.invalidRowsHash() != 0);
  }

  /** Both arguments are null unless the batch is from the source, and has rejections. */
  public List<byte[]> encodeRejectionsBeforeCommit(
      @Nullable ListingLabel label, @Nullable CommitPrecondition precondition) {
    if (label != null && precondition != null) {
      return rejectedRecords.stream()
          .map(record -> RejectedCodec.addLabel(record, label, precondition))
          .toList();
    }
    return listsAfterCommit(admission, validity) ? List.of() : rejectedRecords;
  }

  /**
   * Returns the records that the rejected list still lacks for the response with {@code
   * acceptedRange}.
   */
  public List<byte[]> encodeUnlistedRejections(AcceptedRange acceptedRange) {
    if (!listsAfterCommit(admission, validity) || rows == null) {
      return List.of();
    }
    return !rejectedRecords.isEmpty() && acceptedRange.equals(admission.range())
        ? rejectedRecords
        : RejectedCodec.encodeRecords(
            admission.request().producer(),
            rows,
            buildReply(acceptedRange).rejections(),
            null,
            admission.rejectionLimit());
  }

  /** Returns this repeat with the reply of its first attempt. */
  public PreparedBatch replaceReply(IngestReply firstReply) {
    RowValidity firstValidity = RowValidity.fromReply(firstReply);
    return new PreparedBatch(
        admission,
        blocks,
        latePanes,
        rejectedRecords,
        firstValidity.equals(validity) ? summary : null,
        firstReply,
        firstValidity,
        BatchRejections.fromReply(admission.plan(), firstReply, rows),
        null);
  }

  /** Returns the size of the log records. */
  public long sumRecordBytes() {
    return blocks.stream().mapToLong(block -> block.bytes().length).sum()
        + rejectedRecords.stream().mapToLong(record -> record.length).sum();
  }

  /**
   * Omits what is already in the log if another attempt has been committed with {@code response}.
   */
  public PreparedBatch omitStoredRecords(@Nullable BatchResponse response) {
    if (response == null) {
      return this;
    }
    // That attempt has stored the rows of the late blocks, possibly under other block IDs.
    List<EncodedBlock> missingBlocks =
        response.range().equals(admission.range()) || isSupersededBy(response)
            ? List.of()
            : blocks.stream().filter(block -> !block.isLate()).toList();
    return new PreparedBatch(
        admission,
        missingBlocks,
        TimeRanges.EMPTY,
        List.of(),
        summary,
        reply,
        validity,
        rejections,
        rows);
  }

  /** Returns a batch that stores this one's blocks again, under new labels. */
  public PreparedBatch copyBlocks() {
    return new PreparedBatch(
        admission,
        blocks.stream().map(EncodedBlock::copyBlock).toList(),
        latePanes,
        List.of(),
        summary,
        reply,
        validity,
        rejections,
        rows);
  }

  /** Returns null if no block is late. */
  public @Nullable LateArrival computeLateArrival() {
    LateRange late = admission.late();
    return late != null && latePanes.hasAny()
        ? new LateArrival(late.position(), latePanes.limitRangeCount(MAX_PANE_RANGE_COUNT))
        : null;
  }

  private static TimeRanges findLatePanes(Admission admission, RowBatch rows) {
    LateRange late = admission.late();
    if (late == null) {
      return TimeRanges.EMPTY;
    }
    PaneLayout panes = admission.plan().createUnsplitPaneLayout();
    LongSet paneStarts = new LongOpenHashSet();
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (late.containsTime(rows.getEventTimeMillis(row)) && !rows.isRejected(row)) {
        paneStarts.add(panes.getPaneStart(rows.getEventTimeMillis(row)));
      }
    }
    List<TimeRange> ranges =
        paneStarts
            .longStream()
            .mapToObj(start -> new TimeRange(start, panes.getPaneEnd(start)))
            .toList();
    return TimeRanges.EMPTY.addRanges(new TimeRanges(ranges));
  }

  /** A range extends to the end of an unsplit pane, since a block has rows up to there. */
  public TimeRanges computeStoredPanes() {
    PaneLayout panes = admission.plan().createUnsplitPaneLayout();
    List<TimeRange> ranges = new ArrayList<>();
    for (EncodedBlock block : blocks) {
      long startMillis = block.paneStartMillis();
      if (!ranges.isEmpty()
          && !keepsGap(startMillis - ranges.getLast().endMillis(), ranges.size())) {
        startMillis = ranges.removeLast().startMillis();
      }
      ranges.add(new TimeRange(startMillis, panes.getPaneEnd(block.paneStartMillis())));
    }
    return new TimeRanges(ranges);
  }

  private boolean keepsGap(long gapMillis, int rangeCount) {
    boolean isLong = gapMillis / admission.plan().paneMillis() >= LONG_GAP_PANE_COUNT;
    return gapMillis > 0 && rangeCount < (isLong ? MAX_SPARSE_RANGE_COUNT : MAX_PANE_RANGE_COUNT);
  }
}
