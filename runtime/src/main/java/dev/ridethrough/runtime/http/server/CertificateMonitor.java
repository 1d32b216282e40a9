package dev.ridethrough.runtime.http.server;

import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.security.Credentials;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the expiry of the node's certificate. Nodes still accept each other after it, but clients
 * do not. The node keeps running, because its own clock may be wrong.
 */
public record CertificateMonitor(Credentials credentials) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CertificateMonitor.class);
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);

  /** Registers the metric, and logs every hour from 30 days before the expiry on. */
  void startReports(PrometheusRegistry registry) {
    Gauge.builder()
        .name("ridethrough_certificate_expiry_timestamp_seconds")
        .help("When the node's certificate expires")
        .register(registry)
        .set((double) credentials.getExpiryTime().getEpochSecond());
    var _ =
        Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("certificate").factory())
            .scheduleWithFixedDelay(this::logExpiry, 0, 1, TimeUnit.HOURS);
  }

  /** Throws a 503 once the certificate has expired. */
  public void checkValidity() {
    if (Instant.now().isAfter(credentials.getExpiryTime())) {
      throw new ProblemException(HttpResponseStatus.SERVICE_UNAVAILABLE, describeExpiry());
    }
  }

  private void logExpiry() {
    if (Instant.now().plus(WARNING_PERIOD).isAfter(credentials.getExpiryTime())) {
      LOGGER.warn("{}", describeExpiry());
    }
  }

  private String describeExpiry() {
    return "the certificate in credentials=%s is not valid after %s; stop the cluster, and start it with new credentials"
        .formatted(credentials.getDirectory(), credentials.getExpiryTime());
  }
}
