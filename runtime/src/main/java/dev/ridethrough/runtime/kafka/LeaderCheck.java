package dev.ridethrough.runtime.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NodeApiVersions;
import org.apache.kafka.clients.consumer.internals.GroupCoordinatorNode;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.apache.kafka.common.requests.DescribeQuorumResponse;
import org.apache.kafka.common.utils.Time;

/**
 * Decides whether a partition's leader may have been replaced. A broker that is cut off from the
 * controller keeps its leadership and metadata, and answers fetches without messages.
 *
 * <p>Only a replica can succeed it, and the client refreshes its metadata from all connected
 * brokers in turn. While a replica is not connected, the leader must instead forward a request to
 * the controller. See {@code journal/bugs/deposed-kafka-leader.md}.
 */
public final class LeaderCheck {
  /** Shorter than the 7 s for which Kafka by default keeps a broker after its last contact. */
  public static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(1);

  /** {@code PENDING} becomes {@code ISOLATED} after {@link #TIMEOUT}. */
  public enum State {
    CONFIRMED,
    PENDING,
    ISOLATED
  }

  /** The requests to the controller through one broker. */
  private static final class Contact {
    long nextRequestNanos = System.nanoTime();
    long expiryNanos = System.nanoTime();
  }

  private final NetworkClient client;
  private final ApiVersions apiVersions;
  private final Map<Integer, Contact> contactsByBroker = new HashMap<>();
  private final Map<Integer, Long> unconfirmedSinceNanosByPartition = new HashMap<>();

  /** {@code apiVersions} are those of {@code client}, which has them for each open connection. */
  LeaderCheck(NetworkClient client, ApiVersions apiVersions) {
    this.client = client;
    this.apiVersions = apiVersions;
  }

  /** Starts the connections and the request that a later call needs. */
  State checkLeader(PartitionInfo partition) {
    if (isConfirmed(partition)) {
      unconfirmedSinceNanosByPartition.remove(partition.partition());
      return State.CONFIRMED;
    }
    long nowNanos = System.nanoTime();
    long sinceNanos =
        unconfirmedSinceNanosByPartition.computeIfAbsent(partition.partition(), _ -> nowNanos);
    return nowNanos - sinceNanos < TIMEOUT.toNanos() ? State.PENDING : State.ISOLATED;
  }

  private boolean isConfirmed(PartitionInfo partition) {
    Node leader = partition.leader();
    NodeApiVersions versions = leader == null ? null : apiVersions.get(leader.idString());
    if (versions == null) {
      return false;
    }
    if (versions.apiVersion(ApiKeys.DESCRIBE_QUORUM) == null) {
      // A broker with ZooKeeper forwards nothing, and a replica may be down for days.
      return areConnected(partition.inSyncReplicas());
    }
    return areConnected(partition.replicas()) || reachesController(leader);
  }

  private boolean areConnected(Node[] brokers) {
    boolean areConnected = true;
    for (Node broker : brokers) {
      if (broker.isEmpty()) {
        areConnected = false;
      } else if (apiVersions.get(broker.idString()) == null) {
        client.ready(broker, Time.SYSTEM.milliseconds());
        areConnected = false;
      }
    }
    return areConnected;
  }

  private boolean reachesController(Node broker) {
    Contact contact = contactsByBroker.computeIfAbsent(broker.id(), _ -> new Contact());
    long nowNanos = System.nanoTime();
    long nowMillis = Time.SYSTEM.milliseconds();
    // This node has its own connection, so that an unanswered request delays no fetch.
    Node node = new GroupCoordinatorNode(broker.id(), broker.host(), broker.port());
    if (nowNanos - contact.nextRequestNanos >= 0 && client.ready(node, nowMillis)) {
      contact.nextRequestNanos = nowNanos + REQUEST_INTERVAL.toNanos();
      var request =
          new DescribeQuorumRequest.Builder(
              DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION));
      client.send(
          client.newClientRequest(
              node.idString(),
              request,
              nowMillis,
              true,
              (int) TIMEOUT.toMillis(),
              response -> {
                if (isFromController(response)) {
                  contact.expiryNanos = nowNanos + TIMEOUT.toNanos();
                }
              }),
          nowMillis);
    }
    return nowNanos - contact.expiryNanos < 0;
  }

  /** It is the controller that authorizes a forwarded request, so its refusal counts too. */
  private static boolean isFromController(ClientResponse response) {
    return response.responseBody() instanceof DescribeQuorumResponse quorum
        && Set.of(Errors.NONE, Errors.CLUSTER_AUTHORIZATION_FAILED)
            .containsAll(quorum.errorCounts().keySet());
  }
}
