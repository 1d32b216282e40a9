package dev.ridethrough.verification.ingest;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.PortRange;
import dev.ridethrough.verification.cluster.StockKafka;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source whose Kafka requires SASL. Two proxies of one broker are its bootstrap servers. */
class KafkaSaslIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long BYTES_PER_SECOND = 100_000_000;
  private static final String JAAS_CONFIG =
      "org.apache.kafka.common.security.plain.PlainLoginModule required"
          + " username=\"test\" password=\"test\" user_test=\"test\";";
  private static final Map<String, String> BROKER_PROPERTIES =
      Map.of(
          "listener.security.protocol.map", "BROKER:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT",
          "sasl.enabled.mechanisms", "PLAIN",
          "sasl.mechanism.inter.broker.protocol", "PLAIN",
          "listener.name.broker.plain.sasl.jaas.config", JAAS_CONFIG);

  @Test
  void continuesWithAnotherBootstrapServer(@TempDir Path directory) throws Exception {
    try (PortRange ports = PortRange.reserveRange();
        StockKafka kafka = new StockKafka(directory, ports.getBasePort(), 1, BROKER_PROPERTIES);
        var first = new ThrottledKafkaProxy(ports.getBasePort(), BYTES_PER_SECOND);
        var second = new ThrottledKafkaProxy(ports.getBasePort(), BYTES_PER_SECOND)) {
      kafka.startAllBrokers();
      second.setAcceptsConnections(false);
      Properties direct = createClientProperties(kafka.getBootstrapServers());
      try (Admin admin = Admin.create(direct);
          var producer =
              new KafkaProducer<>(direct, new StringSerializer(), new StringSerializer());
          LocalCluster cluster =
              startCluster(directory, first.getAddress() + "," + second.getAddress())) {
        admin.createTopics(List.of(new NewTopic("input", 1, (short) 1))).all().get();
        CountingJob job =
            CountingJob.submitJob(cluster.getGateway(0), "sasl", "kafka: {topic: input}");
        producer.send(new ProducerRecord<>("input", "before")).get();
        waitForRejection(job, "before");

        second.setAcceptsConnections(true);
        first.disconnectClients();
        producer.send(new ProducerRecord<>("input", "after")).get();

        waitForRejection(job, "after");
      }
    }
  }

  private static void waitForRejection(CountingJob job, String value) {
    Waits.waitUntil(
        "the rejection of value=" + value,
        TIMEOUT,
        () ->
            job.listRejected().stream()
                .anyMatch(row -> row.get("record").asString().equals(value)));
  }

  private static LocalCluster startCluster(Path directory, String servers) throws Exception {
    Properties properties = createClientProperties(servers);
    properties.put("ridethrough.default", "true");
    Path file = directory.resolve("external.properties");
    try (Writer writer = Files.newBufferedWriter(file)) {
      properties.store(writer, null);
    }
    return LocalCluster.startCluster(
        ClusterOptions.ofSize(1, 1, 1, 1).withExtraArguments("--external-kafka-config=" + file));
  }

  private static Properties createClientProperties(String servers) {
    Properties properties = new Properties();
    properties.put("bootstrap.servers", servers);
    properties.put("security.protocol", "SASL_PLAINTEXT");
    properties.put("sasl.mechanism", "PLAIN");
    properties.put("sasl.jaas.config", JAAS_CONFIG);
    return properties;
  }
}
