package dev.ridethrough.runtime.sink;

import dev.ridethrough.gateway.serving.StreamPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsResult;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * The consumer groups in which Kafka stores a sink's positions, as the metadata of an offset of
 * each topic's first partition. They thus commit together with the messages.
 *
 * <p>Versions 1 and 2 had a group for each query. Those are never written, so that an earlier
 * release can resume after a rollback.
 */
record PositionGroups(UUID jobId) {
  /**
   * What the groups hold for one topic.
   *
   * @param positions null if Kafka has none
   * @param legacyPositions by query index
   * @param isReset whether an operator has reset the group's offset, which leaves no metadata
   */
  record StoredPositions(
      @Nullable TopicPositions positions,
      Map<Integer, StreamPosition> legacyPositions,
      boolean isReset) {}

  @SuppressWarnings("removal") // Only a consumer creates group metadata otherwise.
  void addToTransaction(
      KafkaProducer<?, ?> producer, Map<String, TopicPositions> positionsByTopic) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    positionsByTopic.forEach(
        (topic, positions) -> offsets.put(new TopicPartition(topic, 0), createOffset(positions)));
    producer.sendOffsetsToTransaction(offsets, new ConsumerGroupMetadata(formatGroupId("v3")));
  }

  StoredPositions readPositions(Admin admin, String topic, int queryCount)
      throws ExecutionException, InterruptedException {
    List<String> groupIds = new ArrayList<>(List.of(formatGroupId("v3")));
    IntStream.range(0, queryCount).mapToObj(this::listLegacyGroupIds).forEach(groupIds::addAll);
    Map<String, String> metadataByGroupId =
        readMetadata(admin, new TopicPartition(topic, 0), groupIds);
    Map<Integer, StreamPosition> legacyPositions = new HashMap<>();
    for (int queryIndex = 0; queryIndex < queryCount; queryIndex++) {
      for (String groupId : listLegacyGroupIds(queryIndex)) {
        if (metadataByGroupId.get(groupId) instanceof String eventId) {
          legacyPositions.put(queryIndex, StreamPosition.parseEventId(eventId));
        }
      }
    }
    String metadata = metadataByGroupId.get(formatGroupId("v3"));
    boolean isReset = "".equals(metadata);
    return new StoredPositions(
        metadata == null || isReset ? null : parseMetadata(metadata), legacyPositions, isReset);
  }

  /** Returns the lowest {@code offsets.retention.minutes}, or zero if a broker hides it. */
  static Duration fetchRetention(Admin admin) throws ExecutionException, InterruptedException {
    List<ConfigResource> brokers =
        admin.describeCluster().nodes().get().stream()
            .map(node -> new ConfigResource(ConfigResource.Type.BROKER, node.idString()))
            .toList();
    try {
      return Duration.ofMinutes(
          admin.describeConfigs(brokers).all().get().values().stream()
              .map(config -> config.get("offsets.retention.minutes"))
              .mapToLong(entry -> entry == null ? 0 : Long.parseLong(entry.value()))
              .min()
              .orElse(0));
    } catch (ExecutionException e) {
      if (e.getCause() instanceof AuthorizationException) {
        return Duration.ZERO;
      }
      throw e;
    }
  }

  /** Makes every later session of this job refuse {@code topic}, until that is deleted. */
  void markDiverged(Admin admin, String topic) throws ExecutionException, InterruptedException {
    admin
        .alterConsumerGroupOffsets(
            formatGroupId("v3"),
            Map.of(new TopicPartition(topic, 0), createOffset(TopicPositions.DIVERGED)))
        .all()
        .get();
  }

  /**
   * Marks the cancelled jobs that have written {@code topic}, because a restore of the log may
   * revive one. Their writers must be fenced. It skips the groups that it may not use.
   */
  static void markRetiredJobs(Admin admin, String topic, List<UUID> retiredJobIds)
      throws ExecutionException, InterruptedException {
    if (retiredJobIds.isEmpty()) {
      return;
    }
    List<PositionGroups> retired = retiredJobIds.stream().map(PositionGroups::new).toList();
    ListConsumerGroupOffsetsResult offsets =
        admin.listConsumerGroupOffsets(
            createRequest(retired.stream().map(groups -> groups.formatGroupId("v3")).toList()));
    for (PositionGroups groups : retired) {
      try {
        if (offsets
                    .partitionsToOffsetAndMetadata(groups.formatGroupId("v3"))
                    .get()
                    .get(new TopicPartition(topic, 0))
                instanceof OffsetAndMetadata offset
            && !offset.metadata().equals(createOffset(TopicPositions.DIVERGED).metadata())) {
          groups.markDiverged(admin, topic);
        }
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof GroupAuthorizationException)) {
          throw e;
        }
      }
    }
  }

  private static Map<String, ListConsumerGroupOffsetsSpec> createRequest(List<String> groupIds) {
    return groupIds.stream()
        .collect(Collectors.toMap(groupId -> groupId, _ -> new ListConsumerGroupOffsetsSpec()));
  }

  private static Map<String, String> readMetadata(
      Admin admin, TopicPartition partition, List<String> groupIds)
      throws ExecutionException, InterruptedException {
    Map<String, String> metadataByGroupId = new HashMap<>();
    admin
        .listConsumerGroupOffsets(
            createRequest(groupIds), new ListConsumerGroupOffsetsOptions().requireStable(true))
        .all()
        .get()
        .forEach(
            (groupId, offsets) -> {
              if (offsets.get(partition) instanceof OffsetAndMetadata offset) {
                metadataByGroupId.put(groupId, offset.metadata());
              }
            });
    return metadataByGroupId;
  }

  private TopicPositions parseMetadata(String metadata) {
    try {
      return PositionMetadata.parsePositions(metadata);
    } catch (IllegalArgumentException e) {
      throw new KafkaException(
          "the offset of group=%s has metadata='%s', which is not a sink's position; delete that group"
              .formatted(formatGroupId("v3"), metadata),
          e);
    }
  }

  private static OffsetAndMetadata createOffset(TopicPositions positions) {
    return new OffsetAndMetadata(0, PositionMetadata.formatPositions(positions));
  }

  /** Lists the older format first. */
  private List<String> listLegacyGroupIds(int queryIndex) {
    return List.of(formatGroupId(Integer.toString(queryIndex)), formatGroupId(queryIndex + ".v2"));
  }

  private String formatGroupId(String suffix) {
    return "ridethrough." + jobId + ".sink." + suffix;
  }
}
