package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.plan.JobPlan;

/** Why a gateway refuses a request. The message is written for the client. */
public final class ServingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public ServingException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public static ServingException ofUnknownJob(String jobName) {
    return new ServingException(
        ErrorCode.JOB_NOT_FOUND, "job=%s does not exist".formatted(jobName));
  }

  public static ServingException ofUpdateConflict(JobPlan current, int expectedVersion) {
    return new ServingException(
        ErrorCode.CONFLICT,
        ("job=%s has version=%d, not %d, because another update came first; compare the file with"
                + " the job's definition, and send it again")
            .formatted(current.name(), current.getVersion(), expectedVersion));
  }

  /** Returns {@code cause} if it is a ServingException, and otherwise reports it as UNAVAILABLE. */
  public static ServingException fromCause(Throwable cause) {
    return cause instanceof ServingException exception
        ? exception
        : new ServingException(
            ErrorCode.UNAVAILABLE, "the gateway cannot reach the log: " + cause.getMessage());
  }

  public ErrorCode getCode() {
    return code;
  }
}
