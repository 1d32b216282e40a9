package dev.ridethrough.broker.ordered;

import static dev.ridethrough.broker.ordered.FaultTolerance.countRacks;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.ordered.BrokerMetadata.Topic;
import dev.ridethrough.core.log.Topics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The replicated brokers and topics. */
final class MetadataState {
  private static final int MAX_PARTITION_COUNT = 1 << 16;

  private BrokerMetadata metadata = BrokerMetadata.EMPTY;
  private List<String> absentAddresses = List.of();
  private List<String> suspectedAddresses = List.of();

  BrokerMetadata getMetadata() {
    return metadata;
  }

  /** Returns the brokers that have been silent for so long that others replace them. */
  List<String> listAbsentAddresses() {
    return absentAddresses;
  }

  /** Returns the brokers that no partition's write quorum may depend on, if there are others. */
  List<String> listSuspectedAddresses() {
    return suspectedAddresses;
  }

  void restoreSnapshot(
      BrokerMetadata restoredMetadata,
      List<String> restoredAbsentAddresses,
      List<String> restoredSuspectedAddresses) {
    metadata = restoredMetadata;
    absentAddresses = restoredAbsentAddresses;
    suspectedAddresses = restoredSuspectedAddresses;
  }

  /** Keeps the version, from which the stored entries that follow derive their topic IDs. */
  void markRedundancyUnconfirmed() {
    metadata =
        new BrokerMetadata(
            metadata.version(),
            metadata.brokers(),
            metadata.topics(),
            true,
            metadata.faultTolerance(),
            metadata.hasHadThreeVoters(),
            metadata.restoreId());
  }

  void recordRestore(long restoreId) {
    metadata =
        new BrokerMetadata(
            metadata.version() + 1,
            metadata.brokers(),
            metadata.topics(),
            metadata.mayLackSecondCopies(),
            metadata.faultTolerance(),
            metadata.hasHadThreeVoters(),
            restoreId);
  }

  Outcome applyCommand(Command.MetadataCommand command) {
    return switch (command) {
      case Command.ReadMetadata _ -> Outcome.fromValues(metadata.version());
      case Command.CreateTopics creation -> createTopics(creation.topics());
      case Command.DeleteTopics deletion -> deleteTopics(deletion.names());
      case Command.TrimInput trim -> trimInput(trim);
      case Command.ReleaseStores release -> releaseStores(release);
      case Command.SetBrokerState change -> setBrokerState(change.brokerId(), change.state());
      case Command.DrainBroker drain -> drainBroker(drain.brokerId());
      case Command.ConfirmRedundancy _ -> {
        metadata =
            new BrokerMetadata(
                metadata.version() + 1,
                metadata.brokers(),
                metadata.topics(),
                false,
                metadata.faultTolerance(),
                metadata.hasHadThreeVoters(),
                metadata.restoreId());
        yield Outcome.fromValues(metadata.version());
      }
      case Command.RecordThirdVoter _ -> {
        metadata =
            new BrokerMetadata(
                metadata.version() + 1,
                metadata.brokers(),
                metadata.topics(),
                metadata.mayLackSecondCopies(),
                metadata.faultTolerance(),
                true,
                metadata.restoreId());
        yield reassignStores(metadata.brokers(), metadata.topics());
      }
      case Command.RegisterBroker registration -> registerBroker(registration);
      case Command.SetAbsentBrokers(List<String> addresses) -> {
        absentAddresses = addresses;
        yield reassignStores(metadata.brokers(), metadata.topics());
      }
      case Command.SetSuspectedBrokers(List<String> addresses) -> {
        suspectedAddresses = addresses;
        yield reassignStores(metadata.brokers(), metadata.topics());
      }
      case Command.RaiseFaultTolerance raise -> raiseFaultTolerance(raise.faultTolerance());
      case Command.SetVoters(List<String> addresses) ->
          updateMetadata(
              metadata.brokers().stream()
                  .map(
                      broker ->
                          new Broker(
                              broker.id(),
                              broker.address(),
                              broker.rack(),
                              broker.state(),
                              addresses.contains(broker.address())))
                  .toList(),
              metadata.topics());
    };
  }

