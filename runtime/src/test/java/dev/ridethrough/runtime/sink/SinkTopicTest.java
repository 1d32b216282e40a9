package dev.ridethrough.runtime.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.StreamPosition;
import dev.ridethrough.runtime.kafka.EmbeddedKafka;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SinkTopicTest {
  @Test
  void resumesFromThePositionOfAnEarlierReleaseWithoutChangingIt(@TempDir Path directory)
      throws Exception {
    UUID jobId = new UUID(1, 2);
    QueryHandle query = new QueryHandle(jobId, null, 0);
    String earlierGroupId = "ridethrough." + jobId + ".sink.0";
    String earlierPosition = jobId + ".c7.10000";
    TopicPartition partition = new TopicPartition("output", 0);
    try (EmbeddedKafka kafka = new EmbeddedKafka(directory);
        Admin admin = Admin.create(kafka.createSettings().createAdminProperties());
        SinkTopic topic =
            new SinkTopic(
                kafka.createSettings(),
                "output",
                jobId,
                SinkTopic.MAX_MESSAGE_BYTES,
                Duration.ofMinutes(2))) {
      kafka.createTopic("output", 0);
      topic.fenceOtherWriters();
      admin
          .alterConsumerGroupOffsets(
              earlierGroupId, Map.of(partition, new OffsetAndMetadata(0, earlierPosition)))
          .all()
          .get();

      StreamPosition position = topic.readPosition(query);
      topic.writeBatches(List.of(), _ -> null);

      assertThat(position).isEqualTo(new StreamPosition(jobId, false, 7, 10_000));
      assertThat(topic.readPosition(query)).isEqualTo(position);
      assertThat(readMetadata(admin, earlierGroupId, partition)).isEqualTo(earlierPosition);
      assertThat(readMetadata(admin, earlierGroupId + ".v2", partition))
          .isEqualTo(position.formatEventId());
    }
  }

  private static String readMetadata(Admin admin, String groupId, TopicPartition partition)
      throws Exception {
    return admin
        .listConsumerGroupOffsets(
            groupId, new ListConsumerGroupOffsetsOptions().requireStable(true))
        .partitionsToOffsetAndMetadata()
        .get()
        .get(partition)
        .metadata();
  }
}
