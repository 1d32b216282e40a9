package dev.ridethrough.runtime.http.routes;

import static dev.ridethrough.runtime.http.Authentication.getPrincipal;
import static dev.ridethrough.runtime.http.routes.ResultResponses.PATH;
import static dev.ridethrough.runtime.http.routes.ResultResponses.writeText;
import static io.netty.handler.codec.http.HttpMethod.GET;

import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.runtime.api.ResultApi;
import dev.ridethrough.runtime.api.ResultRead;
import dev.ridethrough.runtime.api.RowSelection;
import dev.ridethrough.runtime.http.Handler;
import dev.ridethrough.runtime.http.LoadSheddingHandler;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.QueryParameters;
import dev.ridethrough.runtime.http.Router;
import dev.ridethrough.runtime.result.CsvWriter;
import dev.ridethrough.runtime.result.KeyFilter;
import dev.ridethrough.runtime.result.ResultStreamer;
import dev.ridethrough.runtime.result.RowLayout;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Objects;
import java.util.function.BiFunction;

/** Pages of results and the latest result, under {@code /v1/jobs}. */
public record ResultRoutes(ResultApi api, ResultStreamer streamer) {
  public void addRoutes(Router router) {
    router
        .addRoute(GET, PATH, createHandler(this::readPage, false))
        .addRoute(GET, PATH + "/latest", createHandler(this::readLatest, true));
  }

  private Handler createHandler(
      BiFunction<ResultRead, QueryParameters, ResultResponses.BodyWriter> reader,
      boolean isLatestOnly) {
    return new LoadSheddingHandler(
        (request, response) -> {
          api.runRead(
              getPrincipal(request),
              request.getPathParameter("job"),
              request.getPathParameter("query"),
              read -> {
                ResultResponses.setQueryId(response, read.getQuery());
                QueryParameters parameters = request.parseParameters();
                response.setHeader("Vary", "Accept");
                String acceptedTypes = Objects.requireNonNullElse(request.findHeader("Accept"), "");
                if (CsvRequest.isRequested(parameters, acceptedTypes)) {
                  QueryHandle query = read.getQuery();
                  RowSelection selection =
                      CsvRequest.parseSelection(query, parameters, isLatestOnly);
                  api.runScan(
                      getPrincipal(request),
                      query,
                      selection,
                      rows ->
                          ResultResponses.sendBody(
                              response,
                              read::isNearMemoryLimit,
                              CsvRequest.CONTENT_TYPE,
                              output ->
                                  CsvWriter.writeRows(output, RowLayout.fromQuery(query), rows)));
                  return;
                }
                var writer = reader.apply(read, parameters);
                ResultResponses.sendBody(
                    response, read::isNearMemoryLimit, "application/json", writer);
              });
        });
  }

  private ResultResponses.BodyWriter readPage(ResultRead read, QueryParameters requestParameters) {
    QueryHandle query = read.getQuery();
    QueryParameters parameters = PageCursor.applyCursor(query, requestParameters);
    KeyFilter filter = KeyParameters.parseFilter(query.getQuery(), parameters);
    ResultPage page = read.readPage(parameters.parseWindowSelection());
    Long nextEndMillis = page.nextEndMillis();
    String next =
        nextEndMillis == null
            ? "null"
            : '"' + PageCursor.encodeCursor(query, parameters, nextEndMillis) + '"';
    return output -> {
      writeText(output, "{\"results\":[");
      streamer.writeResults(output, page.results(), filter);
      writeText(output, "],\"next\":" + next + "}");
    };
  }

  private ResultResponses.BodyWriter readLatest(ResultRead read, QueryParameters parameters) {
    QueryPlan query = read.getQuery().getQuery();
    KeyFilter filter = KeyParameters.parseFilter(query, parameters);
    ServedResult latest =
        read.readLatest()
            .orElseThrow(
                () ->
                    new ProblemException(
                        HttpResponseStatus.NOT_FOUND,
                        "query=%s has no result yet".formatted(query.name())));
    return output -> streamer.writeResult(output, latest, filter);
  }
}
