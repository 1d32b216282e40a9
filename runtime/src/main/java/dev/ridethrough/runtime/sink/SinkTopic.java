package dev.ridethrough.runtime.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.StreamPosition;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.runtime.kafka.BoundedClients;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTransactionsResult;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;

/**
 * A user's topic with one transactional writer for each job. A query's stream position is the
 * metadata of a consumer group's offset, which commits together with the messages.
 */
final class SinkTopic implements AutoCloseable {
  /** Kafka's default {@code max.message.bytes}. A topic's higher limit is not used. */
  static final int MAX_MESSAGE_BYTES = 1 << 20;

  /** The headers of a batch and a record, the key, and the framing of incompressible data. */
  private static final int RECORD_OVERHEAD_BYTES = 512;

  /** The producer's buffer, which also bounds a message of one row. */
  static final int BUFFER_BYTES = 4 << 20;

  private static final Map<String, Object> PRODUCER_PROPERTIES =
      Map.of(
          "compression.type",
          "lz4",
          "max.request.size",
          BUFFER_BYTES,
          "buffer.memory",
          BUFFER_BYTES);

  static final Duration MIN_TRANSACTION_TIMEOUT = Duration.ofSeconds(30);

  /** Kafka expires a position after {@code offsets.retention.minutes}, which is at least 1. */
  private static final Duration POSITION_RENEWAL_INTERVAL = Duration.ofSeconds(20);

  private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(10);

  private final TopicPartition firstPartition;
  private final int maxMessageBytes;
  private final Duration transactionTimeout;
  private final Admin admin;
  private final KafkaProducer<byte[], byte[]> producer;
  private final Map<String, StreamPosition> storedPositions = new HashMap<>();
  private long nextRenewalNanos = System.nanoTime();
  private @Nullable Long transactionStartNanos;
  private boolean hasFencedWriters;

  SinkTopic(
      KafkaClientSettings settings,
      String topic,
      UUID jobId,
      int maxMessageBytes,
      Duration transactionTimeout) {
    this.maxMessageBytes = maxMessageBytes;
    this.transactionTimeout = transactionTimeout;
    firstPartition = new TopicPartition(topic, 0);
    KafkaClientSettings distantSettings =
        settings.raiseTimeouts(transactionTimeout.dividedBy(10)).selectVerifiedServer();
    int deliveryTimeoutMillis = (int) transactionTimeout.toMillis() / 3 * 2;
    Map<String, Object> properties =
        distantSettings.createProducerProperties(
            Map.of("delivery.timeout.ms", deliveryTimeoutMillis));
    KafkaClientSettings.raiseProperty(properties, "max.block.ms", deliveryTimeoutMillis);
    KafkaClientSettings.raiseProperty(
        properties, "transaction.timeout.ms", transactionTimeout.toMillis());
    properties.putAll(PRODUCER_PROPERTIES);
    properties.put("transactional.id", formatTransactionalId(jobId));
    admin = BoundedClients.createAdmin(distantSettings.createAdminProperties());
    try {
      producer = BoundedClients.createProducer(properties);
    } catch (RuntimeException e) {
      admin.close(Duration.ZERO);
      throw e;
    }
  }

