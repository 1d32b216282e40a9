package dev.ridethrough.runtime.api;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.broker.ordered.RefusedCommandException;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.api.view.BrokerListView;
import dev.ridethrough.runtime.api.view.BrokerView;
import dev.ridethrough.runtime.api.view.ClusterView;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.node.NodeRuntime;
import dev.ridethrough.runtime.security.AccessRight;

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
        state ->
            ClusterView.fromState(
                config.id(),
                state,
                gateway.getMember().listObservedNodes(),
                describeBrokers(),
                principal::mayUseJob));
  }

  /** Needs no barrier, so it names the failed brokers while the log has no quorum. */
  public BrokerListView listBrokers(Principal principal) {
    principal.checkRight(AccessRight.READ);
    return caller.readState(this::describeBrokers);
  }

  /** Only a drained broker can be removed. */
  public void setBrokerState(Principal principal, String brokerId, BrokerState state) {
    principal.checkClusterRight(AccessRight.ADMIN);
    BrokerView broker = findBroker(brokerId);
    if (state == BrokerState.REMOVED && broker.state() != BrokerView.State.DRAINED) {
      throw new ServingException(
          ErrorCode.CONFLICT, "broker=%s is not drained".formatted(brokerId));
    }
    submitState(brokerId, state);
  }

  /**
   * Removes a broker that is down without a drain, although it may hold the only copy of records.
   */
  public void removeLostBroker(Principal principal, String brokerId) {
    principal.checkClusterRight(AccessRight.ADMIN);
    if (findBroker(brokerId).live()) {
      throw new ServingException(
          ErrorCode.CONFLICT,
          "broker=%s is running; drain it instead, which loses nothing".formatted(brokerId));
    }
    submitState(brokerId, BrokerState.REMOVED);
  }

  private void submitState(String brokerId, BrokerState state) {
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
  private BrokerListView describeBrokers() {
    return BrokerListView.describeBrokers(runtime.getBrokerLog().getOrderedClient(), config);
  }

  /** The listing of topics refreshes the metadata. */
  private BrokerView findBroker(String brokerId) {
    return caller
        .callAndRead(runtime.getEnvironment().log()::listTopics, _ -> describeBrokers().brokers())
        .stream()
        .filter(broker -> broker.id().equals(brokerId))
        .findFirst()
        .orElseThrow(
            () ->
                new ServingException(
                    ErrorCode.BROKER_NOT_FOUND, "broker=%s does not exist".formatted(brokerId)));
  }
}
