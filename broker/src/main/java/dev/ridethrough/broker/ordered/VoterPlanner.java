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
 * Chooses the next step towards {@code targetVoterCount} voters on active brokers, each in another
 * rack. A replacement catches up as a learner, and is promoted before a live voter leaves, so that
 * every configuration on the way survives as many failures.
 *
 * <p>Of five voters, a lost one too leaves only after its successor's promotion. So a commit always
 * needs three of them, on which a recovering voter relies when it skips a silent one.
 *
 * @param liveAddresses the brokers from which the leader receives reports, and the leader
 * @param writableAddresses those that can write their journal
 * @param currentAddresses the live ones whose log has reached the present configuration
 * @param completeAddresses those that also hold every blob
 * @param redundantAddresses the live ones that hold no only copy of any input
 */
record VoterPlanner(
    Members members,
    int targetVoterCount,
    List<Broker> brokers,
    Collection<String> absentAddresses,
    Set<String> liveAddresses,
    Set<String> writableAddresses,
    Set<String> currentAddresses,
    Set<String> completeAddresses,
    Set<String> redundantAddresses) {
  record Step(String address, MembershipChangeMode mode) {}

  Optional<Step> planStep() {
    List<String> voters = members.voters();
    String leaving = findLeavingVoter().orElse(null);
    if (voters.size() > targetVoterCount) {
      return Optional.of(
          new Step(
              leaving == null ? voters.getLast() : leaving, MembershipChangeMode.REMOVE_MEMBER));
    }
    boolean hasVacancy = voters.size() < targetVoterCount;
    String candidate = findSuccessor().orElse(null);
    for (String learner : members.learners()) {
      if (!learner.equals(candidate)) {
        return Optional.of(new Step(learner, MembershipChangeMode.REMOVE_MEMBER));
      }
    }
    List<String> staying = listStayingVoters();
    boolean removesLostVoterFirst = targetVoterCount == Members.MIN_REDUNDANT_VOTER_COUNT;
    List<String> required =
        staying.stream().filter(voter -> removesLostVoterFirst || !isLost(voter)).toList();
    boolean canReplace = currentAddresses.containsAll(required);
    // Beside three voters, a starting broker waits for the report of each.
    if (leaving != null
        && removesLostVoterFirst
        && !hasVacancy
        && isLost(leaving)
        && canReplace
        && writableAddresses.containsAll(staying)) {
      return Optional.of(new Step(leaving, MembershipChangeMode.REMOVE_MEMBER));
    }
    if (candidate == null) {
      return Optional.empty();
    }
    if (!members.hasMember(candidate)) {
      return Optional.of(new Step(candidate, MembershipChangeMode.ADD_LEARNER));
    }
    boolean isPromotable =
        hasVacancy
            ? currentAddresses.contains(candidate) && canAddVoter()
            : canReplace && completeAddresses.contains(candidate);
    return isPromotable
        ? Optional.of(new Step(candidate, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER))
        : Optional.empty();
  }

  /** Returns whether a vote is due to move to the broker at {@code address}. */
  boolean isVoteDue(String address) {
    Broker broker = findBroker(address).filter(this::isCandidate).orElse(null);
    if (broker == null) {
      return false;
    }
    // Several votes may be due, which move one at a time.
    List<String> racks =
        members.voters().stream()
            .filter(voter -> !isLost(voter))
            .map(this::getRack)
            .distinct()
            .toList();
    return members.voters().size() == 1
        || findSuccessor().filter(address::equals).isPresent()
        || (racks.size() < targetVoterCount && !racks.contains(broker.rack()));
  }

  /**
   * A third voter lets the cluster go on without either of the others, and give up its input. So it
   * waits until that input has a second copy. The second voter does not, since it protects the log.
   */
  private boolean canAddVoter() {
    return members.voters().size() != 2 || redundantAddresses.containsAll(members.voters());
  }

  private List<String> listStayingVoters() {
    String leaving = findLeavingVoter().orElse(null);
    return members.voters().stream().filter(voter -> !voter.equals(leaving)).toList();
  }

  private Optional<String> findSuccessor() {
    List<String> staying = listStayingVoters();
    return staying.size() < targetVoterCount
        ? findCandidate(staying).map(Broker::address)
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
        || (!liveAddresses.contains(address)
            && (getState(address) == BrokerState.DRAINING || hasMoved(address)));
  }

  /** A broker that registers at a new address leaves its vote at one that belongs to no broker. */
  private boolean hasMoved(String address) {
    return findBroker(address).isEmpty() && brokers.stream().anyMatch(this::isCandidate);
  }

  private Optional<String> findLeavingVoter() {
    List<String> voters = members.voters();
    List<String> racks = voters.stream().map(this::getRack).toList();
    boolean canLeaveRack =
        voters.size() > targetVoterCount
            || findCandidate(voters).filter(broker -> !racks.contains(broker.rack())).isPresent();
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
                        voter -> canLeaveRack && Collections.frequency(racks, getRack(voter)) > 1)
                    .findFirst());
  }

  private boolean isCandidate(Broker broker) {
    return broker.state() == BrokerState.ACTIVE
        && writableAddresses.contains(broker.address())
        && !members.voters().contains(broker.address());
  }

  private Optional<Broker> findCandidate(List<String> stayingVoters) {
    List<String> racks = stayingVoters.stream().map(this::getRack).toList();
    return brokers.stream()
        .filter(this::isCandidate)
        .min(
            Comparator.comparing((Broker broker) -> racks.contains(broker.rack()))
                .thenComparing(broker -> !members.hasMember(broker.address())));
  }
}
