package dev.ridethrough.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Sends requests to the current gateway, and moves to the next when it fails. Thread-safe. */
final class GatewayPool {
  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 1000;
  private static final long MAX_RETRY_AFTER_SECONDS = 60;
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  /** {@code followsUnknownAttempt} says that an earlier attempt may have taken effect. */
  record Response(int statusCode, HttpHeaders headers, String body, boolean followsUnknownAttempt) {
    /** Throws the gateway's explanation unless the status is 2xx. */
    Response requireSuccess() {
      if (statusCode / 100 != 2) {
        throw new ClientException(describeProblem(statusCode, body), statusCode, null);
      }
      return this;
    }
  }

  private final List<URI> urls;
  private final @Nullable String token;
  private final Duration requestTimeout;
  private final Duration retryTimeout;
  private final HttpClient httpClient;
  private final AtomicInteger currentIndex;

  GatewayPool(ClientOptions options) {
    urls = options.gatewayUrls;
    token = options.token;
    requestTimeout = options.requestTimeout;
    retryTimeout = options.retryTimeout;
    currentIndex = new AtomicInteger(ThreadLocalRandom.current().nextInt(urls.size()));
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (options.caFile != null) {
      builder.sslContext(createSslContext(options.caFile));
    }
    httpClient = builder.build();
  }

  /** Returns the first response that is neither 429 nor 5xx. */
  Response sendRequest(ApiRequest request) {
    Attempts attempts = new Attempts();
    boolean followsUnknownAttempt = false;
    while (true) {
      try {
        Response response = fetchResponse(attempts, request, followsUnknownAttempt);
        if (!isRetriable(response.statusCode())) {
          return response;
        }
        followsUnknownAttempt |= response.statusCode() != 429;
        attempts.recordRefusal(response);
      } catch (IOException cause) {
        followsUnknownAttempt |= !(cause instanceof ConnectException);
        attempts.recordFailure(cause);
      }
    }
  }

  private static Response fetchResponse(
      Attempts attempts, ApiRequest request, boolean followsUnknownAttempt) throws IOException {
    CompletableFuture<Response> result = new CompletableFuture<>();
    return attempts.runAttempt(
        request,
        info ->
            HttpResponse.BodySubscribers.mapping(
                HttpResponse.BodySubscribers.ofString(UTF_8),
                body ->
                    result.complete(
                        new Response(
                            info.statusCode(), info.headers(), body, followsUnknownAttempt))),
        result);
  }

  static boolean isRetriable(int statusCode) {
    return statusCode == 429 || statusCode == 408 || statusCode >= 500;
  }

  /** The attempts at one request, until it succeeds or the retry timeout has passed. */
  final class Attempts {
    private long startNanos = System.nanoTime();
    private int gatewayIndex;
    private int failureCount;
    private int timeoutCount;

    /**
     * Sends the request, and waits for {@code bodyHandler} to complete {@code result}. The future
     * of sendAsync completes on the common pool, which blocked callers of a producer may exhaust,
     * and HttpRequest's own timeout does not cover a response body.
     */
    <T, B> T runAttempt(
        ApiRequest request, HttpResponse.BodyHandler<B> bodyHandler, CompletableFuture<T> result)
        throws IOException {
      CompletableFuture<?> exchange = httpClient.sendAsync(buildRequest(request), bodyHandler);
      try {
        awaitFuture(CompletableFuture.anyOf(result, exchange));
        return result.join();
      } finally {
        if (!result.isDone()) {
          exchange.cancel(true);
        }
      }
    }

    private HttpRequest buildRequest(ApiRequest request) {
      gatewayIndex = currentIndex.get();
      String baseUrl = urls.get(gatewayIndex).toString().replaceFirst("/+$", "");
      HttpRequest.Builder builder =
          HttpRequest.newBuilder(URI.create(baseUrl + request.path()))
              .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()));
      request.headers().forEach(builder::header);
      if (token != null) {
        builder.header("Authorization", "Bearer " + token);
      }
      return builder.build();
    }

    private void awaitFuture(CompletableFuture<?> future) throws IOException {
      int doublingCount = Math.min(timeoutCount / urls.size(), MAX_TIMEOUT_DOUBLINGS);
      long timeoutMillis = requestTimeout.toMillis() << doublingCount;
      try {
        future.get(timeoutMillis, TimeUnit.MILLISECONDS);
      } catch (TimeoutException cause) {
        timeoutCount++;
        throw new HttpTimeoutException("no response within " + timeoutMillis + " ms");
      } catch (ExecutionException cause) {
        throw cause.getCause() instanceof IOException failure ? failure : new IOException(cause);
      } catch (InterruptedException cause) {
        throw ClientException.fromInterrupt(cause);
      }
    }

    /** Keeps the failure count, so that a stream that keeps ending still backs off. */
    void restartRetryTimeout() {
      startNanos = System.nanoTime();
      timeoutCount = 0;
    }

    /** Waits as long as a 429 asks. After another status the next gateway may do better at once. */
    void recordRefusal(Response response) {
      int statusCode = response.statusCode();
      String retryAfter = response.headers().firstValue("Retry-After").orElse("");
      long delaySeconds =
          statusCode == 429 && retryAfter.matches("\\d{1,9}") ? Long.parseLong(retryAfter) : 0;
      prepareRetry(
          describeProblem(statusCode, response.body()),
          Math.min(delaySeconds, MAX_RETRY_AFTER_SECONDS) * 1000,
          null);
    }

    void recordFailure(IOException failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause instanceof CertificateException) {
          throw new ClientException(
              "the certificate of %s is not trusted (%s); set the cluster's CA file"
                  .formatted(urls.get(gatewayIndex), cause.getMessage()),
              null,
              failure);
        }
      }
      String problem =
          failure instanceof ConnectException ? "cannot connect" : failure.getMessage();
      prepareRetry(String.valueOf(problem), 0, failure);
    }

    private void prepareRetry(String problem, long minDelayMillis, @Nullable Throwable cause) {
      currentIndex.compareAndSet(gatewayIndex, (gatewayIndex + 1) % urls.size());
      failureCount++;
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (failureCount >= urls.size() && elapsed.compareTo(retryTimeout) >= 0) {
        throw new ClientException(
            "no gateway completed the request in %d s; the last was %s: %s"
                .formatted(elapsed.toSeconds(), urls.get(gatewayIndex), problem),
            null,
            cause);
      }
      long backoffMillis =
          failureCount % urls.size() != 0
              ? 0
              : Math.min(MAX_BACKOFF_MILLIS, MIN_BACKOFF_MILLIS * failureCount);
      try {
        Thread.sleep(
            minDelayMillis
                + ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis + 1));
      } catch (InterruptedException interrupt) {
        throw ClientException.fromInterrupt(interrupt);
      }
    }
  }

  private static String describeProblem(int statusCode, String body) {
    String status = "HTTP " + statusCode;
    try {
      String detail = Json.MAPPER.readTree(body).path("detail").asString("");
      return detail.isEmpty() ? status : detail + " (" + status + ")";
    } catch (JacksonException cause) {
      return status;
    }
  }

  private static SSLContext createSslContext(Path caFile) {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("ca-" + store.size(), certificate);
      }
      if (store.size() == 0) {
        throw new CertificateException("the file has no certificate");
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException cause) {
      throw new IllegalArgumentException(
          "caFile=" + caFile + " is not a readable PEM certificate: " + cause, cause);
    }
  }
}
