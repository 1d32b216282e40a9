package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The control topic's replicas on a Kafka cluster that denies the Alter operation. */
@Timeout(120)
class UnalterableClusterTest {
  private static final List<TopicSpec> CONTROL_TOPICS =
      List.of(new TopicSpec(Topics.CONTROL.topic(), 1, true));

  private EmbeddedKafka kafka;
  private Admin admin;

  @BeforeEach
  void startKafka(@TempDir Path directory) throws Exception {
    kafka =
        new EmbeddedKafka(
            directory,
            """
            authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
            allow.everyone.if.no.acl.found=true
            """);
    admin = Admin.create(kafka.createSettings().createAdminProperties());
    var cluster = new ResourcePattern(ResourceType.CLUSTER, "kafka-cluster", PatternType.LITERAL);
    admin
        .createAcls(
            List.of(
                new AclBinding(
                    cluster,
                    new AccessControlEntry(
                        "User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW)),
                new AclBinding(
                    cluster,
                    new AccessControlEntry(
                        "User:*", "*", AclOperation.ALTER, AclPermissionType.DENY))))
        .all()
        .get();
    var options = new DescribeClusterOptions().includeAuthorizedOperations(true);
    while (admin
        .describeCluster(options)
        .authorizedOperations()
        .get()
        .contains(AclOperation.ALTER)) {
      Thread.sleep(50);
    }
  }

  @AfterEach
  void stopKafka() {
    admin.close();
    kafka.close();
  }

  @Test
  void createsTheControlTopicOnlyOnceTheListedBrokersRun() throws Exception {
    String servers =
        kafka.getBootstrapServers()
            + ","
            + kafka.getBootstrapServers().replace("127.0.0.1", "localhost");
    assertThatThrownBy(() -> createTopics(servers, CONTROL_TOPICS))
        .hasMessageContaining("waiting for 2 of the bootstrap servers");

    startSecondBroker();
    createTopics(servers, CONTROL_TOPICS);
    createTopics(servers, Topics.listJobTopics(UUID.randomUUID(), 1));
  }

  @Test
  void createsNoJobWhileTheControlTopicHasASingleReplica() throws Exception {
    createTopics(kafka.getBootstrapServers(), CONTROL_TOPICS);
    startSecondBroker();

    assertThatThrownBy(
            () ->
                createTopics(
                    kafka.getBootstrapServers(), Topics.listJobTopics(UUID.randomUUID(), 1)))
        .hasMessageContaining("has 1 replica on 2 brokers");
  }

  private void startSecondBroker() throws Exception {
    kafka.startBroker(1);
    while (new TopicOperations(admin).countBrokers() < 2) {
      Thread.sleep(50);
    }
  }

  private static void createTopics(String servers, List<TopicSpec> topics) {
    var settings =
        KafkaClientSettings.fromConnection(servers, null).raiseTimeouts(Duration.ofSeconds(20));
    try (KafkaLog log = new KafkaLog(settings, Runnable::run, () -> {})) {
      CompletableFuture<Integer> outcome = new CompletableFuture<>();
      log.createTopics(topics, Callback.of(outcome::complete, outcome::completeExceptionally));
      outcome.join();
    }
  }
}
