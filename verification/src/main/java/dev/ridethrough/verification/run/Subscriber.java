package dev.ridethrough.verification.run;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.history.Promise;
import dev.ridethrough.verification.history.RequestHistory;
import dev.ridethrough.verification.history.ResultHistory;
import dev.ridethrough.verification.history.ResultVersion;
import dev.ridethrough.verification.history.Violations;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.EventStream;
import dev.ridethrough.verification.http.RefusedStreamException;
import dev.ridethrough.verification.job.Query;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Follows one query's event stream and resumes it with Last-Event-ID. Given several gateways, it
 * moves to the next one every few seconds.
 */
final class Subscriber {
  private static final long SWITCH_INTERVAL_MILLIS = 3_700;

  /** A gateway that loses power closes no connection. A live one writes a line every 2 s. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  private final List<ApiClient> gateways;
  private final String path;
  private final Query query;
  private final ResultHistory history;
  private final RequestHistory requests;
  private final Violations violations;
  private final Map<Long, Long> versionsByEnd = new ConcurrentHashMap<>();
  private String lastEventId = "";

  Subscriber(
      List<ApiClient> gateways,
      String job,
      Query query,
      ResultHistory history,
      RequestHistory requests,
      Violations violations) {
    this.gateways = gateways;
    this.path = ApiClient.getResultsPath(job, query.getName()) + "/stream?from=0";
    this.query = query;
    this.history = history;
    this.requests = requests;
    this.violations = violations;
  }

  /** Runs until the thread is interrupted. */
  void followResults() {
    for (int turn = 0; ; turn++) {
      try {
        readStream(gateways.get(turn % gateways.size()));
      } catch (UncheckedIOException _) {
        Waits.sleepFor(Duration.ofMillis(100));
      }
    }
  }

  /** Returns the current versions up to {@code lastEndMillis} that this subscriber still lacks. */
  List<ResultVersion> listMissingVersions(long lastEndMillis) {
    return history.listCurrentVersions(query).stream()
        .filter(result -> result.endMillis() <= lastEndMillis)
        .filter(
            result ->
                versionsByEnd.getOrDefault(result.endMillis(), Long.MIN_VALUE) < result.version())
        .toList();
  }

  @Override
  public String toString() {
    return "subscriber of " + gateways.stream().map(ApiClient::getBaseUrl).toList();
  }

  private void readStream(ApiClient gateway) {
    ResultHistory.Read read =
        history.beginRead(
            "stream " + gateway.getBaseUrl() + " Last-Event-ID=" + lastEventId, query);
    String[] headers =
        lastEventId.isEmpty() ? new String[0] : new String[] {"Last-Event-ID", lastEventId};
    try (EventStream stream = openStream(gateway, headers)) {
      long switchAtMillis = System.currentTimeMillis() + SWITCH_INTERVAL_MILLIS;
      while (gateways.size() == 1
          ? stream.getIdleTime().compareTo(IDLE_TIMEOUT) < 0
          : System.currentTimeMillis() < switchAtMillis) {
        stream.pollEvent(Duration.ofMillis(200)).ifPresent(event -> recordEvent(read, event));
      }
    }
  }

  private EventStream openStream(ApiClient gateway, String[] headers) {
    String url = gateway.getBaseUrl().toString();
    long sentAtMillis = System.currentTimeMillis();
    try {
      EventStream stream = gateway.openEventStream(path, headers);
      requests.recordRead(url, sentAtMillis, System.currentTimeMillis(), null);
      return stream;
    } catch (UncheckedIOException exception) {
      requests.recordRead(url, sentAtMillis, System.currentTimeMillis(), exception.toString());
      if (exception.getCause() instanceof RefusedStreamException refusal
          && refusal.getStatus() != 503
          && refusal.getStatus() != 429) {
        violations.addViolation(Promise.RESULT_IS_WELL_FORMED, url + ": " + refusal.getMessage());
      }
      throw exception;
    }
  }

  private void recordEvent(ResultHistory.Read read, EventStream.Event event) {
    lastEventId = event.id();
    history
        .recordResult(read, event.parseJson(), event.receivedAtMillis())
        .ifPresent(this::advanceVersion);
  }

  private void advanceVersion(ResultVersion result) {
    long newestVersion = versionsByEnd.merge(result.endMillis(), result.version(), Math::max);
    if (newestVersion > result.version()) {
      violations.addViolation(
          Promise.READS_ARE_MONOTONIC,
          this + " received " + result + " after version=" + newestVersion);
    }
  }
}
