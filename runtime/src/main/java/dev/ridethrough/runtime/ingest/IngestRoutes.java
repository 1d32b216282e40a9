package dev.ridethrough.runtime.ingest;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.util.Objects.requireNonNullElse;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.batch.RejectedRecord;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.gateway.rejection.RejectedPage;
import dev.ridethrough.runtime.api.RequestMemory;
import dev.ridethrough.runtime.http.JobPrecondition;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.LoadSheddingHandler;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.Router;
import dev.ridethrough.runtime.http.ServerRequest;
import dev.ridethrough.runtime.http.ServerResponse;
import dev.ridethrough.runtime.http.TimeParameters;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.node.NodeRuntime;
import dev.ridethrough.runtime.result.ApiJson;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The ingest routes under {@code /v1/jobs}. Its tasks include the Kafka sources. */
public final class IngestRoutes {
  private static final RequestMemory REJECTED_READS =
      new RequestMemory("reads of rejected records", 0.2, 4 << 20);
  private static final int MAX_WATERMARK_BODY_BYTES = 4_096;
  private static final Pattern CURSOR_PATTERN = Pattern.compile("([0-9a-f-]{36})_(\\d{1,18})");

  private record RejectedListBody(List<RejectedRecord> rejected, @Nullable String next) {}

  private final IngestClient client;
  private final Function<String, JobState> jobFinder;
  private final MemoryPool pool;
  private final IngestCounters counters = new IngestCounters();
  private final SourceSupervisor sources;
  private final SourceResetHandler sourceResets;
  private final ProducerLeaseRenewer holds;
  private final ScheduledExecutorService holdTimer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("hold-renewer").daemon().factory());

  /** {@code jobFinder} finds a job by name after a control barrier. */
  public IngestRoutes(
      NodeRuntime runtime,
      EndpointSettings settings,
      IngestService service,
      Function<String, JobState> jobFinder) {
    this.jobFinder = jobFinder;
    client = new IngestClient(runtime, service);
    pool = runtime.getEnvironment().memory();
    holds =
        new ProducerLeaseRenewer(
            Thread::startVirtualThread,
            () -> client.submitAction(IngestService::renewAllProducers));
    sourceResets = new SourceResetHandler(client, settings, jobFinder);
    sources = new SourceSupervisor(client, counters, settings, pool);
  }

  public IngestCounters getCounters() {
    return counters;
  }

  public void addRoutes(Router router) {
    new LoadRoutes(client, this::resolveJobId, pool).addRoutes(router);
    new TableRoutes(client, jobFinder, pool).addRoutes(router);
    router
        .addRoute(
            POST,
            "/v1/jobs/{job}/records",
            new RecordsHandler(client, jobFinder, counters, holds, pool))
        .addRoute(POST, "/v1/jobs/{job}/watermark", this::closeWindows)
        .addRoute(POST, "/v1/jobs/{job}/source/reset", sourceResets)
        .addRoute(DELETE, "/v1/jobs/{job}/producers/{+id}", this::deleteProducer)
        .addRoute(
            GET,
            "/v1/jobs/{job}/rejected",
            LoadSheddingHandler.wrapWithReservation(REJECTED_READS, pool, this::sendRejectedPage));
  }

  public void startTasks() {
    sources.startReaders();
    var _ =
        holdTimer.scheduleWithFixedDelay(
            holds::checkRequests,
            0,
            ProducerLeaseRenewer.CHECK_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  public void stopTasks() {
    holdTimer.shutdownNow();
    sources.stopReaders();
  }

  private void closeWindows(ServerRequest request, ServerResponse response) throws IOException {
    long timeMillis = parseWatermark(request.readAuthorizedBody(MAX_WATERMARK_BODY_BYTES));
    UUID jobId = resolveJobId(request);
    // A time in the future acts as the present, which the delay of a request would move.
    request.checkClientConnected();
    IngestStatus status =
        client.callService(
            (service, callback) -> service.closeWindows(jobId, timeMillis, callback));
    JsonResponses.sendJson(response, HttpResponseStatus.OK, status);
  }

  private void deleteProducer(ServerRequest request, ServerResponse response) {
    UUID jobId = resolveJobId(request);
    ProducerKey producer =
        new ProducerKey(
            ProducerHeaderParser.checkId(request.getPathParameter("id")),
            ProducerHeaderParser.parseInstanceHash(request));
    if (producer.instanceHash() == null) {
      request.checkClientConnected();
    }
    client.<IngestStatus>callService(
        (service, callback) -> service.deleteProducer(jobId, producer, callback));
    response.sendNoContent();
  }

  private void sendRejectedPage(ServerRequest request, ServerResponse response) throws IOException {
    UUID jobId = resolveJobId(request);
    long startOffset =
        parseCursor(jobId, requireNonNullElse(request.parseParameters().findText("cursor"), ""));
    RejectedPage page =
        client.callService(
            (service, callback) -> service.readRejectedPage(jobId, startOffset, callback));
    String next = page.nextOffset() == null ? null : jobId + "_" + page.nextOffset();
    JsonResponses.streamJson(
        response, HttpResponseStatus.OK, new RejectedListBody(page.records(), next));
  }

  private UUID resolveJobId(ServerRequest request) {
    JobState job = jobFinder.apply(request.getPathParameter("job"));
    JobPrecondition.fromRequest(request).checkJob(job);
    return job.getId();
  }

  private static long parseWatermark(byte[] body) {
    String problem = "the body must be a JSON object with a `timestamp`";
    try {
      JsonNode timestamp = ApiJson.MAPPER.readTree(body).path("timestamp");
      if (timestamp.isString() || timestamp.isNumber()) {
        return TimeParameters.parseTime("timestamp", timestamp.asString());
      }
    } catch (JacksonException e) {
      problem += ": " + e.getOriginalMessage();
    }
    throw new ProblemException(HttpResponseStatus.BAD_REQUEST, problem);
  }

  private static long parseCursor(UUID jobId, String cursor) {
    if (cursor.isEmpty()) {
      return 0;
    }
    Matcher matcher = CURSOR_PATTERN.matcher(cursor);
    if (!matcher.matches() || !matcher.group(1).equals(jobId.toString())) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "cursor=%s is not the `next` of a page of this job".formatted(cursor));
    }
    return Long.parseLong(matcher.group(2));
  }
}
