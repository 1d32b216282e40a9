package dev.ridethrough.runtime.api;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Keeps a delayed request from reaching a later job of the same name. */
public interface JobIdentityCheck {
  /** Returns the job ID that the request names, if it names one. */
  @Nullable UUID expectedId();

  /** Returns the text that all attempts at a submission share, if the request has one. */
  @Nullable String submissionId();

  /**
   * Throws if the request names no ID, {@code isNameReused} is true, and the client has
   * disconnected. It follows the resolution of the name: a client that is still connected then was
   * waiting for its response while that job existed.
   */
  void checkConnection(boolean isNameReused);

  /** Makes both checks. Requires that the request has been read. */
  default void checkJob(JobState job) {
    checkJobId(job);
    checkConnection(job.isNameReused());
  }

  default boolean matchesJob(JobState job) {
    return expectedId() == null || job.getId().equals(expectedId());
  }

  /** Requires that {@code job} was found after a control barrier. */
  default void checkJobId(JobState job) {
    if (!matchesJob(job)) {
      throw new ServingException(
          ErrorCode.JOB_NOT_FOUND,
          "job=%s with Job-Id=%s does not exist; another job has that name now"
              .formatted(job.getPlan().name(), expectedId()));
    }
  }
}
