package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.batch.RejectedRecord;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.gateway.rejection.RejectedPage;
import dev.ridethrough.runtime.api.RequestMemory;
import dev.ridethrough.runtime.http.JobPrecondition;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.LoadSheddingHandler;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.TimeParameters;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.node.NodeRuntime;
import dev.ridethrough.runtime.result.ApiJson;
import io.helidon.http.Status;
import io.helidon.webserver.http.HttpRules;
import io.helidon.webserver.http.HttpService;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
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

/** The ingest routes under {@code /v1/jobs}. The Kafka sources run while the server does. */
public final class IngestRoutes implements HttpService {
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

  @Override
  public void routing(HttpRules rules) {
    new LoadRoutes(client, this::resolveJobId, pool).addRoutes(rules);
    rules
        .post("/{job}/records", new RecordsHandler(client, jobFinder, counters, holds, pool))
        .post("/{job}/watermark", this::closeWindows)
        .post("/{job}/source/reset", sourceResets)
        .delete("/{job}/producers/{+id}", this::deleteProducer)
        .get(
            "/{job}/rejected",
            LoadSheddingHandler.wrapWithReservation(REJECTED_READS, pool, this::sendRejectedPage));
  }

  @Override
  public void beforeStart() {
    sources.startReaders();
    var _ =
        holdTimer.scheduleWithFixedDelay(
            holds::checkRequests,
            0,
            ProducerLeaseRenewer.CHECK_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  @Override
  public void afterStop() {
    holdTimer.shutdownNow();
    sources.stopReaders();
  }

  private void closeWindows(ServerRequest request, ServerResponse response) throws IOException {
    long timeMillis =
        parseWatermark(request.content().inputStream().readNBytes(MAX_WATERMARK_BODY_BYTES));
    UUID jobId = resolveJobId(request);
    IngestStatus status =
        client.callService(
            (service, callback) -> service.closeWindows(jobId, timeMillis, callback));
    JsonResponses.sendJson(response, Status.OK_200, status);
  }

  private void deleteProducer(ServerRequest request, ServerResponse response) {
    UUID jobId = resolveJobId(request);
    String producerId = ProducerHeaderParser.checkId(request.path().pathParameters().get("id"));
    client.<IngestStatus>callService(
        (service, callback) -> service.deleteProducer(jobId, producerId, callback));
    response.status(Status.NO_CONTENT_204).send();
  }

  private void sendRejectedPage(ServerRequest request, ServerResponse response) throws IOException {
    UUID jobId = resolveJobId(request);
    long startOffset = parseCursor(jobId, request.query().first("cursor").orElse(""));
    RejectedPage page =
        client.callService(
            (service, callback) -> service.readRejectedPage(jobId, startOffset, callback));
    String next = page.nextOffset() == null ? null : jobId + "_" + page.nextOffset();
    JsonResponses.streamJson(response, Status.OK_200, new RejectedListBody(page.records(), next));
  }

  private UUID resolveJobId(ServerRequest request) {
    JobState job = jobFinder.apply(request.path().pathParameters().get("job"));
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
    throw new ProblemException(Status.BAD_REQUEST_400, problem);
  }

  private static long parseCursor(UUID jobId, String cursor) {
    if (cursor.isEmpty()) {
      return 0;
    }
    Matcher matcher = CURSOR_PATTERN.matcher(cursor);
    if (!matcher.matches() || !matcher.group(1).equals(jobId.toString())) {
      throw new ProblemException(
          Status.BAD_REQUEST_400,
          "cursor=%s is not the `next` of a page of this job".formatted(cursor));
    }
    return Long.parseLong(matcher.group(2));
  }
}
