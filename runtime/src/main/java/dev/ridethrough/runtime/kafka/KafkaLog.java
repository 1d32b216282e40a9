package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Log} on Apache Kafka. Call it from the agent's thread only. */
public final class KafkaLog implements Log, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaLog.class);
  private static final long LIVE_SERVERS_TIMEOUT_MILLIS = 200;

  /** A trim fails after this many request timeouts, as after a pause of this process. */
  private static final int TRIM_TIMEOUT_FACTOR = 5;

  private final KafkaClientSettings settings;
  private final Executor agentExecutor;
  private final Runnable recordListener;
  private final LogAppender appender;
  private final RetryingAdmin retryingAdmin;
  private final Map<ReadClass, List<LogFetcher>> fetchers = new EnumMap<>(ReadClass.class);
  private final BatchBoundaryFinder boundaryFinder;
  private final TrimmedBytesEstimator trimmedBytes = new TrimmedBytesEstimator();
  private volatile @Nullable ReplicaReassigner reassigner;
  private boolean hasConfirmedClock;

  /**
   * @param agentExecutor runs callbacks on the agent's thread
   * @param recordListener is called, on any thread, when a cursor has new records
   */
  public KafkaLog(KafkaClientSettings settings, Executor agentExecutor, Runnable recordListener) {
    this.settings = settings;
    this.agentExecutor = agentExecutor;
    this.recordListener = recordListener;
    appender = new LogAppender(settings);
    retryingAdmin = new RetryingAdmin(settings);
    boundaryFinder = new BatchBoundaryFinder(settings);
  }

  @Override
  public void appendRecord(
      LogPartition partition,
      long timestampMillis,
      byte[] value,
      AppendMode mode,
      Callback<Long> callback) {
    CompletableFuture<Long> offset =
        hasConfirmedClock && partition.topic().endsWith(".results")
            ? appender.appendRecord(
                partition,
                timestampMillis,
                value,
                mode,
                ConfirmedTimeHeader.createHeader(timestampMillis))
            : appender.appendRecord(partition, timestampMillis, value, mode);
    if (reassigner != null) {
      reassigner.sampleAppend(toTopicPartition(partition), offset);
    }
    deliverOutcome(offset, callback);
  }

  /** States that other machines confirm the timestamps of this node's appends to results topics. */
  public void markClockConfirmed() {
    hasConfirmedClock = true;
  }

  /** Starts a {@link ReplicaReassigner}. Few nodes should, because each probes every broker. */
  public void startReassigner(Clock clock) {
    reassigner = new ReplicaReassigner(settings, retryingAdmin, clock);
  }

  @Override
  public LogCursor openCursor(LogPartition partition, long offset, ReadClass readClass) {
    TopicPartition topicPartition = toTopicPartition(partition);
    return selectFetcher(topicPartition, readClass)
        .openCursor(topicPartition, new OrderedReader(offset), 0);
  }

  @Override
  public LogCursor openInputCursor(
      LogPartition partition, InputPosition start, ReadClass readClass, int attempt) {
    TopicPartition topicPartition = toTopicPartition(partition);
    return selectFetcher(topicPartition, readClass)
        .openCursor(topicPartition, new InputReader(start.offset()), attempt);
  }

  @Override
  public void getOffsetRange(LogPartition partition, Callback<OffsetRange> callback) {
    callAdmin(
        admin ->
            new OffsetRange(
                listOffset(admin, partition, OffsetSpec.earliest()),
                listOffset(admin, partition, OffsetSpec.latest())),
        callback);
  }

  @Override
  public void trimBefore(LogPartition partition, long offset, Callback<Long> callback) {
    callAdmin(admin -> deleteRecords(admin, partition, offset, System.nanoTime()), callback);
  }

  /** After Kafka has restarted its offsets, an old {@code end} has the offset of newer records. */
  @Override
  public void trimInput(LogPartition partition, InputPosition end, Callback<Long> callback) {
    callAdmin(
        admin -> {
          long lookupNanos = System.nanoTime();
          long neededOffset =
              listOffset(admin, partition, OffsetSpec.forTimestamp(end.timeMillis()));
          return deleteRecords(
              admin,
              partition,
              neededOffset < 0 ? end.offset() : Math.min(end.offset(), neededOffset),
              lookupNanos);
        },
        callback);
  }

  @Override
  public void getTopicBytes(String topic, Callback<Long> callback) {
    callAdmin(
        admin -> new TopicOperations(admin).measureTopic(topic, trimmedBytes, boundaryFinder),
        callback);
  }

  @Override
  public void getUsableBytes(Callback<Long> callback) {
    callAdmin(admin -> new TopicOperations(admin).measureUsableBytes(), callback);
  }

  @Override
  public int getFetchLimitBytes() {
    return LogFetcher.PREFETCH_LIMIT_BYTES;
  }

  @Override
  public void getBrokerCount(Callback<Integer> callback) {
    callAdmin(admin -> new TopicOperations(admin).countBrokers(), callback);
  }

  /** Every node creates the control topic first, so a misconfigured cluster stops it at start. */
  @Override
  public void createTopics(List<TopicSpec> topics, Callback<Integer> callback) {
    // An attempt may create a topic and then fail, because a broker does not know it yet.
    AtomicInteger createdCount = new AtomicInteger();
    List<String> names = topics.stream().map(TopicSpec::name).toList();
    callAdmin(
        admin -> {
          TopicOperations operations = new TopicOperations(admin);
          if (names.contains(Topics.CONTROL.topic())) {
            operations.requireBrokers(settings.countBootstrapServers());
          }
          return operations.createTopics(topics, createdCount);
        },
        Callback.of(
            callback::handleSuccess,
            failure -> {
              if (names.contains(Topics.CONTROL.topic()) && isMisconfiguration(failure)) {
                throw new ConfigurationException("Kafka is unusable: " + failure.getMessage());
              }
              LOGGER.warn("Creating the topics {} failed: {}", names, failure.toString());
              callback.handleFailure(failure);
            }));
  }

  @Override
  public void listTopics(Callback<List<String>> callback) {
    callAdmin(admin -> List.copyOf(admin.listTopics().names().get()), callback);
  }

  @Override
  public void deleteTopics(List<String> topics, Callback<Integer> callback) {
    callAdmin(admin -> new TopicOperations(admin).deleteTopics(topics), callback);
  }

  @Override
  public void close() {
    fetchers.values().forEach(classFetchers -> classFetchers.forEach(LogFetcher::close));
    if (reassigner != null) {
      reassigner.close();
    }
    appender.close();
    retryingAdmin.close();
    boundaryFinder.close();
  }

  /** Returns the new start offset. {@code offset} was known to be right at {@code lookupNanos}. */
  private long deleteRecords(Admin admin, LogPartition partition, long offset, long lookupNanos)
      throws ExecutionException, InterruptedException {
    TopicPartition topicPartition = toTopicPartition(partition);
    // Kafka reads the offset -1 as "delete everything".
    long startOffset = boundaryFinder.findBatchStart(admin, topicPartition, Math.max(0, offset));
    if (System.nanoTime() - lookupNanos
        > settings.getRequestTimeout().multipliedBy(TRIM_TIMEOUT_FACTOR).toNanos()) {
      throw new ExecutionException(
          new TimeoutException("the trim of partition=%s is outdated".formatted(topicPartition)));
    }
    admin
        .deleteRecords(Map.of(topicPartition, RecordsToDelete.beforeOffset(startOffset)))
        .all()
        .get();
    return listOffset(admin, partition, OffsetSpec.earliest());
  }

  /**
   * A corrupt leader can acknowledge records that no follower has, and a new leader drops them.
   * Only a ledger tolerates that, because its entries have no effect until they are read.
   */
  private void reportBlockedCursor(TopicPartition partition) {
    ReplicaReassigner current = reassigner;
    if (current != null && partition.topic().endsWith(".ledger")) {
      current.requestLeaderChange(partition);
    }
  }

  private LogFetcher selectFetcher(TopicPartition partition, ReadClass readClass) {
    List<LogFetcher> classFetchers = fetchers.computeIfAbsent(readClass, _ -> new ArrayList<>());
    for (LogFetcher fetcher : classFetchers) {
      if (!fetcher.hasCursor(partition)) {
        return fetcher;
      }
    }
    classFetchers.add(
        new LogFetcher(
            settings, this::findLiveServers, readClass, recordListener, this::reportBlockedCursor));
    return classFetchers.getLast();
  }

  /** Blocks briefly. A new client that bootstraps from a frozen broker loses up to 2 s. */
  private String findLiveServers() {
    return settings.filterBootstrapServers(
        retryingAdmin
            .submitCall(admin -> admin.describeCluster().nodes().get())
            .exceptionally(_ -> List.of())
            .completeOnTimeout(List.of(), LIVE_SERVERS_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .join());
  }

  private static boolean isMisconfiguration(Exception failure) {
    return failure instanceof ConfigurationException
        || failure instanceof AuthenticationException
        || failure instanceof AuthorizationException;
  }

  private <T> void callAdmin(RetryingAdmin.AdminCall<T> call, Callback<T> callback) {
    deliverOutcome(retryingAdmin.submitCall(call), callback);
  }

  private <T> void deliverOutcome(CompletableFuture<T> outcome, Callback<T> callback) {
    outcome.whenComplete(
        (value, failure) ->
            agentExecutor.execute(
                () -> {
                  switch (failure) {
                    case null -> callback.handleSuccess(value);
                    case Exception exception -> callback.handleFailure(exception);
                    default -> throw new IllegalStateException("a Kafka client failed", failure);
                  }
                }));
  }

  private static long listOffset(Admin admin, LogPartition partition, OffsetSpec position)
      throws ExecutionException, InterruptedException {
    TopicPartition topicPartition = toTopicPartition(partition);
    return admin
        .listOffsets(Map.of(topicPartition, position))
        .partitionResult(topicPartition)
        .get()
        .offset();
  }

  private static TopicPartition toTopicPartition(LogPartition partition) {
    return new TopicPartition(partition.topic(), partition.index());
  }
}
