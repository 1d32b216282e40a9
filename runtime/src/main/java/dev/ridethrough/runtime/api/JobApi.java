package dev.ridethrough.runtime.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.api.view.UpdateView;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.security.AccessRight;
import dev.ridethrough.sql.JobDefinition;
import dev.ridethrough.sql.JobFileException;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.PlanExplainer;
import dev.ridethrough.sql.UpdatePlanner;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Submits, updates and deletes jobs. It plans on the caller's thread. See {@link GatewayApi}. */
public final class JobApi {
  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(30);

  /**
   * A job that exists.
   *
   * @param pendingReason null, or why the client must not yet treat the submission as complete
   */
  public record Submission(
      String name, UUID id, @Nullable String pendingReason, List<String> warnings) {}

  /** The plan of a job file, as {@code job explain} prints it. */
  public record Explanation(String name, String plan, List<String> tables, List<String> warnings) {}

  /**
   * A new job file for a running job.
   *
   * @param expectedVersion the version that it replaces; null for the current one
   * @param acceptedBoundaryMillis see {@link GatewayNode#updateJob}; 0 accepts no delayed boundary
   */
  public record UpdateRequest(
      String sourceText,
      @Nullable Integer expectedVersion,
      Set<String> discardedQueryNames,
      long acceptedBoundaryMillis) {}

  /** {@code updates} are those since the version that the request started from. */
  public record UpdateResponse(
      String name,
      UUID id,
      int version,
      List<UpdateView> updates,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {}

  /** One version of a job, with the job as it was submitted. */
  public record Definition(
      UUID id, String sourceText, JobPlan plan, String submittedText, JobPlan submittedPlan) {
    private static Definition fromJob(JobState job) {
      return new Definition(
          job.getId(),
          job.getSourceText(),
          job.getPlan(),
          job.getSubmittedText(),
          job.getSubmittedPlan());
    }
  }

  private final AgentCaller caller;
  private final GatewayNode gateway;
  private final JobSubmitter submitter;

  JobApi(AgentCaller caller, GatewayNode gateway, JobSubmitter submitter) {
    this.caller = caller;
    this.gateway = gateway;
    this.submitter = submitter;
  }

  /** With an expected ID it creates no job, and only confirms that one. */
  public Submission submitJob(
      Principal principal, String sourceText, JobIdentityCheck identityCheck) {
    principal.checkRight(AccessRight.ADMIN);
    return submitter.submitJob(principal, sourceText, identityCheck);
  }

  public Explanation explainJob(Principal principal, String sourceText) {
    principal.checkRight(AccessRight.ADMIN);
    JobPlan plan = submitter.planJob(sourceText);
    principal.checkJobRight(AccessRight.ADMIN, plan.name());
    return new Explanation(
        plan.name(),
        PlanExplainer.explainPlan(plan),
        TablePlan.listNames(plan.tables()),
        JobSubmitter.listWarnings(sourceText, plan));
  }

  public UpdateResponse updateJob(
      Principal principal, String jobName, UpdateRequest request, JobIdentityCheck identityCheck) {
    principal.checkJobRight(AccessRight.ADMIN, jobName);
    JobState job = findJob(jobName);
    identityCheck.checkJob(job);
    Definition definition = caller.readState(() -> Definition.fromJob(job));
    int expectedVersion = requireNonNullElse(request.expectedVersion, definition.plan.getVersion());
    JobUpdate update = planUpdate(definition, request);
    submitter.checkAccess(principal, update.plan(), definition.plan);
    if (!request.sourceText.equals(definition.sourceText) || !update.changes().isEmpty()) {
      if (expectedVersion != definition.plan.getVersion()) {
        throw ServingException.ofUpdateConflict(definition.plan, expectedVersion);
      }
      definition = applyUpdate(definition.id, update, request.acceptedBoundaryMillis);
    }
    List<UpdateView> updates =
        UpdateView.listUpdates(definition.plan).stream()
            .filter(each -> each.version() > expectedVersion)
            .toList();
    return new UpdateResponse(
        jobName,
        definition.id,
        definition.plan.getVersion(),
        updates,
        JobPlanner.listUpdateWarnings(JobDefinition.parseText(request.sourceText), update.plan()));
  }

  public void deleteJob(Principal principal, String jobName, JobIdentityCheck identityCheck) {
    principal.checkJobRight(AccessRight.ADMIN, jobName);
    JobState job = findJob(jobName);
    identityCheck.checkJob(job);
    caller.<UUID>callAgent(
        JobSubmitter.TOPIC_CHANGE_TIMEOUT, callback -> gateway.deleteJob(job.getId(), callback));
  }

  /** Tells a producer how its records will be read, without granting it the read right. */
  public Definition readDefinition(Principal principal, String jobName) {
    principal.checkJobRight(AccessRight.INGEST, jobName);
    return caller.<JobState, Definition>callAndRead(
        callback -> gateway.findJob(jobName, callback), Definition::fromJob);
  }

  private JobState findJob(String jobName) {
    return caller.callAgent(callback -> gateway.findJob(jobName, callback));
  }

  private Definition applyUpdate(UUID jobId, JobUpdate update, long acceptedBoundaryMillis) {
    return caller.callAgent(
        UPDATE_TIMEOUT,
        callback ->
            gateway.updateJob(
                jobId,
                update,
                acceptedBoundaryMillis,
                Callback.of(
                    job -> callback.handleSuccess(Definition.fromJob(job)),
                    callback::handleFailure)));
  }

  private static JobUpdate planUpdate(Definition current, UpdateRequest request) {
    try {
      return UpdatePlanner.planUpdate(
          current.sourceText, current.plan, request.sourceText, request.discardedQueryNames);
    } catch (JobFileException e) {
      throw new ServingException(ErrorCode.INVALID_JOB_DEFINITION, String.valueOf(e.getMessage()));
    }
  }
}
