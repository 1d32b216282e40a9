package dev.ridethrough.runtime.api;

import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.security.AccessRight;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The client of a request. It has no rights if its token is missing, unknown or suspended.
 *
 * @param tokenName null unless it has a named token
 * @param jobPrefix starts the name of every job that it may use
 * @param barrier blocks until {@code revocationCheck} knows every revocation before the call
 */
public record Principal(
    Set<AccessRight> rights,
    @Nullable String tokenName,
    String jobPrefix,
    BooleanSupplier revocationCheck,
    Runnable barrier) {
  /** Creates the principal of a token from the credentials directory. */
  public Principal(Set<AccessRight> rights) {
    this(rights, null, "", () -> false, () -> {});
  }

  /**
   * Refuses a token that any gateway has revoked before this call. For a named token it blocks, and
   * fails while the log is unavailable.
   */
  public void confirmToken() {
    barrier.run();
    checkRevocation();
  }

  /** A long operation repeats this check, so that a revocation ends it. */
  public void checkRight(AccessRight right) {
    if (rights.isEmpty()) {
      throw new ServingException(
          ErrorCode.UNAUTHENTICATED,
          tokenName == null
              ? "the request needs the token in " + right.getTokenFileName()
              : ("token=%1$s is suspended since the restore of a backup; unless it was revoked, an"
                      + " administrator must run `ridethrough token confirm %1$s`")
                  .formatted(tokenName));
    }
    checkRevocation();
    if (!rights.contains(right)) {
      throw new ServingException(
          ErrorCode.PERMISSION_DENIED,
          tokenName == null
              ? "the token does not permit this request; use the one in " + right.getTokenFileName()
              : "token=%s lacks the right %s".formatted(tokenName, right.formatName()));
    }
  }

  /** The refusal does not depend on whether the job exists. */
  public void checkJobRight(AccessRight right, String jobName) {
    checkRight(right);
    if (!mayUseJob(jobName)) {
      throw createScopeRefusal();
    }
  }

  /** For an operation that concerns the jobs of all teams. */
  public void checkClusterRight(AccessRight right) {
    checkRight(right);
    if (!jobPrefix.isEmpty()) {
      throw createScopeRefusal();
    }
  }

  public boolean mayUseJob(String jobName) {
    return jobName.startsWith(jobPrefix);
  }

  private void checkRevocation() {
    if (revocationCheck.getAsBoolean()) {
      throw new ServingException(
          ErrorCode.UNAUTHENTICATED, "token=%s is revoked; use another".formatted(tokenName));
    }
  }

  private ServingException createScopeRefusal() {
    return new ServingException(
        ErrorCode.PERMISSION_DENIED,
        "token=%s permits only the jobs whose names start with '%s'"
            .formatted(tokenName, jobPrefix));
  }
}
