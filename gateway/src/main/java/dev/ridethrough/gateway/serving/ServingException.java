package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.plan.JobPlan;

/** Why a gateway refuses a request. The message is written for the client. */
public final class ServingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What the client can do about it. */
  public enum Kind {
    /** A parameter is wrong. */
    INVALID,
    /** The job or query does not exist. */
    NOT_FOUND,
    /** The job's name is taken, or another update came first. */
    CONFLICT,
    /** The gateway cannot answer now. Another gateway, or a later attempt, may succeed. */
    UNAVAILABLE
  }

  private final Kind kind;

  public ServingException(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  public static ServingException ofUnknownJob(String jobName) {
    return new ServingException(Kind.NOT_FOUND, "job=%s does not exist".formatted(jobName));
  }

  public static ServingException ofUpdateConflict(JobPlan current, int expectedVersion) {
    return new ServingException(
        Kind.CONFLICT,
        ("job=%s has version=%d, not %d, because another update came first; compare the file with"
                + " the job's definition, and send it again")
            .formatted(current.name(), current.getVersion(), expectedVersion));
  }

  /** Returns {@code cause} if it is a ServingException, and otherwise reports it as UNAVAILABLE. */
  public static ServingException fromCause(Throwable cause) {
    return cause instanceof ServingException exception
        ? exception
        : new ServingException(
            Kind.UNAVAILABLE, "the gateway cannot reach the log: " + cause.getMessage());
  }

  public Kind getKind() {
    return kind;
  }
}
