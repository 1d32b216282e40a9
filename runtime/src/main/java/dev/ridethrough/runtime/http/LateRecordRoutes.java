package dev.ridethrough.runtime.http;

import static java.util.Objects.requireNonNullElse;

import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.LatePanes;
import dev.ridethrough.gateway.ledger.RejectionTable;
import dev.ridethrough.gateway.serving.QueryHandle;
import io.helidon.http.Status;
import io.helidon.webserver.http.HttpRules;
import io.helidon.webserver.http.HttpService;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists the number of late records in each window, under {@code /v1/jobs}. The count is no field of
 * a result, because it grows after the result's last version.
 */
final class LateRecordRoutes implements HttpService {
  private static final int MAX_PAGE_WINDOW_COUNT = 1_000;

  private record Page(
      List<LatePanes.Window> windows, @Nullable Instant nextFrom, @Nullable Instant retainedFrom) {}

  private record Selection(WindowSpec window, long fromMillis, long toMillis, int limit) {
    Page readPage(LatePanes panes) {
      List<LatePanes.Window> windows = panes.listWindows(window, fromMillis, toMillis, limit + 1);
      return new Page(
          windows.stream().limit(limit).toList(),
          windows.size() > limit ? windows.getLast().windowStart() : null,
          panes.findRetentionStart());
    }
  }

  private final AgentCaller caller;
  private final GatewayNode gateway;

  LateRecordRoutes(AgentCaller caller, GatewayNode gateway) {
    this.caller = caller;
    this.gateway = gateway;
  }

  @Override
  public void routing(HttpRules rules) {
    rules.get("/{job}/queries/{query}/late-records", this::sendPage);
  }

  private void sendPage(ServerRequest request, ServerResponse response) {
    String jobName = request.path().pathParameters().get("job");
    String queryName = request.path().pathParameters().get("query");
    QueryHandle query =
        caller.callAgent(callback -> gateway.findQuery(jobName, queryName, callback));
    QueryParameters parameters = QueryParameters.fromQuery(request.query());
    Selection selection =
        new Selection(
            query.getQuery().window(),
            requireNonNullElse(parameters.findTimeMillis("from"), Long.MIN_VALUE),
            requireNonNullElse(parameters.findTimeMillis("to"), Long.MAX_VALUE),
            requireNonNullElse(
                parameters.findCount("limit", MAX_PAGE_WINDOW_COUNT), MAX_PAGE_WINDOW_COUNT));
    Page page =
        caller.<RejectionTable, Page>callAndRead(
            callback -> gateway.getIngestService().readRejections(query.jobId(), callback),
            rejections -> selection.readPage(rejections.getLatePanes()));
    JsonResponses.sendJson(response, Status.OK_200, page);
  }
}
