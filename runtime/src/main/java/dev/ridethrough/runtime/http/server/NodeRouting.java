package dev.ridethrough.runtime.http.server;

import static io.netty.handler.codec.http.HttpMethod.GET;

import dev.ridethrough.runtime.api.Authenticator;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.NettyHttpServer;
import dev.ridethrough.runtime.http.NettyHttpServer.Limits;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.Router;
import dev.ridethrough.runtime.http.ServerResponse;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.security.Credentials;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What the HTTP servers of workers and gateways share: access checks, problem documents, {@code
 * /healthz}, {@code /readyz}, and {@code /metrics} from the default Prometheus registry.
 *
 * @param readiness is asked on a request's thread, and may block
 * @param gatewayUrls lists the other origins whose pages may call this node
 */
public record NodeRouting(
    NodeConfig config,
    BooleanSupplier readiness,
    Supplier<List<String>> gatewayUrls,
    Authenticator authenticator) {
  /** For a node that accepts only the tokens of its credentials directory. */
  public NodeRouting(
      NodeConfig config, BooleanSupplier readiness, Supplier<List<String>> gatewayUrls) {
    this(config, readiness, gatewayUrls, new Authenticator(config.credentials()));
  }

  /** Starts the server of a node that has only the shared routes. */
  public void startServer() {
    startServer(new Router(), new Limits(1, Limits.getSystemConnectionLimit()));
  }

  /** Adds the shared routes to {@code router}, and returns once the server is listening. */
  public NettyHttpServer startServer(Router router, Limits limits) {
    PrometheusRegistry registry = PrometheusRegistry.defaultRegistry;
    findCertificateMonitor().ifPresent(monitor -> monitor.startReports(registry));
    router
        .addRoute(GET, "/metrics", new MetricsHandler(registry))
        .addRoute(GET, "/healthz", (_, response) -> sendStatus(response, "alive"))
        .addRoute(
            GET,
            "/readyz",
            (_, response) -> {
              checkReadiness();
              sendStatus(response, "ready");
            });
    Credentials credentials = config.credentials();
    return new NettyHttpServer(
        config.listen().resolveAddress(),
        credentials == null ? null : credentials.getSslContext(),
        limits,
        new RequestMetrics(
            registry,
            new ProblemHandler(new AccessFilter(config, gatewayUrls, authenticator, router))));
  }

  private static void sendStatus(ServerResponse response, String status) {
    JsonResponses.sendJson(response, HttpResponseStatus.OK, Map.of("status", status));
  }

  private Optional<CertificateMonitor> findCertificateMonitor() {
    return Optional.ofNullable(config.credentials()).map(CertificateMonitor::new);
  }

  private void checkReadiness() {
    findCertificateMonitor().ifPresent(CertificateMonitor::checkValidity);
    if (!readiness.getAsBoolean()) {
      throw new ProblemException(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "node=%s has not joined the cluster and caught up with the log".formatted(config.id()));
    }
  }
}
