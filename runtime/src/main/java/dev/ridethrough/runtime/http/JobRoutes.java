package dev.ridethrough.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.InputPlans;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEnd;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.KafkaStart;
import dev.ridethrough.core.status.JobStatusReport;
import dev.ridethrough.core.status.PartitionStatus;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.ingest.SourceIngest;
import dev.ridethrough.gateway.ledger.RejectionTable;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobFileException;
import dev.ridethrough.sql.JobPlanner;
import io.helidon.http.HeaderNames;
import io.helidon.http.Status;
import io.helidon.webserver.http.HttpRules;
import io.helidon.webserver.http.HttpService;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Submits, updates, lists, describes and deletes jobs, under {@code /v1/jobs}. */
final class JobRoutes implements HttpService {
  private static final int MAX_JOB_FILE_BYTES = 256 << 10;
  private static final Duration TOPIC_CHANGE_TIMEOUT = Duration.ofSeconds(60);

  private record JobSummary(String name, UUID id, JobView.State state, List<String> queries) {
    static JobSummary fromJob(GatewayNode gateway, JobState job, JobStatusReport report) {
      return new JobSummary(
          job.getPlan().name(),
          job.getId(),
          JobView.getState(gateway, job, report),
          job.getPlan().listCurrentQueryNames());
    }
  }

  private static final Duration SOURCE_START_TIMEOUT = Duration.ofSeconds(10);

  /** Below the Java client's default request timeout, so that it receives the reason for a 503. */
  private static final Duration REPEATED_SOURCE_START_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final AgentCaller caller;
  private final GatewayNode gateway;
  private final Log log;
  private final EndpointSettings endpointSettings;

  JobRoutes(AgentCaller caller, GatewayNode gateway, Log log, EndpointSettings endpointSettings) {
    this.caller = caller;
    this.gateway = gateway;
    this.log = log;
    this.endpointSettings = endpointSettings;
  }

  @Override
  public void routing(HttpRules rules) {
    rules
        .post("/", this::submitJob)
        .get("/", this::listJobs)
        .get("/{job}", this::sendStatus)
        .get("/{job}/partitions", this::sendPartitions)
        .get("/{job}/definition", this::sendDefinition)
        .put("/{job}", new UpdateHandler(caller, gateway))
        .delete("/{job}", this::deleteJob)
        .register(new LateRecordRoutes(caller, gateway));
  }

  static String readJobFile(ServerRequest request, ServerResponse response) throws IOException {
    byte[] body =
        request.content().hasEntity()
            ? request.content().inputStream().readNBytes(MAX_JOB_FILE_BYTES + 1)
            : new byte[0];
    if (body.length > MAX_JOB_FILE_BYTES) {
      response.header(HeaderNames.CONNECTION, "close");
      throw new ProblemException(
          Status.REQUEST_ENTITY_TOO_LARGE_413,
          "the job file exceeds %d bytes".formatted(MAX_JOB_FILE_BYTES));
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
    } catch (CharacterCodingException _) {
      throw new ProblemException(Status.BAD_REQUEST_400, "the job file is not UTF-8 text");
    }
  }

  private void submitJob(ServerRequest request, ServerResponse response) throws IOException {
    String sourceText = readJobFile(request, response);
    JobPlan plan = planJob(sourceText);
    JobPrecondition precondition = JobPrecondition.fromRequest(request);
    UUID jobId;
    if (precondition.expectedId() == null) {
      precondition.checkConnection(
          caller.callAndRead(
              gateway::readClusterState, (ClusterState state) -> state.hasDeletedJob(plan.name())));
      jobId = createJob(sourceText, plan, response);
    } else {
      // The retry of a submission must not create its job again after a deletion.
      jobId = precondition.expectedId();
      if (!jobId.equals(findSubmittedJobId(plan, sourceText))) {
        throw new ProblemException(
            Status.NOT_FOUND_404,
            "job=%s with Job-Id=%s and this job file does not exist; omit Job-Id to create a job"
                .formatted(plan.name(), jobId));
      }
      waitForSourceStart(jobId, plan, REPEATED_SOURCE_START_TIMEOUT, response);
    }
    response.header(HeaderNames.LOCATION, "/v1/jobs/" + plan.name());
    JsonResponses.sendJson(response, Status.CREATED_201, Map.of("name", plan.name(), "id", jobId));
  }

