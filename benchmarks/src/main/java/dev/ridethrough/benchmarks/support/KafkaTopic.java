package dev.ridethrough.benchmarks.support;

import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.verification.cluster.LocalCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;

/** A user's topic with one replica. Unlike Ridethrough's log, it is not synced to disk. */
public record KafkaTopic(String bootstrapServers, String name) {
  public static KafkaTopic createTopic(LocalCluster cluster, String name, int partitionCount) {
    // LogAppendTime: a looped input runs ahead of the clock, and brokers reject future timestamps.
    Map<String, String> settings =
        Map.of(
            "flush.messages",
            Long.toString(Long.MAX_VALUE),
            "message.timestamp.type",
            "LogAppendTime");
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaServers()))) {
      admin
          .createTopics(List.of(new NewTopic(name, partitionCount, (short) 1).configs(settings)))
          .all()
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    }
    return new KafkaTopic(cluster.getKafkaServers(), name);
  }

  /** Passes one JSON object for each reading to {@code output}. */
  public static void encodeJsonMessages(ReadingBatch batch, Consumer<byte[]> output) {
    byte[] lines = BatchFormat.NDJSON.encodeBatch(batch, ReadingSchema.INTEGER_IDS);
    for (int start = 0, index = 0; index < lines.length; index++) {
      if (lines[index] == '\n') {
        output.accept(Arrays.copyOfRange(lines, start, index));
        start = index + 1;
      }
    }
  }

  /** Appends what {@code source} passes to its argument, and returns once all is acknowledged. */
  public void writeMessages(
      int partition, Map<String, Object> settings, Consumer<Consumer<byte[]>> source) {
    Map<String, Object> allSettings = new HashMap<>(settings);
    allSettings.put("bootstrap.servers", bootstrapServers);
    AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();
    try (var producer =
        new KafkaProducer<>(allSettings, new ByteArraySerializer(), new ByteArraySerializer())) {
      source.accept(
          message ->
              producer.send(
                  new ProducerRecord<>(name, partition, null, message),
                  (_, failure) -> {
                    if (failure != null) {
                      firstFailure.compareAndSet(null, failure);
                    }
                  }));
    }
    if (firstFailure.get() != null) {
      throw new IllegalStateException("cannot write to topic=" + name, firstFailure.get());
    }
  }

  /** Passes the committed messages of partition 0 to {@code listener} until {@code isDone}. */
  public void readMessages(Consumer<String> listener, BooleanSupplier isDone) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "auto.offset.reset",
            "earliest",
            "isolation.level",
            "read_committed");
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(name, 0)));
      while (!isDone.getAsBoolean()) {
        consumer.poll(Duration.ofMillis(100)).forEach(message -> listener.accept(message.value()));
      }
    }
  }
}
