package dev.ridethrough.verification.run;

import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.generator.BatchOutcome;
import dev.ridethrough.generator.Load;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.generator.ReadingSource;
import dev.ridethrough.generator.Workload;
import dev.ridethrough.verification.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * Writes a workload to a topic of one broker, as one JSON message for each reading, with LZ4. Like
 * the HTTP generator, it encodes a batch ahead of its time, which Kafka's producer cannot.
 */
final class KafkaLoad implements Load {
  private static final int PARTITIONS_PER_PRODUCER = 3;
  private static final int MESSAGES_PER_RECORD_BATCH = 4_000;

  /** Enough for the longest fault. */
  private static final Duration RETENTION = Duration.ofMinutes(2);

  /** At a high rate, a batch takes longer to encode than its interval. */
  private static final int ENCODED_BATCH_COUNT = 4;

  private record EncodedBatch(int rowCount, List<ByteBuffer> requests) {}

  private final ReadingSource source;
  private final Workload workload;
  private final String servers;
  private final String topic;
  private final Consumer<BatchOutcome> listener;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("producer-", 0).factory());
  private volatile long endMillis = Long.MAX_VALUE / 2;

  KafkaLoad(ReadingSource source, String servers, String topic, Consumer<BatchOutcome> listener) {
    this.source = source;
    this.workload = source.getWorkload();
    this.servers = servers;
    this.topic = topic;
    this.listener = listener;
  }

  static void createTopic(String servers, String topic, int producerCount) {
    Map<String, String> settings =
        Map.of(
            "retention.ms", Long.toString(RETENTION.toMillis()),
            "segment.bytes", Integer.toString(64 << 20));
    NewTopic description =
        new NewTopic(topic, producerCount * PARTITIONS_PER_PRODUCER, (short) 1).configs(settings);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      admin
          .createTopics(List.of(description))
          .all()
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    }
  }

  @Override
  public void setEndTime(long newEndMillis) {
    endMillis = newEndMillis;
  }

  @Override
  public CompletableFuture<Void> startProducers() {
    return CompletableFuture.allOf(
        IntStream.range(0, workload.producerCount())
            .mapToObj(index -> CompletableFuture.runAsync(() -> runProducer(index), executor))
            .toArray(CompletableFuture[]::new));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void runProducer(int producerIndex) {
    Deque<CompletableFuture<EncodedBatch>> encodings = new ArrayDeque<>();
    try (ProduceConnection connection = new ProduceConnection(servers, topic)) {
      for (long sequence = 0; workload.getIntervalStartMillis(sequence) < endMillis; sequence++) {
        while (encodings.size() < ENCODED_BATCH_COUNT) {
          long nextSequence = sequence + encodings.size();
          encodings.addLast(
              CompletableFuture.supplyAsync(
                  () -> encodeBatch(connection, producerIndex, nextSequence), executor));
        }
        EncodedBatch batch = encodings.removeFirst().join();
        long dueMillis = workload.getIntervalStartMillis(sequence + 1);
        Waits.sleepUntil(dueMillis);
        connection.sendRequests(batch.requests);
        listener.accept(
            new BatchOutcome(
                producerIndex,
                sequence,
                false,
                batch.rowCount,
                batch.rowCount,
                new BitSet(),
                Set.of(),
                false,
                dueMillis,
                System.currentTimeMillis()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives each of the producer's partitions an equal part of the readings. */
  private EncodedBatch encodeBatch(ProduceConnection connection, int producerIndex, long sequence) {
    ReadingBatch batch = new ReadingBatch();
    source.fillBatch(producerIndex, sequence, batch);
    byte[] lines = BatchFormat.NDJSON.encodeBatch(batch, workload.population().schema());
    int partCount =
        PARTITIONS_PER_PRODUCER
            * Math.ceilDiv(batch.rowCount, PARTITIONS_PER_PRODUCER * MESSAGES_PER_RECORD_BATCH);
    long timestampMillis = workload.getIntervalStartMillis(sequence);
    List<ByteBuffer> requests = new ArrayList<>();
    LineBatcher batcher =
        new LineBatcher(lines, Math.min(batch.rowCount, MESSAGES_PER_RECORD_BATCH));
    for (int part = 0; part < partCount; part++) {
      int messageCount = (batch.rowCount + part) / partCount;

      if (messageCount > 0) {
        int partition = producerIndex * PARTITIONS_PER_PRODUCER + part % PARTITIONS_PER_PRODUCER;
        requests.add(
            connection.encodeRequest(partition, batcher.buildBatch(messageCount, timestampMillis)));
      }
    }
    return new EncodedBatch(batch.rowCount, requests);
  }
}