  private JobPlan planJob(String sourceText) {
    int workerCount = caller.callAndRead(gateway::readClusterState, JobRoutes::countWorkers);
    int brokerCount = caller.callAgent(TOPIC_CHANGE_TIMEOUT, log::getBrokerCount);
    try {
      JobPlan plan =
          JobPlanner.planJob(sourceText, new ClusterSize(brokerCount, Math.max(1, workerCount)));
      Optional.ofNullable(plan.source().kafka()).ifPresent(endpointSettings::chooseSettings);
      Optional.ofNullable(plan.source().kafka())
          .map(KafkaEndpoint::end)
          .ifPresent(JobRoutes::checkSourceEnd);
      Optional.ofNullable(plan.resultSink()).ifPresent(endpointSettings::chooseSettings);
      return plan;
    } catch (JobFileException | ConfigurationException e) {
      throw new ProblemException(Status.BAD_REQUEST_400, String.valueOf(e.getMessage()));
    }
  }

  /** The stop offsets are fixed when the job starts, so they would precede a future time. */
  private static void checkSourceEnd(KafkaEnd end) {
    if (end.timeMillis() instanceof Long timeMillis && timeMillis > System.currentTimeMillis()) {
      throw new ConfigurationException(
          "source.kafka.end=%s is in the future; submit the job after that time"
              .formatted(Instant.ofEpochMilli(timeMillis)));
    }
  }

  private UUID createJob(String sourceText, JobPlan plan, ServerResponse response) {
    UUID jobId;
    try {
      jobId =
          caller.callAgent(
              TOPIC_CHANGE_TIMEOUT, callback -> gateway.submitJob(sourceText, plan, callback));
    } catch (ServingException e) {
      // A client that repeats an unanswered submission treats the conflict as success.
      if (e.getKind() == ServingException.Kind.CONFLICT
          && findSubmittedJobId(plan, sourceText) instanceof UUID existingId) {
        waitForSourceStart(existingId, plan, REPEATED_SOURCE_START_TIMEOUT, response);
      }
      throw e;
    }
    waitForSourceStart(jobId, plan, SOURCE_START_TIMEOUT, response);
    return jobId;
  }

  /** Returns null unless the job of that name was submitted or updated with {@code sourceText}. */
  private @Nullable UUID findSubmittedJobId(JobPlan plan, String sourceText) {
    return caller
        .callAndRead(
            gateway::readClusterState,
            (ClusterState state) ->
                Optional.ofNullable(state.findJob(plan.name()))
                    .filter(
                        job ->
                            sourceText.equals(job.getSubmittedText())
                                || sourceText.equals(job.getSourceText()))
                    .map(JobState::getId))
        .orElse(null);
  }

  /**
   * With {@code start: latest}, a message that is produced after a 201 or a 409 must be read. So
   * this throws a 503 unless the ledger has the start offsets within {@code timeout}.
   */
  private void waitForSourceStart(
      UUID jobId, JobPlan plan, Duration timeout, ServerResponse response) {
    KafkaEndpoint endpoint = plan.source().kafka();
    if (endpoint == null || (endpoint.start() == null && endpoint.end() == null)) {
      return;
    }
    boolean isLatest = KafkaStart.LATEST.equals(endpoint.start());
    Supplier<Boolean> isStartedOrDeleted =
        () ->
            gateway.getMember().getControlClient().getState().findJob(jobId) == null
                || gateway
                    .getIngestService()
                    .findSource(jobId)
                    .filter(isLatest ? SourceIngest::hasStarted : SourceIngest::hasStartedOrFailed)
                    .isPresent();
    if (!waitUntil(timeout, isStartedOrDeleted) && isLatest) {
      response.header(JobPrecondition.JOB_ID, jobId.toString());
      throw new ProblemException(
          Status.SERVICE_UNAVAILABLE_503,
          ("job=%s exists, but has not fetched the end offsets of topic=%s, so start: latest may"
                  + " skip messages that are produced now; see source_error in its status, and"
                  + " repeat the submission or cancel the job")
              .formatted(plan.name(), endpoint.topic()));
    }
  }

