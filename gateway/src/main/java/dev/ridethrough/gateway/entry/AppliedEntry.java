package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.time.TimeRanges;
import java.util.List;

/**
 * The result of applying a {@link LedgerRecord.Entry}.
 *
 * @param clockMillis a time that the clocks of both the log and the entry's writer had reached
 * @param intervalMillis the append time since the previous entry
 * @param populatedTimes the panes with acknowledged rows after the entry
 * @param hasNewSilentWriter whether a close stopped waiting for a gateway that writes no entries
 */
public record AppliedEntry(
    long clockMillis,
    long intervalMillis,
    List<AppliedCommand> commands,
    TimeRanges populatedTimes,
    boolean hasNewSilentWriter) {
  /** A command of the entry, with its outcome. */
  public record AppliedCommand(LedgerCommand command, CommandOutcome outcome) {}
}
