package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Raises the {@link FaultTolerance} in two steps, and computes how much of it is left.
 *
 * <p>The target follows the highest request of any broker, once there are enough racks. That adds
 * stores and voters. It is confirmed once they hold the earlier records too.
 *
 * @param reports those of the live brokers, by address
 */
record FaultTolerancePlanner(
    BrokerMetadata metadata, List<String> voters, Map<String, BrokerReport> reports) {
  /** {@code areVotersComplete} tells that each voter holds every entry and blob. */
  Optional<Command> planRaise(boolean areVotersComplete) {
    FaultTolerance present = metadata.faultTolerance();
    int requested =
        reports.values().stream()
            .mapToInt(report -> report.process().requestedFaultTolerance())
            .max()
            .orElse(present.target());
    List<Broker> activeBrokers =
        listBrokers(
            broker ->
                broker.state() == BrokerState.ACTIVE && reports.containsKey(broker.address()));
    if (requested > present.target()
        && FaultTolerance.countRacks(activeBrokers) >= FaultTolerance.countReplicas(requested)) {
      return Optional.of(
          new Command.RaiseFaultTolerance(new FaultTolerance(requested, present.confirmed())));
    }
    boolean isConfirmed =
        present.confirmed() < present.target()
            && areVotersComplete
            && FaultTolerance.countRacks(listBrokers(this::isVoter)) >= present.getReplicaCount()
            && hasCopiedInput(present.target());
    return isConfirmed
        ? Optional.of(
            new Command.RaiseFaultTolerance(new FaultTolerance(present.target(), present.target())))
        : Optional.empty();
  }

  /** Returns whether every store's entries have copies in {@code faultTolerance} other racks. */
  boolean hasCopiedInput(int faultTolerance) {
    return listBrokers(broker -> metadata.hasInput(broker.id())).stream()
        .map(broker -> reports.get(broker.address()))
        .allMatch(
            report ->
                report != null
                    && report.process().store().confirmedFaultTolerance() >= faultTolerance);
  }

  /**
   * Returns how many racks, whichever they are, the ready brokers can lose and keep all quorums.
   */
  int countToleratedRackLosses() {
    int lossCount = Math.min(metadata.countRedundantStores(), countToleratedVoterRacks());
    int quorumSize = metadata.faultTolerance().target() + 1;
    StoreOutage outage = new StoreOutage(metadata, BrokerReport.listLiveBrokers(reports.values()));
    for (StoreSet stores : metadata.listStoreSets()) {
      List<Broker> readyStores =
          metadata.findBrokers(stores.currentStores()).stream().filter(this::isReady).toList();
      int spareCount =
          outage.mayHideEntries(stores) ? 0 : FaultTolerance.countRacks(readyStores) - quorumSize;
      lossCount = Math.min(lossCount, spareCount);
    }
    return Math.max(0, lossCount);
  }

  private int countToleratedVoterRacks() {
    return countToleratedRacks(listBrokers(broker -> isVoter(broker) && isReady(broker)));
  }

  /** Returns -1 unless one of {@code remainingVoters} has working links to a majority. */
  private int countToleratedRacks(List<Broker> remainingVoters) {
    boolean hasLeader =
        remainingVoters.stream()
            .anyMatch(
                leader ->
                    remainingVoters.stream()
                            .filter(
                                voter ->
                                    voter.equals(leader)
                                        || (isHeardBy(voter, leader) && isHeardBy(leader, voter)))
                            .count()
                        > voters.size() / 2);
    if (!hasLeader) {
      return -1;
    }
    return 1
        + remainingVoters.stream()
            .map(Broker::rack)
            .distinct()
            .mapToInt(
                rack ->
                    countToleratedRacks(
                        remainingVoters.stream()
                            .filter(voter -> !voter.rack().equals(rack))
                            .toList()))
            .min()
            .orElseThrow();
  }

  private boolean isHeardBy(Broker sender, Broker receiver) {
    return Objects.requireNonNull(reports.get(receiver.address()))
        .liveAddresses()
        .contains(sender.address());
  }

  private boolean isVoter(Broker broker) {
    return voters.contains(broker.address());
  }

  private boolean isReady(Broker broker) {
    BrokerReport report = reports.get(broker.address());
    return report != null && report.process().isReady() && report.process().store().isCaughtUp();
  }

  private List<Broker> listBrokers(Predicate<Broker> filter) {
    return metadata.brokers().stream().filter(filter).toList();
  }
}
