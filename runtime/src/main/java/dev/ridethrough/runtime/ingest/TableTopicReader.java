package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.SourceClient;
import dev.ridethrough.runtime.kafka.SourcePosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Reads one table's Kafka topic, and commits each batch with its offsets. A commit applies only if
 * no other reader has committed since the read, so any number of gateways may read.
 */
final class TableTopicReader implements AutoCloseable {
  private static final Duration IDLE_PAUSE = Duration.ofMillis(50);
  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(30);
  private static final int FETCH_BYTES = 2 << 20;
  private static final String LOSS_REMEDY =
      "add a table with another name, which reads the topic anew, and then remove this one";

  private record Fetch(Map<Integer, SourcePosition> positions, long sentMillis) {}

  private final IngestClient client;
  private final JobState job;
  private final int tableIndex;
  private final TablePlan table;
  private final KafkaClientSettings settings;
  private final Supplier<MemoryPool.Reservation> reservations;
  private final @Nullable SchemaResolver valueRegistry;
  private final @Nullable SchemaResolver keyRegistry;

  private final SourceClient<Fetch> kafka;
  private final CompactionCheck compaction = new CompactionCheck(this::fetchDeleteRetention);

  private final PartitionTimeouts timeouts = new PartitionTimeouts(FETCH_TIMEOUT);
  private long responseNanos = System.nanoTime();
  private int firstPartition;

  TableTopicReader(
      IngestClient client,
      JobState job,
      int tableIndex,
      EndpointSettings endpoints,
      Supplier<MemoryPool.Reservation> reservations) {
    this.client = client;
    this.job = job;
    this.tableIndex = tableIndex;
    this.reservations = reservations;
    table = job.getPlan().tables().get(tableIndex);
    KafkaEndpoint endpoint = Objects.requireNonNull(table.kafka());
    settings = endpoints.chooseSettings(endpoint).selectVerifiedServer();
    valueRegistry = endpoints.findSchemaRegistry(table.createParserSource(false), (_, _) -> {});
    KafkaEndpoint keyEndpoint =
        new KafkaEndpoint(
            endpoint.topic(),
            endpoint.bootstrapServers(),
            null,
            null,
            endpoint.schemaRegistry(),
            endpoint.requiresTimeZone(),
            null,
            endpoint.topic() + "-key",
            true,
            endpoint.unknownSchema(),
            null);
    keyRegistry =
        endpoints.findSchemaRegistry(
            table.createParserSource(true).withKafka(keyEndpoint), (_, _) -> {});
    kafka = new SourceClient<>(settings, endpoint.topic(), reservations.get());
  }

  /**
   * Fetches and commits once. Returns whether Kafka has answered, and throws if the topic cannot be
   * read.
   */
  boolean runCycle(TableTopic committed) {
    if (committed.lossMessage() != null) {
      throw new KafkaException(committed.lossMessage());
    }
    SourceClient.Topic topic = kafka.findTopic();
    if (topic == null) {
      if (kafka.hasMetadata() || System.nanoTime() - responseNanos > METADATA_TIMEOUT.toNanos()) {
        throw new KafkaException(
            kafka.hasMetadata()
                ? "the topic does not exist"
                : "no broker responds; check the addresses, and the TLS and SASL settings");
      }
      kafka.pollResponses(IDLE_PAUSE);
      return false;
    }
    if (committed.commitCount() == 0) {
      openTopic(topic);
      return true;
    }
    if (!committed.identity().matchesTopic(topic.identity())) {
      throw new KafkaException(
          "it has %s, but the table has read %s"
              .formatted(topic.identity().formatIds(), committed.identity().formatIds()));
    }
    List<SourcePosition> positions = listPositions(committed, topic.partitionCount());
    timeouts.addPartitions(topic.partitionCount(), System.nanoTime());
    sendFetches(topic, positions);
    List<SourceClient.Response<Fetch>> responses = kafka.pollResponses(IDLE_PAUSE);
    if (responses.stream().allMatch(response -> response.partitions().isEmpty())) {
      if (System.nanoTime() - responseNanos > FETCH_TIMEOUT.toNanos()) {
        throw new KafkaException(
            "no broker has answered a fetch for %d s".formatted(FETCH_TIMEOUT.toSeconds()));
      }
      return false;
    }
    responseNanos = System.nanoTime();
    if (!commitResponses(committed, positions, responses)) {
      LockSupport.parkNanos(IDLE_PAUSE.toNanos());
    }
    return true;
  }

  /** Returns why one partition cannot be read while the others continue, or null. */
  @Nullable String findPartitionError() {
    return timeouts.findError(responseNanos);
  }

  @Override
  public void close() {
    kafka.close();
  }

  private void openTopic(SourceClient.Topic topic) {
    try (SourceTopic source = new SourceTopic(settings, kafka.getTopicName())) {
      source.checkClusterId(kafka.findClusterId());
      List<Long> startOffsets = source.fetchEarliestOffsets(topic.partitionCount());
      List<Long> endOffsets = source.fetchEndOffsets(topic.partitionCount());
      List<Long> epochs = Collections.nCopies(startOffsets.size(), TableTopic.NO_EPOCH);
      commitWithoutRows(
          new TableTopic(
              1, topic.identity(), startOffsets, epochs, endOffsets, 0, null, 0, null, 0));
    }
  }

