package dev.ridethrough.cli.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.raft.DynamicVoter;
import org.apache.kafka.raft.DynamicVoters;

/**
 * Everything that the brokers must agree on, derived from their address list. A broker's node ID is
 * its index there, and the first three also form the controller quorum.
 */
public record BrokerTopology(List<Endpoint> brokers) {
  public static final int MAX_CONTROLLER_COUNT = 3;

  /** The distance between a broker's ports, which lets three brokers take consecutive ones. */
  private static final int PORT_STRIDE = MAX_CONTROLLER_COUNT;

  /** Returns every endpoint that a broker with the Kafka endpoint {@code broker} binds. */
  public static List<Endpoint> listEndpoints(Endpoint broker) {
    return List.of(broker, getControllerEndpoint(broker), getWitnessEndpoint(broker));
  }

  static Endpoint getControllerEndpoint(Endpoint broker) {
    return broker.withPort(broker.port() + PORT_STRIDE);
  }

  /** Returns where a broker exchanges disk generations. It binds this first. */
  public static Endpoint getWitnessEndpoint(Endpoint broker) {
    return broker.withPort(broker.port() + 2 * PORT_STRIDE);
  }

  public int getNodeId(Endpoint broker) {
    if (!brokers.contains(broker)) {
      throw new ConfigurationException(
          "the broker's address %s is not in bootstrap-servers=%s".formatted(broker, brokers));
    }
    return brokers.indexOf(broker);
  }

  public List<Endpoint> listControllers() {
    return brokers.subList(0, Math.min(MAX_CONTROLLER_COUNT, brokers.size()));
  }

  public boolean isController(int nodeId) {
    return nodeId < listControllers().size();
  }

  public int getQuorumSize() {
    return listControllers().size() / 2 + 1;
  }

  String getClusterId() {
    return deriveUuid("cluster").toString();
  }

  DynamicVoters getInitialVoters() {
    return new DynamicVoters(
        IntStream.range(0, listControllers().size()).mapToObj(this::createVoter).toList());
  }

  private DynamicVoter createVoter(int nodeId) {
    Endpoint controller = getControllerEndpoint(brokers.get(nodeId));
    return new DynamicVoter(
        deriveUuid("directory-" + nodeId), nodeId, controller.host(), controller.port());
  }

  private Uuid deriveUuid(String purpose) {
    String addresses = Endpoint.joinEndpoints(listControllers());
    UUID uuid = UUID.nameUUIDFromBytes((purpose + "@" + addresses).getBytes(UTF_8));
    return new Uuid(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
  }
}
