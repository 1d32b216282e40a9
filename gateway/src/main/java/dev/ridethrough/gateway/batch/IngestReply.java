package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The definite response to a batch: every row that is not in {@code rejections} is acknowledged.
 *
 * @param isUnconfirmed whether an earlier attempt, whose response the ledger no longer has, may
 *     have acknowledged the late rows
 */
public record IngestReply(int acceptedCount, List<Rejection> rejections, boolean isUnconfirmed) {
  // The messages name no time, because concurrent attempts can differ in their ranges' bounds.
  // Those of late rows are short, because a producer that is behind gets one for every row.
  private static final String LATE_MESSAGE = "its window has closed";
  private static final String BEYOND_LATENESS_MESSAGE = "later than allowed_lateness";
  private static final String UNCONFIRMED_MESSAGE =
      "its window is final; an earlier attempt at this batch may have counted it";
  private static final String FUTURE_MESSAGE =
      "the record's event time is more than 1 minute ahead of the clock";

  /** Classifies {@code rows}, which must have been encoded, by the range that was acknowledged. */
  public static IngestReply fromRange(RowBatch rows, Admission admission, AcceptedRange range) {
    String lateMessage =
        admission.plan().source().allowsLateness() ? BEYOND_LATENESS_MESSAGE : LATE_MESSAGE;
    List<Rejection> rejections =
        admission.extent().isWithin(range)
            ? rows.listRejections()
            : listRejections(
                rows, range, admission.isUnconfirmed() ? UNCONFIRMED_MESSAGE : lateMessage);
    return new IngestReply(
        rows.getRowCount() - rejections.size(), rejections, admission.isUnconfirmed());
  }

  private static List<Rejection> listRejections(
      RowBatch rows, AcceptedRange range, String lateMessage) {
    Iterator<Rejection> invalidRows = rows.listRejections().iterator();
    List<Rejection> rejections = new ArrayList<>();
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (rows.isRejected(row)) {
        rejections.add(invalidRows.next());
      } else if (rows.getEventTimeMillis(row) < range.fromMillis()) {
        rejections.add(new Rejection(row, Rejection.Reason.LATE, lateMessage));
      } else if (rows.getEventTimeMillis(row) > range.untilMillis()) {
        rejections.add(new Rejection(row, Rejection.Reason.FUTURE, FUTURE_MESSAGE));
      }
    }
    return rejections;
  }
}
