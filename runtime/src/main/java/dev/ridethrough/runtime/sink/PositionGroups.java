package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.serving.StreamPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The consumer groups in which Kafka stores a sink's positions, as the metadata of an offset of
 * each topic's first partition. They thus commit together with the messages.
 *
 * <p>Versions 1 and 2 had a group for each query. Those are never written, so that an earlier
 * release can resume after a rollback.
 */
record PositionGroups(UUID jobId) {
  private static final String POSITION = "(\\d{1,18})\\.(\\d{1,9})\\.(\\d{1,18})";
  private static final Pattern METADATA = Pattern.compile(POSITION + "/" + POSITION);

  /** {@code positions} is null if Kafka has none, and {@code legacyPositions} is by query index. */
  record StoredPositions(
      @Nullable TopicPositions positions, Map<Integer, StreamPosition> legacyPositions) {}

  @SuppressWarnings("removal") // Only a consumer creates group metadata otherwise.
  void addToTransaction(
      KafkaProducer<?, ?> producer, Map<String, TopicPositions> positionsByTopic) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    positionsByTopic.forEach(
        (topic, positions) ->
            offsets.put(
                new TopicPartition(topic, 0),
                new OffsetAndMetadata(
                    0,
                    formatPosition(positions.committed())
                        + "/"
                        + formatPosition(positions.reserved()))));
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
    return new StoredPositions(metadata == null ? null : parseMetadata(metadata), legacyPositions);
  }

  private static Map<String, String> readMetadata(
      Admin admin, TopicPartition partition, List<String> groupIds)
      throws ExecutionException, InterruptedException {
    Map<String, ListConsumerGroupOffsetsSpec> request =
        groupIds.stream()
            .collect(Collectors.toMap(groupId -> groupId, _ -> new ListConsumerGroupOffsetsSpec()));
    Map<String, String> metadataByGroupId = new HashMap<>();
    admin
        .listConsumerGroupOffsets(
            request, new ListConsumerGroupOffsetsOptions().requireStable(true))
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
    Matcher matcher = METADATA.matcher(metadata);
    if (!matcher.matches()) {
      throw new KafkaException(
          "the offset of group=%s has metadata='%s', which is not a sink's position; delete that group"
              .formatted(formatGroupId("v3"), metadata));
    }
    return new TopicPositions(parsePosition(matcher, 1), parsePosition(matcher, 4));
  }

  private static SinkPosition parsePosition(Matcher matcher, int firstGroup) {
    return new SinkPosition(
        Long.parseLong(matcher.group(firstGroup)),
        Integer.parseInt(matcher.group(firstGroup + 1)),
        Long.parseLong(matcher.group(firstGroup + 2)));
  }

  private static String formatPosition(SinkPosition position) {
    return position.version() + "." + position.queryIndex() + "." + position.windowEndMillis();
  }

  /** Lists the older format first. */
  private List<String> listLegacyGroupIds(int queryIndex) {
    return List.of(formatGroupId(Integer.toString(queryIndex)), formatGroupId(queryIndex + ".v2"));
  }

  private String formatGroupId(String suffix) {
    return "ridethrough." + jobId + ".sink." + suffix;
  }
}
