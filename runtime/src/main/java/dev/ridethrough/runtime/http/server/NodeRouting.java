package dev.ridethrough.runtime.http.server;

import dev.ridethrough.runtime.http.ChunkedBodyFilter;
import dev.ridethrough.runtime.http.HeadFilter;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.node.NodeConfig;
import io.helidon.http.DirectHandler;
import io.helidon.http.Status;
import io.helidon.webserver.WebServerConfig;
import io.helidon.webserver.http.DirectHandlers;
import io.helidon.webserver.http.HttpRouting;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What the HTTP servers of workers and gateways share: access checks, problem documents, {@code
 * /healthz}, {@code /readyz}, and {@code /metrics} from the default Prometheus registry.
 *
 * @param readiness is asked on a request's thread, and may block
 * @param gatewayUrls lists the other origins whose pages may call this node
 */
public record NodeRouting(
    NodeConfig config, BooleanSupplier readiness, Supplier<List<String>> gatewayUrls) {

  /** Configures {@code server} with the shared routes and those that {@code routes} adds. */
  public void configureServer(
      WebServerConfig.Builder server, Consumer<HttpRouting.Builder> routes) {
    ProblemHandler problemHandler = new ProblemHandler();
    PrometheusRegistry registry = PrometheusRegistry.defaultRegistry;
    findCertificateMonitor().ifPresent(monitor -> monitor.startReports(registry));
    HttpRouting.Builder routing =
        HttpRouting.builder()
            .addFilter(new ChunkedBodyFilter())
            .addFilter(new HeadFilter())
            .addFilter(new RequestMetrics(registry))
            .addFilter(new AccessFilter(config, gatewayUrls))
            .error(Throwable.class, problemHandler)
            .get("/metrics", new MetricsHandler(registry))
            .get(
                "/healthz",
                (_, response) ->
                    JsonResponses.sendJson(response, Status.OK_200, Map.of("status", "alive")))
            .get(
                "/readyz",
                (_, response) -> {
                  checkReadiness();
                  JsonResponses.sendJson(response, Status.OK_200, Map.of("status", "ready"));
                });
    routes.accept(routing);
    routing.any(
        (request, _) -> {
          throw new ProblemException(
              Status.NOT_FOUND_404,
              "%s %s is not an operation of this node"
                  .formatted(request.prologue().method(), request.path().rawPath()));
        });
    DirectHandlers.Builder directHandlers = DirectHandlers.builder();
    for (DirectHandler.EventType eventType : DirectHandler.EventType.values()) {
      directHandlers.addHandler(eventType, problemHandler);
    }
    server.routing(routing).directHandlers(directHandlers.build());
  }

  private Optional<CertificateMonitor> findCertificateMonitor() {
    return Optional.ofNullable(config.credentials()).map(CertificateMonitor::new);
  }

  private void checkReadiness() {
    findCertificateMonitor().ifPresent(CertificateMonitor::checkValidity);
    if (!readiness.getAsBoolean()) {
      throw new ProblemException(
          Status.SERVICE_UNAVAILABLE_503,
          "node=%s has not joined the cluster and caught up with the log".formatted(config.id()));
    }
  }
}
