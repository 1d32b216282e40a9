package dev.ridethrough.broker.raft;

import dev.ridethrough.broker.raft.PeerReport.DiskState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Judges the voters' disks by the latest reports of all brokers. A disk that looks intact is old if
 * a broker with a longer log remembers a later write to it. After a restore, a disk that was not
 * restored thus stops the others, instead of replacing their logs with its longer one.
 *
 * <p>The last of several copies that were taken one after another looks the same, so only a {@link
 * PeerReport#isBackupCopy marker} shows that a longer log belongs to the backup.
 *
 * @param reports by address, this broker's own included
 */
record DiskInspection(Map<String, PeerReport> reports) {
  DiskState getDiskState(String address) {
    return listWitnesses(address).isEmpty() ? getReport(address).diskState() : DiskState.DAMAGED;
  }

  /**
   * Like {@link #getDiskState}, but the only old disk keeps its own state if it has all its terms.
   * A {@link RecoveryQuorum} tolerates one such disk, and a known one would make it wait.
   */
  DiskState getQuorumDiskState(String address) {
    PeerReport report = getReport(address);
    boolean hasAllTerms =
        listWitnesses(address).stream()
            .flatMap(witness -> getReport(witness).peerTerms().stream())
            .noneMatch(seen -> seen.address().equals(address) && seen.term() > report.diskTerm());
    boolean areOthersIntact =
        reports.keySet().stream()
            .allMatch(other -> other.equals(address) || listWitnesses(other).isEmpty());
    return hasAllTerms && areOthersIntact ? report.diskState() : getDiskState(address);
  }

  /**
   * Returns the unmarked disks with a longer log than the marked copy at {@code address}. There are
   * none if the longest has that broker as a member, since the copy then counts as an old disk. If
   * they include most of the copy's voters, the members of those are omitted. A disk without a
   * marker has missed disks only if it {@link #mayBeUnmarkedCopy}.
   */
  List<String> listMissedDisks(String address) {
    PeerReport copy = getReport(address);
    List<String> newerAddresses =
        listLongerLogs(copy).filter(other -> !getReport(other).isBackupCopy()).toList();
    Members latestMembers =
        newerAddresses.stream()
            .map(this::getReport)
            .max(Comparator.comparing(PeerReport::position))
            .map(PeerReport::effectiveMembers)
            .orElse(null);
    if (latestMembers == null || latestMembers.hasMember(address)) {
      return List.of();
    }
    if (!copy.isBackupCopy()) {
      return mayBeUnmarkedCopy(address, latestMembers)
          ? newerAddresses.stream().filter(other -> hasLaterMembers(other, copy)).toList()
          : List.of();
    }
    List<String> voters = copy.effectiveMembers().voters();
    List<Members> continuedMembers =
        voters.stream()
            .filter(newerAddresses::contains)
            .map(voter -> getReport(voter).effectiveMembers())
            .toList();
    return continuedMembers.size() > voters.size() / 2
        ? newerAddresses.stream()
            .filter(other -> continuedMembers.stream().noneMatch(each -> each.hasMember(other)))
            .toList()
        : newerAddresses;
  }

  /**
   * Returns whether most voters of the disk at {@code address} may have been restored with it,
   * although too few of them are in {@code latestMembers} for their old disks to stop that log. A
   * voter that has only been down is cleared by the voters that have stored a later configuration.
   */
  private boolean mayBeUnmarkedCopy(String address, Members latestMembers) {
    PeerReport report = getReport(address);
    List<String> voters = report.effectiveMembers().voters();
    long retainedCount = voters.stream().filter(latestMembers.voters()::contains).count();
    long unconfirmedCount =
        voters.stream().filter(voter -> !hasLaterMembers(voter, report)).count();
    return !report.position().equals(LogPosition.EMPTY)
        && voters.contains(address)
        && !hasLaterMembers(address, report)
        && retainedCount <= voters.size() / 2
        && unconfirmedCount > voters.size() / 2;
  }

  private boolean hasLaterMembers(String address, PeerReport report) {
    return reports.get(address) instanceof PeerReport other
        && other.getLatestMembersIndex() > report.effectiveMembers().index();
  }

  static String describeMissedDisks(PeerReport own, List<String> addresses) {
    if (!own.isBackupCopy()) {
      return ("most of this directory's voters %s have been replaced, and the directories of %s are"
              + " newer. If you have restored a backup, stop those brokers, and restore or delete"
              + " their data directories. Otherwise delete this directory")
          .formatted(own.effectiveMembers().voters(), addresses);
    }
    return ("this directory is a copy from a backup, but those of %s are newer and have no"
            + " ordered/%s; for a restore, stop those brokers, and restore or delete their data"
            + " directories. To replace only this disk, delete this directory instead")
        .formatted(addresses, BackupMarker.FILE_NAME);
  }

  List<String> listVoters(List<String> voters, DiskState state) {
    return voters.stream().filter(voter -> getDiskState(voter) == state).toList();
  }

  /** Describes the remedies for the loss of {@code lostVoters}, which are too many. */
  String describeLoss(List<String> lostVoters) {
    List<String> witnesses =
        lostVoters.stream()
            .flatMap(voter -> listWitnesses(voter).stream())
            .distinct()
            .sorted()
            .toList();
    return ("the disks of the voters %s are empty, old or corrupt, so acknowledged records may be"
            + " lost; restore a disk, or accept the loss by starting the brokers with"
            + " --trust-disk. If you have restored a backup, stop all brokers, delete their"
            + " witness files%s, and start them again")
        .formatted(
            lostVoters,
            witnesses.isEmpty()
                ? ""
                : (", restore or delete the data directories of %s, which are newer (if the copies"
                        + " were taken one after another, first create the file ordered/%s in"
                        + " each copy, and restore all)")
                    .formatted(witnesses, BackupMarker.FILE_NAME));
  }

  /**
   * Returns the brokers with a longer log that remember a later write to the disk at {@code
   * address}. No copy from a backup counts against another, and every other disk counts against a
   * copy that has not been written.
   */
  private List<String> listWitnesses(String address) {
    PeerReport report = getReport(address);
    // An empty disk has no term to compare.
    if (report.diskState() == DiskState.EMPTY || report.position().equals(LogPosition.EMPTY)) {
      return List.of();
    }
    return listLongerLogs(report)
        .filter(witness -> !report.isBackupCopy() || !getReport(witness).isBackupCopy())
        .filter(
            witness ->
                report.backupState() == PeerReport.BackupState.MARKED
                    || getReport(witness).peerTerms().stream()
                        .anyMatch(seen -> seen.address().equals(address) && seen.isAheadOf(report)))
        .toList();
  }

  private Stream<String> listLongerLogs(PeerReport report) {
    return reports.keySet().stream()
        .filter(other -> report.position().isBefore(getReport(other).position()));
  }

  private PeerReport getReport(String address) {
    return Objects.requireNonNull(reports.get(address));
  }
}
