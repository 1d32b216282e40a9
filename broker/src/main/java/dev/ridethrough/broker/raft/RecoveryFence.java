package dev.ridethrough.broker.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes Raft safe on a disk that may be empty, old or corrupt, which a member cannot always detect.
 *
 * <p>Whatever the member acknowledged or voted for is also known to another member. So it takes no
 * part until all others have reported, and then adopts their highest term without a vote. Until its
 * own log has reached all of theirs, it votes only for a candidate whose log has. See {@code
 * journal/voter-recovery.md}.
 */
final class RecoveryFence {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryFence.class);
  private static final long REPORT_TIMEOUT_MILLIS = 5_000;

  /** How long the only voter listens for brokers that joined after its disk was last current. */
  private static final long DISCOVERY_MILLIS = 700;

  /** Exceeds the terms that a silent learner can have spent on elections that no voter saw. */
  private static final int SKIPPED_TERM_COUNT = 100;

  /** The term and, for an empty log, the configuration with which the member starts. */
  record Admission(int term, Members members) {}

  private final String address;
  private final List<String> bootstrapAddresses;
  private final PeerTable peers;
  private final boolean trustsDisk;

  /** The lowest position that each other voter has reported since the admission. */
  private final Map<String, LogPosition> positions = new HashMap<>();

  /** The voters whose position counts only once they have reached {@code admissionTerm}. */
  private final Set<String> laggingVoters = new HashSet<>();

  private int admissionTerm;
  private PeerReport.DiskState diskState;
  private boolean isAdmitted;
  private String loggedReason = "";

  RecoveryFence(RaftReplica.Config config, PeerTable peers, PeerReport.DiskState diskState) {
    address = config.address();
    bootstrapAddresses = config.bootstrapAddresses();
    this.peers = peers;
    this.diskState = diskState;
    trustsDisk = config.trustsDisk();
    isAdmitted = isCurrent();
  }

  PeerReport.DiskState getDiskState() {
    return diskState;
  }

  boolean isCurrent() {
    return diskState == PeerReport.DiskState.CURRENT;
  }

  /** Returns whether the member may exchange Raft messages and write its journal. */
  boolean isAdmitted() {
    return isAdmitted;
  }

  /** Throws if this broker would act as a cluster of one after the loss of its disk. */
  void checkBootstrapAddresses(Members storedMembers) {
    if (bootstrapAddresses.equals(List.of(address)) && storedMembers.listAddresses().size() > 1) {
      throw new IllegalStateException(
          "--bootstrap-servers lists only this broker, but its cluster has the members %s; list the other brokers too"
              .formatted(storedMembers.listAddresses()));
    }
  }

  /** Admits the member if the reports suffice. Throws if they never can. */
  @Nullable Admission tryAdmission(PeerReport own) {
    PeerReport best = own;
    for (PeerReport report : peers.listReports()) {
      best = best.position().isBefore(report.position()) ? report : best;
    }
    if (best.effectiveMembers().voters().equals(List.of(address))
        && peers.getActiveMillis() < DISCOVERY_MILLIS) {
      return null;
    }
    Optional<Members> knownMembers =
        Stream.concat(Stream.of(own), peers.listReports().stream())
            .flatMap(report -> report.knownMembers().stream())
            .max(Comparator.comparing(Members::index));
    Set<String> voters = new TreeSet<>(best.committedMembers().voters());
    voters.addAll(best.effectiveMembers().voters());
    Set<String> requiredAddresses = new TreeSet<>(voters);
    requiredAddresses.addAll(listOtherRequiredAddresses(best, knownMembers));
    Set<String> silentAddresses = new TreeSet<>(requiredAddresses);
    silentAddresses.addAll(best.committedMembers().learners());
    silentAddresses.addAll(best.effectiveMembers().learners());
    Map<String, PeerReport> reports = new TreeMap<>(Map.of(address, own));
    silentAddresses.forEach(
        member -> peers.findReport(member).ifPresent(report -> reports.put(member, report)));
    silentAddresses.removeAll(reports.keySet());
    // Beside three voters, a learner's promotion commits on two of them, so one would report it.
    boolean skipsLearner =
        voters.contains(address)
            && best.effectiveMembers().voters().size() >= Members.MAX_VOTER_COUNT
            && peers.getActiveMillis() >= REPORT_TIMEOUT_MILLIS
            && silentAddresses.retainAll(requiredAddresses);
    String reason =
        silentAddresses.isEmpty()
            ? describeLostMajority(best, reports, knownMembers.isPresent())
            : "the brokers %s have yet to confirm that this disk is current"
                .formatted(silentAddresses);
    if (best.mayBeCopy() && !silentAddresses.isEmpty() && !voters.contains(address)) {
      logWait(
          "Waiting",
          "the data is that of the voters %s; start those at these addresses, or list a running broker of their cluster in --bootstrap-servers"
              .formatted(voters));
      return null;
    }
    // With --trust-disk, empty brokers would otherwise found a cluster beside an intact log.
    if (trustsDisk && best.position().equals(LogPosition.EMPTY) && !silentAddresses.isEmpty()) {
      logWait(
          "Waiting",
          "no running broker has a log, but the brokers %s may; start them, on an empty disk if theirs is lost"
              .formatted(silentAddresses));
      return null;
    }
    if (reason != null && !overridesWait(reason)) {
      return null;
    }
    voters.forEach(
        voter ->
            peers.findReport(voter).ifPresent(report -> positions.put(voter, report.position())));
    admissionTerm = reports.values().stream().mapToInt(PeerReport::term).max().orElseThrow();
    if (skipsLearner) {
      // It may lead with a promotion that only this disk held, until the voters leave its term.
      admissionTerm += SKIPPED_TERM_COUNT;
      laggingVoters.addAll(positions.keySet());
    }
    if (diskState == PeerReport.DiskState.DAMAGED) {
      LOGGER.warn(
          "The Raft journal is old or corrupt; continuing from {} with the other voters' entries",
          own.position());
    }
    isAdmitted = true;
    return new Admission(admissionTerm, best.committedMembers());
  }

  /** Returns the brokers outside {@code best}'s configuration that may hold a longer log. */
  private List<String> listOtherRequiredAddresses(PeerReport best, Optional<Members> knownMembers) {
    List<String> addresses = new ArrayList<>();
    knownMembers
        .filter(members -> members.index() >= best.committedMembers().index())
        .ifPresent(members -> addresses.addAll(members.voters()));
    // No other voter's disk would show that the votes have moved since.
    if (best.position().equals(LogPosition.EMPTY)
        || best.effectiveMembers().voters().equals(List.of(address))) {
      addresses.addAll(bootstrapAddresses);
    }
    return addresses;
  }

  private boolean overridesWait(String reason) {
    logWait(trustsDisk ? "Ignored because of --trust-disk" : "Waiting", reason);
    return trustsDisk && peers.getActiveMillis() >= REPORT_TIMEOUT_MILLIS;
  }

  private void logWait(String prefix, String reason) {
    if (peers.getActiveMillis() >= REPORT_TIMEOUT_MILLIS && !reason.equals(loggedReason)) {
      LOGGER.warn("{}: {}", prefix, reason);
      loggedReason = reason;
    }
  }

  private @Nullable String describeLostMajority(
      PeerReport best, Map<String, PeerReport> reports, boolean isFounded) {
    List<String> voters = best.effectiveMembers().voters();
    List<String> damagedVoters = listVoters(voters, reports, PeerReport.DiskState.DAMAGED);
    List<String> lostVoters = new ArrayList<>(damagedVoters);
    // Empty disks are normal until the first commit.
    if (isFounded || best.hasCommitted() || !damagedVoters.isEmpty()) {
      lostVoters.addAll(listVoters(voters, reports, PeerReport.DiskState.EMPTY));
    }
    if (lostVoters.size() <= Math.min(1, voters.size() / 2)) {
      return null;
    }
    String reason =
        ("the disks of the voters %s are empty, old or corrupt, so acknowledged records may be"
                + " lost; restore a disk, or accept the loss by starting the brokers with"
                + " --trust-disk")
            .formatted(lostVoters);
    if (voters.equals(List.of(address)) && !trustsDisk) {
      throw new IllegalStateException(reason);
    }
    return reason;
  }

  private static List<String> listVoters(
      List<String> voters, Map<String, PeerReport> reports, PeerReport.DiskState state) {
    return voters.stream()
        .filter(voter -> Objects.requireNonNull(reports.get(voter)).diskState() == state)
        .toList();
  }

  /** A peer's log shrinks when it drops uncommitted entries, which no candidate may ever reach. */
  void recordPosition(String peerAddress, int term, LogPosition position) {
    if (term >= admissionTerm && laggingVoters.remove(peerAddress)) {
      positions.put(peerAddress, position);
    }
    positions.computeIfPresent(
        peerAddress, (_, lowest) -> position.isBefore(lowest) ? position : lowest);
  }

  /** Returns whether the member may vote for a log that ends at {@code position}, also its own. */
  boolean permitsCandidate(LogPosition position) {
    return isAdmitted
        && laggingVoters.isEmpty()
        && positions.values().stream().noneMatch(position::isBefore);
  }

  /** Lifts the fence once the member's own log has caught up, and returns whether it just did. */
  boolean tryRelease(LogPosition ownPosition) {
    if (isCurrent() || !permitsCandidate(ownPosition)) {
      return false;
    }
    diskState = PeerReport.DiskState.CURRENT;
    positions.clear();
    return true;
  }
}
