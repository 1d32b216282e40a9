package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.raft.Members;
import dev.ridethrough.core.log.Topics;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The brokers and topics of a cluster, as Raft has committed them. A copy may be stale.
 *
 * @param version grows with every change
 * @param mayLackSecondCopies is true in a cluster that was founded with format version 1, until all
 *     stores have confirmed that they hold no only copy. That version added voters before it had
 *     copied the first broker's input.
 * @param hasHadThreeVoters stays true when a dead broker loses its vote
 * @param restoreId see {@link dev.ridethrough.core.node.Log#getRestoreId}
 */
public record BrokerMetadata(
    long version,
    List<Broker> brokers,
    List<Topic> topics,
    boolean mayLackSecondCopies,
    FaultTolerance faultTolerance,
    boolean hasHadThreeVoters,
    long restoreId) {
  /** What a client knows before a broker has answered. */
  public static final BrokerMetadata EMPTY =
      new BrokerMetadata(0, List.of(), List.of(), false, FaultTolerance.DEFAULT, false, 0);

  /** A broker registers as ACTIVE. An operator may then set any state. */
  public enum BrokerState {
    ACTIVE,
    /** Is assigned no partition, but still serves the records that it holds. */
    DRAINING,
    REMOVED
  }

  /**
   * A broker.
   *
   * @param address the {@code host:port} of its transport
   */
  public record Broker(
      String id, String address, String rack, BrokerState state, boolean isVoter) {}

  /**
   * The stores of one input partition, by broker ID.
   *
   * @param currentStores those that receive appends: each in another rack, if there are as many
   * @param earlierStores those that may still hold records of the partition
   */
  public record StoreSet(List<String> currentStores, List<String> earlierStores) {
    public boolean hasStore(String brokerId) {
      return currentStores.contains(brokerId) || earlierStores.contains(brokerId);
    }

    public List<String> listStores() {
      return Stream.concat(currentStores.stream(), earlierStores.stream()).toList();
    }
  }

  /**
   * A topic.
   *
   * @param id the metadata version that created it, which no other topic ever has. So an ID up to
   *     the version of a copy that lacks the topic belongs to a deleted topic.
   * @param partitions the stores of each partition; empty for an ordered topic
   * @param trimTimeMillis input records with an earlier timestamp may be deleted
   */
  public record Topic(String name, long id, List<StoreSet> partitions, long trimTimeMillis) {
    Topic withPartitions(List<StoreSet> newPartitions) {
      return new Topic(name, id, List.copyOf(newPartitions), trimTimeMillis);
    }

    public boolean isInput() {
      return Topics.isBlockTopic(name);
    }
  }

  public Optional<Broker> findBroker(String id) {
    return brokers.stream().filter(broker -> broker.id().equals(id)).findFirst();
  }

  public List<Broker> findBrokers(List<String> ids) {
    return ids.stream().flatMap(id -> findBroker(id).stream()).toList();
  }

  /**
   * Returns the number of a partition's stores without which the others still hold every
   * acknowledged entry. A third voter shows that each has a second copy; see {@link VoterPlanner}.
   */
  public int countRedundantStores() {
    return !mayLackSecondCopies && (hasHadThreeVoters || hasThreeVoters())
        ? faultTolerance.confirmed()
        : 0;
  }

  boolean hasThreeVoters() {
    return brokers.stream().filter(Broker::isVoter).count() >= Members.MIN_REDUNDANT_VOTER_COUNT;
  }

  /** Returns the distinct store sets of all input partitions. */
  List<StoreSet> listStoreSets() {
    return topics.stream().flatMap(topic -> topic.partitions().stream()).distinct().toList();
  }

  /** Returns whether the broker holds nothing that the cluster needs, and will be given nothing. */
  public boolean isDrained(String brokerId) {
    return findBroker(brokerId)
            .map(broker -> broker.state() != BrokerState.ACTIVE && !broker.isVoter())
            .orElse(true)
        && !hasInput(brokerId);
  }

  /** Returns whether the broker is a current or earlier store of any input partition. */
  boolean hasInput(String brokerId) {
    return topics.stream()
        .flatMap(topic -> topic.partitions().stream())
        .anyMatch(stores -> stores.hasStore(brokerId));
  }

  public Optional<Topic> findTopic(String name) {
    return topics.stream().filter(topic -> topic.name().equals(name)).findFirst();
  }
}
