package dev.ridethrough.runtime.api;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEnd;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.KafkaStart;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.ingest.SourceIngest;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.security.AccessRight;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobDefinition;
import dev.ridethrough.sql.JobFileException;
import dev.ridethrough.sql.JobPlanner;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plans and creates jobs, and waits until their Kafka sources have their start offsets. */
record JobSubmitter(
    AgentCaller caller, GatewayNode gateway, Log log, EndpointSettings endpointSettings) {
  static final Duration TOPIC_CHANGE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration SOURCE_START_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Below the Java client's default request timeout, so that it receives the reason for a delay.
   */
  private static final Duration REPEATED_SOURCE_START_TIMEOUT = Duration.ofSeconds(2);

  JobApi.Submission submitJob(
      Principal principal, String sourceText, JobIdentityCheck identityCheck) {
    JobPlan plan = planJob(sourceText);
    checkAccess(principal, plan, null);
    if (identityCheck.expectedId() instanceof UUID jobId) {
      // The retry of a submission must not create its job again after a deletion.
      if (!jobId.equals(findSubmittedJobId(plan, sourceText))) {
        throw new ServingException(
            ErrorCode.JOB_NOT_FOUND,
            "job=%s with Job-Id=%s and this job file does not exist; omit Job-Id to create a job"
                .formatted(plan.name(), jobId));
      }
      return waitForSourceStart(jobId, sourceText, plan, REPEATED_SOURCE_START_TIMEOUT);
    }
    identityCheck.checkConnection(
        caller.callAndRead(
            gateway::readClusterState, (ClusterState state) -> state.hasDeletedJob(plan.name())));
    JobPlan timedPlan =
        plan.resultSink() == null
            ? plan
            : plan.withHistory(plan.history().withSubmissionTime(System.currentTimeMillis()));
    return createJob(sourceText, timedPlan, chooseIdPrefix(plan, identityCheck.submissionId()));
  }

  /**
   * All attempts at one submission get the same upper half of their job IDs. So the IDs of deleted
   * jobs show whether another attempt has succeeded, and its job has been deleted since.
   */
  private long chooseIdPrefix(JobPlan plan, @Nullable String submissionId) {
    String key = plan.name() + "\n" + (submissionId == null ? UUID.randomUUID() : submissionId);
    long prefix = Hashing.xxh3_64().hashCharsToLong(key);
    boolean isDeleted =
        caller.callAndRead(
            gateway::readClusterState,
            (ClusterState state) ->
                state.findJob(plan.name()) == null && state.countRetiredIds(prefix) > 0);
    if (isDeleted) {
      throw new ServingException(
          ErrorCode.JOB_NOT_FOUND,
          "job=%s with Submission-Id=%s has been deleted; use another ID to create it again"
              .formatted(plan.name(), submissionId));
    }
    return prefix;
  }

  /** {@code currentPlan} is null for a new job. */
  void checkAccess(Principal principal, JobPlan plan, @Nullable JobPlan currentPlan) {
    principal.checkJobRight(AccessRight.ADMIN, plan.name());
    new KafkaAccessCheck(endpointSettings).checkPlan(principal, plan, currentPlan);
  }

  static List<String> listWarnings(String sourceText, JobPlan plan) {
    return JobPlanner.listWarnings(JobDefinition.parseText(sourceText), plan);
  }

  JobPlan planJob(String sourceText) {
    int brokerCount = caller.callAgent(TOPIC_CHANGE_TIMEOUT, log::getBrokerCount);
    ClusterSize size =
        caller.callAndRead(
            gateway::readClusterState, (ClusterState state) -> measureCluster(state, brokerCount));
    try {
      JobPlan plan = JobPlanner.planJob(sourceText, size);
      Optional.ofNullable(plan.source().kafka()).ifPresent(endpointSettings::chooseSettings);
      Optional.ofNullable(plan.source().kafka())
          .map(KafkaEndpoint::end)
          .ifPresent(JobSubmitter::checkSourceEnd);
      Optional.ofNullable(plan.resultSink()).ifPresent(endpointSettings::chooseSettings);
      return plan;
    } catch (JobFileException | ConfigurationException e) {
      throw new ServingException(ErrorCode.INVALID_JOB_DEFINITION, String.valueOf(e.getMessage()));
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

  private JobApi.Submission createJob(String sourceText, JobPlan plan, long idPrefix) {
    UUID jobId;
    try {
      jobId =
          caller.callAgent(
              TOPIC_CHANGE_TIMEOUT,
              callback -> gateway.submitJob(sourceText, plan, idPrefix, callback));
    } catch (ServingException e) {
      // A client that repeats an unanswered submission treats the conflict as success.
      if (e.getCode() == ErrorCode.JOB_EXISTS
          && findSubmittedJobId(plan, sourceText) instanceof UUID existingId) {
        JobApi.Submission existing =
            waitForSourceStart(existingId, sourceText, plan, REPEATED_SOURCE_START_TIMEOUT);
        if (existing.pendingReason() != null) {
          return existing;
        }
      }
      throw e;
    }
    return waitForSourceStart(jobId, sourceText, plan, SOURCE_START_TIMEOUT);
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

  /** With {@code start: latest}, a message that is produced after the submission must be read. */
  private JobApi.Submission waitForSourceStart(
      UUID jobId, String sourceText, JobPlan plan, Duration timeout) {
    List<String> warnings = listWarnings(sourceText, plan);
    JobApi.Submission started = new JobApi.Submission(plan.name(), jobId, null, warnings);
    KafkaEndpoint endpoint = plan.source().kafka();
    if (endpoint == null || (endpoint.start() == null && endpoint.end() == null)) {
      return started;
    }
    boolean isLatest =
        KafkaStart.LATEST.equals(endpoint.start()) || KafkaEnd.LATEST.equals(endpoint.end());
    Supplier<Boolean> isStartedOrDeleted =
        () ->
            gateway.getMember().getControlClient().getState().findJob(jobId) == null
                || gateway
                    .getIngestService()
                    .findSource(jobId)
                    .filter(isLatest ? SourceIngest::hasStarted : SourceIngest::hasStartedOrFailed)
                    .isPresent();

    return caller.waitUntil(timeout, isStartedOrDeleted) || !isLatest
        ? started
        : new JobApi.Submission(
            plan.name(),
            jobId,
            ("job=%s exists, but has not fetched the end offsets of topic=%s, so start: latest may"
                    + " skip, and end: latest include, messages that are produced now; see"
                    + " source_error in its status, and repeat the submission or cancel the job")
                .formatted(plan.name(), endpoint.topic()),
            warnings);
  }

  private static ClusterSize measureCluster(ClusterState state, int brokerCount) {
    return new ClusterSize(
        brokerCount,
        Math.max(1, state.listMembers(NodeIdentity.Role.WORKER).size()),
        state.listUserJobs().size());
  }
}
