package dev.ridethrough.verification.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.IntegerDeserializer;
import org.apache.kafka.common.serialization.IntegerSerializer;

/** Consecutive numbers in a topic with enough partitions that every broker leads some. */
final class NumberedTopic {
  private static final String TOPIC = "numbers";
  static final int PARTITION_COUNT = 12;
  private static final int RECORDS_PER_APPEND = 10 * PARTITION_COUNT;

  private final Map<String, Object> properties = new HashMap<>();
  private int acknowledgedCount;

  NumberedTopic(String bootstrapServers) throws ExecutionException, InterruptedException {
    properties.put("bootstrap.servers", bootstrapServers);
    properties.put("request.timeout.ms", 2000);
    properties.put("metadata.max.age.ms", 1000);
    properties.put("max.in.flight.requests.per.connection", 1);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrapServers))) {
      admin.createTopics(List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) 3))).all().get();
    }
  }

  /** Returns once more numbers are acknowledged in every partition. */
  void appendNumbers() throws ExecutionException, InterruptedException {
    var serializer = new IntegerSerializer();
    try (var producer = new KafkaProducer<>(properties, serializer, serializer)) {
      List<Future<?>> acknowledgements = new ArrayList<>();
      for (int index = 0; index < RECORDS_PER_APPEND; index++) {
        int number = acknowledgedCount + index;
        acknowledgements.add(
            producer.send(new ProducerRecord<>(TOPIC, number % PARTITION_COUNT, null, number)));
      }
      for (Future<?> acknowledgement : acknowledgements) {
        acknowledgement.get();
      }
    }
    acknowledgedCount += RECORDS_PER_APPEND;
  }

  /** Appends first, so that reading up to the new numbers proves that each log was read whole. */
  void assertNothingLost() throws ExecutionException, InterruptedException {
    appendNumbers();
    List<Integer> lastNumbers =
        IntStream.range(acknowledgedCount - PARTITION_COUNT, acknowledgedCount).boxed().toList();
    Set<Integer> numbers = new HashSet<>();
    var deserializer = new IntegerDeserializer();
    try (var consumer = new KafkaConsumer<>(properties, deserializer, deserializer)) {
      consumer.assign(
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(index -> new TopicPartition(TOPIC, index))
              .toList());
      consumer.seekToBeginning(List.of());
      Waits.waitUntil(
          "the end of every partition",
          Duration.ofSeconds(60),
          () -> {
            consumer.poll(Duration.ofMillis(200)).forEach(record -> numbers.add(record.value()));
            return numbers.containsAll(lastNumbers);
          });
    }
    assertThat(numbers.size()).as("distinct numbers in the log").isEqualTo(acknowledgedCount);
  }
}