  private @Nullable Duration fetchDeleteRetention() {
    try (SourceTopic source = new SourceTopic(settings, kafka.getTopicName())) {
      return source
          .fetchConfig(TopicConfig.DELETE_RETENTION_MS_CONFIG)
          .map(text -> Duration.ofMillis(Long.parseLong(text)))
          .orElse(null);
    }
  }

  /** A broker fills its response in the order of the request, so that order rotates. */
  private void sendFetches(SourceClient.Topic topic, List<SourcePosition> positions) {
    Map<Node, SequencedMap<Integer, SourcePosition>> positionsByBroker = new HashMap<>();
    firstPartition = (firstPartition + 1) % topic.partitionCount();
    for (int count = 0; count < topic.partitionCount(); count++) {
      int partition = (firstPartition + count) % topic.partitionCount();
      if (kafka.findLeader(partition) instanceof Node leader && kafka.canSend(leader)) {
        positionsByBroker
            .computeIfAbsent(leader, _ -> new LinkedHashMap<>())
            .put(partition, positions.get(partition));
      }
    }
    var options =
        new SourceClient.FetchOptions(
            FETCH_BYTES / topic.leaderCount(), FETCH_TIMEOUT, true, Integer.MAX_VALUE, false);
    positionsByBroker.forEach(
        (broker, fetched) ->
            kafka.sendFetch(
                broker, topic, fetched, options, new Fetch(fetched, System.currentTimeMillis())));
  }

  /** Returns false if the responses have nothing new. */
  private boolean commitResponses(
      TableTopic committed,
      List<SourcePosition> positions,
      List<SourceClient.Response<Fetch>> responses) {
    List<SourcePosition> nextPositions = new ArrayList<>(positions);
    try (MemoryPool.Reservation memory = reservations.get()) {
      TableMessages messages =
          new TableMessages(table, committed, valueRegistry, keyRegistry, memory);
      for (var response : responses) {
        for (PartitionData data : response.partitions()) {
          int partition = data.partitionIndex();
          SourcePosition position = nextPositions.get(partition);
          if (!position.equals(response.context().positions.get(partition))) {
            continue;
          }
          if (findLoss(data, position.offset()) instanceof String message) {
            commitWithoutRows(committed.recordLoss(message));
            return true;
          }
          if (hasRecords(data)) {
            timeouts.recordFetch(partition, responseNanos);
            if (compaction.checkResponse(
                    committed,
                    data,
                    position.offset(),
                    response.context().sentMillis,
                    System.currentTimeMillis())
                instanceof String message) {
              commitWithoutRows(committed.recordLoss(message + "; " + LOSS_REMEDY));
              return true;
            }
            nextPositions.set(
                partition,
                messages.addMessages(partition, CommittedRecords.fromResponse(data, position)));
          }
        }
      }
      long caughtUpMillis = compaction.computeCaughtUpMillis(committed, positions.size());
      if (nextPositions.equals(positions)
          && caughtUpMillis - committed.caughtUpMillis()
              < CompactionCheck.COMMIT_INTERVAL.toMillis()) {
        return false;
      }
      TableChange change = messages.encodeChange(job.getPlan(), tableIndex);
      commitBatch(change, messages.advanceTopic(nextPositions, caughtUpMillis));
      return true;
    }
  }

  /** A partition that has been added since the commit starts at offset 0. */
  static List<SourcePosition> listPositions(TableTopic committed, int partitionCount) {
    List<SourcePosition> positions = new ArrayList<>();
    for (long offset : committed.offsets()) {
      long epoch = committed.leaderEpochs().get(positions.size());
      positions.add(new SourcePosition(offset, epoch == TableTopic.NO_EPOCH ? null : (int) epoch));
    }
    positions.addAll(
        Collections.nCopies(
            Math.max(0, partitionCount - positions.size()), new SourcePosition(0, null)));
    return positions;
  }

  /**
   * Returns why the table cannot continue at {@code offset}, or null. The ledger must keep that
   * reason, since the topic can grow past the offset again, with other messages before it.
   */
  static @Nullable String findLoss(PartitionData data, long offset) {
    if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      return "partition=%d no longer has offset=%d, so the table would miss changes; %s"
          .formatted(data.partitionIndex(), offset, LOSS_REMEDY);
    }
    if (data.errorCode() == Errors.NONE.code() && FetchResponse.isDivergingEpoch(data)) {
      return "partition=%d has lost messages before offset=%d that the table has read; %s"
          .formatted(data.partitionIndex(), offset, LOSS_REMEDY);
    }
    return null;
  }

  /** Returns false after an error that a retry resolves. */
  private static boolean hasRecords(PartitionData data) {
    Errors error = Errors.forCode(data.errorCode());
    if (error != Errors.NONE && !(error.exception() instanceof RetriableException)) {
      throw error.exception();
    }
    return error == Errors.NONE;
  }

  private void commitWithoutRows(TableTopic topic) {
    ColumnVector noKeys = new ColumnVector(table.getKeyColumn().type(), 0);
    commitBatch(TableChange.encodeDeletion(job.getPlan(), tableIndex, noKeys), topic);
  }

  private void commitBatch(TableChange change, TableTopic topic) {
    client.<Boolean>callService(
        (service, callback) ->
            service.callTables(
                job.getId(), callback, tables -> tables.commitMessages(change, topic, callback)));
  }
}
