package dev.ridethrough.runtime.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The credentials and the HTTP client for a schema registry. Thread-safe. */
public final class RegistryConnection {
  /** The properties have the names that Confluent's clients use. */
  private static final String PREFIX = "schema.registry.";

  private static final String URL_KEY = PREFIX + "url";
  private static final String BASIC_KEY = "basic.auth.user.info";
  private static final String BEARER_KEY = "bearer.auth.token";
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RATE_LIMIT_DELAY = Duration.ofMillis(400);
  private static final Duration MAX_RETRY_AFTER = Duration.ofMinutes(5);
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final int MAX_RESPONSE_BYTES = 4 << 20;

  private final List<String> urls;
  private final Supplier<Map<String, Object>> propertiesReader;

  /** Until when each server has asked, by Retry-After, for no further request. */
  private final Map<String, Instant> retryTimesByAuthority = new ConcurrentHashMap<>();

  private volatile @Nullable String authorization;
  private final @Nullable SSLContext sslContext;
  private @Nullable HttpClient client;

  /**
   * Takes the registry's settings, if any, from the properties of a Kafka client. It reads the
   * credentials again after status 401, so an expired token can be replaced without a restart.
   */
  public RegistryConnection(Supplier<Map<String, Object>> propertiesReader) {
    this.propertiesReader = propertiesReader;
    Map<String, Object> properties = propertiesReader.get();
    urls = properties.get(URL_KEY) instanceof String text ? parseUrls(text) : List.of();
    authorization = readAuthorization(properties);
    sslContext = createSslContext(Utils.entriesWithPrefix(properties, PREFIX));
    if (urls.isEmpty() && (authorization != null || sslContext != null)) {
      throw new ConfigException(
          "it has no %s; list the registries that may receive its credentials".formatted(URL_KEY));
    }
  }

  private static @Nullable String readAuthorization(Map<String, Object> properties) {
    String authorization;
    if (properties.getOrDefault(PREFIX + BASIC_KEY, properties.get(BASIC_KEY))
        instanceof String userInfo) {
      authorization = "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8));
    } else {
      authorization =
          properties.get(BEARER_KEY) instanceof String token ? "Bearer " + token.strip() : null;
    }
    // The HTTP client would quote an invalid header in its exception.
    if (authorization != null && !authorization.matches("[ -~]*")) {
      throw new ConfigException(BEARER_KEY + " has a character that is not printable ASCII");
    }
    return authorization;
  }

  public static List<String> parseUrls(String text) {
    return Arrays.stream(text.split(",")).map(url -> url.strip().replaceAll("/+$", "")).toList();
  }

  public boolean appliesTo(List<String> jobUrls) {
    return urls.containsAll(jobUrls);
  }

  /**
   * Repeats a request that has status 429 or 5xx, or a broken connection, so that an isolated
   * failure is not taken for an outage. A timeout is not repeated. Until a Retry-After has elapsed,
   * it fails without a request.
   */
  HttpResponse<byte[]> sendRequest(URI uri) throws IOException {
    for (int attemptCount = 1; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      try {
        HttpResponse<byte[]> response = sendAttempt(uri);
        if (response.statusCode() == 429) {
          Utils.sleep(RATE_LIMIT_DELAY.toMillis());
        } else if (response.statusCode() < 500
            && !(response.statusCode() == 401 && reloadAuthorization())) {
          return response;
        }
      } catch (IOException e) {
        if (!isBrokenConnection(e)) {
          throw e;
        }
      }
    }
    return sendAttempt(uri);
  }

  static boolean isBrokenConnection(IOException error) {
    return error.getCause() instanceof ExecutionException failure
        && !(failure.getCause() instanceof HttpTimeoutException);
  }

  /** Returns whether the credentials have changed. */
  private boolean reloadAuthorization() throws IOException {
    String previous = authorization;
    try {
      Map<String, Object> properties = propertiesReader.get();
      if (properties.get(URL_KEY) instanceof String text && parseUrls(text).containsAll(urls)) {
        authorization = readAuthorization(properties);
      }
    } catch (ConfigurationException | ConfigException e) {
      throw new IOException("status=401, and --external-kafka-config is no longer valid", e);
    }
    return !Objects.equals(previous, authorization);
  }

  private void recordRetryAfter(URI uri, HttpResponse<?> response) {
    response
        .headers()
        .firstValue("Retry-After")
        .filter(seconds -> response.statusCode() >= 429 && seconds.matches("\\d{1,9}"))
        .map(seconds -> Math.min(Long.parseLong(seconds), MAX_RETRY_AFTER.toSeconds()))
        .ifPresent(
            seconds ->
                retryTimesByAuthority.put(uri.getAuthority(), Instant.now().plusSeconds(seconds)));
  }

  /** Follows no redirect, so the credentials go to {@code uri} alone. */
  private HttpResponse<byte[]> sendAttempt(URI uri) throws IOException {
    Instant retryTime = retryTimesByAuthority.getOrDefault(uri.getAuthority(), Instant.MIN);
    if (Instant.now().isBefore(retryTime)) {
      throw new IOException("its Retry-After allows no request until " + retryTime);
    }
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri)
            .header("Accept", "application/vnd.schemaregistry.v1+json, application/json");
    Optional.ofNullable(authorization).ifPresent(value -> request.header("Authorization", value));
    // The timeout of a request would not cover its body.
    CompletableFuture<HttpResponse<byte[]>> response =
        getClient()
            .sendAsync(
                request.build(),
                HttpResponse.BodyHandlers.limiting(
                    HttpResponse.BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES));
    try {
      HttpResponse<byte[]> completed = response.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      recordRetryAfter(uri, completed);
      return completed;
    } catch (ExecutionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    } catch (java.util.concurrent.TimeoutException e) {
      response.cancel(true);
      throw new IOException("no response in %d s".formatted(TIMEOUT.toSeconds()), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private synchronized HttpClient getClient() {
    if (client == null) {
      HttpClient.Builder builder =
          HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT);
      client = (sslContext == null ? builder : builder.sslContext(sslContext)).build();
    }
    return client;
  }

  private static @Nullable SSLContext createSslContext(Map<String, Object> properties) {
    if (properties.keySet().stream().noneMatch(key -> key.startsWith("ssl."))) {
      return null;
    }
    DefaultSslEngineFactory factory = new DefaultSslEngineFactory();
    factory.configure(
        new AbstractConfig(new ConfigDef().withClientSslSupport(), properties, false).values());
    return factory.sslContext();
  }
}
