package dev.ridethrough.runtime.http.routes;

import static dev.ridethrough.runtime.http.Authentication.getPrincipal;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ridethrough.core.plan.InputPlans;
import dev.ridethrough.runtime.api.JobApi;
import dev.ridethrough.runtime.api.StatusApi;
import dev.ridethrough.runtime.api.WindowSelection;
import dev.ridethrough.runtime.api.view.PartitionReportView;
import dev.ridethrough.runtime.http.JobPrecondition;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.QueryParameters;
import dev.ridethrough.runtime.http.Router;
import dev.ridethrough.runtime.http.ServerRequest;
import dev.ridethrough.runtime.http.ServerResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Submits, updates, lists, describes and deletes jobs, under {@code /v1/jobs}. */
public record JobRoutes(JobApi jobs, StatusApi status) {
  private static final int MAX_JOB_FILE_BYTES = 256 << 10;

  private record SubmissionBody(
      String name, UUID id, @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {}

  public void addRoutes(Router router) {
    router
        .addRoute(POST, "/v1/jobs", this::submitJob)
        .addRoute(POST, "/v1/jobs/", this::submitJob)
        .addRoute(POST, "/v1/plans", this::explainJob)
        .addRoute(GET, "/v1/jobs", this::listJobs)
        .addRoute(GET, "/v1/jobs/", this::listJobs)
        .addRoute(GET, "/v1/jobs/{job}", this::sendStatus)
        .addRoute(GET, "/v1/jobs/{job}/partitions", this::sendPartitions)
        .addRoute(GET, "/v1/jobs/{job}/definition", this::sendDefinition)
        .addRoute(GET, "/v1/jobs/{job}/queries/{query}/late-records", this::sendLateRecords)
        .addRoute(PUT, "/v1/jobs/{job}", this::updateJob)
        .addRoute(DELETE, "/v1/jobs/{job}", this::deleteJob);
  }

  private void submitJob(ServerRequest request, ServerResponse response) throws IOException {
    JobApi.Submission job =
        jobs.submitJob(
            getPrincipal(request),
            readJobFile(request, response),
            JobPrecondition.fromRequest(request));
    if (job.pendingReason() instanceof String reason) {
      response.setHeader(JobPrecondition.JOB_ID, job.id().toString());
      throw new ProblemException(HttpResponseStatus.SERVICE_UNAVAILABLE, reason);
    }
    response.setHeader("Location", "/v1/jobs/" + job.name());
    JsonResponses.sendJson(
        response,
        HttpResponseStatus.CREATED,
        new SubmissionBody(job.name(), job.id(), job.warnings()));
  }

  private void explainJob(ServerRequest request, ServerResponse response) throws IOException {
    JsonResponses.sendJson(
        response,
        HttpResponseStatus.OK,
        jobs.explainJob(getPrincipal(request), readJobFile(request, response)));
  }

  private void updateJob(ServerRequest request, ServerResponse response) throws IOException {
    String sourceText = readJobFile(request, response);
    QueryParameters parameters = request.parseParameters();
    JobApi.UpdateRequest update =
        new JobApi.UpdateRequest(
            sourceText,
            findExpectedVersion(parameters),
            Set.copyOf(parameters.values().getOrDefault("discard", List.of())),
            requireNonNullElse(parameters.findTimeMillis("effective_at"), 0L));
    JsonResponses.sendJson(
        response,
        HttpResponseStatus.OK,
        jobs.updateJob(
            getPrincipal(request),
            getJobName(request),
            update,
            JobPrecondition.fromRequest(request)));
  }

  private void deleteJob(ServerRequest request, ServerResponse response) {
    jobs.deleteJob(
        getPrincipal(request), getJobName(request), JobPrecondition.fromRequest(request));
    response.sendNoContent();
  }

  private void listJobs(ServerRequest request, ServerResponse response) {
    JsonResponses.sendJson(
        response, HttpResponseStatus.OK, Map.of("jobs", status.listJobs(getPrincipal(request))));
  }

  private void sendStatus(ServerRequest request, ServerResponse response) {
    JsonResponses.sendJson(
        response,
        HttpResponseStatus.OK,
        status.describeJob(getPrincipal(request), getJobName(request)));
  }

  private void sendPartitions(ServerRequest request, ServerResponse response) {
    List<PartitionReportView> reports =
        status.listPartitions(getPrincipal(request), getJobName(request));
    JsonResponses.sendJson(response, HttpResponseStatus.OK, Map.of("partitions", reports));
  }

  private void sendLateRecords(ServerRequest request, ServerResponse response) {
    String queryName = request.getPathParameter("query");
    WindowSelection selection = request.parseParameters().parseWindowSelection();
    JsonResponses.sendJson(
        response,
        HttpResponseStatus.OK,
        status.listLateRecords(getPrincipal(request), getJobName(request), queryName, selection));
  }

  private void sendDefinition(ServerRequest request, ServerResponse response) {
    JobApi.Definition job = jobs.readDefinition(getPrincipal(request), getJobName(request));
    Map<String, Object> body = new HashMap<>();
    body.put("id", job.id());
    body.put("version", job.plan().getVersion());
    body.put("definition", job.sourceText());
    body.put("submitted_definition", job.submittedText());
    if (job.plan().source().textFormat().timestampFormat() instanceof String timestampFormat) {
      body.put("timestamp_format", timestampFormat);
    }
    if (request.parseParameters().findText("plans") instanceof String formatVersion) {
      if (!formatVersion.equals(Integer.toString(InputPlans.FORMAT_VERSION))) {
        throw new ProblemException(
            HttpResponseStatus.BAD_REQUEST,
            ("the command is of another release than the cluster (plans=%s, expected %d);"
                    + " use the `ridethrough` command of the cluster's release")
                .formatted(formatVersion, InputPlans.FORMAT_VERSION));
      }
      body.put("plans", new InputPlans(job.submittedPlan(), job.plan()).encodePlans());
    }
    JsonResponses.sendJson(response, HttpResponseStatus.OK, body);
  }

  private static String getJobName(ServerRequest request) {
    return request.getPathParameter("job");
  }

  private static @Nullable Integer findExpectedVersion(QueryParameters parameters) {
    String text = parameters.findText("expected_version");
    if (text != null && !text.matches("\\d{1,9}")) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "expected_version=%s is not an integer of at least 0".formatted(text));
    }
    return text == null ? null : Integer.valueOf(text);
  }

  private static String readJobFile(ServerRequest request, ServerResponse response)
      throws IOException {
    byte[] body = request.readAuthorizedBody(MAX_JOB_FILE_BYTES + 1);
    if (body.length > MAX_JOB_FILE_BYTES) {
      response.closeConnection();
      throw new ProblemException(
          HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          "the job file exceeds %d bytes".formatted(MAX_JOB_FILE_BYTES));
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
    } catch (CharacterCodingException _) {
      throw new ProblemException(HttpResponseStatus.BAD_REQUEST, "the job file is not UTF-8 text");
    }
  }
}
