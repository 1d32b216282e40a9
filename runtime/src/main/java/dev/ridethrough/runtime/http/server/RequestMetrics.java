package dev.ridethrough.runtime.http.server;

import io.helidon.webserver.http.Filter;
import io.helidon.webserver.http.FilterChain;
import io.helidon.webserver.http.RoutingRequest;
import io.helidon.webserver.http.RoutingResponse;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;

/** Times requests by kind and status. No label holds a client's text, so their number is fixed. */
final class RequestMetrics implements Filter {
  private final Histogram durations;

  RequestMetrics(PrometheusRegistry registry) {
    durations =
        Histogram.builder()
            .name("ridethrough_http_request_duration_seconds")
            .help("Time from the arrival of a request to the end of its response")
            .labelNames("kind", "status")
            .classicOnly()
            .withoutExemplars()
            .register(registry);
  }

  @Override
  public void filter(FilterChain chain, RoutingRequest request, RoutingResponse response) {
    long startNanos = System.nanoTime();
    String kind = classifyPath(request.path().path());
    response.whenSent(
        () ->
            durations
                .labelValues(kind, response.status().codeText())
                .observe(Unit.nanosToSeconds(System.nanoTime() - startNanos)));
    chain.proceed();
  }

  private static String classifyPath(String path) {
    return switch (path.substring(path.lastIndexOf('/') + 1)) {
      case "records" -> "ingest";
      case "results", "latest" -> "results";
      case "stream" -> "stream";
      default -> "other";
    };
  }
}
