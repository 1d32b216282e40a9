package dev.ridethrough.cli.broker;

import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.config.NodeConfig;
import dev.ridethrough.runtime.security.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Properties;
import kafka.server.KafkaConfig;

/** Builds a broker's Kafka configuration from {@code broker.properties} and its position. */
final class BrokerSettings {
  static final String CONTROLLER_LISTENER = "CONTROLLER";
  private static final String BROKER_LISTENER = "BROKER";

  private BrokerSettings() {}

  static KafkaConfig createKafkaConfig(NodeConfig node, BrokerTopology topology, Path logDirectory)
      throws IOException {
    Properties properties = new Properties();
    try (InputStream defaults = BrokerSettings.class.getResourceAsStream("broker.properties")) {
      properties.load(defaults);
    }
    int nodeId = topology.getNodeId(node.advertise());
    boolean controller = topology.isController(nodeId);
    properties.put("node.id", Integer.toString(nodeId));
    properties.put("broker.rack", node.rack());
    properties.put("log.dirs", logDirectory.toString());
    properties.put("process.roles", controller ? "broker,controller" : "broker");
    properties.put("controller.quorum.auto.join.enable", Boolean.toString(controller));
    properties.put(
        "controller.quorum.bootstrap.servers",
        Endpoint.joinEndpoints(
            topology.listControllers().stream()
                .map(BrokerTopology::getControllerEndpoint)
                .toList()));
    properties.put("listeners", formatListeners(node.listen(), controller));
    properties.put("advertised.listeners", formatListeners(node.advertise(), controller));
    properties.put("inter.broker.listener.name", BROKER_LISTENER);
    properties.put("controller.listener.names", CONTROLLER_LISTENER);
    addReplication(properties, topology);
    addSecurity(properties, node);
    return KafkaConfig.fromProps(properties, false);
  }

  private static void addReplication(Properties properties, BrokerTopology topology) {
    String replicationFactor = Integer.toString(topology.listControllers().size());
    String majority = Integer.toString(topology.getQuorumSize());
    properties.put("default.replication.factor", replicationFactor);
    properties.put("offsets.topic.replication.factor", replicationFactor);
    properties.put("transaction.state.log.replication.factor", replicationFactor);
    properties.put("min.insync.replicas", majority);
    properties.put("transaction.state.log.min.isr", majority);
  }

  private static void addSecurity(Properties properties, NodeConfig node) {
    Credentials credentials = node.credentials();
    String protocol = credentials == null ? "PLAINTEXT" : "SSL";
    properties.put(
        "listener.security.protocol.map",
        "%s:%s,%s:%s".formatted(BROKER_LISTENER, protocol, CONTROLLER_LISTENER, protocol));
    if (credentials != null) {
      properties.putAll(credentials.getKafkaTlsProperties());
      properties.put("ssl.client.auth", "required");
    }
  }

  private static String formatListeners(Endpoint broker, boolean controller) {
    String brokerListener = BROKER_LISTENER + "://" + broker;
    return controller
        ? "%s,%s://%s"
            .formatted(
                brokerListener, CONTROLLER_LISTENER, BrokerTopology.getControllerEndpoint(broker))
        : brokerListener;
  }
}
