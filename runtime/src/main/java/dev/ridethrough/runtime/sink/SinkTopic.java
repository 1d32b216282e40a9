package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.serving.SinkSubscription;
import dev.ridethrough.gateway.serving.SinkTopicState;
import dev.ridethrough.runtime.kafka.BoundedClients;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTransactionsResult;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;

/** A job's topics in a user's Kafka, which share one transactional writer. */
final class SinkTopic implements AutoCloseable {
  /** Kafka's default {@code max.message.bytes}. A topic's higher limit is not used. */
  static final int MAX_MESSAGE_BYTES = 1 << 20;

  /** The headers of a batch and a record, the key, and the framing of incompressible data. */
  private static final int RECORD_OVERHEAD_BYTES = 768;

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

  // A connection has one request in flight, so each further one delays a result by a round trip.
  // The commit sends a lingering batch, and a request's timeout refreshes the metadata.
  private static final int MAX_LINGER_MILLIS = 1_000;
  private static final int MAX_BATCH_BYTES = 64 << 10;
  private static final int MAX_METADATA_AGE_MILLIS = 10_000;

  static final Duration MIN_TRANSACTION_TIMEOUT = Duration.ofSeconds(30);

  /** Kafka expires a position after {@code offsets.retention.minutes}, which is at least 1. */
  private static final Duration POSITION_RENEWAL_INTERVAL = Duration.ofSeconds(20);

  private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(10);

  /** Kafka's default is 1, with which one disk can lose written results. */
  private static final int TARGET_REPLICA_COUNT = 3;

  private final List<String> topics;
  private final UUID jobId;
  private final PositionGroups positionGroups;
  private final KafkaClientSettings distantSettings;
  private final int maxMessageBytes;
  private final Duration transactionTimeout;
  private final Admin admin;
  private final KafkaProducer<byte[], byte[]> producer;

  private long nextRenewalNanos = System.nanoTime();
  private @Nullable Long transactionStartNanos;
  private boolean hasFencedWriters;
  private boolean expectsDeletion;
  private Map<String, TopicPositions> storedPositionsByTopic = Map.of();
  private final Map<String, SinkPosition> reservedPositionsByTopic = new HashMap<>();
  private final Map<String, Uuid> idsByTopic = new HashMap<>();
  private final Map<String, TopicContent> storedContentsByTopic = new HashMap<>();

  SinkTopic(
      KafkaClientSettings settings,
      List<String> topics,
      UUID jobId,
      int maxMessageBytes,
      Duration transactionTimeout) {
    this.maxMessageBytes = maxMessageBytes;
    this.transactionTimeout = transactionTimeout;
    this.topics = topics;
    this.jobId = jobId;
    positionGroups = new PositionGroups(jobId);
    distantSettings =
        settings.raiseTimeouts(transactionTimeout.dividedBy(10)).selectVerifiedServer();

    int deliveryTimeoutMillis = (int) transactionTimeout.toMillis() / 3 * 2;
    Map<String, Object> properties =
        distantSettings.createProducerProperties(
            Map.of(
                "delivery.timeout.ms", deliveryTimeoutMillis,
                "linger.ms", MAX_LINGER_MILLIS,
                "batch.size", Math.min(maxMessageBytes, MAX_BATCH_BYTES),
                "metadata.max.age.ms", MAX_METADATA_AGE_MILLIS));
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

  /**
   * Creates the missing topics. After this, the brokers refuse earlier writers.
   *
   * @return those of {@code optionalTopics} that are missing or unauthorized, and so are omitted
   */
  Set<String> fenceOtherWriters(Set<String> optionalTopics)
      throws ExecutionException, InterruptedException {
    Set<String> omittedTopics = new HashSet<>();
    for (var description : admin.describeTopics(topics).topicNameValues().entrySet()) {
      String topic = description.getKey();
      try {
        idsByTopic.put(topic, description.getValue().get().topicId());
      } catch (ExecutionException e) {
        if (optionalTopics.contains(topic)
            && (e.getCause() instanceof UnknownTopicOrPartitionException
                || e.getCause() instanceof TopicAuthorizationException)) {
          omittedTopics.add(topic);
          continue;
        }
        if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
          throw e;
        }
        NewTopic newTopic = new NewTopic(topic, 1, chooseReplicaCount(topic));
        idsByTopic.put(topic, admin.createTopics(List.of(newTopic)).topicId(topic).get());
      }
    }
    producer.initTransactions();
    hasFencedWriters = true;
    return omittedTopics;
  }

