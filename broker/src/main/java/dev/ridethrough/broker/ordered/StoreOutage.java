package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.core.log.LogProblem;
import dev.ridethrough.core.log.Topics;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the partitions whose silent stores may hold the only copy of an acknowledged entry. */
public record StoreOutage(BrokerMetadata metadata, List<LiveBroker> liveBrokers) {
  /** Is empty while no broker answers, since their states are unknown then. */
  public Optional<LogProblem> findProblem(UUID jobId) {
    return metadata.topics().stream()
        .filter(topic -> !liveBrokers.isEmpty() && topic.isInput())
        .filter(topic -> Topics.findJobId(topic.name()).equals(Optional.of(jobId)))
        .flatMap(topic -> topic.partitions().stream())
        .distinct()
        .flatMap(stores -> describeOutage(stores, null).stream())
        .findFirst();
  }

  /** Returns whether the stores that answer readers include each entry of {@code topic}. */
  public boolean hasReadQuorums(String topic) {
    List<String> servingIds =
        liveBrokers.stream().filter(LiveBroker::isStoreLoaded).map(LiveBroker::id).toList();
    return metadata.findTopic(topic).stream()
        .flatMap(found -> found.partitions().stream())
        .map(StoreSet::listStores)
        .allMatch(
            ids ->
                ids.stream().filter(servingIds::contains).count()
                    >= Math.max(1, ids.size() - metadata.faultTolerance().confirmed()));
  }

  boolean isLive(String brokerId) {
    return liveBrokers.stream().anyMatch(broker -> broker.id().equals(brokerId));
  }

  /** See {@link StoreIntegrity#mayHideEntries}. */
  boolean mayHideEntries(StoreSet stores) {
    return StoreIntegrity.mayHideEntries(
        listSilentIds(stores).size(),
        streamLiveStores(stores).map(LiveBroker::storeIntegrity).toList(),
        metadata.countRedundantStores());
  }

  /** The remedy names {@code preferredId} as the broker to remove, if that one is down. */
  Optional<LogProblem> describeOutage(StoreSet stores, @Nullable String preferredId) {
    if (!mayHideEntries(stores)) {
      return Optional.empty();
    }
    List<String> silentIds = listSilentIds(stores);
    List<String> recoveringIds =
        streamLiveStores(stores)
            .filter(store -> store.storeIntegrity() != StoreIntegrity.CURRENT)
            .map(LiveBroker::id)
            .sorted()
            .toList();
    String cause =
        "the brokers %s are down, and may hold the only copies of acknowledged records"
            .formatted(silentIds);
    return Optional.of(
        new LogProblem(
            LogProblem.Kind.STORES_DOWN,
            recoveringIds.isEmpty()
                ? cause
                : "%s, since the disks of %s may be empty, old or corrupt"
                    .formatted(cause, recoveringIds),
            ("start one of them, or if their disks are lost, run `ridethrough brokers remove %s"
                    + " --accept-data-loss`")
                .formatted(
                    preferredId != null && silentIds.contains(preferredId)
                        ? preferredId
                        : silentIds.getFirst())));
  }

  private List<String> listSilentIds(StoreSet stores) {
    return stores.listStores().stream().filter(id -> !isLive(id)).sorted().toList();
  }

  private Stream<LiveBroker> streamLiveStores(StoreSet stores) {
    return liveBrokers.stream().filter(broker -> stores.hasStore(broker.id()));
  }
}