  /** Evaluates {@code condition} on the event loop, and returns false after the timeout. */
  private boolean waitUntil(Duration timeout, Supplier<Boolean> condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!caller.readState(condition)) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }

  private static int countWorkers(ClusterState state) {
    return state.listMembers(NodeIdentity.Role.WORKER).size();
  }

  private void listJobs(ServerRequest request, ServerResponse response) {
    List<JobState> states =
        caller.callAndRead(gateway::readClusterState, state -> List.copyOf(state.listUserJobs()));
    List<JobSummary> jobs =
        states.isEmpty()
            ? List.of()
            : readReports(states, (job, report) -> JobSummary.fromJob(gateway, job, report));
    JsonResponses.sendJson(response, Status.OK_200, Map.of("jobs", jobs));
  }

  private void sendStatus(ServerRequest request, ServerResponse response) {
    JobState state = findJob(request);
    caller.<Long>callAgent(
        callback -> gateway.getResultService().awaitBarrier(state.getId(), callback));
    caller.<RejectionTable>callAgent(
        callback -> gateway.getIngestService().readRejections(state.getId(), callback));
    if (!waitUntil(
        WAIT_TIMEOUT, () -> gateway.getIngestService().findRejections(state.getId()).isPresent())) {
      throw new ProblemException(
          Status.SERVICE_UNAVAILABLE_503,
          "the gateway has not read the job's ledger yet; retry on any gateway");
    }
    JobView view =
        readReports(List.of(state), (job, report) -> JobView.describeJob(gateway, job, report))
            .getFirst();
    JsonResponses.sendJson(response, Status.OK_200, view);
  }

  private void sendPartitions(ServerRequest request, ServerResponse response) {
    JobState job = findJob(request);
    List<PartitionStatus> reports =
        caller.callAgent(callback -> gateway.getStatusClient().fetchPartitions(job, callback));
    JsonResponses.sendJson(response, Status.OK_200, Map.of("partitions", reports));
  }

  /** Tells a producer how its records will be read, without granting it the read right. */
  private void sendDefinition(ServerRequest request, ServerResponse response) {
    String jobName = request.path().pathParameters().get("job");
    boolean includesPlans = request.query().contains("plans");
    Map<String, Object> definition =
        caller.<JobState, Map<String, Object>>callAndRead(
            callback -> gateway.findJob(jobName, callback),
            job -> describeDefinition(job, includesPlans));
    JsonResponses.sendJson(response, Status.OK_200, definition);
  }

  private static Map<String, Object> describeDefinition(JobState job, boolean includesPlans) {
    Map<String, Object> definition = new HashMap<>();
    definition.put("id", job.getId());
    definition.put("version", job.getPlan().getVersion());
    definition.put("definition", job.getSourceText());
    definition.put("submitted_definition", job.getSubmittedText());
    if (includesPlans) {
      definition.put("plans", new InputPlans(job.getSubmittedPlan(), job.getPlan()).encodePlans());
    }
    return definition;
  }

  private void deleteJob(ServerRequest request, ServerResponse response) {
    JobState job = findJob(request);
    JobPrecondition.fromRequest(request).checkJob(job);
    caller.<UUID>callAgent(
        TOPIC_CHANGE_TIMEOUT, callback -> gateway.deleteJob(job.getId(), callback));
    response.status(Status.NO_CONTENT_204).send();
  }

  private JobState findJob(ServerRequest request) {
    String jobName = request.path().pathParameters().get("job");
    return caller.callAgent(callback -> gateway.findJob(jobName, callback));
  }

  /** Applies {@code reader} on the event loop; to an empty report, if no worker answers. */
  private <T> List<T> readReports(
      List<JobState> jobs, BiFunction<JobState, JobStatusReport, T> reader) {
    return caller.callAgent(
        callback -> {
          Map<JobState, T> values = new HashMap<>();
          for (JobState job : jobs) {
            Consumer<JobStatusReport> reportHandler =
                report -> {
                  values.put(job, reader.apply(job, report));
                  if (values.size() == jobs.size()) {
                    callback.handleSuccess(jobs.stream().map(values::get).toList());
                  }
                };
            gateway
                .getStatusClient()
                .fetchStatus(
                    job.getId(),
                    Callback.of(reportHandler, _ -> reportHandler.accept(JobStatusReport.EMPTY)));
          }
        });
  }
}
