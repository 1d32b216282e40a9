package dev.ridethrough.migration;

import dev.ridethrough.broker.BrokerLog;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.node.NodeRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The brokers' log as the target of a copy. Each call blocks, and is retried. Thread-safe. */
class TargetLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(TargetLog.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** One partition's copy waits for a commit after every 64 KiB, so several share the syncs. */
  private static final int CONCURRENT_COPY_COUNT = 6;

  private final NodeRuntime runtime;
  private final BrokerLog log;
  private final Duration retryTimeout;

  /** A call that has failed for {@code retryTimeout} throws {@link ConfigurationException}. */
  TargetLog(NodeRuntime runtime, Duration retryTimeout) {
    this.runtime = runtime;
    this.retryTimeout = retryTimeout;
    log = runtime.getBrokerLog();
  }

  /** Runs {@code copier}, which returns the partition that it has copied, for each plan. */
  static <T> void copyConcurrently(List<T> plans, Function<T, LogPartition> copier) {
    AtomicInteger copiedCount = new AtomicInteger();
    plans.stream()
        .gather(Gatherers.mapConcurrent(CONCURRENT_COPY_COUNT, copier))
        .forEach(
            partition ->
                LOGGER.info(
                    "Copied {}, partition {} of {}",
                    KafkaDirectory.formatName(partition),
                    copiedCount.incrementAndGet(),
                    plans.size()));
  }

  static boolean isInput(LogPartition partition) {
    return Topics.isInputTopic(partition.topic());
  }

  /** Input of format version 1 depends on its order, which the block store does not keep. */
  static String getOrderedTopic(LogPartition partition) {
    return isInput(partition)
        ? Topics.getMigratedInput(
                Topics.findJobId(partition.topic()).orElseThrow(), partition.index())
            .topic()
        : partition.topic();
  }

  List<String> listTopics() {
    return callUntilSuccess(log::listTopics);
  }

  void createTopic(String name, int partitionCount) {
    TopicSpec topic = new TopicSpec(name, partitionCount, !Topics.isInputTopic(name));
    this.<Integer>callUntilSuccess(callback -> log.createTopics(List.of(topic), callback));
  }

  /**
   * Makes the partition's ordered topic continue at {@code offset} or later, and returns its end.
   */
  long importEndOffset(LogPartition partition, long offset) {
    return this.<Long>callUntilSuccess(
        callback ->
            log.getOrderedClient().importEndOffset(getOrderedTopic(partition), offset, callback));
  }

  /** Keeps the offsets and timestamps, and skips the records that the ordered topic has. */
  void importRecords(LogPartition partition, List<LogRecord> records) {
    this.<Long>callUntilSuccess(
        callback ->
            log.getOrderedClient().importRecords(getOrderedTopic(partition), records, callback));
  }

  /**
   * Appends the input records from format version 2 on to the block stores. Workers ignore copies.
   */
  void appendLabeledInput(LogPartition partition, List<LogRecord> records) {
    List<Consumer<Callback<Long>>> appends =
        records.stream()
            .filter(record -> record.value()[0] != 1)
            .map(record -> createAppend(partition, record.timestampMillis(), record.value()))
            .toList();
    List<CompletableFuture<Boolean>> firstAttempts =
        appends.stream()
            .map(append -> runtime.callAsync(append).handle((_, failure) -> failure == null))
            .toList();
    for (int index = 0; index < appends.size(); index++) {
      if (!firstAttempts.get(index).join()) {
        callUntilSuccess(appends.get(index));
      }
    }
  }

  void appendRecord(LogPartition partition, byte[] value) {
    callUntilSuccess(createAppend(partition, 0, value));
  }

  /** Returns the values of an ordered topic that has never been trimmed. */
  List<byte[]> readValues(LogPartition partition) {
    Log.OffsetRange range = callUntilSuccess(callback -> log.getOffsetRange(partition, callback));
    LogCursor cursor =
        runtime.supplyAsync(() -> log.openCursor(partition, 0, Log.ReadClass.REPLAY)).join();
    List<byte[]> values = new ArrayList<>();
    while (values.size() < range.endOffset()) {
      runtime
          .supplyAsync(() -> Optional.ofNullable(cursor.pollRecord()).map(LogRecord::value))
          .join()
          .ifPresentOrElse(values::add, () -> pauseThread(POLL_INTERVAL));
    }
    runtime
        .<Boolean>callAsync(
            callback -> {
              cursor.close();
              callback.handleSuccess(true);
            })
        .join();
    return values;
  }

  <T> T callUntilSuccess(Consumer<Callback<T>> call) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return runtime.callAsync(call).join();
      } catch (CompletionException failure) {
        if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(retryTimeout) > 0) {
          throw new ConfigurationException(
              ("a request to the brokers failed for %d s: %s; check that they are ready, have free"
                      + " disk space, and can connect to %s")
                  .formatted(
                      retryTimeout.toSeconds(),
                      failure.getMessage(),
                      runtime.getEnvironment().identity().address()),
              failure);
        }
        LOGGER.info("Repeating a request to the brokers: {}", failure.getMessage());
        pauseThread(RETRY_DELAY);
      }
    }
  }

  private Consumer<Callback<Long>> createAppend(
      LogPartition partition, long timestampMillis, byte[] value) {
    return callback ->
        log.appendRecord(partition, timestampMillis, value, Log.AppendMode.IMMEDIATE, callback);
  }

  /** {@link #copyConcurrently} interrupts the other copies when one fails. */
  private static void pauseThread(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException cause) {
      throw new IllegalStateException("the copy was interrupted", cause);
    }
  }
}