  /** Creates the topic if it is missing. After this, the brokers refuse earlier writers. */
  void fenceOtherWriters() throws ExecutionException, InterruptedException {
    String topic = firstPartition.topic();
    try {
      admin.describeTopics(List.of(topic)).allTopicNames().get();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
        throw e;
      }
      admin
          .createTopics(List.of(new NewTopic(topic, Optional.of(1), Optional.empty())))
          .all()
          .get();
    }
    producer.initTransactions();
    hasFencedWriters = true;
  }

  /**
   * Fences the writers of cancelled jobs, which may use this job's topic and keys, and aborts their
   * transactions. If {@link #readPosition} has found a position, an earlier session has done that.
   *
   * @param fencedJobIds the retired jobs that need no further fence on this Kafka; is updated
   */
  void fenceRetiredJobs(List<UUID> retiredJobIds, Set<UUID> fencedJobIds)
      throws ExecutionException, InterruptedException {
    fencedJobIds.retainAll(Set.copyOf(retiredJobIds));
    List<UUID> jobIds = retiredJobIds.stream().filter(id -> !fencedJobIds.contains(id)).toList();
    if (jobIds.isEmpty() || !storedPositions.isEmpty()) {
      return;
    }
    DescribeTransactionsResult descriptions =
        admin.describeTransactions(jobIds.stream().map(SinkTopic::formatTransactionalId).toList());
    for (UUID jobId : jobIds) {
      String transactionalId = formatTransactionalId(jobId);
      if (mayHaveWriter(descriptions.description(transactionalId))) {
        fenceWriter(transactionalId);
      }
      fencedJobIds.add(jobId);
    }
  }

  boolean hasFencedWriters() {
    return hasFencedWriters;
  }

  /** Returns the age of the uncommitted transaction, or zero. */
  Duration getTransactionAge() {
    return transactionStartNanos == null
        ? Duration.ZERO
        : Duration.ofNanos(System.nanoTime() - transactionStartNanos);
  }

  /** Without a stored position, the current version of every retained window is written. */
  StreamPosition readPosition(QueryHandle query) throws ExecutionException, InterruptedException {
    OffsetAndMetadata offset = readOffset(formatGroupId(query));
    if (offset == null) {
      offset = readOffset(formatVersion1GroupId(query));
    }
    if (offset == null) {
      return StreamPosition.ofFirstVersion(query.jobId());
    }
    StreamPosition position = StreamPosition.parseEventId(offset.metadata());
    storedPositions.put(formatGroupId(query), position);
    return position;
  }

  /** Also stores the other queries' positions again when that is due. */
  @SuppressWarnings("removal") // Only a consumer creates group metadata otherwise.
  void writeBatches(
      List<Subscription.Batch> batches,
      Function<ServedResult, IntFunction<byte[]>> recordSourceFactory) {
    Map<String, StreamPosition> positionsByGroupId = new HashMap<>();
    if (System.nanoTime() - nextRenewalNanos >= 0) {
      nextRenewalNanos = System.nanoTime() + POSITION_RENEWAL_INTERVAL.toNanos();
      positionsByGroupId.putAll(storedPositions);
    }
    if (batches.isEmpty() && positionsByGroupId.isEmpty()) {
      return;
    }
    transactionStartNanos = System.nanoTime();
    producer.beginTransaction();
    for (Subscription.Batch batch : batches) {
      batch.results().forEach(result -> sendResult(result, recordSourceFactory.apply(result)));
      positionsByGroupId.put(formatGroupId(batch.next().query()), batch.next().position());
    }
    positionsByGroupId.forEach(
        (groupId, position) ->
            producer.sendOffsetsToTransaction(
                Map.of(firstPartition, new OffsetAndMetadata(0, position.formatEventId())),
                new ConsumerGroupMetadata(groupId)));
    producer.commitTransaction();
    transactionStartNanos = null;
    storedPositions.putAll(positionsByGroupId);
  }

  @Override
  public void close() {
    // Both clients refuse to close on an interrupted thread.
    Thread.interrupted();
    admin.close(Duration.ZERO);
    if (transactionStartNanos == null) {
      producer.close(Duration.ZERO);
    } else {
      // Only a graceful close aborts the transaction, which blocks read_committed consumers. It has
      // its own thread, because a further interrupt would end it.
      Thread.ofPlatform().name("sink-abort").daemon().start(() -> producer.close(ABORT_TIMEOUT));
    }
  }

  /** The key sends all versions of a window to one partition, which keeps their order. */
  private void sendResult(ServedResult result, IntFunction<byte[]> recordSource) {
    String key =
        result.query().getQuery().name()
            + "/"
            + Instant.ofEpochMilli(result.getWindowStartMillis());
    new ResultSplitter(result, recordSource, maxMessageBytes - RECORD_OVERHEAD_BYTES)
        .writeMessages(message -> sendMessage(key, message));
  }

  void sendMessage(String key, byte[] message) {
    Future<RecordMetadata> delivery =
        producer.send(
            new ProducerRecord<>(
                firstPartition.topic(),
                null,
                System.currentTimeMillis(),
                key.getBytes(UTF_8),
                message));
    // Without metadata, each further message would block for max.block.ms before it fails too.
    if (delivery.state() == Future.State.FAILED) {
      throw new KafkaException("cannot send a message", delivery.exceptionNow());
    }
  }

  private @Nullable OffsetAndMetadata readOffset(String groupId)
      throws ExecutionException, InterruptedException {
    return admin
        .listConsumerGroupOffsets(
            groupId, new ListConsumerGroupOffsetsOptions().requireStable(true))
        .partitionsToOffsetAndMetadata()
        .get()
        .get(firstPartition);
  }

  private void fenceWriter(String transactionalId) throws ExecutionException, InterruptedException {
    // The brokers validate this timeout as a transaction timeout.
    FenceProducersOptions options =
        new FenceProducersOptions().timeoutMs((int) transactionTimeout.toMillis());
    try {
      admin.fenceProducers(List.of(transactionalId), options).all().get();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof TransactionalIdAuthorizationException)) {
        throw e;
      }
    }
  }

  /** Kafka's {@code Write} implies {@code Describe}, so an unauthorized ID cannot commit. */
  private static boolean mayHaveWriter(Future<TransactionDescription> description)
      throws ExecutionException, InterruptedException {
    try {
      description.get();
      return true;
    } catch (ExecutionException e) {
      return switch (e.getCause()) {
        case TransactionalIdNotFoundException _, TransactionalIdAuthorizationException _ -> false;
        // Kafka before 3.0 cannot describe a transactional ID.
        case UnsupportedVersionException _ -> true;
        case null, default -> throw e;
      };
    }
  }

  private static String formatTransactionalId(UUID jobId) {
    return "ridethrough." + jobId + ".sink";
  }

  private static String formatGroupId(QueryHandle query) {
    return formatVersion1GroupId(query) + ".v2";
  }

  /** This group is never written, so that an earlier release can resume after a rollback. */
  private static String formatVersion1GroupId(QueryHandle query) {
    return "ridethrough." + query.jobId() + ".sink." + query.queryIndex();
  }
}
