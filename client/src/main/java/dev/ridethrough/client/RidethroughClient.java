package dev.ridethrough.client;

import static dev.ridethrough.client.ApiRequest.PRODUCER_INSTANCE;
import static dev.ridethrough.client.ApiRequest.REJECTION_RANGES;
import static dev.ridethrough.client.ApiRequest.createProducerHeaders;
import static dev.ridethrough.client.ApiRequest.createProducerRequest;
import static dev.ridethrough.client.ApiRequest.formatBrokerPath;
import static dev.ridethrough.client.ApiRequest.formatRecordsPath;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The entry point of the library. Every call blocks, retries across the gateways until the retry
 * timeout, and throws {@link ClientException} if it fails. Thread-safe.
 */
public final class RidethroughClient {
  private static final int PAGE_SIZE = 50;
  private static final int MAX_CACHED_JOB_IDS = 10_000;

  private final GatewayPool gateways;
  private final int preferredIndex;

  /** The last known ID of each job name, so that a batch needs no request for it. */
  private final Map<String, UUID> cachedJobIds;

  private final @Nullable UUID fixedJobId;
  private final @Nullable String producerInstance;

  public RidethroughClient(ClientOptions options) {
    this(
        new GatewayPool(options),
        ThreadLocalRandom.current().nextInt(),
        new ConcurrentHashMap<>(),
        null,
        null);
  }

  private RidethroughClient(
      GatewayPool gateways,
      int preferredIndex,
      Map<String, UUID> cachedJobIds,
      @Nullable UUID fixedJobId,
      @Nullable String producerInstance) {
    this.gateways = gateways;
    this.preferredIndex = preferredIndex;
    this.cachedJobIds = cachedJobIds;
    this.fixedJobId = fixedJobId;
    this.producerInstance = producerInstance;
  }

  /**
   * Returns a client on the same connections that prefers gateway {@code index}, modulo their
   * count, instead of a random one. Consecutive indexes spread load evenly, also after a failover.
   */
  public RidethroughClient withPreferredGateway(int index) {
    return new RidethroughClient(gateways, index, cachedJobIds, fixedJobId, producerInstance);
  }

  /**
   * Returns a client on the same connections that changes only the job with this ID. Once that job
   * is deleted, its writes fail with 404, also if another job has taken the name.
   */
  public RidethroughClient withJobId(UUID jobId) {
    return new RidethroughClient(gateways, preferredIndex, cachedJobIds, jobId, producerInstance);
  }

  /** Returns a client whose requests affect the hold of no other instance of their producer. */
  RidethroughClient withProducerInstance(UUID instanceId) {
    return new RidethroughClient(
        gateways, preferredIndex, cachedJobIds, fixedJobId, instanceId.toString());
  }

  /** Returns once the producer holds the windows that the job's time has not passed. */
  public Producer createProducer(ProducerOptions options) {
    return new Producer(this, options);
  }

  /** Connects, so that no version published after this call returns is missed. */
  public Subscriber createSubscriber(ResultSelection selection) {
    return new Subscriber(new RetrySchedule(gateways, preferredIndex), selection);
  }

  /** Submits the text of a job file, and returns once the job accepts records. */
  public void submitJob(String job, String jobFileText) {
    Response response =
        sendRequest(
            ApiRequest.createPost("/v1/jobs", "application/yaml", jobFileText)
                .withHeader("Submission-Id", UUID.randomUUID().toString()));
    boolean conflictsWithOwnAttempt =
        response.statusCode() == 409
            && response.followsUnknownAttempt()
            && getJobFile(job).text().equals(jobFileText);
    if (!conflictsWithOwnAttempt) {
      response.requireSuccess();
    }
  }

  /**
   * Changes a running job to the text of a job file. It fails if another update comes first, so no
   * retry undoes one. The reply's "updates" say what changed and from when.
   *
   * @param discardedQueries removed or redefined queries to stop at once; their results are deleted
   */
  public JsonNode updateJob(String job, String jobFileText, List<String> discardedQueries) {
    return updateJob(job, jobFileText, discardedQueries, null);
  }

