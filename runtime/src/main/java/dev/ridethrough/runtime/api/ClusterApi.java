package dev.ridethrough.runtime.api;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.broker.ordered.RefusedCommandException;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.api.view.BrokerView;
import dev.ridethrough.runtime.api.view.ClusterView;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.node.NodeRuntime;
import dev.ridethrough.runtime.security.AccessRight;
import java.util.List;

/** Lists the nodes, and drains and removes brokers. See {@link GatewayApi}. */
public final class ClusterApi {
  private final NodeConfig config;
  private final NodeRuntime runtime;
  private final GatewayNode gateway;
  private final AgentCaller caller;

  ClusterApi(NodeConfig config, NodeRuntime runtime, GatewayNode gateway) {
    this.config = config;
    this.runtime = runtime;
    this.gateway = gateway;
    this.caller = new AgentCaller(runtime);
  }

  public ClusterView describeCluster(Principal principal) {
    principal.checkRight(AccessRight.READ);
    return caller.callAndRead(
        gateway::readClusterState,
        state -> ClusterView.fromState(config.id(), state, describeBrokers()));
  }

  /** Needs no barrier, so it names the failed brokers while the log has no quorum. */
  public List<BrokerView> listBrokers(Principal principal) {
    principal.checkRight(AccessRight.READ);
    return caller.readState(this::describeBrokers);
  }

  /** Only a drained broker can be removed. */
  public void setBrokerState(Principal principal, String brokerId, BrokerState state) {
    principal.checkRight(AccessRight.ADMIN);
    BrokerView broker = findBroker(brokerId);
    if (state == BrokerState.REMOVED && broker.state() != BrokerView.State.DRAINED) {
      throw new ServingException(
          ErrorCode.CONFLICT, "broker=%s is not drained".formatted(brokerId));
    }
    OrderedClient client = runtime.getBrokerLog().getOrderedClient();
    caller.<Long>callAgent(
        callback -> {
          if (state == BrokerState.DRAINING) {
            client.drainBroker(brokerId, convertRefusal(callback));
          } else {
            client.setBrokerState(brokerId, state, convertRefusal(callback));
          }
        });
  }

  private static Callback<Long> convertRefusal(Callback<Long> callback) {
    return Callback.of(
        callback::handleSuccess,
        cause ->
            callback.handleFailure(
                cause instanceof RefusedCommandException
                    ? new ServingException(ErrorCode.CONFLICT, String.valueOf(cause.getMessage()))
                    : cause));
  }

  /** Call it on the event loop. */
  private List<BrokerView> describeBrokers() {
    return BrokerView.listBrokers(runtime.getBrokerLog().getOrderedClient(), config);
  }

  /** The listing of topics refreshes the metadata. */
  private BrokerView findBroker(String brokerId) {
    return caller
        .callAndRead(runtime.getEnvironment().log()::listTopics, _ -> describeBrokers())
        .stream()
        .filter(broker -> broker.id().equals(brokerId))
        .findFirst()
        .orElseThrow(
            () ->
                new ServingException(
                    ErrorCode.BROKER_NOT_FOUND, "broker=%s does not exist".formatted(brokerId)));
  }
}
