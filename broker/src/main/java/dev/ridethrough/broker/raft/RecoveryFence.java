package dev.ridethrough.broker.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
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
 *
 * <p>It may skip a silent learner, and the voters beyond a {@link RecoveryQuorum}. Those may be
 * alive, and still count a vote or an acknowledgement that this disk has lost. So the member moves
 * to a term beyond any of theirs, and a voter's report counts only once that voter has synced that
 * term.
 */
final class RecoveryFence {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryFence.class);
  private static final long REPORT_TIMEOUT_MILLIS = 5_000;

  /** How long the only voter listens for brokers that joined after its disk was last current. */
  private static final long DISCOVERY_MILLIS = 700;

  /**
   * A voter grants a pre-vote only for the term after its synced one. So a silent member has not
   * campaigned beyond the term after the highest reported one.
   */
  static final int SKIPPED_TERM_COUNT = 2;

  /** The term and, for an empty log, the configuration with which the member starts. */
  record Admission(int term, Members members) {}

  /** {@code position} is the lowest that the voter has reported in {@code diskState}. */
  private record VoterState(LogPosition position, PeerReport.DiskState diskState) {}

  private final String address;
  private final List<String> bootstrapAddresses;
  private final PeerTable peers;
  private final boolean trustsDisk;

  /** The other voters that have reported since they reached {@code requiredTerm}. */
  private final Map<String, VoterState> voterStates = new HashMap<>();

  /** The voters at the admission, which may include this member. */
  private final Set<String> voters = new TreeSet<>();

  /** The voters that a candidate's log must have reached, unless {@code skipsVoters}. */
  private final Set<String> requiredVoters = new HashSet<>();

  /** The latest one before the admission. */
  private @Nullable PeerReport ownReport;

  private int requiredTerm;
  private boolean maySkipVoters;
  private boolean skipsVoters;
  private PeerReport.DiskState diskState;
  private boolean isAdmitted;
  private boolean isRestoreBlocked;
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

  /** Returns whether the member waits because of {@link DiskInspection#listMissedDisks}. */
  boolean isRestoreBlocked() {
    return isRestoreBlocked;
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
    voters.clear();
    voters.addAll(best.committedMembers().voters());
    voters.addAll(best.effectiveMembers().voters());
    Set<String> requiredAddresses = new TreeSet<>(voters);
    requiredAddresses.addAll(listOtherRequiredAddresses(best, knownMembers));
    Set<String> silentAddresses = new TreeSet<>(requiredAddresses);
    silentAddresses.addAll(best.committedMembers().learners());
    silentAddresses.addAll(best.effectiveMembers().learners());
    ownReport = own;
    List<String> missedAddresses = inspectDisks().listMissedDisks(address);
    isRestoreBlocked = !missedAddresses.isEmpty();
    if (isRestoreBlocked) {
      logWait("Waiting", DiskInspection.describeMissedDisks(own, missedAddresses));
      return null;
    }
    Map<String, PeerReport> reports = new TreeMap<>(Map.of(address, own));
    silentAddresses.forEach(
        member -> peers.findReport(member).ifPresent(report -> reports.put(member, report)));
    silentAddresses.removeAll(reports.keySet());
    // Beside three voters, a learner's promotion commits on two of them, so one would report it.
    boolean skipsLearner =
        (voters.contains(address) || RecoveryQuorum.appliesTo(best))
            && best.effectiveMembers().voters().size() >= Members.MIN_REDUNDANT_VOTER_COUNT
            && peers.getActiveMillis() >= REPORT_TIMEOUT_MILLIS
            && silentAddresses.retainAll(requiredAddresses);
    maySkipVoters = RecoveryQuorum.appliesTo(best) && voters.containsAll(requiredAddresses);
    if (!silentAddresses.isEmpty() && canSkipSilentVoters()) {
      return admitMember(own, best, skipSilentVoters(own.term()));
    }
    String reason =
        silentAddresses.isEmpty()
            ? describeLostMajority(best, knownMembers.isPresent())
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
    maySkipVoters &= reason == null;
    voters.stream()
        .filter(voter -> peers.findReport(voter).isPresent())
        .forEach(requiredVoters::add);
    int term = reports.values().stream().mapToInt(PeerReport::term).max().orElseThrow();
    // A learner may lead with a promotion that only this disk held.
    return admitMember(own, best, restartReports(term, skipsLearner));
  }

  private Admission admitMember(PeerReport own, PeerReport best, int term) {
    if (diskState == PeerReport.DiskState.DAMAGED) {
      LOGGER.warn(
          "The Raft journal is old or corrupt; continuing from {} with the other voters' entries",
          own.position());
    }
    isAdmitted = true;
    return new Admission(term, best.committedMembers());
  }

  /**
   * Stops waiting for voters that have become silent since the admission. Returns the term up to
   * which the member must then give up its vote.
   */
  OptionalInt trySkipSilentVoters(int ownTerm) {
    return !isCurrent()
            && !skipsVoters
            && !requiredVoters.stream().allMatch(this::isLive)
            && canSkipSilentVoters()
        ? OptionalInt.of(skipSilentVoters(ownTerm))
        : OptionalInt.empty();
  }

  private boolean isLive(String voter) {
    return peers.hasReportedWithin(voter, REPORT_TIMEOUT_MILLIS);
  }

  private boolean canSkipSilentVoters() {
    if (!maySkipVoters || peers.getActiveMillis() < REPORT_TIMEOUT_MILLIS) {
      return false;
    }
    DiskInspection disks = inspectDisks();
    Map<String, PeerReport.DiskState> diskStates =
        new HashMap<>(Map.of(address, disks.getQuorumDiskState(address)));
    voters.stream()
        .filter(this::isLive)
        .forEach(voter -> diskStates.put(voter, disks.getQuorumDiskState(voter)));
    return RecoveryQuorum.isSufficient(voters, diskStates);
  }

  private int skipSilentVoters(int ownTerm) {
    skipsVoters = true;
    int peerTerm = peers.listReports().stream().mapToInt(PeerReport::term).max().orElse(ownTerm);
    return restartReports(Math.max(ownTerm, peerTerm), true);
  }

  /**
   * Returns the member's term. A member that is no voter skips none: a quorum in which it has voted
   * without a trace would be one of six, and hold a majority of the other five.
   */
  private int restartReports(int highestTerm, boolean skipsMember) {
    requiredTerm = skipsMember && voters.contains(address) ? highestTerm + SKIPPED_TERM_COUNT : 0;
    voterStates.clear();
    voters.forEach(
        voter -> peers.findReport(voter).ifPresent(report -> recordReport(voter, report)));
    return Math.max(highestTerm, requiredTerm);
  }

  /** Returns the brokers outside {@code best}'s configuration that may hold a longer log. */
  private List<String> listOtherRequiredAddresses(PeerReport best, Optional<Members> knownMembers) {
    List<String> addresses = new ArrayList<>();
    knownMembers
        .filter(members -> members.index() >= best.committedMembers().index())
        .ifPresent(members -> addresses.addAll(members.voters()));
    // Otherwise, only some restored voters could know of a disk that the restore has missed.
    peers.listReports().stream()
        .flatMap(report -> report.longerLogAddresses().stream())
        .filter(other -> !other.equals(address) && peers.findReport(other).isEmpty())
        .forEach(addresses::add);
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

  private @Nullable String describeLostMajority(PeerReport best, boolean isFounded) {
    DiskInspection disks = inspectDisks();
    List<String> voters = best.effectiveMembers().voters();
    List<String> damagedVoters = disks.listVoters(voters, PeerReport.DiskState.DAMAGED);
    List<String> lostVoters = new ArrayList<>(damagedVoters);
    // Empty disks are normal until the first commit.
    if (isFounded || best.hasCommitted() || !damagedVoters.isEmpty()) {
      lostVoters.addAll(disks.listVoters(voters, PeerReport.DiskState.EMPTY));
    }
    int maxLostCount =
        RecoveryQuorum.appliesTo(best)
            ? RecoveryQuorum.MAX_FAULTY_COUNT
            : Math.min(1, voters.size() / 2);
    if (lostVoters.size() <= maxLostCount) {
      return null;
    }
    String reason = disks.describeLoss(lostVoters);
    if (voters.equals(List.of(address)) && !trustsDisk) {
      throw new IllegalStateException(reason);
    }
    return reason;
  }

  /**
   * Returns whether the first report from {@code peerAddress} shows that a restore has missed it,
   * or that too many voters' disks are old, and has come after the admission that it would have
   * prevented.
   */
  boolean contradictsAdmission(String peerAddress, PeerReport report) {
    if (!isAdmitted || ownReport == null || peers.findReport(peerAddress).isPresent()) {
      return false;
    }
    DiskInspection disks = inspectDisks();
    disks.reports().put(peerAddress, report);
    if (disks.listMissedDisks(address).contains(peerAddress)) {
      return true;
    }
    List<String> reportedVoters =
        report.effectiveMembers().voters().stream().filter(disks.reports()::containsKey).toList();
    return !trustsDisk
        && disks.listVoters(reportedVoters, PeerReport.DiskState.DAMAGED).size()
            > report.effectiveMembers().voters().size() / 2;
  }

  private DiskInspection inspectDisks() {
    Map<String, PeerReport> reports = peers.copyReports();
    reports.put(address, Objects.requireNonNull(ownReport));
    return new DiskInspection(reports);
  }

  /** A peer's log shrinks when it drops uncommitted entries, which no candidate may ever reach. */
  void recordReport(String peerAddress, PeerReport report) {
    VoterState previous = voterStates.get(peerAddress);
    boolean isCounted =
        previous == null
            ? report.durableTerm() >= requiredTerm
            : report.position().isBefore(previous.position)
                || (skipsVoters && report.diskState() != previous.diskState);
    if (isCounted && !isCurrent() && voters.contains(peerAddress)) {
      voterStates.put(peerAddress, new VoterState(report.position(), report.diskState()));
    }
  }

  /** Returns whether the member may vote for a log that ends at {@code position}, also its own. */
  boolean permitsCandidate(LogPosition position) {
    if (!isAdmitted || isCurrent()) {
      return isAdmitted;
    }
    Map<String, PeerReport.DiskState> reachedStates = new HashMap<>(Map.of(address, diskState));
    voterStates.forEach(
        (voter, state) -> {
          if (!position.isBefore(state.position)) {
            reachedStates.put(voter, state.diskState);
          }
        });
    return skipsVoters
        ? RecoveryQuorum.isSufficient(voters, reachedStates)
        : reachedStates.keySet().containsAll(requiredVoters);
  }

  /** Lifts the fence once the member's own log has caught up, and returns whether it just did. */
  boolean tryRelease(LogPosition ownPosition) {
    if (isCurrent() || !permitsCandidate(ownPosition)) {
      return false;
    }
    diskState = PeerReport.DiskState.CURRENT;

    return true;
  }
}
