package dev.ridethrough.verification.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.generator.Credentials;
import dev.ridethrough.verification.Waits;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * A thread-safe HTTP client for one node. It never retries, and throws {@link UncheckedIOException}
 * when no reply arrives. {@code headers} arguments alternate names and values.
 */
public final class ApiClient {
  private final URI baseUrl;
  private final Credentials credentials;
  private final HttpClient httpClient;
  private final Duration timeout;

  public ApiClient(URI baseUrl) {
    this(baseUrl, Credentials.NONE);
  }

  public ApiClient(URI baseUrl, Credentials credentials) {
    this(baseUrl, credentials, credentials.createHttpClient(), Duration.ofSeconds(60));
  }

  private ApiClient(URI baseUrl, Credentials credentials, HttpClient httpClient, Duration timeout) {
    this.baseUrl = baseUrl;
    this.credentials = credentials;
    this.httpClient = httpClient;
    this.timeout = timeout;
  }

  public ApiClient withTimeout(Duration newTimeout) {
    return new ApiClient(baseUrl, credentials, httpClient, newTimeout);
  }

  public URI getBaseUrl() {
    return baseUrl;
  }

  public ApiResponse sendGet(String path, String... headers) {
    return sendRequest("GET", path, new byte[0], headers);
  }

  public ApiResponse sendDelete(String path, String... headers) {
    return sendRequest("DELETE", path, new byte[0], headers);
  }

  public ApiResponse sendPost(String path, String contentType, String body, String... headers) {
    return sendPost(path, contentType, body.getBytes(UTF_8), headers);
  }

  public ApiResponse sendPost(String path, String contentType, byte[] body, String... headers) {
    return readText(createRequest("POST", path, body, headers).header("Content-Type", contentType));
  }

  public ApiResponse sendRequest(String method, String path, byte[] body, String... headers) {
    return readText(createRequest(method, path, body, headers));
  }

  public ApiResponse submitJob(String yaml) {
    return sendPost("/v1/jobs", "application/yaml", yaml);
  }

  /** {@code parameters} is empty, or starts with a question mark. */
  public ApiResponse updateJob(String job, String parameters, String yaml) {
    return sendRequest(
        "PUT",
        "/v1/jobs/" + job + parameters,
        yaml.getBytes(UTF_8),
        "Content-Type",
        "application/yaml");
  }

  public ApiResponse deleteJob(String job) {
    return sendDelete("/v1/jobs/" + job);
  }

  public JsonNode getJobStatus(String job) {
    return sendGet("/v1/jobs/" + job).requireStatus(200).parseJson();
  }

  public ApiResponse postRecords(String job, String contentType, String body, String... headers) {
    return sendPost("/v1/jobs/" + job + "/records", contentType, body, headers);
  }

  /** Closes the windows that end by {@code timestampMillis}. */
  public ApiResponse postWatermark(String job, long timestampMillis) {
    return sendPost(
        "/v1/jobs/" + job + "/watermark",
        "application/json",
        "{\"timestamp\": \"" + Instant.ofEpochMilli(timestampMillis) + "\"}");
  }

  /** Returns the current version of every window, from all pages. */
  public List<JsonNode> listResults(String job, String query) {
    return listResults(job, query, 0);
  }

  /** Returns the current version of every window that starts at or after {@code fromMillis}. */
  public List<JsonNode> listResults(String job, String query, long fromMillis) {
    List<JsonNode> results = new ArrayList<>();
    String range = "?from=" + fromMillis;
    String parameters = range;
    while (true) {
      ApiResponse response = sendGet(getResultsPath(job, query) + parameters);
      if (response.status() == 503) {
        throw new UncheckedIOException(new IOException("status=503, body=" + response.body()));
      }
      JsonNode page = response.requireStatus(200).parseJson();
      page.path("results").forEach(results::add);
      if (!page.hasNonNull("next")) {
        return results;
      }
      parameters = range + "&cursor=" + URLEncoder.encode(page.get("next").asString(), UTF_8);
    }
  }

  /** Waits up to the client's timeout for the exact result of one window. */
  public JsonNode waitForExactResult(String job, String query, long windowStartMillis) {
    Instant start = Instant.ofEpochMilli(windowStartMillis);
    return Waits.waitForValue(
        "exact result of job=%s query=%s window_start=%s".formatted(job, query, start),
        timeout,
        () -> findExactResult(listResults(job, query), start));
  }

  /** Opens a Server-Sent Events stream; the timeout covers the response headers only. */
  public EventStream openEventStream(String path, String... headers) {
    HttpRequest.Builder request =
        createRequest("GET", path, new byte[0], headers).header("Accept", "text/event-stream");
    HttpResponse<InputStream> response = exchangeRequest(request, BodyHandlers.ofInputStream());
    EventStream stream = new EventStream(response.body());
    if (response.statusCode() != 200) {
      stream.close();
      throw new UncheckedIOException(new RefusedStreamException(path, response.statusCode()));
    }
    return stream;
  }

  /** Returns the sum of all samples of a Prometheus metric, or 0 if it has none. */
  public double sumMetric(String name) {
    return fetchMetrics().getOrDefault(name, 0.0);
  }

  /** Returns each Prometheus metric's sum over its labels. */
  public Map<String, Double> fetchMetrics() {
    return fetchSamples().entrySet().stream()
        .collect(
            Collectors.toMap(
                sample -> sample.getKey().split("\\{", 2)[0], Map.Entry::getValue, Double::sum));
  }

  /** Returns the Prometheus samples by name and labels, such as {@code name{label="value"}}. */
  public Map<String, Double> fetchSamples() {
    return sendGet("/metrics")
        .requireStatus(200)
        .body()
        .lines()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .collect(
            Collectors.toMap(
                line -> line.substring(0, line.lastIndexOf(' ')),
                line ->
                    Double.valueOf(
                        line.substring(line.lastIndexOf(' ') + 1).replace("Inf", "Infinity")),
                Double::sum));
  }

  public static String getResultsPath(String job, String query) {
    return "/v1/jobs/" + job + "/queries/" + query + "/results";
  }

  private static Optional<JsonNode> findExactResult(List<JsonNode> results, Instant start) {
    return results.stream()
        .filter(result -> Instant.parse(result.get("window_start").asString()).equals(start))
        .filter(result -> result.get("status").asString().equals("exact"))
        .findFirst();
  }

  private HttpRequest.Builder createRequest(
      String method, String path, byte[] body, String... headers) {
    HttpRequest.Builder request =
        credentials
            .createRequest(baseUrl.resolve(path))
            .method(method, BodyPublishers.ofByteArray(body));
    return headers.length == 0 ? request : request.headers(headers);
  }

  private ApiResponse readText(HttpRequest.Builder request) {
    HttpResponse<String> response = exchangeRequest(request, BodyHandlers.ofString(UTF_8));
    return new ApiResponse(response.statusCode(), response.headers(), response.body());
  }

  private <T> HttpResponse<T> exchangeRequest(
      HttpRequest.Builder builder, HttpResponse.BodyHandler<T> handler) {
    HttpRequest request = builder.build();
    CompletableFuture<HttpResponse<T>> response = httpClient.sendAsync(request, handler);
    try {
      return response.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException exception) {
      throw new UncheckedIOException(new IOException(request + ": " + exception, exception));
    } catch (InterruptedException exception) {
      throw Waits.convertInterruption(exception);
    } finally {
      response.cancel(true);
    }
  }
}
