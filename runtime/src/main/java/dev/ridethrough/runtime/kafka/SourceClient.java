package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.entry.TopicIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NodeApiVersions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the committed record batches of a user's topic, with one request in flight for each
 * broker. Kafka's consumer cannot replace it: that allocates several objects for each message, and
 * decompresses a message of any size. Single-threaded, except for {@link #wakeUp}.
 *
 * @param <T> what the caller attaches to a fetch
 */
public final class SourceClient<T> implements AutoCloseable {
  /** That of Kafka 3.1. An earlier fetch names its topic, and so also reads a recreated one. */
  private static final short FIRST_FETCH_VERSION_WITH_IDS = 13;

  /** A new partition holds no window until it is known. */
  private static final int METADATA_MAX_AGE_MILLIS = 200;

  /** After this long, a response counts only once its broker has confirmed the partitions. */
  private static final int METADATA_EXPIRY_MILLIS = 2 * METADATA_MAX_AGE_MILLIS;

  /** Correct results depend on these, so they replace the values of a properties file. */
  private static final Map<String, Object> REQUIRED_PROPERTIES =
      Map.of(
          ConsumerConfig.METADATA_MAX_AGE_CONFIG, METADATA_MAX_AGE_MILLIS,
          // These two are also the minimum interval between metadata requests.
          ConsumerConfig.RETRY_BACKOFF_MS_CONFIG, METADATA_MAX_AGE_MILLIS / 4,
          ConsumerConfig.RETRY_BACKOFF_MAX_MS_CONFIG, METADATA_MAX_AGE_MILLIS / 2);

  /**
   * The parameters of one fetch.
   *
   * @param mayHaveBacklog whether the broker may have to read from tiered storage
   * @param maxPartitionCount the response has no partitions if the topic has more than this many
   * @param isBehindClock whether records need metadata that is newer than they are, because they
   *     can advance the event time faster than the clock
   */
  public record FetchOptions(
      int maxBytes,
      Duration timeout,
      boolean mayHaveBacklog,
      int maxPartitionCount,
      boolean isBehindClock,
      IsolationLevel isolationLevel) {}

  /** The topic in the latest metadata. */
  public record Topic(TopicIdentity identity, int partitionCount, int leaderCount) {}

  /** The outcome of a fetch. It has no partitions if {@code failure} is set. */
  public record Response<T>(
      T context,
      List<PartitionData> partitions,
      @Nullable String failure,
      boolean hasTimedOut,
      Duration latency,
      Duration throttleTime) {
    public long sumRecordBytes() {
      return partitions.stream().mapToLong(FetchResponse::recordsSize).sum();
    }

    private Response<T> dropPartitions() {
      return new Response<>(context, List.of(), null, false, latency, throttleTime);
    }
  }

  /** A fetch in flight. */
  private static final class PendingFetch<T> {
    final Node broker;
    final Topic topic;
    final FetchOptions options;
    final T context;

    /** The fetch's response, while it awaits the broker's partition count. */
    @Nullable Response<T> response;

    boolean hasRequestedMetadata;

    PendingFetch(Node broker, Topic topic, FetchOptions options, T context) {
      this.broker = broker;
      this.topic = topic;
      this.options = options;
      this.context = context;
    }

    boolean appliesTo(@Nullable Topic current) {
      return current != null
          && current.identity.equals(topic.identity)
          && current.partitionCount <= options.maxPartitionCount;
    }
  }

  private final String topicName;
  private final ReplicaMetadata metadata;
  private final ApiVersions apiVersions = new ApiVersions();
  private final NetworkClient client;
  private final LeaderCheck leaderCheck;
  private final MemoryPool.Reservation reservation;
  private final ResponseMemory responseMemory;
  private final int minTimeoutMillis;
  private final Map<String, PendingFetch<T>> fetchesByBrokerId = new HashMap<>();
  private final AtomicBoolean isWakeUpPending = new AtomicBoolean();

  /** {@code reservation} covers each response until {@link #pollResponses} returns it. */
  public SourceClient(
      KafkaClientSettings settings, String topicName, MemoryPool.Reservation reservation) {
    this.topicName = topicName;
    this.reservation = reservation;
    responseMemory = new ResponseMemory(reservation);
    Map<String, Object> properties = new HashMap<>(settings.createConsumerProperties());
    properties.putAll(REQUIRED_PROPERTIES);
    ConsumerConfig config = new ConsumerConfig(properties);
    minTimeoutMillis = config.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG);
    List<String> bootstrapServers = config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG);
    metadata = new ReplicaMetadata(config);
    metadata.setTopics(Set.of(topicName));
    ClientUtils.maybeBootstrapMetadataSynchronously(config, bootstrapServers, metadata);
    client = createClient(config, bootstrapServers);
    leaderCheck = new LeaderCheck(client, apiVersions);
  }

  public static String describeMemoryShortage(String subject, long byteCount) {
    return ("%s of %d bytes needs more memory than the gateway has free for Kafka sources; give it"
            + " a larger heap")
        .formatted(subject, byteCount);
  }

  public String getTopicName() {
    return topicName;
  }

  /** Returns whether any broker has sent its metadata. */
  public boolean hasMetadata() {
    return metadata.hasBrokers();
  }

  /** Returns null if the metadata has no cluster ID. */
  public @Nullable String findClusterId() {
    return metadata.fetch().clusterResource().clusterId();
  }

  /** Returns null if the metadata does not have the topic. */
  public @Nullable Topic findTopic() {
    return findTopic(metadata.fetch());
  }

  private @Nullable Topic findTopic(Cluster cluster) {
    List<PartitionInfo> partitions = cluster.partitionsForTopic(topicName);
    return partitions.isEmpty()
        ? null
        : new Topic(
            new TopicIdentity(
                cluster.clusterResource().clusterId(), cluster.topicId(topicName).toString()),
            partitions.stream().mapToInt(PartitionInfo::partition).max().orElseThrow() + 1,
            (int) partitions.stream().map(PartitionInfo::leader).distinct().count());
  }

  /** Returns the partition's leader, or null if it has none or the last connection failed. */
  public @Nullable Node findLeader(int partitionIndex) {
    Node leader = getLeadership(partitionIndex).leader.orElse(null);
    if (leader == null || !isReachable(leader)) {
      metadata.requestUpdate(false);
      return null;
    }
    return leader;
  }

  /** Omits the followers to which the last connection failed. */
  public List<Node> listFollowers(int partitionIndex) {
    return metadata.listLiveReplicas(new TopicPartition(topicName, partitionIndex)).stream()
        .skip(1)
        .filter(this::isReachable)
        .toList();
  }

  /** Returns -1 if the epoch is unknown. */
  public int getLeaderEpoch(int partitionIndex) {
    return getLeadership(partitionIndex).epoch.orElse(-1);
  }

  /** Returns whether an empty response of the partition's leader shows that it has no message. */
  public LeaderCheck.State checkLeader(int partitionIndex) {
    PartitionInfo info = metadata.fetch().partition(new TopicPartition(topicName, partitionIndex));
    return info == null ? LeaderCheck.State.PENDING : leaderCheck.checkLeader(info);
  }

  public boolean canSend(Node broker) {
    return !fetchesByBrokerId.containsKey(broker.idString())
        && client.isReady(broker, Time.SYSTEM.milliseconds());
  }

  /** The broker awaits no new message, and fills its response in the order of {@code positions}. */
  public void sendFetch(
      Node broker,
      Topic topic,
      SequencedMap<Integer, SourcePosition> positions,
      FetchOptions options,
      T context) {
    checkTopicIds(topic, apiVersions.get(broker.idString()));
    var fetch = new PendingFetch<T>(broker, topic, options, context);
    fetchesByBrokerId.put(broker.idString(), fetch);
    sendRequest(fetch, buildFetch(topic, positions, options));
  }

  /** Throws {@link UnsupportedVersionException} unless a fetch can name the topic by its ID. */
  static void checkTopicIds(Topic topic, NodeApiVersions versions) {
    if (topic.identity.topicId().equals(TopicIdentity.UNKNOWN_TOPIC_ID)
        || versions.latestUsableVersion(ApiKeys.FETCH) < FIRST_FETCH_VERSION_WITH_IDS) {
      throw new UnsupportedVersionException(
          "this Kafka does not fetch by topic ID, so a recreated topic would go unnoticed and lose"
              + " messages; use Kafka 3.1 or later");
    }
  }

  FetchRequest.Builder buildFetch(
      Topic topic, SequencedMap<Integer, SourcePosition> positions, FetchOptions options) {
    Uuid topicId = Uuid.fromString(topic.identity.topicId());
    Map<TopicPartition, FetchRequest.PartitionData> partitions = new LinkedHashMap<>();
    positions.forEach(
        (index, position) ->
            partitions.put(
                new TopicPartition(topicName, index),
                new FetchRequest.PartitionData(
                    topicId,
                    position.offset(),
                    FetchRequest.INVALID_LOG_START_OFFSET,
                    options.maxBytes / Math.min(positions.size(), 4),
                    getLeadership(index).epoch,
                    Optional.ofNullable(position.leaderEpoch()))));
    // With minBytes=0, this is only the timeout of a read from tiered storage before Kafka 3.8.
    int maxWaitMillis = options.mayHaveBacklog ? (int) options.timeout.toMillis() / 2 : 0;
    return FetchRequest.Builder.forConsumer(
            ApiKeys.FETCH.latestVersion(false), maxWaitMillis, 0, partitions)
        .isolationLevel(options.isolationLevel)
        .setMaxBytes(options.maxBytes);
  }

  /** Blocks until a response arrives, {@link #wakeUp} is called, or {@code timeout} expires. */
  public List<Response<T>> pollResponses(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<Response<T>> responses = new ArrayList<>();
    do {
      long remainingMillis =
          Math.max(0, Math.ceilDiv(deadlineNanos - System.nanoTime(), 1_000_000));
      for (ClientResponse response : client.poll(remainingMillis, Time.SYSTEM.milliseconds())) {
        PendingFetch<T> fetch = fetchesByBrokerId.get(response.destination());
        Response<T> outcome = fetch == null ? null : handleResponse(fetch, response);
        if (outcome != null) {
          fetchesByBrokerId.remove(response.destination());
          responses.add(outcome);
        }
      }
      sendMetadataRequests(responses);
      metadata.maybeThrowAnyException();
    } while (responses.isEmpty()
        && !isWakeUpPending.getAndSet(false)
        && deadlineNanos - System.nanoTime() > 0);
    long receivedBytes = responses.stream().mapToLong(Response::sumRecordBytes).sum();
    reservation.forceResize(
        fetchesByBrokerId.isEmpty() ? 0 : Math.max(0, reservation.getSizeBytes() - receivedBytes));
    return responses;
  }

  public void wakeUp() {
    isWakeUpPending.set(true);
    client.wakeup();
  }

  @Override
  public void close() {
    client.close();
    reservation.close();
  }

  private void sendRequest(PendingFetch<T> fetch, AbstractRequest.Builder<?> request) {
    long nowMillis = Time.SYSTEM.milliseconds();
    int timeoutMillis = (int) Math.max(minTimeoutMillis, fetch.options.timeout.toMillis());
    client.send(
        client.newClientRequest(
            fetch.broker.idString(), request, nowMillis, true, timeoutMillis, null),
        nowMillis);
  }

  /** Returns the outcome of {@code fetch}, or null if it awaits the broker's partition count. */
  private @Nullable Response<T> handleResponse(PendingFetch<T> fetch, ClientResponse response) {
    Response<T> fetched = fetch.response;
    if (fetched != null && response.responseBody() instanceof MetadataResponse topics) {
      if (fetch.appliesTo(findTopic(topics.buildCluster()))) {
        return fetched;
      }
      metadata.requestUpdate(true);
      return fetched.dropPartitions();
    }
    Response<T> outcome = convertResponse(fetch.context, response);
    if (outcome.partitions.stream().anyMatch(SourceClient::hasMetadataError)) {
      metadata.requestUpdate(false);
    }
    if (outcome.partitions.isEmpty()) {
      return outcome;
    }
    // An empty partition advances the watermark too, once it is idle.
    long metadataAgeMillis = Time.SYSTEM.milliseconds() - metadata.lastSuccessfulUpdate();
    if (metadataAgeMillis <= METADATA_EXPIRY_MILLIS
        && fetch.appliesTo(findTopic())
        && !(fetch.options.isBehindClock && outcome.sumRecordBytes() > 0)) {
      return outcome;
    }
    fetch.response = outcome;
    return null;
  }

  private static boolean hasMetadataError(PartitionData data) {
    Errors error = Errors.forCode(data.errorCode());
    return error == Errors.UNKNOWN_LEADER_EPOCH
        || error.exception() instanceof InvalidMetadataException;
  }

  /** Adds to {@code responses} the fetches whose connection has closed since their response. */
  private void sendMetadataRequests(List<Response<T>> responses) {
    for (PendingFetch<T> fetch : List.copyOf(fetchesByBrokerId.values())) {
      Response<T> fetched = fetch.response;
      if (fetched == null || fetch.hasRequestedMetadata) {
        continue;
      }
      if (client.connectionFailed(fetch.broker)) {
        fetchesByBrokerId.remove(fetch.broker.idString());
        responses.add(fetched.dropPartitions());
      } else if (client.ready(fetch.broker, Time.SYSTEM.milliseconds())) {
        fetch.hasRequestedMetadata = true;
        sendRequest(fetch, metadata.newMetadataRequestBuilder());
      }
    }
  }

  /** Starts to connect if necessary. */
  private boolean isReachable(Node broker) {
    return client.ready(broker, Time.SYSTEM.milliseconds()) || !client.connectionFailed(broker);
  }

  private Metadata.LeaderAndEpoch getLeadership(int partitionIndex) {
    return metadata.currentLeader(new TopicPartition(topicName, partitionIndex));
  }

  private Response<T> convertResponse(T context, ClientResponse response) {
    if (response.versionMismatch() != null) {
      throw response.versionMismatch();
    }
    Duration latency = Duration.ofMillis(response.requestLatencyMs());
    if (!(response.responseBody() instanceof FetchResponse fetch)) {
      String failure =
          response.wasTimedOut()
              ? "brokerId=%s has not completed a fetch in %d ms"
                  .formatted(response.destination(), latency.toMillis())
              : Objects.requireNonNullElse(
                  responseMemory.takeRefusal(),
                  "the connection to brokerId=%s was closed".formatted(response.destination()));
      return new Response<>(
          context, List.of(), failure, response.wasTimedOut(), latency, Duration.ZERO);
    }
    List<PartitionData> partitions =
        fetch.data().responses().stream().flatMap(topic -> topic.partitions().stream()).toList();
    String failure = fetch.error() == Errors.NONE ? null : fetch.error().message();
    return new Response<>(
        context, partitions, failure, false, latency, Duration.ofMillis(fetch.throttleTimeMs()));
  }

  /** Differs from {@link ClientUtils#createNetworkClient} in its memory pool. */
  private NetworkClient createClient(ConsumerConfig config, List<String> bootstrapServers) {
    LogContext logContext = new LogContext();
    var bootstrap = ClientUtils.bootstrapConfiguration(config, bootstrapServers);
    ChannelBuilder channels = ClientUtils.createChannelBuilder(config, Time.SYSTEM, logContext);
    Selector selector =
        new Selector(
            Integer.MAX_VALUE,
            config.getLong(ConsumerConfig.CONNECTIONS_MAX_IDLE_MS_CONFIG),
            new Metrics(),
            Time.SYSTEM,
            "source",
            Map.of(),
            /* metricsPerConnection= */ false,
            /* recordTimePerConnection= */ false,
            channels,
            responseMemory,
            logContext);
    return new NetworkClient(
        /* metadataUpdater= */ null,
        metadata,
        selector,
        config.getString(ConsumerConfig.CLIENT_ID_CONFIG),
        /* maxInFlightRequestsPerConnection= */ 1,
        config.getLong(ConsumerConfig.RECONNECT_BACKOFF_MS_CONFIG),
        config.getLong(ConsumerConfig.RECONNECT_BACKOFF_MAX_MS_CONFIG),
        config.getInt(ConsumerConfig.SEND_BUFFER_CONFIG),
        config.getInt(ConsumerConfig.RECEIVE_BUFFER_CONFIG),
        minTimeoutMillis,
        config.getLong(ConsumerConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
        config.getLong(ConsumerConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
        Time.SYSTEM,
        /* discoverBrokerVersions= */ true,
        apiVersions,
        /* throttleTimeSensor= */ null,
        logContext,
        new DefaultHostResolver(),
        /* clientTelemetrySender= */ null,
        config.getLong(CommonClientConfigs.METADATA_RECOVERY_REBOOTSTRAP_TRIGGER_MS_CONFIG),
        MetadataRecoveryStrategy.forName(
            config.getString(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG)),
        bootstrap,
        config.getBoolean(CommonClientConfigs.METADATA_CLUSTER_CHECK_ENABLE_CONFIG));
  }
}