  /** Also accepts that a record far ahead delays the update until {@code effectiveAt}. */
  public JsonNode updateJob(
      String job,
      String jobFileText,
      List<String> discardedQueries,
      @Nullable Instant effectiveAt) {
    StringBuilder path = new StringBuilder(ApiRequest.formatJobPath(job));
    JobFile current = getJobFile(job);
    path.append("?expected_version=").append(current.version());
    if (effectiveAt != null) {
      path.append("&effective_at=").append(ApiRequest.encodeComponent(effectiveAt.toString()));
    }
    discardedQueries.forEach(
        name -> path.append("&discard=").append(ApiRequest.encodeComponent(name)));
    ApiRequest request =
        new ApiRequest(
                "PUT",
                path.toString(),
                Map.of("Content-Type", "application/yaml"),
                jobFileText.getBytes(StandardCharsets.UTF_8))
            .withJobId(Objects.requireNonNullElse(fixedJobId, current.id()));
    return Json.parseResponse(sendRequest(request).requireSuccess().body());
  }

  public List<JsonNode> listJobs() {
    return getJson("/v1/jobs").path("jobs").valueStream().toList();
  }

  public JsonNode getJobStatus(String job) {
    return getJson(ApiRequest.formatJobPath(job));
  }

  /** Needs the ingest right. With the read right, use "definition" in the job's status. */
  public JobFile getJobFile(String job) {
    JsonNode json = getJson(ApiRequest.formatJobPath(job) + "/definition");
    return new JobFile(
        parseJobId(json),
        json.path("definition").asString(),
        json.path("version").asInt(),
        json.path("submitted_definition").asString());
  }

  /** Returns the job's definition with its opaque "plans", which `ridethrough ingest` needs. */
  public JsonNode getJobPlans(String job, int formatVersion) {
    return getJson(ApiRequest.formatJobPath(job) + "/definition?plans=" + formatVersion);
  }

  /** Returns an opaque "load", which tells `ridethrough ingest` what the job has of its input. */
  public JsonNode getStoredLoad(String job, String producerId) {
    return getJson(
        ApiRequest.formatJobPath(job)
            + "/load?producer_id="
            + ApiRequest.encodeComponent(producerId));
  }

  /** Returns opaque "loads", with which `ridethrough ingest` compares its input. */
  public JsonNode getRegisteredLoads(String job) {
    return getJson(ApiRequest.formatJobPath(job) + "/loads");
  }

  /** Has no effect unless the job has had {@code registrationCount} registrations. */
  public void registerLoad(String job, long registrationCount, byte[] summary) {
    String path = ApiRequest.formatJobPath(job) + "/loads?registration_count=" + registrationCount;
    var headers = Map.of("Content-Type", "application/octet-stream");
    sendRequest(new ApiRequest("POST", path, headers, summary).withJobId(resolveJobId(job)))
        .requireSuccess();
  }

  /** Deletes a job with its input and results. */
  public void deleteJob(String job) {
    deleteResource(
        ApiRequest.withoutBody("DELETE", ApiRequest.formatJobPath(job))
            .withJobId(resolveJobId(job)));
    cachedJobIds.remove(job);
  }

  private void deleteResource(ApiRequest request) {
    Response response = sendRequest(request);
    if (response.statusCode() != 404 || !response.followsUnknownAttempt()) {
      response.requireSuccess();
    }
  }

  /** Returns none if the cluster keeps its log in Kafka. */
  public List<JsonNode> listBrokers() {
    return getJson("/v1/cluster").path("brokers").valueStream().toList();
  }

  /** Returns the body of {@code GET /v1/brokers}, which may be stale, but needs no quorum. */
  public JsonNode getBrokerStatus() {
    return getJson("/v1/brokers");
  }

