package dev.ridethrough.runtime.http;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.broker.ordered.RefusedCommandException;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.runtime.config.NodeConfig;
import dev.ridethrough.runtime.node.NodeRuntime;
import io.helidon.http.Status;
import io.helidon.webserver.http.HttpRules;
import io.helidon.webserver.http.HttpService;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Lists, drains and removes brokers, under {@code /v1/brokers}. */
final class BrokerRoutes implements HttpService {
  private final NodeConfig config;
  private final NodeRuntime runtime;
  private final AgentCaller caller;

  BrokerRoutes(NodeConfig config, NodeRuntime runtime) {
    this.config = config;
    this.runtime = runtime;
    caller = new AgentCaller(runtime);
  }

  @Override
  public void routing(HttpRules rules) {
    rules
        .get("/", this::sendBrokers)
        .post("/{broker}/drain", this::drainBroker)
        .delete(
            "/{broker}/drain",
            (request, response) -> setState(findBroker(request), BrokerState.ACTIVE, response))
        .delete("/{broker}", this::removeBroker);
  }

  /** Call it on the event loop. */
  List<BrokerView> listBrokers() {
    return BrokerView.listBrokers(runtime.getBrokerLog().getOrderedClient(), config);
  }

  /** Needs no barrier, so it names the failed brokers while the log has no quorum. */
  private void sendBrokers(ServerRequest request, ServerResponse response) {
    JsonResponses.sendJson(
        response, Status.OK_200, Map.of("brokers", caller.readState(this::listBrokers)));
  }

  private void drainBroker(ServerRequest request, ServerResponse response) {
    setState(findBroker(request), BrokerState.DRAINING, response);
  }

  private void removeBroker(ServerRequest request, ServerResponse response) {
    BrokerView broker = findBroker(request);
    if (broker.state() != BrokerView.State.DRAINED) {
      throw new ProblemException(
          Status.CONFLICT_409, "broker=%s is not drained".formatted(broker.id()));
    }
    setState(broker, BrokerState.REMOVED, response);
  }

  private void setState(BrokerView broker, BrokerState state, ServerResponse response) {
    OrderedClient client = runtime.getBrokerLog().getOrderedClient();
    Optional<String> refusal =
        caller.callAgent(
            callback -> {
              if (state == BrokerState.DRAINING) {
                client.drainBroker(broker.id(), extractRefusal(callback));
              } else {
                client.setBrokerState(broker.id(), state, extractRefusal(callback));
              }
            });
    if (refusal.isPresent()) {
      throw new ProblemException(Status.CONFLICT_409, refusal.get());
    }
    response.status(Status.NO_CONTENT_204).send();
  }

  private static Callback<Long> extractRefusal(Callback<Optional<String>> callback) {
    return Callback.of(
        _ -> callback.handleSuccess(Optional.empty()),
        cause -> {
          if (cause instanceof RefusedCommandException) {
            callback.handleSuccess(Optional.ofNullable(cause.getMessage()));
          } else {
            callback.handleFailure(cause);
          }
        });
  }

  /** The listing of topics refreshes the metadata. */
  private BrokerView findBroker(ServerRequest request) {
    String id = request.path().pathParameters().get("broker");
    return caller
        .callAndRead(runtime.getEnvironment().log()::listTopics, _ -> listBrokers())
        .stream()
        .filter(broker -> broker.id().equals(id))
        .findFirst()
        .orElseThrow(
            () ->
                new ProblemException(
                    Status.NOT_FOUND_404, "broker=%s does not exist".formatted(id)));
  }
}