  private Outcome raiseFaultTolerance(FaultTolerance requested) {
    FaultTolerance previous = metadata.faultTolerance();
    metadata =
        new BrokerMetadata(
            metadata.version() + 1,
            metadata.brokers(),
            metadata.topics(),
            metadata.mayLackSecondCopies(),
            new FaultTolerance(
                Math.max(previous.target(), requested.target()),
                Math.max(previous.confirmed(), requested.confirmed())),
            metadata.hasHadThreeVoters(),
            metadata.restoreId());
    return reassignStores(metadata.brokers(), metadata.topics());
  }

  private Outcome updateMetadata(List<Broker> brokers, List<Topic> topics) {
    if (!brokers.equals(metadata.brokers()) || !topics.equals(metadata.topics())) {
      metadata =
          new BrokerMetadata(
              metadata.version() + 1,
              List.copyOf(brokers),
              List.copyOf(topics),
              metadata.mayLackSecondCopies(),
              metadata.faultTolerance(),
              metadata.hasHadThreeVoters(),
              metadata.restoreId());
    }
    return Outcome.fromValues(metadata.version());
  }

  private Outcome reassignStores(List<Broker> brokers, List<Topic> topics) {
    StoreAssigner assigner =
        new StoreAssigner(
            brokers,
            metadata.faultTolerance().target(),
            absentAddresses,
            suspectedAddresses,
            metadata.hasHadThreeVoters());
    return updateMetadata(brokers, assigner.assignStores(topics));
  }

  private Outcome replaceTopic(Topic replacement) {
    return updateMetadata(
        metadata.brokers(),
        metadata.topics().stream()
            .map(topic -> topic.id() == replacement.id() ? replacement : topic)
            .toList());
  }

  private Outcome createTopics(List<Command.NewTopic> newTopics) {
    for (Command.NewTopic topic : newTopics) {
      int maxCount = Topics.isBlockTopic(topic.name()) ? MAX_PARTITION_COUNT : 1;
      if (topic.partitionCount() < 1 || topic.partitionCount() > maxCount) {
        return Outcome.fromError(
            "topic %s has partitionCount=%d, expected 1 to %d",
            topic.name(), topic.partitionCount(), maxCount);
      }
    }
    long previousCount = metadata.topics().size();
    for (Command.NewTopic topic : newTopics) {
      int storeSetCount = Topics.isBlockTopic(topic.name()) ? topic.partitionCount() : 0;
      if (metadata.findTopic(topic.name()).orElse(null) instanceof Topic existing) {
        addPartitions(existing, storeSetCount);
      } else {
        List<Topic> topics = new ArrayList<>(metadata.topics());
        topics.add(
            new Topic(
                topic.name(),
                metadata.version() + 1,
                Collections.nCopies(storeSetCount, new StoreSet(List.of(), List.of())),
                0));
        reassignStores(metadata.brokers(), topics);
      }
    }
    return Outcome.fromValues(metadata.topics().size() - previousCount);
  }

  private void addPartitions(Topic topic, int partitionCount) {
    List<StoreSet> partitions = new ArrayList<>(topic.partitions());
    if (partitionCount > partitions.size()) {
      partitions.addAll(
          Collections.nCopies(
              partitionCount - partitions.size(), new StoreSet(List.of(), List.of())));
      reassignStores(
          metadata.brokers(),
          metadata.topics().stream()
              .map(each -> each.id() == topic.id() ? topic.withPartitions(partitions) : each)
              .toList());
    }
  }

  private Outcome deleteTopics(List<String> names) {
    long previousCount = metadata.topics().size();
    updateMetadata(
        metadata.brokers(),
        metadata.topics().stream().filter(topic -> !names.contains(topic.name())).toList());
    return Outcome.fromValues(previousCount - metadata.topics().size());
  }

