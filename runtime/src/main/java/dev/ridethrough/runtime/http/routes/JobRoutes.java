package dev.ridethrough.runtime.http.routes;

import static dev.ridethrough.runtime.http.Authentication.getPrincipal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.ridethrough.core.plan.InputPlans;
import dev.ridethrough.core.status.PartitionStatus;
import dev.ridethrough.runtime.api.JobApi;
import dev.ridethrough.runtime.api.StatusApi;
import dev.ridethrough.runtime.api.WindowSelection;
import dev.ridethrough.runtime.http.JobPrecondition;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.QueryParameters;
import io.helidon.http.HeaderNames;
import io.helidon.http.Status;
import io.helidon.webserver.http.HttpRules;
import io.helidon.webserver.http.HttpService;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Submits, updates, lists, describes and deletes jobs, under {@code /v1/jobs}. */
public record JobRoutes(JobApi jobs, StatusApi status) implements HttpService {
  private static final int MAX_JOB_FILE_BYTES = 256 << 10;

  @Override
  public void routing(HttpRules rules) {
    rules
        .post("/", this::submitJob)
        .get("/", this::listJobs)
        .get("/{job}", this::sendStatus)
        .get("/{job}/partitions", this::sendPartitions)
        .get("/{job}/definition", this::sendDefinition)
        .get("/{job}/queries/{query}/late-records", this::sendLateRecords)
        .put("/{job}", this::updateJob)
        .delete("/{job}", this::deleteJob);
  }

  private void submitJob(ServerRequest request, ServerResponse response) throws IOException {
    JobApi.Submission job =
        jobs.submitJob(
            getPrincipal(request),
            readJobFile(request, response),
            JobPrecondition.fromRequest(request));
    if (job.pendingReason() instanceof String reason) {
      response.header(JobPrecondition.JOB_ID, job.id().toString());
      throw new ProblemException(Status.SERVICE_UNAVAILABLE_503, reason);
    }
    response.header(HeaderNames.LOCATION, "/v1/jobs/" + job.name());
    JsonResponses.sendJson(
        response, Status.CREATED_201, Map.of("name", job.name(), "id", job.id()));
  }

  private void updateJob(ServerRequest request, ServerResponse response) throws IOException {
    String sourceText = readJobFile(request, response);
    QueryParameters parameters = QueryParameters.fromQuery(request.query());
    JobApi.UpdateRequest update =
        new JobApi.UpdateRequest(
            sourceText,
            findExpectedVersion(parameters),
            Set.copyOf(parameters.values().getOrDefault("discard", List.of())),
            requireNonNullElse(parameters.findTimeMillis("effective_at"), 0L));
    JsonResponses.sendJson(
        response,
        Status.OK_200,
        jobs.updateJob(
            getPrincipal(request),
            getJobName(request),
            update,
            JobPrecondition.fromRequest(request)));
  }

  private void deleteJob(ServerRequest request, ServerResponse response) {
    jobs.deleteJob(
        getPrincipal(request), getJobName(request), JobPrecondition.fromRequest(request));
    response.status(Status.NO_CONTENT_204).send();
  }

  private void listJobs(ServerRequest request, ServerResponse response) {
    JsonResponses.sendJson(
        response, Status.OK_200, Map.of("jobs", status.listJobs(getPrincipal(request))));
  }

  private void sendStatus(ServerRequest request, ServerResponse response) {
    JsonResponses.sendJson(
        response, Status.OK_200, status.describeJob(getPrincipal(request), getJobName(request)));
  }

  private void sendPartitions(ServerRequest request, ServerResponse response) {
    List<PartitionStatus> reports =
        status.listPartitions(getPrincipal(request), getJobName(request));
    JsonResponses.sendJson(response, Status.OK_200, Map.of("partitions", reports));
  }

  private void sendLateRecords(ServerRequest request, ServerResponse response) {
    String queryName = request.path().pathParameters().get("query");
    WindowSelection selection = QueryParameters.fromQuery(request.query()).parseWindowSelection();
    JsonResponses.sendJson(
        response,
        Status.OK_200,
        status.listLateRecords(getPrincipal(request), getJobName(request), queryName, selection));
  }

  private void sendDefinition(ServerRequest request, ServerResponse response) {
    JobApi.Definition job = jobs.readDefinition(getPrincipal(request), getJobName(request));
    Map<String, Object> body = new HashMap<>();
    body.put("id", job.id());
    body.put("version", job.plan().getVersion());
    body.put("definition", job.sourceText());
    body.put("submitted_definition", job.submittedText());
    if (request.query().contains("plans")) {
      body.put("plans", new InputPlans(job.submittedPlan(), job.plan()).encodePlans());
    }
    JsonResponses.sendJson(response, Status.OK_200, body);
  }

  private static String getJobName(ServerRequest request) {
    return request.path().pathParameters().get("job");
  }

  private static @Nullable Integer findExpectedVersion(QueryParameters parameters) {
    String text = parameters.findText("expected_version");
    if (text != null && !text.matches("\\d{1,9}")) {
      throw new ProblemException(
          Status.BAD_REQUEST_400,
          "expected_version=%s is not an integer of at least 0".formatted(text));
    }
    return text == null ? null : Integer.valueOf(text);
  }

  private static String readJobFile(ServerRequest request, ServerResponse response)
      throws IOException {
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
}
