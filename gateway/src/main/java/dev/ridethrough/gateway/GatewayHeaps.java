package dev.ridethrough.gateway;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.status.JobStatusClient;
import dev.ridethrough.gateway.serving.ResultService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Asks each other gateway for its heap size, so that the result indexes fit the smallest. */
final class GatewayHeaps {
  private static final long POLL_INTERVAL_MILLIS = 1_000;

  /** A gateway that has left counts for this long, so that it can restart. */
  private static final long RETENTION_MILLIS = 300_000;

  private record Peer(long incarnation, long heapBytes, long expiryMillis) {}

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final JobStatusClient statusClient;
  private final ResultService resultService;
  private final Map<String, Peer> peersById = new HashMap<>();
  private long nextPollMillis = Long.MIN_VALUE;

  GatewayHeaps(
      NodeEnvironment environment,
      ControlClient controlClient,
      JobStatusClient statusClient,
      ResultService resultService) {
    this.environment = environment;
    this.controlClient = controlClient;
    this.statusClient = statusClient;
    this.resultService = resultService;
  }

  void pollIfDue() {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis < nextPollMillis) {
      return;
    }
    nextPollMillis = nowMillis + POLL_INTERVAL_MILLIS;
    List<NodeIdentity> gateways = controlClient.getState().listMembers(NodeIdentity.Role.GATEWAY);
    for (NodeIdentity gateway : gateways) {
      Peer peer = peersById.get(gateway.id());
      if (peer != null && peer.incarnation == gateway.incarnation()) {
        recordHeap(gateway, peer.heapBytes);
      } else if (!gateway.id().equals(environment.identity().id())) {
        fetchHeap(gateway);
      }
    }
    peersById.values().removeIf(peer -> peer.expiryMillis <= nowMillis);
    publishLimit();
  }

  private void fetchHeap(NodeIdentity gateway) {
    statusClient.fetchHeapBytes(
        gateway,
        Callback.of(
            heapBytes -> {
              recordHeap(gateway, heapBytes);
              publishLimit();
            },
            _ -> {}));
  }

  private void recordHeap(NodeIdentity gateway, long heapBytes) {
    long expiryMillis = environment.clock().getMonotonicMillis() + RETENTION_MILLIS;
    peersById.put(gateway.id(), new Peer(gateway.incarnation(), heapBytes, expiryMillis));
  }

  private void publishLimit() {
    resultService.setMinPeerPoolBytes(
        peersById.values().stream()
            .mapToLong(peer -> MemoryPool.computeCapacityBytes(peer.heapBytes))
            .min()
            .orElse(Long.MAX_VALUE));
  }
}
