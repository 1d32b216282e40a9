package dev.ridethrough.benchmarks.support;

import dev.ridethrough.client.BatchReply;
import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.EncodedBatch;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.history.Distribution;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/** Sends numbered request bodies as one named producer, with several requests in flight. */
public record BatchSender(
    LocalCluster cluster, String jobName, BatchFormat format, int inFlightCount) {
  /**
   * Returns each request's latency in microseconds.
   *
   * @param bodies returns the body of a sequence number, and may wait until it is due
   * @throws IllegalStateException if a record is rejected
   */
  public Distribution sendBatches(int batchCount, IntFunction<byte[]> bodies) {
    RidethroughClient client =
        new RidethroughClient(
            new ClientOptions(cluster.listGatewayUrls()).setRequestTimeout(Duration.ofSeconds(30)));
    String producerId = UUID.randomUUID().toString();
    long[] latenciesMicros = new long[batchCount];
    IntConsumer sender =
        sequence -> {
          EncodedBatch batch =
              new EncodedBatch(
                  producerId, sequence, null, format.getContentType(), bodies.apply(sequence));
          long startNanos = System.nanoTime();
          BatchReply reply = client.sendBatch(jobName, batch);
          latenciesMicros[sequence] = (System.nanoTime() - startNanos) / 1000;
          if (!reply.rejections().isEmpty()) {
            throw new IllegalStateException(
                "sequence=%d had %s".formatted(sequence, reply.rejections().getFirst()));
          }
        };
    // Sequence 0 starts the producer's run, so it must not be overtaken.
    sender.accept(0);
    AtomicInteger nextSequence = new AtomicInteger(1);
    Tasks.runConcurrently(
        inFlightCount,
        _ -> {
          for (int sequence; (sequence = nextSequence.getAndIncrement()) < batchCount; ) {
            sender.accept(sequence);
          }
        });
    client.deleteProducer(jobName, producerId);
    return Distribution.ofValues(Arrays.stream(latenciesMicros));
  }
}
