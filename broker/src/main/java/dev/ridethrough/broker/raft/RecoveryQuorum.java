package dev.ridethrough.broker.raft;

import dev.ridethrough.broker.raft.PeerReport.DiskState;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * The reports that let a recovering member of five or six voters go on without the others.
 *
 * <p>Every commit and election there involves three voters, also in a configuration that only
 * silent voters know. So the reports suffice if any three include one that has forgotten nothing:
 * one that is current, or one of two, since only one disk may be old while a voter is silent. If
 * another disk is known to be bad, only the current ones count. See {@code journal/two-racks.md}.
 */
final class RecoveryQuorum {
  /** The voters that can fail without being a quorum. */
  static final int MAX_FAULTY_COUNT = Members.TWO_FAULT_VOTER_COUNT / 2;

  private RecoveryQuorum() {}

  /** Returns whether both configurations of {@code report} have enough voters for this rule. */
  static boolean appliesTo(PeerReport report) {
    return Math.min(
            report.committedMembers().voters().size(), report.effectiveMembers().voters().size())
        >= Members.TWO_FAULT_VOTER_COUNT;
  }

  /** A voter without an entry in {@code diskStates} is silent. */
  static boolean isSufficient(Collection<String> voters, Map<String, DiskState> diskStates) {
    List<DiskState> states =
        voters.stream().filter(diskStates::containsKey).map(diskStates::get).toList();
    int silentCount = voters.size() - states.size();
    long currentCount = states.stream().filter(DiskState.CURRENT::equals).count();
    long unverifiedCount = states.stream().filter(DiskState.UNVERIFIED::equals).count();
    long trustedCount =
        currentCount
            + (silentCount == 0 || voters.size() - currentCount - unverifiedCount <= 1
                ? unverifiedCount
                : 0);
    return voters.size() - trustedCount <= MAX_FAULTY_COUNT;
  }
}
