package dev.ridethrough.benchmarks.support;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.history.ResultHistory;
import dev.ridethrough.verification.history.ResultVersion;
import dev.ridethrough.verification.history.Violations;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.EventStream;
import dev.ridethrough.verification.job.ErrorBudget;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Follows every query of a job, and compares each version with the expected result. */
public final class ResultRecorder implements AutoCloseable {
  private final Violations violations = new Violations(Progress::printLine);
  private final ResultHistory history;
  private final List<Query> queries;
  private final List<EventStream> streams = new CopyOnWriteArrayList<>();
  private final List<CompletableFuture<Void>> readers = new ArrayList<>();

  public ResultRecorder(ApiClient gateway, String jobName, List<Query> queries) {
    history = new ResultHistory(ErrorBudget.DEFAULT, violations, _ -> {});
    this.queries = queries;
    for (Query query : queries) {
      String path = ApiClient.getResultsPath(jobName, query.getName()) + "/stream?from=0";
      ResultHistory.Read read = history.beginRead(path, query);
      EventStream stream = gateway.openEventStream(path);
      streams.add(stream);
      readers.add(Tasks.startTask(() -> recordEvents(read, stream)));
    }
  }

  public ResultHistory getHistory() {
    return history;
  }

  /** Waits for the exact result of every window with an end in (startMillis, endMillis]. */
  public void waitForExactResults(long startMillis, long endMillis) {
    for (Query query : queries) {
      long windowCount = endMillis / query.windowMillis() - startMillis / query.windowMillis();
      Waits.waitUntil(
          "%d exact results of query=%s".formatted(windowCount, query.getName()),
          Testbed.RECOVERY_TIMEOUT,
          () -> {
            // Throws if a stream has ended, as it does when the gateway loses the log for seconds.
            readers.forEach(reader -> reader.getNow(null));
            return history.listCurrentVersions(query).stream()
                    .filter(
                        result ->
                            result.endMillis() > startMillis && result.endMillis() <= endMillis)
                    .filter(result -> result.status() == ResultVersion.Status.EXACT)
                    .count()
                == windowCount;
          });
    }
  }

  /** Call this once the history has the expected results up to {@code endMillis}. */
  public long countViolations(long endMillis) {
    history.checkWindowsWithoutInput(endMillis);
    return violations.countViolations();
  }

  @Override
  public void close() {
    streams.forEach(EventStream::close);
    streams.clear();
  }

  private void recordEvents(ResultHistory.Read read, EventStream stream) {
    while (!streams.isEmpty()) {
      stream
          .pollEvent(Duration.ofSeconds(1))
          .ifPresent(
              event -> history.recordResult(read, event.parseJson(), event.receivedAtMillis()));
    }
  }
}
