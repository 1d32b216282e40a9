package dev.ridethrough.broker.raft;

import dev.ridethrough.broker.raft.PeerReport.DiskState;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Judges the voters' disks by the latest reports of all brokers. A disk that looks intact is old if
 * a broker with a longer log remembers a later term of it. After a restore, a disk that was not
 * restored thus stops the others, instead of replacing their logs with its longer one.
 *
 * @param reports by address, this broker's own included
 */
record DiskInspection(Map<String, PeerReport> reports) {
  DiskState getDiskState(String address) {
    List<String> witnesses = listWitnesses(address);
    boolean mayAllBeCopies =
        witnesses.stream().noneMatch(witness -> getReport(witness).keepsWitnessFile());
    return witnesses.isEmpty() || (mayAllBeCopies && isEarlierCopy(address))
        ? getReport(address).diskState()
        : DiskState.DAMAGED;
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
                : ", restore or delete the data directories of %s, which are newer"
                    .formatted(witnesses));
  }

  /**
   * Returns the brokers with a longer log that remember a later term of the disk at {@code
   * address}.
   */
  private List<String> listWitnesses(String address) {
    PeerReport report = getReport(address);
    // An empty disk has no term to compare.
    if (report.diskState() == DiskState.EMPTY || report.position().equals(LogPosition.EMPTY)) {
      return List.of();
    }
    return reports.keySet().stream()
        .filter(witness -> report.position().isBefore(getReport(witness).position()))
        .filter(
            witness ->
                getReport(witness).peerTerms().stream()
                    .anyMatch(
                        seen -> seen.address().equals(address) && seen.term() > report.diskTerm()))
        .toList();
  }

  /**
   * Returns whether another old disk has seen this one's broker start again. They were then copied
   * one after another, and a longer log that has been restored is the last copy of that backup.
   */
  private boolean isEarlierCopy(String address) {
    long startSequence = getReport(address).startSequence();
    return reports.keySet().stream()
        .filter(other -> !listWitnesses(other).isEmpty())
        .flatMap(other -> getReport(other).peerTerms().stream())
        .anyMatch(seen -> seen.address().equals(address) && seen.startSequence() >= startSequence);
  }

  private PeerReport getReport(String address) {
    return Objects.requireNonNull(reports.get(address));
  }
}
