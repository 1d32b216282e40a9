package dev.ridethrough.runtime.http.routes;

import static dev.ridethrough.runtime.http.Authentication.getPrincipal;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.runtime.api.ClusterApi;
import dev.ridethrough.runtime.http.Handler;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.Router;
import dev.ridethrough.runtime.http.ServerRequest;
import dev.ridethrough.runtime.http.ServerResponse;
import io.netty.handler.codec.http.HttpResponseStatus;

/** The nodes and brokers, under {@code /v1}. */
public record ClusterRoutes(ClusterApi api) {
  public void addRoutes(Router router) {
    router
        .addRoute(GET, "/v1/cluster", this::sendCluster)
        .addRoute(GET, "/v1/brokers", this::sendBrokers)
        .addRoute(GET, "/v1/brokers/", this::sendBrokers)
        .addRoute(POST, "/v1/brokers/{broker}/drain", createStateHandler(BrokerState.DRAINING))
        .addRoute(DELETE, "/v1/brokers/{broker}/drain", createStateHandler(BrokerState.ACTIVE))
        .addRoute(DELETE, "/v1/brokers/{broker}", this::removeBroker);
  }

  private void sendCluster(ServerRequest request, ServerResponse response) {
    JsonResponses.sendJson(
        response, HttpResponseStatus.OK, api.describeCluster(getPrincipal(request)));
  }

  private void sendBrokers(ServerRequest request, ServerResponse response) {
    JsonResponses.sendJson(response, HttpResponseStatus.OK, api.listBrokers(getPrincipal(request)));
  }

  private void removeBroker(ServerRequest request, ServerResponse response) {
    String brokerId = request.getPathParameter("broker");
    request.checkClientConnected();
    if ("true".equals(request.parseParameters().findText("accept_data_loss"))) {
      api.removeLostBroker(getPrincipal(request), brokerId);
    } else {
      api.setBrokerState(getPrincipal(request), brokerId, BrokerState.REMOVED);
    }
    response.sendNoContent();
  }

  private Handler createStateHandler(BrokerState state) {
    return (request, response) -> {
      request.checkClientConnected();
      api.setBrokerState(getPrincipal(request), request.getPathParameter("broker"), state);
      response.sendNoContent();
    };
  }
}
