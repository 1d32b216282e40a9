package dev.ridethrough.runtime.http.server;

import dev.ridethrough.runtime.api.Principal;
import dev.ridethrough.runtime.http.Authentication;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.security.AccessRight;
import dev.ridethrough.runtime.security.Credentials;
import io.helidon.http.HeaderName;
import io.helidon.http.HeaderNames;
import io.helidon.http.Method;
import io.helidon.http.Status;
import io.helidon.webserver.http.Filter;
import io.helidon.webserver.http.FilterChain;
import io.helidon.webserver.http.RoutingRequest;
import io.helidon.webserver.http.RoutingResponse;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Admits a request or refuses it. With credentials, the bearer token decides. Without them the
 * gateway is on loopback, where the threat is a foreign page in the user's browser: the {@code
 * Origin} check stops cross-site requests, and the {@code Host} check stops DNS rebinding.
 */
final class AccessFilter implements Filter {
  private static final Pattern PUBLIC_PATH =
      Pattern.compile("/|/healthz|/readyz|/openapi\\.yaml|/assets/[a-z-]+\\.[a-z]+");
  private static final Pattern RECORDS_PATH = Pattern.compile("/v1/jobs/[^/]+/records");
  private static final Pattern DEFINITION_PATH = Pattern.compile("/v1/jobs/[^/]+/definition");
  private static final Pattern LOAD_PATH = Pattern.compile("/v1/jobs/[^/]+/loads?");
  private static final Pattern PRODUCER_PATH = Pattern.compile("/v1/jobs/[^/]+/producers/.+");

  /** Names that no foreign DNS server resolves. */
  private static final Pattern LOCAL_HOST =
      Pattern.compile("localhost|\\d{1,3}(\\.\\d{1,3}){3}|\\[[0-9a-f:.]+]");

  private static final Pattern PORT_SUFFIX = Pattern.compile(":\\d+$");

  private final NodeConfig config;
  private final Supplier<List<String>> gatewayUrls;

  /** {@code gatewayUrls} lists the origins from which the dashboard may fail over to this one. */
  AccessFilter(NodeConfig config, Supplier<List<String>> gatewayUrls) {
    this.config = config;
    this.gatewayUrls = gatewayUrls;
  }

  @Override
  public void filter(FilterChain chain, RoutingRequest request, RoutingResponse response) {
    response.header("X-Content-Type-Options", "nosniff");
    response.header("Cross-Origin-Resource-Policy", "same-origin");
    response.header(HeaderNames.CACHE_CONTROL, "no-store");
    String host = request.headers().first(HeaderNames.HOST).orElse("").toLowerCase(Locale.ROOT);
    Credentials credentials = config.credentials();
    if (credentials == null) {
      checkHost(host);
    }
    String origin = findHeader(request, HeaderNames.ORIGIN);
    if (origin != null) {
      checkOrigin(origin, host);
      response.header(HeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin);
      if (request.prologue().method().equals(Method.OPTIONS)) {
        sendPreflightResponse(response);
        return;
      }
    }
    Principal principal = Authentication.authenticateRequest(credentials, request);
    // This precedes the reading of a body, and also covers the routes that do not use GatewayApi.
    if (credentials != null && !PUBLIC_PATH.matcher(request.path().path()).matches()) {
      principal.checkRight(findRequiredRight(request.prologue().method(), request.path().path()));
    }
    chain.proceed();
  }

  private void checkHost(String host) {
    String name = PORT_SUFFIX.matcher(host).replaceFirst("");
    if (!LOCAL_HOST.matcher(name).matches()
        && !name.equalsIgnoreCase(config.advertise().host())
        && !name.equalsIgnoreCase(config.listen().host())) {
      throw new ProblemException(
          Status.FORBIDDEN_403,
          "Host=%s is not a name of this gateway; use %s".formatted(host, config.getUrl()));
    }
  }

  private void checkOrigin(String origin, String host) {
    if (!origin.equals("http://" + host)
        && !origin.equals("https://" + host)
        && gatewayUrls.get().stream()
            .noneMatch(url -> normalizeOrigin(url).equals(normalizeOrigin(origin)))) {
      throw new ProblemException(
          Status.FORBIDDEN_403, "Origin=%s is not a gateway of this cluster".formatted(origin));
    }
  }

  private static String normalizeOrigin(String url) {
    return url.toLowerCase(Locale.ROOT).replace("://localhost:", "://127.0.0.1:");
  }

  private static void sendPreflightResponse(RoutingResponse response) {
    response.header(HeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET");
    response.header(HeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "Authorization, Last-Event-ID");
    response.header(HeaderNames.ACCESS_CONTROL_MAX_AGE, "600");
    response.status(Status.NO_CONTENT_204).send();
  }

  private static AccessRight findRequiredRight(Method method, String path) {
    if (method.equals(Method.GET)) {
      return DEFINITION_PATH.matcher(path).matches() || LOAD_PATH.matcher(path).matches()
          ? AccessRight.INGEST
          : AccessRight.READ;
    }
    boolean ingests =
        (method.equals(Method.POST)
                && (RECORDS_PATH.matcher(path).matches() || LOAD_PATH.matcher(path).matches()))
            || (method.equals(Method.DELETE) && PRODUCER_PATH.matcher(path).matches());
    return ingests ? AccessRight.INGEST : AccessRight.ADMIN;
  }

  private static @Nullable String findHeader(RoutingRequest request, HeaderName name) {
    return request.headers().first(name).orElse(null);
  }
}