  /** Begins or undoes a drain. {@link #listBrokers} shows its progress. */
  public void setBrokerDraining(String brokerId, boolean draining) {
    sendRequest(
            ApiRequest.withoutBody(
                draining ? "POST" : "DELETE", formatBrokerPath(brokerId) + "/drain"))
        .requireSuccess();
  }

  /** Removes a drained broker for good. */
  public void removeBroker(String brokerId) {
    deleteResource(ApiRequest.withoutBody("DELETE", formatBrokerPath(brokerId)));
  }

  /**
   * Removes a broker that is down without a drain. Records of which it has the only copy are lost.
   */
  public void removeLostBroker(String brokerId) {
    deleteResource(
        ApiRequest.withoutBody("DELETE", formatBrokerPath(brokerId) + "?accept_data_loss=true"));
  }

  /** Sends one batch. However often it is sent, each record is counted at most once. */
  public BatchReply sendBatch(String job, EncodedBatch batch) {
    return sendBatch(job, batch, batch::watermark);
  }

  /**
   * Calls {@code watermarks} for each attempt, so that a retry holds no window longer than needed.
   */
  public BatchReply sendBatch(
      String job, EncodedBatch batch, Supplier<@Nullable Instant> watermarks) {
    BatchHeaders headers = new BatchHeaders(batch, watermarks);
    BatchReply reply = BatchReply.fromResponse(sendProducerRequest(job, headers, batch.body()));
    Map<String, String> heartbeat = headers.createHeartbeatIfDue();
    if (heartbeat != null) {
      ApiRequest request =
          createProducerRequest(job, () -> heartbeat, new byte[0], producerInstance);
      sendToJob(job, request, GatewayCall::sendWithoutWaiting);
    }
    return reply;
  }

  /**
   * Sends a batch without a producer ID. A retry could count it twice, so this returns nothing
   * after a 5xx or a timeout; each record is then counted at most once. To send the next batch
   * elsewhere, use {@link #withPreferredGateway}.
   */
  public Optional<BatchReply> sendAnonymousBatch(String job, String contentType, byte[] body) {
    ApiRequest request =
        new ApiRequest(
            "POST",
            formatRecordsPath(job) + "?rejection_status=200",
            Map.of("Content-Type", contentType, "Prefer", REJECTION_RANGES),
            body);
    return sendToJob(job, request, GatewayCall::sendAtMostOnce).map(BatchReply::fromResponse);
  }

  /**
   * Upserts the rows of a batch in a table or, if {@code deletes}, deletes their keys. However
   * often it is sent, it applies once. The reply has "accepted" and "effective_at".
   */
  public JsonNode changeTable(String job, String table, EncodedBatch batch, boolean deletes) {
    return postTableRows(job, table, batch, deletes ? "?action=delete" : "");
  }

  /**
   * The same for one part of a load, whose batches have their own producer ID and consecutive
   * sequences from 0. In a table with valid_from, all parts apply with the last one.
   */
  public JsonNode loadTablePart(
      String job, String table, EncodedBatch batch, boolean deletes, boolean isLast) {
    return postTableRows(
        job,
        table,
        batch,
        (isLast ? "?part=last" : "?part=more") + (deletes ? "&action=delete" : ""));
  }

  private JsonNode postTableRows(String job, String table, EncodedBatch batch, String query) {
    Map<String, String> headers = createProducerHeaders(batch.producerId(), null);
    headers.put("Producer-Sequence", Long.toString(batch.sequence()));
    headers.put("Content-Type", batch.contentType());
    String path = ApiRequest.formatTablePath(job, table) + query;
    Response response =
        sendToJob(
                job,
                new ApiRequest("POST", path, headers, batch.body()),
                call -> Optional.of(call.sendUntilDefinite()))
            .orElseThrow();
    return Json.parseResponse(response.requireSuccess().body());
  }

  /** Registers a producer that calls {@link #sendBatch}, or advances its watermark. */
  public void sendHeartbeat(String job, String producerId, Instant watermark) {
    registerProducer(job, producerId, watermark);
  }

