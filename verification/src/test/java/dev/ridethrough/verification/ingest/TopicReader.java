package dev.ridethrough.verification.ingest;

import dev.ridethrough.verification.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Collects the committed messages of a topic's first partition, without creating the topic. */
final class TopicReader implements AutoCloseable {
  private final KafkaConsumer<String, String> consumer;
  private final List<ConsumerRecord<String, String>> messages = new ArrayList<>();

  TopicReader(String servers, String topic) {
    Map<String, Object> properties = new HashMap<>();
    properties.put("bootstrap.servers", servers);
    properties.put("isolation.level", "read_committed");
    properties.put("auto.offset.reset", "earliest");
    properties.put("allow.auto.create.topics", false);
    consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
    consumer.assign(List.of(new TopicPartition(topic, 0)));
  }

  /** Polls at least once, and returns all messages once there are {@code minCount}. */
  List<ConsumerRecord<String, String>> waitForMessages(int minCount) {
    Waits.waitUntil(
        minCount + " messages",
        Duration.ofMinutes(2),
        () -> {
          consumer.poll(Duration.ofMillis(600)).forEach(messages::add);
          return messages.size() >= minCount;
        });
    return messages;
  }

  @Override
  public void close() {
    consumer.close();
  }
}