  private Outcome trimInput(Command.TrimInput trim) {
    Topic topic = metadata.findTopic(trim.topic()).orElse(null);
    if (topic == null) {
      return Outcome.fromUnknownTopic(trim.topic());
    }
    long timeMillis = Math.max(topic.trimTimeMillis(), trim.timeMillis());
    replaceTopic(new Topic(topic.name(), topic.id(), topic.partitions(), timeMillis));
    return Outcome.fromValues(timeMillis);
  }

  private Outcome releaseStores(Command.ReleaseStores release) {
    Topic topic = metadata.findTopic(release.topic()).orElse(null);
    if (topic == null) {
      return Outcome.fromUnknownTopic(release.topic());
    }
    int index = release.partitionIndex();
    List<StoreSet> partitions = new ArrayList<>(topic.partitions());
    if (index < 0
        || index >= partitions.size()
        || !partitions.get(index).equals(release.expectedStores())) {
      return Outcome.fromError(
          "partitionIndex=%d of topic %s does not have %s",
          index, topic.name(), release.expectedStores());
    }
    partitions.set(index, new StoreSet(release.expectedStores().currentStores(), List.of()));
    return replaceTopic(topic.withPartitions(partitions));
  }

  private Outcome drainBroker(String brokerId) {
    List<Broker> active =
        metadata.brokers().stream().filter(broker -> broker.state() == BrokerState.ACTIVE).toList();
    List<Broker> remaining =
        active.stream().filter(broker -> !broker.id().equals(brokerId)).toList();
    int replicaCount = metadata.faultTolerance().getReplicaCount();
    if (remaining.size() < Math.min(replicaCount, active.size())
        || countRacks(remaining) < Math.min(replicaCount, countRacks(active))) {
      return Outcome.fromError(
          "draining broker=%s would leave %d brokers in %d racks; add a broker in rack=%s first",
          brokerId,
          remaining.size(),
          countRacks(remaining),
          metadata.findBroker(brokerId).orElseThrow().rack());
    }
    return setBrokerState(brokerId, BrokerState.DRAINING);
  }

  private Outcome setBrokerState(String brokerId, BrokerState state) {
    Broker broker = metadata.findBroker(brokerId).orElse(null);
    if (broker == null) {
      return Outcome.fromError(
          "broker %s does not exist; the brokers are %s",
          brokerId, metadata.brokers().stream().map(Broker::id).toList());
    }
    long otherCount =
        metadata.brokers().stream()
            .filter(other -> !other.equals(broker) && other.state() == BrokerState.ACTIVE)
            .count();
    // Removing a dead broker lowers no redundancy, but a write quorum must remain.
    FaultTolerance faultTolerance = metadata.faultTolerance();
    int requiredCount =
        state == BrokerState.DRAINING
            ? faultTolerance.getReplicaCount()
            : faultTolerance.target() + 1;
    if (state != BrokerState.ACTIVE && state != broker.state() && otherCount < requiredCount) {
      return Outcome.fromError(
          "%d other brokers are active, but %d are required; add a broker before %s leaves",
          otherCount, requiredCount, brokerId);
    }
    List<Broker> brokers = new ArrayList<>(metadata.brokers());
    brokers.set(
        brokers.indexOf(broker),
        new Broker(brokerId, broker.address(), broker.rack(), state, broker.isVoter()));
    return reassignStores(brokers, metadata.topics());
  }

  /** A broker keeps its state at a new address, and replaces any other broker at that address. */
  private Outcome registerBroker(Command.RegisterBroker registration) {
    Optional<Broker> previous = metadata.findBroker(registration.brokerId());
    List<Broker> brokers = new ArrayList<>(metadata.brokers());
    brokers.removeIf(
        broker ->
            broker.id().equals(registration.brokerId())
                || broker.address().equals(registration.address()));
    brokers.add(
        new Broker(
            registration.brokerId(),
            registration.address(),
            registration.rack(),
            previous.map(Broker::state).orElse(BrokerState.ACTIVE),
            false));
    brokers.sort(Comparator.comparing(Broker::id));
    return reassignStores(brokers, metadata.topics());
  }
}
