package dev.ridethrough.verification.cluster;

import dev.ridethrough.verification.Waits;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Reads the state of the brokers. Failures are UncheckedIOExceptions. */
public record BrokerProbe(LocalCluster cluster) {

  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);

  /** Returns all brokers, the log's leader first. */
  public List<Node> listBrokersLeaderFirst() {
    String leaderRack = findControllerRack();
    return listBrokers().stream()
        .sorted(Comparator.comparing(broker -> !broker.rack().equals(leaderRack)))
        .toList();
  }

  /** Returns the rack of the Raft leader. */
  public String findControllerRack() {
    return Waits.waitForValue(
        "a Raft leader",
        ELECTION_TIMEOUT,
        () ->
            listBrokers().stream()
                .filter(broker -> fetchMetric(broker, "raft_leader") == 1)
                .map(Node::rack)
                .findFirst());
  }

  /** Returns whether all voters and replicas are current, so that the next fault is tolerated. */
  public boolean isFullyReplicated() {
    return sumMetric("ready") == listBrokers().size()
        && sumMetric("raft_voter") == countReplicas()
        && sumMetric("under_replicated_entries") == 0;
  }

  /** Returns the size of one replica of the largest topic, which under load is the input log. */
  public long measureLargestTopicBytes() {
    return Math.round(sumMetric("input_bytes") / countReplicas());
  }

  /** Returns the racks that the log can lose at present, according to the first broker. */
  public int fetchToleratedRackLosses() {
    return (int) fetchMetric(listBrokers().getFirst(), "tolerated_rack_losses");
  }

  private int fetchFaultTolerance() {
    return (int) fetchMetric(listBrokers().getFirst(), "fault_tolerance");
  }

  private List<Node> listBrokers() {
    return cluster.listNodes(Role.BROKER);
  }

  private int countReplicas() {
    return Math.min(2 * fetchFaultTolerance() + 1, listBrokers().size());
  }

  private double sumMetric(String suffix) {
    return listBrokers().stream().mapToDouble(broker -> fetchMetric(broker, suffix)).sum();
  }

  private double fetchMetric(Node broker, String suffix) {
    String name = "ridethrough_broker_" + suffix;
    return Objects.requireNonNull(cluster.getClient(broker).fetchMetrics().get(name), name);
  }
}
