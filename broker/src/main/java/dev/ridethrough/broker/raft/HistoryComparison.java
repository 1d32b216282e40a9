package dev.ridethrough.broker.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects peers that have committed other entries than this broker, as on a disk from before a
 * restore. Raft cannot, because a restore uses terms and indexes a second time.
 */
final class HistoryComparison {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryComparison.class);

  /**
   * Accompanies each report.
   *
   * @param sharedIndex the lower of the sender's commit index and the receiver's, if that is known
   * @param sharedTermId the ID of the term of the sender's entry at {@code sharedIndex}, or 0
   */
  record Sample(long commitIndex, long sharedIndex, long sharedTermId) {}

  private final ReplicatedState state;
  private final Map<String, Long> commitIndexesByAddress = new HashMap<>();
  private final Set<String> divergedAddresses = new HashSet<>();

  HistoryComparison(ReplicatedState state) {
    this.state = state;
  }

  Sample createSample(String address, long commitIndex) {
    long sharedIndex =
        Math.min(commitIndex, commitIndexesByAddress.getOrDefault(address, commitIndex));
    return new Sample(commitIndex, sharedIndex, state.getTermId(sharedIndex));
  }

  /** Call it for each new process at {@code address}, which may have another disk. */
  void forgetCommitIndex(String address) {
    commitIndexesByAddress.remove(address);
  }

  /**
   * Returns false if this broker, at {@code commitIndex}, lacks the entry that {@code sample}
   * names.
   */
  boolean compareSample(String address, Sample sample, long commitIndex) {
    commitIndexesByAddress.merge(address, sample.commitIndex, Math::max);
    if (sample.sharedIndex > commitIndex) {
      return commitIndex == 0;
    }
    long termId = state.getTermId(sample.sharedIndex);
    if (termId == 0 || sample.sharedTermId == 0 || termId == sample.sharedTermId) {
      divergedAddresses.remove(address);
    } else if (divergedAddresses.add(address)) {
      LOGGER.error(
          "Ignoring the broker at {}: it has committed another entry at index={}, as on a disk from"
              + " before a restore. Delete the data directory of the broker that all others ignore",
          address,
          sample.sharedIndex);
    }
    return true;
  }

  boolean hasDiverged(String address) {
    return divergedAddresses.contains(address);
  }
}
