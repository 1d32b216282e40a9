package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.core.log.LogProblem;
import dev.ridethrough.core.log.Topics;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the partitions of which more stores are down than the fault tolerance. */
public record StoreOutage(BrokerMetadata metadata, List<String> liveIds) {
  /** Is empty while no broker answers, since their states are unknown then. */
  public Optional<LogProblem> findProblem(UUID jobId) {
    return metadata.topics().stream()
        .filter(topic -> !liveIds.isEmpty() && topic.isInput())
        .filter(topic -> Topics.findJobId(topic.name()).equals(Optional.of(jobId)))
        .flatMap(topic -> topic.partitions().stream())
        .distinct()
        .flatMap(stores -> describeOutage(stores, null).stream())
        .findFirst();
  }

  /** The remedy names {@code preferredId} as the broker to remove, if that one is down. */
  Optional<LogProblem> describeOutage(StoreSet stores, @Nullable String preferredId) {
    List<String> silentIds =
        Stream.concat(stores.earlierStores().stream(), stores.currentStores().stream())
            .filter(id -> !liveIds.contains(id))
            .sorted()
            .toList();
    if (silentIds.size() <= metadata.countRedundantStores()) {
      return Optional.empty();
    }
    return Optional.of(
        new LogProblem(
            LogProblem.Kind.STORES_DOWN,
            "the brokers %s are down, and may hold the only copies of acknowledged records"
                .formatted(silentIds),
            ("start one of them, or if their disks are lost, run `ridethrough brokers remove %s"
                    + " --accept-data-loss`")
                .formatted(
                    preferredId != null && silentIds.contains(preferredId)
                        ? preferredId
                        : silentIds.getFirst())));
  }
}