  /** Without a watermark, a new producer holds windows until it has one. */
  void registerProducer(String job, String producerId, @Nullable Instant watermark) {
    sendProducerRequest(job, () -> createProducerHeaders(producerId, watermark), new byte[0])
        .requireSuccess();
  }

  /** Closes the windows that end by {@code time}, whichever producer holds them. */
  public void closeWindows(String job, Instant time) {
    String body = Json.MAPPER.writeValueAsString(Map.of("timestamp", time.toString()));
    String path = ApiRequest.formatJobPath(job) + "/watermark";
    sendRequest(ApiRequest.createPost(path, "application/json", body).withJobId(resolveJobId(job)))
        .requireSuccess();
  }

  /**
   * Resumes a job's paused Kafka source, and returns its "topic_id", "reset_count" and "last_gap".
   * No retry resets it twice.
   */
  public JsonNode resetSource(String job, SourceResetOptions options) {
    JsonNode status = getJobStatus(job);
    int resetCount = status.at("/kafka_source/reset_count").asInt(0);
    String path = ApiRequest.formatJobPath(job) + "/source/reset";
    Response response =
        sendRequest(
            ApiRequest.createPost(path, "application/json", options.formatBody(resetCount))
                .withJobId(Objects.requireNonNullElse(fixedJobId, parseJobId(status))));
    if (response.statusCode() == 409 && response.followsUnknownAttempt()) {
      JsonNode source = getJobStatus(job).path("kafka_source");
      if (source.path("reset_count").asInt(0) == resetCount + 1) {
        return source;
      }
    }
    return Json.parseResponse(response.requireSuccess().body());
  }

  /** Stops a producer from holding windows open. An unknown producer is not an error. */
  public void deleteProducer(String job, String producerId) {
    // A duplicate that is committed after the deletion would register the producer again.
    RetrySchedule.sleepMillis(gateways.getHedgePolicy().getAbandonedAttemptMillis());
    String path =
        ApiRequest.formatJobPath(job) + "/producers/" + ApiRequest.encodeComponent(producerId);
    try {
      sendRequest(
              ApiRequest.withoutBody("DELETE", path)
                  .withHeader(PRODUCER_INSTANCE, producerInstance)
                  .withJobId(resolveJobId(job)))
          .requireSuccess();
    } catch (ClientException cause) {
      if (cause.getStatusCode().orElse(0) != 404) {
        throw cause;
      }
    }
  }

  /**
   * Returns the current version of each window, oldest first. Pages are fetched as the stream is
   * consumed.
   *
   * @param to the exclusive limit on window starts, or null for none
   */
  public Stream<QueryResult> streamResults(ResultSelection selection, @Nullable Instant to) {
    Map<String, String> parameters = new HashMap<>(Map.of("limit", Integer.toString(PAGE_SIZE)));
    if (to != null) {
      parameters.put("to", to.toString());
    }
    return Stream.iterate(
            getJson(selection.formatPath("", parameters)),
            page -> !page.isNull(),
            page -> getNextPage(selection, page.path("next")))
        .flatMap(page -> page.path("results").valueStream())
        .map(QueryResult::fromJson);
  }

  /** Returns the newest window's result, or nothing if the query has none yet. */
  public Optional<QueryResult> findLatestResult(ResultSelection selection) {
    String path = selection.withFrom(null).formatPath("/latest", Map.of());
    Response response = sendRequest(ApiRequest.withoutBody("GET", path));
    if (response.statusCode() == 404) {
      // An empty page fails if the job or the query is what was not found.
      getJson(selection.withFrom(null).formatPath("", Map.of("to", "0")));
      return Optional.empty();
    }
    return Optional.of(QueryResult.fromJson(Json.parseResponse(response.requireSuccess().body())));
  }

  private JsonNode getNextPage(ResultSelection selection, JsonNode cursor) {
    if (!cursor.isString()) {
      return Json.MAPPER.nullNode();
    }
    // The cursor includes the other parameters, and both together may exceed the request line.
    return getJson(
        new ResultSelection(selection.job(), selection.query())
            .formatPath("", Map.of("cursor", cursor.asString())));
  }

