package dev.ridethrough.runtime.http.routes;

import static dev.ridethrough.runtime.http.Authentication.getPrincipal;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.runtime.api.ClusterApi;
import dev.ridethrough.runtime.http.JsonResponses;
import io.helidon.http.Status;
import io.helidon.webserver.http.Handler;
import io.helidon.webserver.http.HttpRules;
import io.helidon.webserver.http.HttpService;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.util.Map;

/** The nodes and brokers, under {@code /v1}. */
public record ClusterRoutes(ClusterApi api) implements HttpService {
  @Override
  public void routing(HttpRules rules) {
    rules
        .get("/cluster", this::sendCluster)
        .get("/brokers[/]", this::sendBrokers)
        .post("/brokers/{broker}/drain", createStateHandler(BrokerState.DRAINING))
        .delete("/brokers/{broker}/drain", createStateHandler(BrokerState.ACTIVE))
        .delete("/brokers/{broker}", createStateHandler(BrokerState.REMOVED));
  }

  private void sendCluster(ServerRequest request, ServerResponse response) {
    JsonResponses.sendJson(response, Status.OK_200, api.describeCluster(getPrincipal(request)));
  }

  private void sendBrokers(ServerRequest request, ServerResponse response) {
    JsonResponses.sendJson(
        response, Status.OK_200, Map.of("brokers", api.listBrokers(getPrincipal(request))));
  }

  private Handler createStateHandler(BrokerState state) {
    return (request, response) -> {
      api.setBrokerState(
          getPrincipal(request), request.path().pathParameters().get("broker"), state);
      response.status(Status.NO_CONTENT_204).send();
    };
  }
}
