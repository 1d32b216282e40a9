package dev.ridethrough.runtime.http;

import dev.ridethrough.broker.BrokerLog;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.runtime.config.NodeConfig;
import dev.ridethrough.runtime.node.NodeRuntime;
import io.helidon.http.Status;
import io.helidon.webserver.http.HttpRules;
import io.helidon.webserver.http.HttpService;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Lists, drains and removes brokers, under {@code /v1/brokers}. */
final class BrokerRoutes implements HttpService {
  private static final int COPY_COUNT = 3;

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

  /** Returns none on a user's Kafka. Call it on the event loop. */
  List<BrokerView> listBrokers() {
    BrokerLog log = runtime.findBrokerLog();
    return log == null ? List.of() : BrokerView.listBrokers(log.getOrderedClient(), config);
  }

  /** Needs no barrier, so it names the failed brokers while the log has no quorum. */
  private void sendBrokers(ServerRequest request, ServerResponse response) {
    JsonResponses.sendJson(
        response, Status.OK_200, Map.of("brokers", caller.readState(this::listBrokers)));
  }

  private void drainBroker(ServerRequest request, ServerResponse response) {
    BrokerView broker = findBroker(request);
    List<BrokerView> active =
        caller.readState(this::listBrokers).stream()
            .filter(other -> other.state() == BrokerView.State.ACTIVE)
            .toList();
    List<BrokerView> remaining =
        active.stream().filter(other -> !other.id().equals(broker.id())).toList();
    if (remaining.size() < Math.min(COPY_COUNT, active.size())
        || countRacks(remaining) < Math.min(COPY_COUNT, countRacks(active))) {
      throw new ProblemException(
          Status.CONFLICT_409,
          "draining broker=%s would leave %d brokers in %d racks; add a broker in rack=%s first"
              .formatted(broker.id(), remaining.size(), countRacks(remaining), broker.rack()));
    }
    setState(broker, BrokerState.DRAINING, response);
  }

  private void removeBroker(ServerRequest request, ServerResponse response) {
    BrokerView broker = findBroker(request);
    if (broker.state() != BrokerView.State.DRAINED) {
      throw new ProblemException(
          Status.CONFLICT_409, "broker=%s is not drained".formatted(broker.id()));
    }
    setState(broker, BrokerState.REMOVED, response);
  }

  private static long countRacks(List<BrokerView> brokers) {
    return brokers.stream().map(BrokerView::rack).distinct().count();
  }

  private void setState(BrokerView broker, BrokerState state, ServerResponse response) {
    OrderedClient client = Objects.requireNonNull(runtime.findBrokerLog()).getOrderedClient();
    caller.<Long>callAgent(callback -> client.setBrokerState(broker.id(), state, callback));
    response.status(Status.NO_CONTENT_204).send();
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
