package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.plan.KafkaEnd;
import dev.ridethrough.core.plan.KafkaStart;
import dev.ridethrough.gateway.entry.TopicIdentity;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.runtime.kafka.BoundedClients;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;

/** Looks up offsets of a user's topic, which a reader needs only at a start and after a loss. */
final class SourceTopic implements AutoCloseable {
  /** A server that has not responded this long after the first one counts as down. */
  private static final Duration SERVER_CHECK_TIMEOUT = Duration.ofSeconds(2);

  record Description(TopicIdentity identity, int partitionCount) {}

  private final KafkaClientSettings settings;
  private final Admin admin;
  private final String name;

  SourceTopic(KafkaClientSettings settings, String name) {
    this.settings = settings.selectVerifiedServer();
    this.admin = BoundedClients.createAdmin(this.settings.createAdminProperties());
    this.name = name;
  }

  /**
   * Throws {@link KafkaException} if one of several bootstrap servers responds with another cluster
   * ID. Each Kafka client would select one of those clusters at random.
   */
  static void checkBootstrapServers(
      KafkaClientSettings settings, String name, @Nullable String expectedClusterId) {
    List<Callable<Optional<String>>> tasks = new ArrayList<>();
    for (KafkaClientSettings serverSettings : settings.splitByServer()) {
      tasks.add(
          () -> {
            try (SourceTopic topic = new SourceTopic(serverSettings, name)) {
              return topic.fetchClusterId();
            }
          });
    }
    if (tasks.size() < 2) {
      return;
    }
    ExecutorService executor =
        Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("source-server-check").daemon().factory());
    try {
      var responses = new ExecutorCompletionService<Optional<String>>(executor);
      tasks.forEach(responses::submit);
      Long deadlineNanos = null;
      for (int count = 0; count < tasks.size(); count++) {
        Future<Optional<String>> response =
            deadlineNanos == null
                ? responses.take()
                : responses.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (response != null && response.state() == Future.State.SUCCESS) {
          compareClusterIds(expectedClusterId, response.resultNow().orElse(null));
          deadlineNanos =
              Objects.requireNonNullElse(
                  deadlineNanos, System.nanoTime() + SERVER_CHECK_TIMEOUT.toNanos());
        }
      }
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    } finally {
      executor.shutdownNow();
    }
  }

  /** Throws {@link KafkaException} if the offsets would come from another Kafka cluster. */
  void checkClusterId(@Nullable String expectedClusterId) {
    compareClusterIds(expectedClusterId, fetchClusterId().orElse(null));
  }

  /** Returns nothing if the topic does not exist. */
  Optional<Description> fetchDescription() {
    try {
      TopicDescription topic =
          waitForResult(admin.describeTopics(List.of(name)).allTopicNames())
              .values()
              .iterator()
              .next();
      var identity = new TopicIdentity(fetchClusterId().orElse(null), topic.topicId().toString());
      return Optional.of(new Description(identity, topic.partitions().size()));
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Returns false if Kafka refuses to show the topic's {@code cleanup.policy}. */
  boolean hasCompactPolicy() {
    return fetchConfig(TopicConfig.CLEANUP_POLICY_CONFIG)
        .filter(policy -> policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT))
        .isPresent();
  }

  /** Returns nothing if Kafka refuses to show the topic's {@code key}. */
  Optional<String> fetchConfig(String key) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
    try {
      return waitForResult(admin.describeConfigs(List.of(resource)).all()).values().stream()
          .flatMap(config -> Stream.ofNullable(config.get(key)))
          .findFirst()
          .map(ConfigEntry::value);
    } catch (CompletionException e) {
      if (e.getCause() instanceof AuthorizationException
          || e.getCause() instanceof UnsupportedVersionException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /**
   * Returns the leader epochs by partition index, which reveal a later truncation of the offsets
   * that are looked up next. It omits the partitions that have never had a message.
   */
  Map<Integer, Integer> fetchLookupEpochs(int partitionCount) {
    List<ListOffsetsResultInfo> ends =
        fetchResults(listIndexes(partitionCount), OffsetSpec.latest());
    Map<Integer, Integer> epochs = new HashMap<>();
    for (int index = 0; index < partitionCount; index++) {
      if (ends.get(index).offset() > 0 && ends.get(index).leaderEpoch().isPresent()) {
        epochs.put(index, ends.get(index).leaderEpoch().orElseThrow());
      }
    }
    return epochs;
  }

  List<Long> fetchEarliestOffsets(int partitionCount) {
    return fetchOffsets(listIndexes(partitionCount), OffsetSpec.earliest());
  }

  List<Long> fetchEndOffsets(int partitionCount) {
    return fetchOffsets(listIndexes(partitionCount), OffsetSpec.latest());
  }

  /**
   * Returns the offset of each partition before which a job with this {@code end} stops. {@code
   * isCompacted} is the job's {@code compacted}.
   */
  List<Long> fetchStopOffsets(int partitionCount, @Nullable KafkaEnd end, boolean isCompacted) {
    return end == null
        ? Collections.nCopies(partitionCount, TopicRanges.UNBOUNDED_OFFSET)
        : fetchOffsetsAtTime(partitionCount, end.timeMillis(), isCompacted);
  }

  /** The same for the offsets at which a job with this {@code start} begins. */
  List<Long> fetchStartOffsets(
      int partitionCount, @Nullable KafkaStart start, boolean isCompacted) {
    if (start == null) {
      return fetchEarliestOffsets(partitionCount);
    }
    Long timeMillis = start.timeMillis() == null ? start.submissionMillis() : start.timeMillis();
    return fetchOffsetsAtTime(partitionCount, timeMillis, isCompacted);
  }

  /**
   * Returns each partition's first committed message at {@code timeMillis} or later, or its end.
   */
  private List<Long> fetchOffsetsAtTime(
      int partitionCount, @Nullable Long timeMillis, boolean isCompacted) {
    // The ends come first, so that a message that arrives between the requests is not skipped.
    List<Long> endOffsets = fetchEndOffsets(partitionCount);
    if (timeMillis == null) {
      return endOffsets;
    }
    List<Integer> indexes = listIndexes(partitionCount);
    List<ListOffsetsResultInfo> newest = fetchResults(indexes, OffsetSpec.maxTimestamp());
    List<Long> matches = fetchOffsets(indexes, OffsetSpec.forTimestamp(timeMillis));
    List<Long> earliestOffsets = fetchEarliestOffsets(partitionCount);
    Map<Integer, Long> minOffsets = new HashMap<>();
    for (int index : indexes) {
      // After a deletion of records, a broker may find no match although there is one.
      if (matches.get(index) >= 0 || newest.get(index).timestamp() >= timeMillis) {
        minOffsets.put(index, Math.max(matches.get(index), earliestOffsets.get(index)));
      }
    }
    return new TimestampSearch(timeMillis, endOffsets)
        .findOffsets(settings, name, isCompacted, minOffsets);
  }

  private static List<Integer> listIndexes(int partitionCount) {
    return IntStream.range(0, partitionCount).boxed().toList();
  }

  /** Returns for each of {@code offsets}, by partition index, the nearest offset that exists. */
  Map<Integer, Long> fetchNearestOffsets(Map<Integer, Long> offsets) {
    List<Integer> indexes = List.copyOf(offsets.keySet());
    Iterator<Long> starts = fetchOffsets(indexes, OffsetSpec.earliest()).iterator();
    Iterator<Long> ends = fetchOffsets(indexes, OffsetSpec.latest()).iterator();
    Map<Integer, Long> nearestOffsets = new HashMap<>();
    for (int index : indexes) {
      long offset = Objects.requireNonNull(offsets.get(index));
      nearestOffsets.put(index, Math.max(starts.next(), Math.min(offset, ends.next())));
    }
    return nearestOffsets;
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private static void compareClusterIds(@Nullable String expectedId, @Nullable String actualId) {
    if (expectedId != null && actualId != null && !expectedId.equals(actualId)) {
      List<String> ids = List.of(expectedId, actualId);
      throw new KafkaException(
          ("the bootstrap servers belong to two Kafka clusters, with cluster_id=%s and"
                  + " cluster_id=%s; list only the servers of one")
              .formatted(Collections.min(ids), Collections.max(ids)));
    }
  }

  private Optional<String> fetchClusterId() {
    return Optional.ofNullable(waitForResult(admin.describeCluster().clusterId()));
  }

  private List<Long> fetchOffsets(List<Integer> indexes, OffsetSpec spec) {
    return fetchResults(indexes, spec).stream().map(ListOffsetsResultInfo::offset).toList();
  }

  /** An open transaction hides neither the end of a partition nor the messages after it. */
  private List<ListOffsetsResultInfo> fetchResults(List<Integer> indexes, OffsetSpec spec) {
    List<TopicPartition> partitions =
        indexes.stream().map(index -> new TopicPartition(name, index)).toList();
    ListOffsetsResult result =
        admin.listOffsets(
            partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> spec)),
            new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED));
    return partitions.stream()
        .map(partition -> waitForResult(result.partitionResult(partition)))
        .toList();
  }

  private static <T> T waitForResult(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }
}
