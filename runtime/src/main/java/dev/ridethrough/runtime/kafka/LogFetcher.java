package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log.ReadClass;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One {@link FetchClient} on its own thread. It feeds at most one cursor per partition. */
final class LogFetcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogFetcher.class);

  private static final long FAILURE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long FULL_CURSOR_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long METADATA_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MIN_FETCH_BYTES = 512 << 10;

  /** A cursor holds at most this and two more fetches. */
  static final int PREFETCH_LIMIT_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 512, MIN_FETCH_BYTES, 4 << 20);

  /** With room for two fetches in a cursor, one is received while the other is aggregated. */
  private static final int PARTITION_FETCH_BYTES =
      Math.max(MIN_FETCH_BYTES, PREFETCH_LIMIT_BYTES / 2);

  private final KafkaClientSettings settings;
  private final Map<String, Object> fetchProperties;
  private final Supplier<String> bootstrapServers;
  private final Runnable recordListener;
  private final Consumer<TopicPartition> blockedListener;
  private final Map<TopicPartition, KafkaCursor> cursors = new ConcurrentHashMap<>();
  private final Thread thread;
  private volatile @Nullable FetchClient activeClient;
  private volatile boolean closed;

  // Confined to the fetcher's thread.
  private List<String> clientServers = List.of();
  private long serverCheckNanos;

  LogFetcher(
      KafkaClientSettings settings,
      Supplier<String> bootstrapServers,
      ReadClass readClass,
      Runnable recordListener,
      Consumer<TopicPartition> blockedListener) {
    this.blockedListener = blockedListener;
    this.bootstrapServers = bootstrapServers;
    this.recordListener = recordListener;
    this.settings = settings;
    fetchProperties =
        Map.of(
            "fetch.max.wait.ms",
            getFetchWaitMillis(readClass),
            "max.partition.fetch.bytes",
            PARTITION_FETCH_BYTES,
            "fetch.max.bytes",
            4 * PREFETCH_LIMIT_BYTES);
    thread =
        Thread.ofPlatform()
            .name("log-fetcher-" + readClass.name().toLowerCase(Locale.ROOT))
            .daemon()
            .start(this::runUntilClosed);
  }

  /**
   * A broker answers as soon as it has a record, so the wait delays only a new or resumed cursor,
   * which joins the next fetch. A longer wait means fewer requests from an idle node.
   */
  private static int getFetchWaitMillis(ReadClass readClass) {
    return switch (readClass) {
      case CONTROL -> 250;
      case LIVE -> 200;
      case REPLAY -> 50;
    };
  }

  boolean hasCursor(TopicPartition partition) {
    return cursors.containsKey(partition);
  }

  LogCursor openCursor(TopicPartition partition, PartitionReader reader, int attempt) {
    KafkaCursor cursor =
        new KafkaCursor(
            this, partition, reader, attempt, PREFETCH_LIMIT_BYTES + PARTITION_FETCH_BYTES);
    cursors.put(partition, cursor);
    wakeUp();
    return cursor;
  }

  void removeCursor(TopicPartition partition, KafkaCursor cursor) {
    cursors.remove(partition, cursor);
    wakeUp();
  }

  /** Makes the thread reconsider which partitions to fetch. */
  void wakeUp() {
    FetchClient client = activeClient;
    if (client != null) {
      client.wakeUp();
    }
    LockSupport.unpark(thread);
  }

  private void runUntilClosed() {
    while (!closed) {
      try (FetchClient client = createClient()) {
        activeClient = client;
        while (!closed && !hasOutdatedServers(client)) {
          if (cursors.isEmpty() && !client.hasPendingRequests()) {
            LockSupport.park();
          } else {
            reportRecords(client.fetchRecords(cursors.values()));
            cursors.values().stream()
                .filter(cursor -> cursor.getRouter().isBlocked())
                .map(KafkaCursor::getPartition)
                .forEach(blockedListener);
          }
        }
      } catch (RuntimeException e) {
        LOGGER.warn(
            "Fetching {} failed; recreating the client: {}", cursors.keySet(), e.toString());
        LockSupport.parkNanos(FAILURE_BACKOFF_NANOS);
      }
    }
  }

  private FetchClient createClient() {
    Map<String, Object> properties = settings.createConsumerProperties(fetchProperties);
    clientServers = parseServers(bootstrapServers.get());
    serverCheckNanos = System.nanoTime() + METADATA_TIMEOUT_NANOS;
    properties.put("bootstrap.servers", String.join(",", clientServers));
    return new FetchClient(new ConsumerConfig(properties));
  }

  /** A client bootstraps only from the servers that were live at its creation. */
  private boolean hasOutdatedServers(FetchClient client) {
    if (!client.hasMetadata() && System.nanoTime() - serverCheckNanos < 0) {
      return false;
    }
    serverCheckNanos = System.nanoTime() + METADATA_TIMEOUT_NANOS;
    return !client.hasMetadata()
        && !clientServers.containsAll(parseServers(bootstrapServers.get()));
  }

  private static List<String> parseServers(String servers) {
    return List.of(servers.split(","));
  }

  private void reportRecords(Map<KafkaCursor, List<LogRecord>> fetchedRecords) {
    if (!fetchedRecords.isEmpty()) {
      recordListener.run();
      waitForFullCursors(fetchedRecords.keySet());
    }
  }

  /**
   * A client has one fetch in flight for each broker. One that omits a full cursor waits at the
   * broker for the other partitions' next record, and would stall a cursor that is catching up.
   */
  private void waitForFullCursors(Set<KafkaCursor> fetchedCursors) {
    long deadlineNanos = System.nanoTime() + FULL_CURSOR_TIMEOUT_NANOS;
    while (deadlineNanos - System.nanoTime() > 0
        && fetchedCursors.stream()
            .anyMatch(cursor -> cursor.isFull() && cursors.containsValue(cursor))) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }

  @Override
  public void close() {
    closed = true;
    wakeUp();
  }
}
