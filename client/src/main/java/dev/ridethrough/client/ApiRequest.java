package dev.ridethrough.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request that may be sent to any gateway.
 *
 * @param headers is called for each attempt
 * @param hedged whether two attempts may be open at once
 */
record ApiRequest(
    String method,
    String path,
    Supplier<Map<String, String>> headers,
    byte[] body,
    boolean hedged) {
  static final String PRODUCER_INSTANCE = "Producer-Instance";
  static final String REJECTION_RANGES = "rejection-ranges";

  ApiRequest(String method, String path, Map<String, String> headers, byte[] body) {
    this(method, path, () -> headers, body, false);
  }

  static ApiRequest withoutBody(String method, String path) {
    return new ApiRequest(method, path, Map.of(), new byte[0]);
  }

  static ApiRequest createPost(String path, String contentType, String body) {
    return new ApiRequest("POST", path, Map.of("Content-Type", contentType), body.getBytes(UTF_8));
  }

  static ApiRequest createProducerRequest(
      String job, Supplier<Map<String, String>> headers, byte[] body, @Nullable String instance) {
    return new ApiRequest("POST", formatRecordsPath(job), headers, body, true)
        .withHeader(PRODUCER_INSTANCE, instance);
  }

  /** Returns a request that no later job of the same name accepts. */
  ApiRequest withJobId(UUID jobId) {
    return withHeader("Job-Id", jobId.toString());
  }

  /** Adds nothing if {@code value} is null. */
  ApiRequest withHeader(String name, @Nullable String value) {
    if (value == null) {
      return this;
    }
    Supplier<Map<String, String>> allHeaders =
        () -> {
          Map<String, String> values = new HashMap<>(headers.get());
          values.put(name, value);
          return values;
        };
    return new ApiRequest(method, path, allHeaders, body, hedged);
  }

  static String formatJobPath(String job) {
    return "/v1/jobs/" + encodeComponent(job);
  }

  static String formatBrokerPath(String brokerId) {
    return "/v1/brokers/" + encodeComponent(brokerId);
  }

  static String formatRecordsPath(String job) {
    return formatJobPath(job) + "/records";
  }

  static Map<String, String> createProducerHeaders(String producerId, @Nullable Instant watermark) {
    // The HTTP client would send any other character as a question mark.
    if (!US_ASCII.newEncoder().canEncode(producerId)) {
      throw new IllegalArgumentException("producerId=" + producerId + " is not ASCII");
    }
    Map<String, String> headers =
        new HashMap<>(Map.of("Producer-Id", producerId, "Prefer", REJECTION_RANGES));
    if (watermark != null) {
      headers.put("Producer-Watermark", watermark.toString());
    }
    return headers;
  }

  static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  static String formatTablePath(String job, String table) {
    return formatJobPath(job) + "/tables/" + encodeComponent(table) + "/rows";
  }
}
