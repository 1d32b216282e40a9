package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.core.log.LogProblem;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Tells an operator what the drain of the broker {@code brokerId} is waiting for. */
public record DrainProgress(StoreOutage outage, String brokerId) {
  /** Returns the number of input partitions of which the broker may hold records. */
  public int countPartitions() {
    return (int)
        outage.metadata().topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .filter(stores -> stores.hasStore(brokerId))
            .count();
  }

  /** Describes the failed brokers without which the drain cannot finish, if there are any. */
  public Optional<String> findObstacle() {
    Broker broker = outage.metadata().findBroker(brokerId).orElse(null);
    if (broker == null
        || broker.state() != BrokerState.DRAINING
        || outage.metadata().isDrained(brokerId)) {
      return Optional.empty();
    }
    Set<String> requiredIds = new TreeSet<>();
    for (StoreSet stores : outage.metadata().listStoreSets()) {
      if (stores.hasStore(brokerId)) {
        Optional<LogProblem> obstacle = outage.describeOutage(stores, brokerId);
        if (obstacle.isPresent()) {
          return obstacle.map(problem -> problem.cause() + "; " + problem.remedy());
        }
        requiredIds.addAll(listSilentIds(stores.currentStores()));
      }
    }
    if (broker.isVoter()) {
      requiredIds.addAll(listSilentIds(listPossibleVoterIds()));
    }
    return requiredIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("the brokers %s are down, but must copy its records; start them, or add others, which"
                    + " replace them within 2 minutes")
                .formatted(requiredIds));
  }

  /** Returns the active voters, or all active brokers if too few of them are live. */
  private List<String> listPossibleVoterIds() {
    List<Broker> active =
        outage.metadata().brokers().stream()
            .filter(broker -> broker.state() == BrokerState.ACTIVE)
            .toList();
    boolean hasSuccessor =
        active.stream().filter(broker -> outage.isLive(broker.id())).count()
            >= outage.metadata().faultTolerance().getReplicaCount();
    return active.stream()
        .filter(broker -> broker.isVoter() || !hasSuccessor)
        .map(Broker::id)
        .toList();
  }

  private List<String> listSilentIds(List<String> ids) {
    return ids.stream().filter(id -> !outage.isLive(id)).toList();
  }
}
