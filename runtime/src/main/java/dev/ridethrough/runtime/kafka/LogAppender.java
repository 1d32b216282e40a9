package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.Log.AppendMode;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.producer.ExistingTopicsProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends through one producer per {@link AppendMode}, each created at its first use. A send never
 * waits for metadata or buffer space, so one missing topic cannot delay the others; it is retried.
 */
final class LogAppender implements AutoCloseable {
  /** Also the limit of {@code max.message.bytes} on our topics, less a margin. */
  static final int MAX_BATCH_BYTES = 2 * Log.MAX_RECORD_BYTES;

  private static final int DELIVERY_TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long RETRY_INTERVAL_MILLIS = 10;
  private static final int BATCHED_LINGER_MILLIS = 50;
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final Logger LOGGER = LoggerFactory.getLogger(LogAppender.class);

  private record Append(
      ProducerRecord<byte[], byte[]> record,
      AppendMode mode,
      long retryDeadlineNanos,
      CompletableFuture<Long> offset) {}

  private final Function<AppendMode, Producer<byte[], byte[]>> producerFactory;
  private final LongSupplier nanoClock;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("log-appender").daemon().factory());

  /** Confined to the executor's thread. */
  private final Map<AppendMode, Producer<byte[], byte[]>> producers =
      new EnumMap<>(AppendMode.class);

  private @Nullable Long lastLogTimeNanos;

  LogAppender(KafkaClientSettings settings) {
    this(mode -> createProducer(settings, mode), System::nanoTime);
  }

  LogAppender(
      Function<AppendMode, Producer<byte[], byte[]>> producerFactory, LongSupplier nanoClock) {
    this.producerFactory = producerFactory;
    this.nanoClock = nanoClock;
  }

  CompletableFuture<Long> appendRecord(
      LogPartition partition,
      long timestampMillis,
      byte[] value,
      AppendMode mode,
      Header... headers) {
    if (value.length > Log.MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "record of %d bytes exceeds MAX_RECORD_BYTES=%d"
              .formatted(value.length, Log.MAX_RECORD_BYTES));
    }
    Append append =
        new Append(
            new ProducerRecord<>(
                partition.topic(),
                partition.index(),
                timestampMillis,
                null,
                value,
                List.of(headers)),
            mode,
            nanoClock.getAsLong() + RETRY_TIMEOUT_NANOS,
            new CompletableFuture<>());
    executor.execute(() -> sendRecord(append));
    return append.offset();
  }

  private void closeProducers() {
    for (AppendMode mode : AppendMode.values()) {
      closeProducer(mode);
    }
  }

  private void sendRecord(Append append) {
    try {
      Producer<byte[], byte[]> producer = producers.computeIfAbsent(append.mode(), producerFactory);
      long sendTimeNanos = nanoClock.getAsLong();
      producer.send(
          append.record(),
          (metadata, failure) -> {
            if (failure == null) {
              append.offset().complete(metadata.offset());
            } else if (executor.isShutdown()) {
              append.offset().completeExceptionally(failure);
            } else {
              executor.schedule(
                  () -> retryOrFail(append, producer, sendTimeNanos, failure),
                  RETRY_INTERVAL_MILLIS,
                  TimeUnit.MILLISECONDS);
            }
          });
    } catch (KafkaException | IllegalStateException e) {
      // An exception that send() throws, instead of reporting it, leaves the producer unusable.
      logFailure(e);
      closeProducer(append.mode());
      append.offset().completeExceptionally(e);
    }
  }

  private void retryOrFail(
      Append append, Producer<byte[], byte[]> producer, long sendTimeNanos, Exception failure) {
    long nowNanos = nanoClock.getAsLong();
    boolean isReplaced = !producer.equals(producers.get(append.mode()));
    if (!isReplaced && nowNanos - sendTimeNanos > RETRY_TIMEOUT_NANOS) {
      // The batch has expired. If this process was paused during its first attempt, the producer
      // ignores the gap in its sequence numbers, and the partition's next batch expires as well.
      closeProducer(append.mode());
    }
    if ((isReplaced || failure instanceof RetriableException)
        && nowNanos - append.retryDeadlineNanos() < 0) {
      sendRecord(append);
    } else {
      logFailure(failure);
      append.offset().completeExceptionally(failure);
    }
  }

  /** Callers retry without logging, which would hide a permanent cause such as a wrong password. */
  private void logFailure(Exception failure) {
    long nowNanos = nanoClock.getAsLong();
    if (lastLogTimeNanos == null || nowNanos - lastLogTimeNanos >= LOG_INTERVAL_NANOS) {
      lastLogTimeNanos = nowNanos;
      LOGGER.warn("An append to the log failed: {}", KafkaErrors.describeCauses(failure));
    }
  }

  private static Producer<byte[], byte[]> createProducer(
      KafkaClientSettings settings, AppendMode mode) {
    boolean batched = mode == AppendMode.BATCHED;
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new ExistingTopicsProducer(
        settings.createProducerProperties(
            Map.of(
                "max.block.ms",
                0,
                "delivery.timeout.ms",
                DELIVERY_TIMEOUT_MILLIS,
                "request.timeout.ms",
                batched ? 2000 : 1000,
                "linger.ms",
                batched ? BATCHED_LINGER_MILLIS : 0,
                "batch.size",
                batched ? MAX_BATCH_BYTES - 1024 : 128 * 1024,
                "max.request.size",
                8 * MAX_BATCH_BYTES,
                "buffer.memory",
                Math.min(heapBytes / (batched ? 4 : 8), 512L << 20))));
  }

  private void closeProducer(AppendMode mode) {
    Producer<byte[], byte[]> producer = producers.remove(mode);
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }

  @Override
  public void close() {
    executor.execute(
        () -> {
          executor.shutdownNow();
          closeProducers();
        });
  }
}
