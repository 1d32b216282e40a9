package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.ingest.OpenInput;
import java.util.function.LongUnaryOperator;

/**
 * What the ledger knows about a job's windows.
 *
 * @param closedTimeMillis every window that ends by this time has closed
 * @param populatedTimes the panes with acknowledged rows whose windows have a deadline
 * @param lostPanes the panes of which workers have found a record on no replica
 * @param closedAtMillisByEnd when the window with a given end closed
 */
public record ClosedWindows(
    long closedTimeMillis,
    TimeRanges populatedTimes,
    TimeRanges lostPanes,
    LongUnaryOperator closedAtMillisByEnd,
    OpenInput openInput) {

  /** Returns a copy without the open windows that expect rows, but have none yet. */
  ClosedWindows omitExpectedWindows() {
    return new ClosedWindows(
        closedTimeMillis,
        populatedTimes,
        lostPanes,
        closedAtMillisByEnd,
        new OpenInput(
            openInput.times().intersectRanges(populatedTimes),
            openInput.ledgerTimeMillis(),
            openInput.holderName(),
            openInput.lateArrivals()));
  }
}