  /**
   * Fences the writers of cancelled jobs, which may use this job's topic and keys, and aborts their
   * transactions.
   *
   * @param fencedJobIds the retired jobs that need no further fence on this Kafka; is updated
   */
  void fenceRetiredJobs(List<UUID> retiredJobIds, Set<UUID> fencedJobIds)
      throws ExecutionException, InterruptedException {
    fencedJobIds.retainAll(Set.copyOf(retiredJobIds));
    List<UUID> jobIds = retiredJobIds.stream().filter(id -> !fencedJobIds.contains(id)).toList();
    if (jobIds.isEmpty()) {
      return;
    }
    DescribeTransactionsResult descriptions =
        admin.describeTransactions(jobIds.stream().map(SinkTopic::formatTransactionalId).toList());
    for (UUID retiredJobId : jobIds) {
      String transactionalId = formatTransactionalId(retiredJobId);
      if (mayHaveWriter(descriptions.description(transactionalId))) {
        fenceWriter(transactionalId);
      }
      fencedJobIds.add(retiredJobId);
    }
  }

  /**
   * Costs a round trip in each transaction. Without it, the positions of a deleted topic block the
   * producer for {@code max.block.ms}.
   */
  void setExpectsDeletion(boolean expectsDeletion) {
    this.expectsDeletion = expectsDeletion;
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

  /**
   * Must follow {@link #fenceOtherWriters}. Without stored positions, it reads the whole topic
   * unless that cannot have a message of the job.
   *
   * @param hasLogReservation whether the log has ever reserved a version for this topic
   * @param mayBeRestored whether the log may have lost such a reservation in a restore
   */
  SinkTopicState readState(
      String topic, int queryCount, boolean hasLogReservation, boolean mayBeRestored)
      throws ExecutionException, InterruptedException {
    PositionGroups.StoredPositions stored = positionGroups.readPositions(admin, topic, queryCount);
    Uuid kafkaId = Objects.requireNonNull(idsByTopic.get(topic));
    UUID topicId = new UUID(kafkaId.getMostSignificantBits(), kafkaId.getLeastSignificantBits());
    TopicPositions positions = stored.positions();
    boolean mayLackMessages = false;
    if (positions == null) {
      // The groups of an earlier release are older, so Kafka would have expired them first.
      boolean mayHaveMessages =
          hasLogReservation || (mayBeRestored && stored.legacyPositions().isEmpty());
      TopicScanner.Findings findings =
          mayHaveMessages
              ? createScanner(topic).findLastPositions()
              : new TopicScanner.Findings(TopicPositions.START, false);
      positions = findings.positions();
      mayLackMessages = findings.mayLackMessages() && !stored.isReset();
    } else if (positions.content() instanceof TopicContent content) {
      if (content.topicId().equals(topicId)) {
        storedContentsByTopic.put(topic, content);
      } else {
        // A session stored the position of a deleted topic after Kafka had removed it.
        positions = TopicPositions.START;
      }
    }
    boolean hasGroup = stored.positions() != null;
    // A reservation that only the scan has found is not stored yet.
    reservedPositionsByTopic.put(topic, hasGroup ? positions.reserved() : SinkPosition.START);
    return new SinkTopicState(
        topicId,
        hasGroup ? positions.committed() : null,
        hasGroup ? SinkPosition.START : positions.committed(),
        positions.reserved(),
        stored.legacyPositions(),
        mayLackMessages,
        stored.isReset(),
        List.of());
  }

  /** Returns how long Kafka keeps a position, or zero without the right to read that. */
  Duration fetchPositionRetention() throws ExecutionException, InterruptedException {
    return PositionGroups.fetchRetention(admin);
  }

  /** Returns the description that {@link #readState} has found, or null. */
  @Nullable TopicContent findStoredContent(String topic) {
    return storedContentsByTopic.get(topic);
  }

  TopicScanner createScanner(String topic) {
    return new TopicScanner(distantSettings, topic, jobId);
  }

  /** See {@link PositionGroups#markDiverged}. */
  void markDiverged(String topic) throws ExecutionException, InterruptedException {
    positionGroups.markDiverged(admin, topic);
  }

  /** See {@link PositionGroups#markRetiredJobs}. */
  void markRetiredJobs(String topic, List<UUID> retiredJobIds)
      throws ExecutionException, InterruptedException {
    PositionGroups.markRetiredJobs(admin, topic, retiredJobIds);
  }

  /**
   * Commits the messages of {@code writes} with {@code positionsByTopic}, or those alone if they
   * have changed or their renewal is due. An earlier call must have reserved {@code writes}.
   */
  void writeResults(
      List<SinkSubscription.Write> writes,
      Map<String, TopicPositions> positionsByTopic,
      MessageRenderer renderer)
      throws ExecutionException, InterruptedException {
    boolean reservesMore =
        positionsByTopic.entrySet().stream()
            .anyMatch(
                entry ->
                    entry
                        .getValue()
                        .reserved()
                        .isAfter(
                            reservedPositionsByTopic.getOrDefault(
                                entry.getKey(), SinkPosition.START)));
    long nowNanos = System.nanoTime();
    // The log must not get ahead of Kafka, which would look like a lost transaction.
    if (writes.isEmpty()
        && positionsByTopic.equals(storedPositionsByTopic)
        && nowNanos - nextRenewalNanos < 0) {
      return;
    }
    transactionStartNanos = nowNanos;
    nextRenewalNanos = nowNanos + POSITION_RENEWAL_INTERVAL.toNanos();
    producer.beginTransaction();
    for (SinkSubscription.Write write : writes) {
      renderer.renderMessages(write, maxMessageBytes - RECORD_OVERHEAD_BYTES, this::sendMessage);
    }
    // The producer would continue in a recreated topic. The IDs are checked after the last message
    // has arrived, during the round trip of the positions. An idle sink checks at each renewal.
    producer.flush();
    Map<String, Future<TopicDescription>> descriptions =
        !expectsDeletion && writes.isEmpty() && (reservesMore || storedPositionsByTopic.isEmpty())
            ? Map.of()
            : describeTopicIds();
    if (expectsDeletion) {
      checkTopicIds(descriptions);
    }
    positionGroups.addToTransaction(producer, positionsByTopic);
    checkTopicIds(descriptions);
    producer.commitTransaction();
    storedPositionsByTopic = Map.copyOf(positionsByTopic);
    transactionStartNanos = null;
    positionsByTopic.forEach(
        (topic, positions) -> reservedPositionsByTopic.put(topic, positions.reserved()));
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

  void sendMessage(ProducerRecord<byte[], byte[]> message) {
    Future<RecordMetadata> delivery = producer.send(message);
    // Without metadata, each further message would block for max.block.ms before it fails too.
    if (delivery.state() == Future.State.FAILED) {
      throw new KafkaException("cannot send a message", delivery.exceptionNow());
    }
  }

  /** Takes one round trip, and a description by name takes two. */
  private Map<String, Future<TopicDescription>> describeTopicIds() {
    var descriptionsById =
        admin.describeTopics(TopicCollection.ofTopicIds(idsByTopic.values())).topicIdValues();
    Map<String, Future<TopicDescription>> descriptions = new HashMap<>();
    idsByTopic.forEach(
        (topic, id) -> {
          if (!id.equals(Uuid.ZERO_UUID)) {
            descriptions.put(topic, descriptionsById.get(id));
          }
        });
    return descriptions;
  }

  private static void checkTopicIds(Map<String, Future<TopicDescription>> descriptionsByTopic)
      throws ExecutionException, InterruptedException {
    for (var entry : descriptionsByTopic.entrySet()) {
      try {
        entry.getValue().get();
      } catch (ExecutionException e) {
        switch (e.getCause()) {
          case UnknownTopicIdException _ ->
              throw new KafkaException(
                  "topic=%s was deleted; a new topic of that name gets all retained results"
                      .formatted(entry.getKey()),
                  e);
          // Kafka before 3.1 cannot describe a topic by its ID.
          case UnsupportedVersionException _ -> {}
          case null, default -> throw e;
        }
      }
    }
  }

  private short chooseReplicaCount(String topic) throws ExecutionException, InterruptedException {
    return (short)
        Math.max(findDefaultReplicaCount(topic), Math.min(TARGET_REPLICA_COUNT, countBrokers()));
  }

  /** Includes the brokers that are down, which Kafka before 4.0 cannot list. */
  private int countBrokers() throws ExecutionException, InterruptedException {
    try {
      DescribeClusterOptions options = new DescribeClusterOptions().includeFencedBrokers(true);
      return admin.describeCluster(options).nodes().get().size();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof UnsupportedVersionException)) {
        throw e;
      }
      return admin.describeCluster().nodes().get().size();
    }
  }

  /**
   * Returns 1 if Kafka refuses its own default, or hides it for lack of {@code DescribeConfigs}.
   */
  private int findDefaultReplicaCount(String topic)
      throws ExecutionException, InterruptedException {
    NewTopic defaults = new NewTopic(topic, Optional.of(1), Optional.empty());
    try {
      return admin
          .createTopics(List.of(defaults), new CreateTopicsOptions().validateOnly(true))
          .replicationFactor(topic)
          .get();
    } catch (ExecutionException e) {
      return switch (e.getCause()) {
        case TopicAuthorizationException _,
            PolicyViolationException _,
            UnsupportedVersionException _ ->
            1;
        case null, default -> throw e;
      };
    }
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
}
