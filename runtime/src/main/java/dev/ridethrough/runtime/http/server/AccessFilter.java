package dev.ridethrough.runtime.http.server;

import static java.util.Objects.requireNonNullElse;

import dev.ridethrough.runtime.api.Authenticator;
import dev.ridethrough.runtime.api.Principal;
import dev.ridethrough.runtime.http.Authentication;
import dev.ridethrough.runtime.http.Handler;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.ServerRequest;
import dev.ridethrough.runtime.http.ServerResponse;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.security.AccessRight;
import dev.ridethrough.runtime.security.Credentials;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Admits a request or refuses it. With credentials, the bearer token decides. Without them the
 * gateway is on loopback, where the threat is a foreign page in the user's browser: the {@code
 * Origin} check stops cross-site requests, and the {@code Host} check stops DNS rebinding.
 */
final class AccessFilter implements Handler {
  private static final Pattern PUBLIC_PATH =
      Pattern.compile("/|/healthz|/readyz|/openapi\\.yaml|/assets/[a-z-]+\\.[a-z]+");
  private static final Pattern RECORDS_PATH =
      Pattern.compile("/v1/jobs/[^/]+/(records|tables/[^/]+/rows)");
  private static final Pattern DEFINITION_PATH = Pattern.compile("/v1/jobs/[^/]+/definition");
  private static final Pattern LOAD_PATH = Pattern.compile("/v1/jobs/[^/]+/loads?");
  private static final Pattern PRODUCER_PATH = Pattern.compile("/v1/jobs/[^/]+/producers/.+");

  private static final Pattern JOB_PATH = Pattern.compile("(?s)/v1/jobs/([^/]+).*");

  /** Their operations limit themselves to the principal's jobs, or show no job. */
  private static final Pattern TEAM_PATH = Pattern.compile("/v1/(jobs/?|plans|cluster|brokers/?)");

  /**
   * The metrics and the list of brokers must answer while the log is down. The handler of records
   * confirms the token itself, so that the producer keeps its hold during that wait.
   */
  private static final Pattern UNCONFIRMED_PATH =
      Pattern.compile("/metrics|/v1/brokers/?|/v1/jobs/[^/]+/records");

  /** Names that no foreign DNS server resolves. */
  private static final Pattern LOCAL_HOST =
      Pattern.compile("localhost|\\d{1,3}(\\.\\d{1,3}){3}|\\[[0-9a-f:.]+]");

  private static final Pattern PORT_SUFFIX = Pattern.compile(":\\d+$");

  private final Handler next;
  private final Authenticator authenticator;
  private final NodeConfig config;
  private final Supplier<List<String>> gatewayUrls;

  /** {@code gatewayUrls} lists the origins from which the dashboard may fail over to this one. */
  AccessFilter(
      NodeConfig config,
      Supplier<List<String>> gatewayUrls,
      Authenticator authenticator,
      Handler next) {
    this.authenticator = authenticator;
    this.next = next;
    this.config = config;
    this.gatewayUrls = gatewayUrls;
  }

  @Override
  public void handle(ServerRequest request, ServerResponse response) throws IOException {
    response.setHeader("X-Content-Type-Options", "nosniff");
    response.setHeader("Cross-Origin-Resource-Policy", "same-origin");
    response.setHeader("Cache-Control", "no-store");
    String host = requireNonNullElse(request.findHeader("Host"), "").toLowerCase(Locale.ROOT);
    Credentials credentials = config.credentials();
    // A browser always sends Host.
    if (credentials == null && !host.isEmpty()) {
      checkHost(host);
    }
    String origin = request.findHeader("Origin");
    // A proxy that replaces Host hides that a page requests its own origin. Browsers say so in a
    // header that no page can set, but only over HTTPS and on loopback. Assets are public.
    boolean isExempt =
        "same-origin".equals(request.findHeader("Sec-Fetch-Site"))
            || request.getPath().startsWith("/assets/");
    if (origin != null && !isExempt) {
      checkOrigin(origin, host);
      response.setHeader("Access-Control-Allow-Origin", origin);
      if (request.getMethod().equals(HttpMethod.OPTIONS)) {
        sendPreflightResponse(response);
        return;
      }
    }
    Principal principal = Authentication.authenticateRequest(authenticator, request);
    AccessRight right = findRequiredRight(request.getMethod(), request.getPath());
    // This precedes the reading of a body, and also covers the routes that do not use GatewayApi.
    if (credentials != null && !PUBLIC_PATH.matcher(request.getPath()).matches()) {
      checkAccess(principal, right, request.getPath());
      if (!UNCONFIRMED_PATH.matcher(request.getPath()).matches()) {
        principal.confirmToken();
      }
    }
    try {
      next.handle(request, response);
    } finally {
      AuditLog.logChange(credentials == null ? null : principal, right, request, response);
    }
  }

  private static void checkAccess(Principal principal, AccessRight right, String path) {
    Matcher jobPath = JOB_PATH.matcher(path);
    if (jobPath.matches()) {
      principal.checkJobRight(right, jobPath.group(1));
    } else if (TEAM_PATH.matcher(path).matches()) {
      principal.checkRight(right);
    } else {
      principal.checkClusterRight(right);
    }
  }

  private void checkHost(String host) {
    String name = PORT_SUFFIX.matcher(host).replaceFirst("");
    if (!LOCAL_HOST.matcher(name).matches()
        && !name.equalsIgnoreCase(config.advertise().host())
        && !name.equalsIgnoreCase(config.listen().host())) {
      throw new ProblemException(
          HttpResponseStatus.FORBIDDEN,
          "Host=%s is not a name of this gateway; use %s".formatted(host, config.getUrl()));
    }
  }

  private void checkOrigin(String origin, String host) {
    if (!origin.equals("http://" + host)
        && !origin.equals("https://" + host)
        && gatewayUrls.get().stream()
            .noneMatch(url -> normalizeOrigin(url).equals(normalizeOrigin(origin)))) {
      throw new ProblemException(
          HttpResponseStatus.FORBIDDEN,
          "Origin=%s is not a gateway of this cluster".formatted(origin));
    }
  }

  private static String normalizeOrigin(String url) {
    return url.toLowerCase(Locale.ROOT).replace("://localhost:", "://127.0.0.1:");
  }

  private static void sendPreflightResponse(ServerResponse response) {
    response.setHeader("Access-Control-Allow-Methods", "GET, POST, PUT");
    response.setHeader(
        "Access-Control-Allow-Headers", "Authorization, Last-Event-ID, Job-Id, Submission-Id");
    response.setHeader("Access-Control-Max-Age", "600");
    response.sendNoContent();
  }

  private static AccessRight findRequiredRight(HttpMethod method, String path) {
    if (method.equals(HttpMethod.GET)) {
      return DEFINITION_PATH.matcher(path).matches() || LOAD_PATH.matcher(path).matches()
          ? AccessRight.INGEST
          : AccessRight.READ;
    }
    boolean ingests =
        (method.equals(HttpMethod.POST)
                && (RECORDS_PATH.matcher(path).matches() || LOAD_PATH.matcher(path).matches()))
            || (method.equals(HttpMethod.DELETE) && PRODUCER_PATH.matcher(path).matches());
    return ingests ? AccessRight.INGEST : AccessRight.ADMIN;
  }
}
