package dev.ridethrough.client;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How to reach a cluster. The setters return this object; a client copies the values. */
public final class ClientOptions {
  final List<URI> gatewayUrls;
  @Nullable String token;
  @Nullable Path caFile;
  Duration requestTimeout = Duration.ofSeconds(4);
  Duration retryTimeout = Duration.ofMinutes(9);
  Duration maxRetryAfter = Duration.ofMinutes(1);
  Duration hedgeDelay = Duration.ofMillis(200);

  /** {@code gatewayUrls} are the base URLs of one or more gateways of one cluster. */
  public ClientOptions(List<URI> gatewayUrls) {
    if (gatewayUrls.isEmpty()) {
      throw new IllegalArgumentException("gatewayUrls is empty");
    }
    for (URI url : gatewayUrls) {
      if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
        throw new IllegalArgumentException(
            "url=" + url + " is not of the form http://host:port or https://host:port");
      }
    }
    this.gatewayUrls = List.copyOf(gatewayUrls);
  }

  /** Sets the bearer token. It is sent only over HTTPS, or to a loopback address. */
  public ClientOptions setToken(String token) {
    if (!token.matches("[!-~]+")) {
      throw new IllegalArgumentException("the token must be printable ASCII without spaces");
    }
    for (URI url : gatewayUrls) {
      if (url.getScheme().equals("http")
          && !url.getHost().matches("localhost|127(\\.\\d+){3}|\\[::1]")) {
        throw new IllegalArgumentException(
            "url=" + url + " would expose the token on the network; use https");
      }
    }
    this.token = token;
    return this;
  }

  /** Trusts only the certificate authorities in a PEM file, instead of the JVM's. */
  public ClientOptions setCaFile(Path caFile) {
    this.caFile = caFile;
    return this;
  }

  /**
   * Sets how long a gateway may take before the next one is tried. It doubles each time that all
   * gateways have timed out. Keep it well below the job's {@code producer_timeout}.
   */
  public ClientOptions setRequestTimeout(Duration requestTimeout) {
    if (requestTimeout.toMillis() <= 0) {
      throw new IllegalArgumentException("requestTimeout=" + requestTimeout + " is below 1 ms");
    }
    this.requestTimeout = requestTimeout;
    return this;
  }

  /**
   * Sets how long a gateway may response nothing before a request with producer headers also goes
   * to another. The client extends it to twice the mean latency.
   */
  public ClientOptions setHedgeDelay(Duration hedgeDelay) {
    if (hedgeDelay.toMillis() <= 0) {
      throw new IllegalArgumentException("hedgeDelay=" + hedgeDelay + " is below 1 ms");
    }
    this.hedgeDelay = hedgeDelay;
    return this;
  }

  /** Limits the wait that a 429 can ask for. The client's own backoff still applies. */
  public ClientOptions setMaxRetryAfter(Duration maxRetryAfter) {
    if (maxRetryAfter.isNegative()) {
      throw new IllegalArgumentException("maxRetryAfter=" + maxRetryAfter + " is negative");
    }
    this.maxRetryAfter = maxRetryAfter;
    return this;
  }

  /** Sets how long a request is retried. Gateways remember a batch's response for 10 minutes. */
  public ClientOptions setRetryTimeout(Duration retryTimeout) {
    this.retryTimeout = retryTimeout;
    return this;
  }
}
