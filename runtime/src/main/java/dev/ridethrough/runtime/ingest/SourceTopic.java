package dev.ridethrough.runtime.ingest;

import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;

/** Fetches the metadata and the end offsets of a user's topic. */
final class SourceTopic implements AutoCloseable {
  private final Admin admin;
  private final String name;

  SourceTopic(KafkaClientSettings settings, String name) {
    this.admin = Admin.create(settings.createAdminProperties());
    this.name = name;
  }

  TopicDescription fetchDescription() {
    return awaitResult(
        Objects.requireNonNull(admin.describeTopics(List.of(name)).topicNameValues().get(name)));
  }

  /**
   * Returns the end offsets in the order of {@code partitions}. With {@code READ_COMMITTED}, a
   * partition ends at its first open transaction.
   */
  List<Long> fetchEndOffsets(Collection<TopicPartition> partitions, IsolationLevel isolationLevel) {
    ListOffsetsResult result =
        admin.listOffsets(
            partitions.stream()
                .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest())),
            new ListOffsetsOptions(isolationLevel));
    return partitions.stream()
        .map(partition -> awaitResult(result.partitionResult(partition)).offset())
        .toList();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private static <T> T awaitResult(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }
}
