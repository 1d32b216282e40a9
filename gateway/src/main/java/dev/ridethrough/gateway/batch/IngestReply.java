package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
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

  /** It is stored in the rejected list, where it marks the record as unconfirmed. */
  static final String UNCONFIRMED_MESSAGE =
      "its window is final; an earlier attempt at this batch may have counted it";

  private static final String FUTURE_MESSAGE =
      "the record's event time is more than 1 minute ahead of the clock";

  public IngestReply {
    rejections = RejectionRuns.copyOf(rejections);
  }

  public List<RejectionRuns.Run> listRuns() {
    return RejectionRuns.copyOf(rejections).listRuns();
  }

  /** Classifies {@code rows}, which must have been encoded, by the range that was acknowledged. */
  public static IngestReply fromRange(RowBatch rows, Admission admission, AcceptedRange range) {
    String lateMessage =
        admission.plan().source().allowsLateness() ? BEYOND_LATENESS_MESSAGE : LATE_MESSAGE;
    List<Rejection> rejections =
        admission.extent().isWithin(range) && rows.getRejectedCount() == 0
            ? List.of()
            : listRejections(
                rows, range, admission.isUnconfirmed() ? UNCONFIRMED_MESSAGE : lateMessage);
    return new IngestReply(
        rows.getRowCount() - rejections.size(), rejections, admission.isUnconfirmed());
  }

  private static List<Rejection> listRejections(
      RowBatch rows, AcceptedRange range, String lateMessage) {
    RejectionRuns rejections = new RejectionRuns();
    for (int row = 0; row < rows.getRowCount(); ) {
      int fromRow = row++;
      if (rows.isRejected(fromRow)) {
        rejections.addRows(
            fromRow, row, Rejection.Reason.INVALID, rows.getRejectionMessage(fromRow));
        continue;
      }
      int side = compareTime(rows.getEventTimeMillis(fromRow), range);
      while (row < rows.getRowCount()
          && !rows.isRejected(row)
          && compareTime(rows.getEventTimeMillis(row), range) == side) {
        row++;
      }
      if (side < 0) {
        rejections.addRows(fromRow, row, Rejection.Reason.LATE, lateMessage);
      } else if (side > 0) {
        rejections.addRows(fromRow, row, Rejection.Reason.FUTURE, FUTURE_MESSAGE);
      }
    }
    return rejections;
  }

  private static int compareTime(long timeMillis, AcceptedRange range) {
    return timeMillis < range.fromMillis() ? -1 : timeMillis > range.untilMillis() ? 1 : 0;
  }
}
