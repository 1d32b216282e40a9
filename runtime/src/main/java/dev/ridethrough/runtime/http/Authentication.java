package dev.ridethrough.runtime.http;

import static java.util.Objects.requireNonNullElse;

import dev.ridethrough.runtime.api.Authenticator;
import dev.ridethrough.runtime.api.Principal;
import org.jspecify.annotations.Nullable;

/** Derives a request's {@link Principal} from its bearer token. */
public final class Authentication {
  private static final String BEARER_PREFIX = "Bearer ";

  private Authentication() {}

  /** Also stores the principal for {@link #getPrincipal}. */
  public static Principal authenticateRequest(Authenticator authenticator, ServerRequest request) {
    String token = findBearerToken(requireNonNullElse(request.findHeader("Authorization"), ""));
    Principal principal = authenticator.resolvePrincipal(token);
    request.setPrincipal(principal);
    return principal;
  }

  public static Principal getPrincipal(ServerRequest request) {
    return request.getPrincipal();
  }

  static @Nullable String findBearerToken(String header) {
    return header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        ? header.substring(BEARER_PREFIX.length()).strip()
        : null;
  }
}
