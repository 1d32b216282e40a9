package dev.ridethrough.broker.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects peers that have committed other entries than this broker, as on a disk from before a
 * restore. Raft cannot, because a restore uses terms and indexes a second time. {@link
 * UncommittedTerms} covers the rest of the log. See {@code
 * journal/bugs/disk-from-before-restore.md}.
 */
final class HistoryComparison {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryComparison.class);

  /** One of the sender's committed entries, and the ID of its term. */
  record CommittedEntry(long index, long termId) {}

  /**
   * Accompanies each report. Each entry is the sender's last committed one if the receiver's index
   * is higher or unknown.
   *
   * @param atCommitIndex the entry at the receiver's commit index
   * @param atLastIndex the entry at the receiver's last index
   * @param hasTermId whether the sender has committed a term with an ID
   * @param isUnidentified whether the sender awaits its admission with a log that has no such term
   */
  record Sample(
      long commitIndex,
      long lastIndex,
      CommittedEntry atCommitIndex,
      CommittedEntry atLastIndex,
      boolean hasTermId,
      boolean isUnidentified) {}

  private final ReplicatedState state;
  private final Map<String, Long> commitIndexesByAddress = new HashMap<>();
  private final Map<String, Long> lastIndexesByAddress = new HashMap<>();
  private final Set<String> divergedAddresses = new HashSet<>();
  private final Set<String> matchingAddresses = new HashSet<>();

  HistoryComparison(ReplicatedState state) {
    this.state = state;
  }

  Sample createSample(String address, long commitIndex, long lastIndex, boolean isUnidentified) {
    return new Sample(
        commitIndex,
        lastIndex,
        getEntry(Math.min(commitIndex, commitIndexesByAddress.getOrDefault(address, commitIndex))),
        getEntry(Math.min(commitIndex, lastIndexesByAddress.getOrDefault(address, commitIndex))),
        hasTermId(commitIndex),
        isUnidentified);
  }

  boolean hasTermId(long commitIndex) {
    return getEntry(commitIndex).termId != 0;
  }

  private CommittedEntry getEntry(long index) {
    return new CommittedEntry(index, index == 0 ? 0 : state.getTermId(index));
  }

  /** Call it for each new process at {@code address}, which may have another disk. */
  void forgetCommitIndex(String address) {
    commitIndexesByAddress.remove(address);
    forgetMatch(address);
  }

  void forgetMatch(String address) {
    matchingAddresses.remove(address);
  }

  /** Returns whether a sample of the present process at {@code address} has been received. */
  boolean hasSample(String address) {
    return commitIndexesByAddress.containsKey(address);
  }

  /**
   * Returns whether the present process at {@code address} has been compared, and does not differ.
   */
  boolean hasMatched(String address) {
    return matchingAddresses.contains(address);
  }

  /**
   * Returns false if this broker, at {@code commitIndex}, lacks the entry that {@code sample}
   * names, or if the sender must first discard its log.
   *
   * @param areDisksCurrent whether both disks are known to be current, so that an expired term ID
   *     hides no difference
   * @param restoredIndex the end of this broker's log at its start. A disk that a restore has
   *     discarded matches up to there, so a first sample must reach beyond it once both logs do.
   */
  boolean compareSample(
      String address,
      Sample sample,
      long commitIndex,
      long restoredIndex,
      boolean areDisksCurrent) {
    commitIndexesByAddress.merge(address, sample.commitIndex, Math::max);
    lastIndexesByAddress.put(address, sample.lastIndex);
    CommittedEntry peerEntry = sample.atCommitIndex;
    if (sample.isUnidentified && hasTermId(commitIndex)) {
      return false;
    }
    if (peerEntry.index > commitIndex && commitIndex > 0) {
      return false;
    }
    if (peerEntry.index > commitIndex) {
      divergedAddresses.remove(address);
      matchingAddresses.add(address);
      return true;
    }
    if (peerEntry.index <= restoredIndex
        && restoredIndex < Math.min(commitIndex, sample.commitIndex)
        && !hasMatched(address)) {
      return false;
    }
    long termId = getEntry(peerEntry.index).termId;
    boolean isExpired =
        termId == ReplicatedState.EXPIRED_TERM_ID
            || peerEntry.termId == ReplicatedState.EXPIRED_TERM_ID;
    if (isExpired ? areDisksCurrent : termId == peerEntry.termId) {
      divergedAddresses.remove(address);
      matchingAddresses.add(address);
      return true;
    }
    matchingAddresses.remove(address);
    if (divergedAddresses.add(address)) {
      LOGGER.error(
          "Ignoring the broker at {}: {} at index={}, as on a disk from before a restore. Delete"
              + " the data directory of the broker that all others ignore",
          address,
          isExpired
              ? "too many elections separate the two logs to compare them"
              : "it has committed another entry",
          peerEntry.index);
    }
    return true;
  }

  boolean hasDiverged(String address) {
    return divergedAddresses.contains(address);
  }
}
