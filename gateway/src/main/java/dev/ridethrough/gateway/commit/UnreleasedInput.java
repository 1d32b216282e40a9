package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.ledger.ManifestTable;

/**
 * The acknowledged input that may still yield results.
 *
 * @param panes a superset of its panes
 * @param closingMillis the windows that end by this time need no further input to close
 * @param blockCount the number of its blocks, each of which has the rows of one pane
 */
public record UnreleasedInput(TimeRanges panes, long closingMillis, long blockCount) {
  public static UnreleasedInput fromState(LedgerState state) {
    ManifestTable manifests = state.getManifests();
    return new UnreleasedInput(
        state.getClosedInput().findPossiblePanes(manifests.getReleasedMillis()),
        state.getClosingMillis(),
        manifests.getBlockCount());
  }
}
