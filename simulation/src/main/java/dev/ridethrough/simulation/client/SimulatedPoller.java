package dev.ridethrough.simulation.client;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.serving.QueryHandle;
import dev.ridethrough.core.serving.ResultPage;
import dev.ridethrough.simulation.check.QueryHistory;

/** Reads one query's results page by page, each page from a random gateway, again and again. */
record SimulatedPoller(ClientContext context, QueryHandle query, QueryHistory history) {
  private static final long MAX_INTERVAL_MILLIS = 1_500;
  private static final int MAX_PAGE_SIZE = 60;

  void schedulePoll() {
    context.scheduleWithin(MAX_INTERVAL_MILLIS, () -> readPage(0));
  }

  private void readPage(long fromMillis) {
    long requestMicros = context.scheduler.getNowMicros();
    int limit = context.scheduler.getRandom().nextInt(1, MAX_PAGE_SIZE);
    context
        .openConnection()
        .<ResultPage>sendRequest(
            (gateway, callback) ->
                gateway
                    .getResultService()
                    .listResults(query, fromMillis, Long.MAX_VALUE, limit, callback),
            Callback.of(page -> handlePage(page, fromMillis, requestMicros), _ -> schedulePoll()));
  }

  private void handlePage(ResultPage page, long fromMillis, long requestMicros) {
    long sizeMillis = query.getQuery().window().sizeMillis();
    Long nextFromMillis = page.nextFromMillis();
    long toEnd = nextFromMillis == null ? Long.MAX_VALUE : nextFromMillis + sizeMillis;
    history.addPage(page.results(), fromMillis + sizeMillis, toEnd, requestMicros);
    if (nextFromMillis == null) {
      schedulePoll();
    } else {
      readPage(nextFromMillis);
    }
  }
}
