package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.node.NodeIdentity;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the format version of a gateway's entries, from the entries that it has read in all jobs.
 * A gateway of the previous release halts on the current version, so during a rolling upgrade the
 * ledgers keep the previous one, with its rules.
 */
final class LedgerVersions {
  private final Set<Long> currentWriterIds = new HashSet<>();
  private boolean hasSeenEarlierRelease;

  void addEntry(LedgerRecord.Entry entry) {
    if (entry.maxVersion() >= LedgerCodec.VERSION) {
      currentWriterIds.add(entry.writerId());
    } else {
      hasSeenEarlierRelease = true;
    }
  }

  /** {@code stateVersion} may be that of a prefix of the ledger, unless {@code isCaughtUp}. */
  int selectVersion(int stateVersion, boolean isCaughtUp, List<NodeIdentity> gateways) {
    boolean isCurrent =
        stateVersion == LedgerCodec.VERSION
            || (isCaughtUp
                && (!hasSeenEarlierRelease
                    || gateways.stream()
                        .map(NodeIdentity::incarnation)
                        .allMatch(currentWriterIds::contains)));
    return isCurrent ? LedgerCodec.VERSION : LedgerCodec.VERSION - 1;
  }
}
