package dev.ridethrough.runtime.http.server;

import dev.ridethrough.runtime.http.Handler;
import dev.ridethrough.runtime.http.ServerRequest;
import dev.ridethrough.runtime.http.ServerResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.io.IOException;

/** Times requests by kind and status. No label holds a client's text, so their number is fixed. */
final class RequestMetrics implements Handler {
  private final Handler next;
  private final Histogram durations;

  RequestMetrics(PrometheusRegistry registry, Handler next) {
    this.next = next;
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
  public void handle(ServerRequest request, ServerResponse response) throws IOException {
    long startNanos = System.nanoTime();
    try {
      next.handle(request, response);
    } finally {
      if (response.findStatus() instanceof HttpResponseStatus status) {
        durations
            .labelValues(classifyPath(request.getPath()), status.codeAsText().toString())
            .observe(Unit.nanosToSeconds(System.nanoTime() - startNanos));
      }
    }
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
