package dev.ridethrough.runtime.api;

import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.runtime.result.RecordLoader;
import java.util.List;
import java.util.Optional;

/** Reads the current versions of one query. Each call passes a read barrier. Not thread-safe. */
public final class ResultRead {
  /** One chunk of the response, the server's copy, a page's versions, and the connection. */
  static final RequestMemory MEMORY = new RequestMemory("result reads", 0.25, 160 << 10);

  private final QueryContext context;
  private long barrierTimeoutMillis;

  ResultRead(QueryContext context) {
    this.context = context;
    this.barrierTimeoutMillis = context.barrierTimeoutMillis();
  }

  public QueryHandle getQuery() {
    return context.query();
  }

  /** A page of large versions has fewer than the selection's limit. */
  public ResultPage readPage(WindowSelection selection) {

    return readPageByEnd(
        selection.findFromEnd(getQuery()), selection.findToEnd(getQuery()), selection.limit());
  }

  ResultPage readPageByEnd(long fromEndMillis, long toEndMillis, int limit) {
    long timeoutMillis = takeBarrierTimeoutMillis();
    ResultPage page =
        context
            .caller()
            .callAgent(
                RecordLoader.READ_TIMEOUT,
                callback ->
                    context
                        .results()
                        .listResultsByEnd(
                            getQuery(),
                            fromEndMillis,
                            toEndMillis,
                            limit,
                            timeoutMillis,
                            callback));
    return new ResultPage(ServedResult.dropRecords(page.results()), page.nextEndMillis());
  }

  /** Returns the version of the newest window, unless the query has no result. */
  public Optional<ServedResult> readLatest() {
    long timeoutMillis = takeBarrierTimeoutMillis();
    List<ServedResult> latest =
        context
            .caller()
            .callAgent(
                RecordLoader.READ_TIMEOUT,
                callback ->
                    context.results().listLatestResults(getQuery(), 1, timeoutMillis, callback));
    return ServedResult.dropRecords(latest).stream().findFirst();
  }

  /** Returns whether the adapter should disconnect a client that does not read. */
  public boolean isNearMemoryLimit() {
    return MEMORY.isNearLimit(context.pool());
  }

  private long takeBarrierTimeoutMillis() {
    long timeoutMillis = barrierTimeoutMillis;
    barrierTimeoutMillis = ResultService.BARRIER_TIMEOUT_MILLIS;
    return timeoutMillis;
  }
}
