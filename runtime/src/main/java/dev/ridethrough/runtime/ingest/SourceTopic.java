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

  private final Admin admin;
  private final String name;

  SourceTopic(KafkaClientSettings settings, String name) {
    this.admin =
        BoundedClients.createAdmin(settings.selectVerifiedServer().createAdminProperties());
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

  /** Returns the offset of each partition before which a job with this {@code end} stops. */
  List<Long> fetchStopOffsets(int partitionCount, @Nullable KafkaEnd end) {
    return end == null
        ? Collections.nCopies(partitionCount, TopicRanges.UNBOUNDED_OFFSET)
        : fetchOffsetsAtTime(partitionCount, end.timeMillis(), OffsetSpec.latest());
  }

  /** Returns the offset of each partition at which a job with this {@code start} begins. */
  List<Long> fetchStartOffsets(int partitionCount, @Nullable KafkaStart start) {
    if (start == null) {
      return fetchOffsets(
          IntStream.range(0, partitionCount).boxed().toList(), OffsetSpec.earliest());
    }
    Long timeMillis = start.timeMillis() == null ? start.submissionMillis() : start.timeMillis();
    return fetchOffsetsAtTime(partitionCount, timeMillis, OffsetSpec.earliest());
  }

  /**
   * Returns each partition's first offset at {@code timeMillis} or later, or else its end. {@code
   * fallback} applies if Kafka cannot find that offset, and must omit no message.
   */
  private List<Long> fetchOffsetsAtTime(
      int partitionCount, @Nullable Long timeMillis, OffsetSpec fallback) {
    List<Integer> indexes = IntStream.range(0, partitionCount).boxed().toList();
    // The ends come first, so that a message that arrives between the requests is not skipped.
    List<Long> offsets = new ArrayList<>(fetchOffsets(indexes, OffsetSpec.latest()));
    if (timeMillis == null) {
      return offsets;
    }
    List<ListOffsetsResultInfo> newest = fetchNewestMessages(indexes);
    List<Long> matches = fetchOffsets(indexes, OffsetSpec.forTimestamp(timeMillis));
    for (int index : indexes) {
      if (matches.get(index) >= 0) {
        offsets.set(index, matches.get(index));
      } else if (!newest.isEmpty()
          && newest.get(index).timestamp() >= timeMillis
          && newest.get(index).offset() < offsets.get(index)) {
        // After a deletion of records, a broker may find no match although there is one.
        offsets.set(index, fetchOffsets(List.of(index), fallback).getFirst());
      }
    }
    return offsets;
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

  /** Returns nothing for brokers before Kafka 3.0. */
  private List<ListOffsetsResultInfo> fetchNewestMessages(List<Integer> indexes) {
    try {
      return fetchResults(indexes, OffsetSpec.maxTimestamp());
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnsupportedVersionException) {
        return List.of();
      }
      throw e;
    }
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