  private Response sendRequest(ApiRequest request) {
    return new GatewayCall(gateways, preferredIndex, request).sendUntilDefinite();
  }

  private Response sendProducerRequest(
      String job, Supplier<Map<String, String>> headers, byte[] body) {
    ApiRequest request = createProducerRequest(job, headers, body, producerInstance);
    return sendToJob(job, request, call -> Optional.of(call.sendUntilDefinite())).orElseThrow();
  }

  /**
   * Sends a request with the cached job ID. If that is out of date, the request goes to the current
   * job, unless an attempt at it may have reached the earlier one.
   */
  private Optional<Response> sendToJob(
      String job, ApiRequest request, Function<GatewayCall, Optional<Response>> sender) {
    UUID cachedId = fixedJobId == null ? cachedJobIds.get(job) : null;
    if (cachedId != null) {
      GatewayCall call = new GatewayCall(gateways, preferredIndex, request.withJobId(cachedId));
      Optional<Response> response = sender.apply(call);
      if (response.isEmpty() || response.get().statusCode() != 404) {
        return response;
      }
      cachedJobIds.remove(job, cachedId);
      if (response.get().followsUnknownAttempt()) {
        return response;
      }
    }
    return sender.apply(
        new GatewayCall(gateways, preferredIndex, request.withJobId(resolveJobId(job))));
  }

  /**
   * Returns the fixed ID, or that of the current job. It is hedged, because a batch waits for it.
   */
  UUID resolveJobId(String job) {
    if (fixedJobId != null) {
      return fixedJobId;
    }
    String path = ApiRequest.formatJobPath(job) + "/definition";
    Response response = sendRequest(new ApiRequest("GET", path, Map::of, new byte[0], true));
    UUID jobId = parseJobId(Json.parseResponse(response.requireSuccess().body()));
    if (cachedJobIds.size() >= MAX_CACHED_JOB_IDS) {
      cachedJobIds.clear();
    }
    cachedJobIds.put(job, jobId);
    return jobId;
  }

  private static UUID parseJobId(JsonNode definition) {
    try {
      return UUID.fromString(definition.path("id").asString(""));
    } catch (IllegalArgumentException cause) {
      throw new ClientException(
          "the response has no job ID; check that the URL names a gateway", null, cause);
    }
  }

  /** Returns the token's secret, which nothing returns again. An empty prefix permits all jobs. */
  public String createToken(String name, List<String> rights, String jobPrefix) {
    String body =
        Json.MAPPER.writeValueAsString(
            Map.of("name", name, "rights", rights, "job_prefix", jobPrefix));
    Response response = sendRequest(ApiRequest.createPost("/v1/tokens", "application/json", body));
    return Json.parseResponse(response.requireSuccess().body()).path("token").asString();
  }

  public List<JsonNode> listTokens() {
    return getJson("/v1/tokens").path("tokens").valueStream().toList();
  }

  /** Accepts a token again that the restore of a backup has suspended. */
  public void confirmToken(String name) {
    String path = "/v1/tokens/" + ApiRequest.encodeComponent(name) + "/confirm";
    sendRequest(ApiRequest.withoutBody("POST", path)).requireSuccess();
  }

  /** Revokes the token that has the name now. No delayed attempt revokes a later one. */
  public void revokeToken(String name) {
    JsonNode token =
        listTokens().stream()
            .filter(each -> each.path("name").asString().equals(name))
            .findFirst()
            .orElseThrow(() -> new ClientException("token=" + name + " does not exist", 404, null));
    deleteResource(
        ApiRequest.withoutBody("DELETE", "/v1/tokens/" + ApiRequest.encodeComponent(name))
            .withHeader("Token-Id", token.path("id").asString(null)));
  }

  private JsonNode getJson(String path) {
    Response response = sendRequest(ApiRequest.withoutBody("GET", path));
    return Json.parseResponse(response.requireSuccess().body());
  }
}
