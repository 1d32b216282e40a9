package dev.ridethrough.runtime.api;

import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.security.AccessRight;
import dev.ridethrough.runtime.security.Credentials;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The client of a request. It has no rights if its token is missing or unknown. */
public record Principal(Set<AccessRight> rights) {
  /** A node without {@code credentials} listens on loopback, and grants every right. */
  public static Principal fromToken(@Nullable Credentials credentials, @Nullable String token) {
    if (credentials == null) {
      return new Principal(EnumSet.allOf(AccessRight.class));
    }
    return new Principal(token == null ? Set.of() : credentials.resolveRights(token));
  }

  public void checkRight(AccessRight right) {
    if (rights.isEmpty()) {
      throw new ServingException(
          ErrorCode.UNAUTHENTICATED, "the request needs the token in " + right.getTokenFileName());
    }
    if (!rights.contains(right)) {
      throw new ServingException(
          ErrorCode.PERMISSION_DENIED,
          "the token does not permit this request; use the one in " + right.getTokenFileName());
    }
  }
}
