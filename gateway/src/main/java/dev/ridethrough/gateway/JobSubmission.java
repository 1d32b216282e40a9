package dev.ridethrough.gateway;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.table.TableShards;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

/**
 * One submission of a job. It goes from WAITING (for the name check and the topics) through
 * APPENDING and STARTING to DONE.
 *
 * <p>A failed append may still take effect, and the job may then take records. So the append is
 * repeated until the control state machine has decided, also after the client has been told
 * "unknown", and topics are deleted only for an ID that was never appended or that the state
 * machine has refused.
 */
final class JobSubmission {
  private static final long RETRY_DELAY_MILLIS = 250;
  private static final long TIMEOUT_MILLIS = 20_000;

  /** A cluster without workers cannot place the job, which accepts records nevertheless. */
  private static final long START_TIMEOUT_MILLIS = 5_000;

  private enum State {
    WAITING,
    APPENDING,
    STARTING,
    DONE
  }

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final TopicCleaner topicCleaner;
  private final ControlRecord.JobSubmitted record;
  private final long deadlineMillis;
  private Callback<UUID> callback;
  private State state = State.WAITING;
  private long dueMillis;

  JobSubmission(
      NodeEnvironment environment,
      ControlClient controlClient,
      TopicCleaner topicCleaner,
      ControlRecord.JobSubmitted record,
      Callback<UUID> callback) {
    this.environment = environment;
    this.controlClient = controlClient;
    this.topicCleaner = topicCleaner;
    this.record = record;
    this.callback = callback;
    this.deadlineMillis = environment.clock().getMonotonicMillis() + TIMEOUT_MILLIS;
    controlClient.awaitBarrier(Callback.of(_ -> createTopics(), this::failSubmission));
  }

  boolean isDone() {
    return state == State.DONE;
  }

  /** {@code hasStarted} tells whether a job is placed and open for ingest on this gateway. */
  void doWork(Predicate<JobState> hasStarted) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (state == State.APPENDING && nowMillis >= dueMillis) {
      appendRecord();
    } else if (state == State.STARTING) {
      JobState job = controlClient.getState().findJob(record.jobId());
      if (job == null || hasStarted.test(job) || nowMillis >= dueMillis) {
        state = State.DONE;
        callback.handleSuccess(record.jobId());
      }
    }
  }

  private void createTopics() {
    if (controlClient.getState().findJob(record.plan().name()) != null) {
      failSubmission(createConflictException());
      return;
    }
    List<TopicSpec> topics =
        new ArrayList<>(
            Topics.listJobTopics(record.jobId(), record.plan().layout().logPartitionCount()));
    if (!record.plan().tables().isEmpty()) {
      topics.addAll(TableShards.fromPlan(record.plan()).listTopics(record.jobId()));
    }
    environment.log().createTopics(topics, Callback.of(_ -> appendRecord(), this::abandonTopics));
  }

  private void appendRecord() {
    state = State.APPENDING;
    dueMillis = Long.MAX_VALUE;
    controlClient.appendRecord(record, Callback.of(_ -> handleDecision(), this::scheduleRetry));
  }

  private void scheduleRetry(Exception cause) {
    long nowMillis = environment.clock().getMonotonicMillis();
    dueMillis = nowMillis + RETRY_DELAY_MILLIS;
    if (nowMillis >= deadlineMillis) {
      callback.handleFailure(
          new ServingException(
              ErrorCode.UNAVAILABLE,
              "job=%s may still be created once the log is reachable: %s"
                  .formatted(record.plan().name(), cause.getMessage())));
      callback = Callback.ignoreOutcome();
    }
  }

  private void handleDecision() {
    if (controlClient.getState().findJob(record.jobId()) == null) {
      abandonTopics(createRefusalException());
    } else {
      state = State.STARTING;
      dueMillis = environment.clock().getMonotonicMillis() + START_TIMEOUT_MILLIS;
    }
  }

  private void abandonTopics(Exception cause) {
    topicCleaner.scheduleDeletion(record.jobId());
    failSubmission(cause);
  }

  private void failSubmission(Exception cause) {
    state = State.DONE;
    callback.handleFailure(ServingException.fromCause(cause));
  }

  private Exception createRefusalException() {
    if (controlClient.getState().findJob(record.plan().name()) != null) {
      return createConflictException();
    }
    // The count includes the ID of this attempt.
    return controlClient.getState().countRetiredIds(record.jobId().getMostSignificantBits()) > 1
        ? new ServingException(
            ErrorCode.JOB_NOT_FOUND,
            "job=%s with this Submission-Id has been deleted; use another ID to create it again"
                .formatted(record.plan().name()))
        : new TimeoutException("the submission was abandoned or deleted; submit it again");
  }

  private ServingException createConflictException() {
    return new ServingException(
        ErrorCode.JOB_EXISTS,
        "job=%s already exists; update or delete it, or choose another name"
            .formatted(record.plan().name()));
  }
}
