package dev.ridethrough.verification.run;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.history.Promise;
import dev.ridethrough.verification.history.RequestHistory;
import dev.ridethrough.verification.history.ResultHistory;
import dev.ridethrough.verification.history.ResultVersion;
import dev.ridethrough.verification.history.Violations;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import dev.ridethrough.verification.job.Query;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Reads results from one gateway by GET. */
record Poller(
    ApiClient gateway,
    String job,
    ResultHistory history,
    RequestHistory requests,
    Violations violations) {
  /** Reads random queries until the thread is interrupted. */
  void pollResults(List<Query> queries, Duration interval, RandomGenerator random) {
    while (true) {
      Waits.sleepFor(interval);
      Query query = queries.get(random.nextInt(queries.size()));
      long sentAtMillis = System.currentTimeMillis();
      String failure = null;
      try {
        // A range selects by the start, and so would return the whole period of a running total.
        if (random.nextBoolean() || query.period() != null) {
          readLatest(query);
        } else {
          List<ResultVersion> seen = history.listCurrentVersions(query);
          readRange(query, seen.size() < 3 ? 0 : seen.get(seen.size() - 3).endMillis());
        }
      } catch (UncheckedIOException exception) {
        failure = exception.toString();
      }
      requests.recordRead(
          gateway.getBaseUrl().toString(), sentAtMillis, System.currentTimeMillis(), failure);
    }
  }

  /** Reads all windows that start at or after {@code fromMillis}. */
  void readRange(Query query, long fromMillis) {
    ResultHistory.Read read = history.beginRead("GET results from " + gateway.getBaseUrl(), query);
    List<JsonNode> results;
    try {
      results = gateway.listResults(job, query.getName(), fromMillis);
    } catch (AssertionError error) {
      violations.addViolation(
          Promise.RESULT_IS_WELL_FORMED, read.description() + ": " + error.getMessage());
      return;
    }
    long receivedAtMillis = System.currentTimeMillis();
    List<Long> endsMillis = new ArrayList<>();
    for (JsonNode json : results) {
      history
          .recordResult(read, json, receivedAtMillis)
          .ifPresent(result -> endsMillis.add(result.endMillis()));
    }
    history.checkCoverage(read, fromMillis + query.windowMillis(), endsMillis);
  }

  private void readLatest(Query query) {
    ResultHistory.Read read = history.beginRead("GET latest from " + gateway.getBaseUrl(), query);
    ApiResponse response =
        gateway.sendGet(ApiClient.getResultsPath(job, query.getName()) + "/latest");
    if (response.status() == 404) {
      history.checkCoverage(read, 0, List.of());
    } else if (response.status() == 200) {
      long receivedAtMillis = System.currentTimeMillis();
      history
          .recordResult(read, response.parseJson(), receivedAtMillis)
          .ifPresent(result -> history.checkCoverage(read, result.endMillis() + 1, List.of()));
    } else if (response.status() == 503) {
      throw new UncheckedIOException(new IOException(read.description() + " answered " + response));
    } else {
      violations.addViolation(
          Promise.RESULT_IS_WELL_FORMED, read.description() + " answered " + response);
    }
  }
}
