package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.runtime.kafka.PartitionReader.Response;
import dev.ridethrough.runtime.kafka.PartitionReader.Route;
import dev.ridethrough.runtime.kafka.PartitionReader.Step;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends the cursors' requests, with one in flight for each broker. Kafka's consumer cannot replace
 * it: that hides batch headers, trusts their offsets, and cannot select a replica. Single-threaded,
 * except for {@link #wakeUp}. See {@code journal/corrupt-replicas.md}.
 */
final class FetchClient implements AutoCloseable {
  /** The last version that identifies a topic by its name. Followers serve version 11 and later. */
  static final short MAX_FETCH_VERSION = 12;

  /** The client notices that a request has timed out only when a poll returns. */
  private static final long POLL_TIMEOUT_MILLIS = 250;

  /** A metadata request may share the connection of a fetch. */
  private static final int MAX_REQUESTS_PER_CONNECTION = 2;

  /** The request state of one cursor. */
  private static final class Subscription {
    final KafkaCursor cursor;
    Optional<Integer> leaderEpoch = Optional.empty();
    long fetchOffset;
    boolean needsStartOffset;

    /** The only request whose response applies to this cursor. */
    @Nullable PendingRequest request;

    Subscription(KafkaCursor cursor) {
      this.cursor = cursor;
    }
  }

  /** {@code subscriptions} holds those that still await the response, in the request's order. */
  private record PendingRequest(Node broker, Map<TopicPartition, Subscription> subscriptions) {}

  private final ReplicaMetadata metadata;
  private final NetworkClient client;
  private final int maxWaitMillis;
  private final int maxPartitionBytes;
  private final int maxResponseBytes;
  private final Map<String, PendingRequest> requestsByBrokerId = new HashMap<>();

  /** A broker fills a response in this order, so a cursor that gets records moves to the end. */
  private final SequencedMap<KafkaCursor, Subscription> subscriptions = new LinkedHashMap<>();

  private final Map<KafkaCursor, List<LogRecord>> fetchedRecords = new HashMap<>();

  FetchClient(ConsumerConfig config) {
    maxWaitMillis = config.getInt(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG);
    maxPartitionBytes = config.getInt(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG);
    maxResponseBytes = config.getInt(ConsumerConfig.FETCH_MAX_BYTES_CONFIG);
    List<String> bootstrapServers = config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG);
    metadata = new ReplicaMetadata(config);
    ClientUtils.maybeBootstrapMetadataSynchronously(config, bootstrapServers, metadata);
    client =
        ClientUtils.createNetworkClient(
            config,
            bootstrapServers,
            new Metrics(),
            "log-fetcher",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            MAX_REQUESTS_PER_CONNECTION,
            metadata,
            /* throttleTimeSensor= */ null,
            /* clientTelemetrySender= */ null);
  }

  /**
   * Blocks until a response arrives, {@link #wakeUp} is called, or a short timeout expires. Returns
   * the records that it has added to the cursors.
   */
  Map<KafkaCursor, List<LogRecord>> fetchRecords(Collection<KafkaCursor> cursors) {
    updateSubscriptions(Set.copyOf(cursors));
    sendRequests();
    boolean hasUnsentRequest =
        subscriptions.values().stream().anyMatch(subscription -> subscription.request == null);
    long timeoutMillis =
        hasUnsentRequest ? ReplicaRouter.RETRY_BACKOFF_MILLIS : POLL_TIMEOUT_MILLIS;
    metadata.maybeThrowAnyException();
    client.poll(timeoutMillis, Time.SYSTEM.milliseconds()).forEach(this::handleResponse);
    Map<KafkaCursor, List<LogRecord>> records = Map.copyOf(fetchedRecords);
    fetchedRecords.clear();
    return records;
  }

  boolean hasMetadata() {
    return metadata.hasBrokers();
  }

  boolean hasPendingRequests() {
    return client.hasInFlightRequests();
  }

  void wakeUp() {
    client.wakeup();
  }

  @Override
  public void close() {
    client.close();
  }

  private void updateSubscriptions(Set<KafkaCursor> cursors) {
    if (!cursors.equals(subscriptions.keySet())) {
      for (Subscription subscription : List.copyOf(subscriptions.values())) {
        if (!cursors.contains(subscription.cursor)) {
          detachFromRequest(subscription);
          subscriptions.remove(subscription.cursor);
        }
      }
      cursors.forEach(cursor -> subscriptions.computeIfAbsent(cursor, Subscription::new));
      metadata.setTopics(
          cursors.stream()
              .map(cursor -> cursor.getPartition().topic())
              .collect(Collectors.toSet()));
    }
  }

  private void sendRequests() {
    Map<Node, List<Subscription>> dueSubscriptions = new HashMap<>();
    for (Subscription subscription : subscriptions.values()) {
      KafkaCursor cursor = subscription.cursor;
      Optional<Integer> leaderEpoch = metadata.currentLeader(cursor.getPartition()).epoch;
      if (!leaderEpoch.equals(subscription.leaderEpoch)) {
        // A request to the old leader may only end with its timeout.
        detachFromRequest(subscription);
        subscription.leaderEpoch = leaderEpoch;
        subscription.needsStartOffset = false;
        cursor.getReader().handleDiscontinuity();
      }
      Node broker = subscription.request == null && !cursor.isFull() ? selectBroker(cursor) : null;
      if (broker != null) {
        dueSubscriptions.computeIfAbsent(broker, _ -> new ArrayList<>()).add(subscription);
      }
    }
    dueSubscriptions.forEach(this::sendRequest);
  }

  /** Returns the broker for the cursor's next request, if that can be sent now. */
  private @Nullable Node selectBroker(KafkaCursor cursor) {
    List<Node> replicas = metadata.listLiveReplicas(cursor.getPartition());
    if (replicas.isEmpty()) {
      metadata.requestUpdate(false);
      return null;
    }
    Node broker = cursor.getRouter().selectReplica(replicas);
    if (broker == null || requestsByBrokerId.containsKey(broker.idString())) {
      return null;
    }
    if (client.ready(broker, Time.SYSTEM.milliseconds())) {
      return broker;
    }
    if (client.connectionFailed(broker)) {
      cursor.getRouter().leaveFollower();
    }
    return null;
  }

  private void sendRequest(Node broker, List<Subscription> dueSubscriptions) {
    boolean listsOffsets =
        dueSubscriptions.stream().anyMatch(subscription -> subscription.needsStartOffset);
    PendingRequest request = new PendingRequest(broker, new LinkedHashMap<>());
    for (Subscription subscription : dueSubscriptions) {
      if (subscription.needsStartOffset == listsOffsets) {
        subscription.request = request;
        subscription.fetchOffset = subscription.cursor.getReader().getFetchOffset();
        request.subscriptions.put(subscription.cursor.getPartition(), subscription);
      }
    }
    requestsByBrokerId.put(broker.idString(), request);
    AbstractRequest.Builder<?> body =
        listsOffsets ? buildListOffsets(request) : buildFetch(request);
    long nowMillis = Time.SYSTEM.milliseconds();
    client.send(client.newClientRequest(broker.idString(), body, nowMillis, true), nowMillis);
  }

  private FetchRequest.Builder buildFetch(PendingRequest request) {
    Map<TopicPartition, FetchRequest.PartitionData> positions = new LinkedHashMap<>();
    request.subscriptions.forEach(
        (partition, subscription) ->
            positions.put(
                partition,
                new FetchRequest.PartitionData(
                    Uuid.ZERO_UUID,
                    subscription.fetchOffset,
                    FetchRequest.INVALID_LOG_START_OFFSET,
                    Math.max(maxPartitionBytes, subscription.cursor.getReader().getMinFetchBytes()),
                    subscription.leaderEpoch)));
    int maxBytes =
        positions.values().stream()
            .mapToInt(position -> position.maxBytes)
            .reduce(maxResponseBytes, Math::max);
    return FetchRequest.Builder.forConsumer(MAX_FETCH_VERSION, maxWaitMillis, 1, positions)
        .setMaxBytes(maxBytes);
  }

  /** A follower responds only to the debugging replica ID. */
  private static ListOffsetsRequest.Builder buildListOffsets(PendingRequest request) {
    Map<TopicPartition, ListOffsetsPartition> queries = new HashMap<>();
    for (TopicPartition partition : request.subscriptions.keySet()) {
      queries.put(
          partition,
          new ListOffsetsPartition()
              .setPartitionIndex(partition.partition())
              .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP));
    }
    return ListOffsetsRequest.Builder.forReplica(
            ApiKeys.LIST_OFFSETS.latestVersion(), ListOffsetsRequest.DEBUGGING_REPLICA_ID)
        .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(queries));
  }

  private void handleResponse(ClientResponse response) {
    PendingRequest request = requestsByBrokerId.remove(response.destination());
    if (request == null) {
      return;
    }
    if (response.versionMismatch() != null) {
      throw response.versionMismatch();
    }
    if (response.responseBody() instanceof FetchResponse fetch) {
      handleFetch(request, fetch);
    } else if (response.responseBody() instanceof ListOffsetsResponse offsets) {
      handleStartOffsets(request, offsets);
    }
    // The rest had a disconnection, a timeout, a throttled response or an error code.
    for (Subscription subscription : List.copyOf(request.subscriptions.values())) {
      metadata.requestUpdate(false);
      subscription.cursor.getReader().handleDiscontinuity();
      applyStep(subscription, new Step(Route.RETRY));
    }
  }

  private void handleFetch(PendingRequest request, FetchResponse response) {
    int precedingBytes = 0;
    for (var topic : response.data().responses()) {
      for (PartitionData data : topic.partitions()) {
        Subscription subscription =
            request.subscriptions.get(new TopicPartition(topic.topic(), data.partitionIndex()));
        if (subscription != null) {
          switch (Errors.forCode(data.errorCode())) {
            case NONE -> handleRecords(subscription, request.broker, data, precedingBytes);
            case CORRUPT_MESSAGE, UNKNOWN_SERVER_ERROR ->
                applyStep(subscription, subscription.cursor.getReader().handleUnreadableOffset());
            case OFFSET_OUT_OF_RANGE -> {
              detachFromRequest(subscription);
              subscription.needsStartOffset = true;
            }
            default -> {}
          }
        }
        precedingBytes += FetchResponse.recordsSize(data);
      }
    }
  }

  private void handleRecords(
      Subscription subscription, Node broker, PartitionData data, int precedingBytes) {
    PartitionReader reader = subscription.cursor.getReader();
    ReplicaRouter router = subscription.cursor.getRouter();
    ByteBuffer bytes = ((MemoryRecords) FetchResponse.recordsOrFail(data)).buffer();
    int limitBytes = Math.min(maxPartitionBytes, maxResponseBytes - precedingBytes);
    List<FetchedBatch> batches = BatchScanner.scanBatches(bytes, bytes.remaining() >= limitBytes);
    boolean isAtEnd = subscription.fetchOffset >= data.highWatermark();
    if (!batches.isEmpty()) {
      var response =
          new Response(batches, data.highWatermark(), broker.id(), router.getReplicaCount());
      applyStep(subscription, reader.handleResponse(response));
    } else if (bytes.hasRemaining() || (!isAtEnd && precedingBytes == 0)) {
      // Only the first partition with records is exempt from the size limits.
      applyStep(subscription, reader.handleUnreadableOffset());
    } else {
      detachFromRequest(subscription);
      if (isAtEnd) {
        router.leaveFollower();
      }
    }
  }

  private void handleStartOffsets(PendingRequest request, ListOffsetsResponse response) {
    for (var topic : response.topics()) {
      for (var data : topic.partitions()) {
        Subscription subscription =
            request.subscriptions.get(new TopicPartition(topic.name(), data.partitionIndex()));
        if (subscription != null && data.errorCode() == Errors.NONE.code()) {
          applyStep(
              subscription, subscription.cursor.getReader().handleOffsetOutOfRange(data.offset()));
        }
      }
    }
  }

  private void applyStep(Subscription subscription, Step step) {
    detachFromRequest(subscription);
    subscription.needsStartOffset = false;
    subscription.cursor.getRouter().applyStep(step, subscription.fetchOffset);
    if (!step.records().isEmpty()) {
      subscription.cursor.addRecords(step.records());
      fetchedRecords.put(subscription.cursor, step.records());
      subscriptions.putLast(subscription.cursor, subscription);
    }
  }

  private static void detachFromRequest(Subscription subscription) {
    if (subscription.request != null) {
      subscription.request.subscriptions.remove(subscription.cursor.getPartition());
      subscription.request = null;
    }
  }
}
