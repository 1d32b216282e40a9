package dev.ridethrough.runtime.http;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.sql.JobFileException;
import dev.ridethrough.sql.UpdatePlanner;
import io.helidon.http.Status;
import io.helidon.webserver.http.Handler;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** {@code PUT /v1/jobs/{job}}. Plans on the request's thread. */
record UpdateHandler(AgentCaller caller, GatewayNode gateway) implements Handler {
  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(30);

  /** A version of a job, read on the event loop. */
  private record Definition(JobState job, String sourceText, JobPlan plan) {
    static Definition fromJob(JobState job) {
      return new Definition(job, job.getSourceText(), job.getPlan());
    }
  }

  /** {@code updates} are those since the version that the request started from. */
  private record Reply(String name, UUID id, int version, List<UpdateView> updates) {}

  @Override
  public void handle(ServerRequest request, ServerResponse response) throws IOException {
    String sourceText = JobRoutes.readJobFile(request, response);
    QueryParameters parameters = QueryParameters.fromQuery(request.query());
    String jobName = request.path().pathParameters().get("job");
    Definition current =
        caller.<JobState, Definition>callAndRead(
            callback -> gateway.findJob(jobName, callback), Definition::fromJob);
    JobPrecondition.fromRequest(request).checkJob(current.job);
    int expectedVersion = readExpectedVersion(parameters, current.plan);
    Set<String> discardedNames = Set.copyOf(parameters.values().getOrDefault("discard", List.of()));
    JobUpdate update = planUpdate(current, sourceText, discardedNames);
    Definition updated = current;
    if (!sourceText.equals(current.sourceText) || !update.changes().isEmpty()) {
      if (expectedVersion != current.plan.getVersion()) {
        throw ServingException.ofUpdateConflict(current.plan, expectedVersion);
      }
      updated =
          caller.callAgent(
              UPDATE_TIMEOUT,
              callback ->
                  gateway.updateJob(
                      current.job.getId(),
                      update,
                      Callback.of(
                          job -> callback.handleSuccess(Definition.fromJob(job)),
                          callback::handleFailure)));
    }
    List<UpdateView> updates =
        UpdateView.listUpdates(updated.plan).stream()
            .filter(each -> each.version() > expectedVersion)
            .toList();
    JsonResponses.sendJson(
        response,
        Status.OK_200,
        new Reply(jobName, updated.job.getId(), updated.plan.getVersion(), updates));
  }

  private static int readExpectedVersion(QueryParameters parameters, JobPlan plan) {
    String text = parameters.findText("expected_version");
    if (text != null && !text.matches("\\d{1,9}")) {
      throw new ProblemException(
          Status.BAD_REQUEST_400,
          "expected_version=%s is not an integer of at least 0".formatted(text));
    }
    return text == null ? plan.getVersion() : Integer.parseInt(text);
  }

  private static JobUpdate planUpdate(
      Definition current, String sourceText, Set<String> discardedNames) {
    try {
      return UpdatePlanner.planUpdate(current.sourceText, current.plan, sourceText, discardedNames);
    } catch (JobFileException e) {
      throw new ProblemException(Status.BAD_REQUEST_400, String.valueOf(e.getMessage()));
    }
  }
}
