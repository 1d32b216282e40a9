package dev.ridethrough.simulation.client;

import static dev.ridethrough.simulation.check.ViolationException.checkPromise;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.simulation.check.QueryHistory;
import java.util.List;
import java.util.function.Consumer;

/** Reads one query's results page by page, each page from a random gateway, again and again. */
record SimulatedPoller(ClientContext context, QueryHandle query, QueryHistory history) {
  private static final long MAX_INTERVAL_MILLIS = 1_500;
  private static final int MAX_PAGE_SIZE = 60;

  void schedulePoll() {
    boolean readsLatest = context.scheduler.drawBoolean(0.2);
    context.scheduleWithin(MAX_INTERVAL_MILLIS, readsLatest ? this::readLatest : () -> readPage(0));
  }

  private void readLatest() {
    long requestMicros = context.scheduler.getNowMicros();
    context
        .openConnection()
        .<List<ServedResult>>sendRequest(
            (gateway, callback) -> gateway.getResultService().listLatestResults(query, 1, callback),
            Callback.of(
                results -> {
                  long fromEnd =
                      results.isEmpty() ? 0 : results.getFirst().version().windowEndMillis();
                  history.addPage(results, fromEnd, Long.MAX_VALUE, requestMicros);
                  schedulePoll();
                },
                _ -> schedulePoll()));
  }

  private void readPage(long fromEnd) {
    long requestMicros = context.scheduler.getNowMicros();
    int limit = context.scheduler.getRandom().nextInt(1, MAX_PAGE_SIZE);
    // The HTTP server always resolves the name, but its control barrier wakes every node.
    boolean resolvesName = context.scheduler.drawBoolean(0.3);
    boolean mustExist = resolvesName && context.isPlanCommitted(query);
    context
        .openConnection()
        .<ResultPage>sendRequest(
            (gateway, callback) -> {
              Consumer<QueryHandle> reader =
                  _ ->
                      gateway
                          .getResultService()
                          .listResultsByEnd(
                              query,
                              fromEnd,
                              Long.MAX_VALUE,
                              limit,
                              ResultService.BARRIER_TIMEOUT_MILLIS,
                              callback);
              if (resolvesName) {
                gateway.findQuery(
                    query.plan().name(),
                    query.getQuery().name(),
                    Callback.of(reader, callback::handleFailure));
              } else {
                reader.accept(query);
              }
            },
            Callback.of(
                page -> handlePage(page, fromEnd, requestMicros),
                cause -> {
                  checkPromise(
                      !mustExist
                          || context.isCancelled()
                          || history.getScope().isDiscarded()
                          || !isNotFound(cause),
                      "P3: an existing job is reported as missing: %s",
                      cause);
                  schedulePoll();
                }));
  }

  private static boolean isNotFound(Exception cause) {
    return cause instanceof ServingException refusal
        && (refusal.getCode() == ErrorCode.JOB_NOT_FOUND
            || refusal.getCode() == ErrorCode.QUERY_NOT_FOUND);
  }

  private void handlePage(ResultPage page, long fromEnd, long requestMicros) {
    Long nextEndMillis = page.nextEndMillis();
    long toEnd = nextEndMillis == null ? Long.MAX_VALUE : nextEndMillis;
    history.addPage(page.results(), fromEnd, toEnd, requestMicros);
    if (nextEndMillis == null) {
      schedulePoll();
    } else {
      readPage(nextEndMillis);
    }
  }
}
