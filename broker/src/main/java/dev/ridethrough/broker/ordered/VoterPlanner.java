package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.raft.Members;
import io.microraft.MembershipChangeMode;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses the next step towards three voters on active brokers in three racks. A replacement
 * catches up as a learner, and is promoted after the voter that it replaces has left.
 *
 * @param liveAddresses the brokers from which the leader receives reports, and the leader
 * @param currentAddresses those whose log has reached the present configuration
 * @param completeAddresses those that also hold every blob
 */
record VoterPlanner(
    Members members,
    List<Broker> brokers,
    Collection<String> absentAddresses,
    Set<String> liveAddresses,
    Set<String> currentAddresses,
    Set<String> completeAddresses) {
  record Step(String address, MembershipChangeMode mode) {}

  Optional<Step> planStep() {
    List<String> voters = members.voters();
    String leaving = findLeavingVoter().orElse(null);
    List<String> staying = voters.stream().filter(voter -> !voter.equals(leaving)).toList();
    boolean hasVacancy = voters.size() < Members.MAX_VOTER_COUNT;
    String candidate =
        hasVacancy || leaving != null
            ? findCandidate(staying).map(Broker::address).orElse(null)
            : null;
    for (String learner : members.learners()) {
      if (!learner.equals(candidate)) {
        return Optional.of(new Step(learner, MembershipChangeMode.REMOVE_MEMBER));
      }
    }
    // A starting broker waits for the report of every member, so a lost voter leaves first.
    if (leaving != null
        && !hasVacancy
        && currentAddresses.containsAll(staying)
        && (isLost(leaving)
            || (candidate != null
                && members.hasMember(candidate)
                && completeAddresses.contains(candidate)))) {
      return Optional.of(new Step(leaving, MembershipChangeMode.REMOVE_MEMBER));
    }
    if (candidate == null) {
      return Optional.empty();
    }
    if (!members.hasMember(candidate)) {
      return Optional.of(new Step(candidate, MembershipChangeMode.ADD_LEARNER));
    }
    return hasVacancy && currentAddresses.contains(candidate)
        ? Optional.of(new Step(candidate, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER))
        : Optional.empty();
  }

  private Optional<Broker> findBroker(String address) {
    return brokers.stream().filter(broker -> broker.address().equals(address)).findFirst();
  }

  private BrokerState getState(String address) {
    return findBroker(address).map(Broker::state).orElse(BrokerState.ACTIVE);
  }

  private String getRack(String address) {
    return findBroker(address).map(Broker::rack).orElse(address);
  }

  private boolean isLost(String address) {
    return absentAddresses.contains(address)
        || getState(address) == BrokerState.REMOVED
        || (getState(address) == BrokerState.DRAINING && !liveAddresses.contains(address));
  }

  private Optional<String> findLeavingVoter() {
    List<String> voters = members.voters();
    List<String> racks = voters.stream().map(this::getRack).toList();
    boolean hasUnusedRack =
        findCandidate(voters).filter(broker -> !racks.contains(broker.rack())).isPresent();
    return voters.stream()
        .filter(this::isLost)
        .findFirst()
        .or(
            () ->
                voters.stream()
                    .filter(voter -> getState(voter) == BrokerState.DRAINING)
                    .findFirst())
        .or(
            () ->
                voters.stream()
                    .filter(
                        voter -> hasUnusedRack && Collections.frequency(racks, getRack(voter)) > 1)
                    .findFirst());
  }

  private Optional<Broker> findCandidate(List<String> stayingVoters) {
    List<String> racks = stayingVoters.stream().map(this::getRack).toList();
    return brokers.stream()
        .filter(
            broker ->
                broker.state() == BrokerState.ACTIVE
                    && liveAddresses.contains(broker.address())
                    && !members.voters().contains(broker.address()))
        .min(
            Comparator.comparing((Broker broker) -> racks.contains(broker.rack()))
                .thenComparing(broker -> !members.hasMember(broker.address())));
  }
}
