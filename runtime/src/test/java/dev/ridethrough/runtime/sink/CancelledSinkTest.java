package dev.ridethrough.runtime.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.SinkFormat;
import dev.ridethrough.runtime.kafka.EmbeddedKafka;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CancelledSinkTest {
  private static final UUID JOB_ID = new UUID(1, 0);

  private static EmbeddedKafka kafka;
  private static Admin admin;

  @BeforeAll
  static void startKafka(@TempDir Path directory) throws Exception {
    kafka =
        new EmbeddedKafka(
            directory,
            """
            authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
            allow.everyone.if.no.acl.found=true
            """);
    kafka.createTopic("output", 0);
    admin = Admin.create(kafka.createSettings().createAdminProperties());
    // The coordinator's topic is created later, so its answer implies that the broker knows both.
    admin.fenceProducers(List.of(formatTransactionalId(JOB_ID))).all().get();
  }

  @AfterAll
  static void stopKafka() {
    admin.close();
    kafka.close();
  }

  /** The session has no job or result service, so an attempt to subscribe would throw. */
  @Test
  void endsSessionIfJobIsCancelledOnceItHasItsProducerEpoch() throws Exception {
    List<Boolean> fenceStatesAtBarrier = new ArrayList<>();
    try (SinkTopic topic = createSinkTopic()) {
      new SinkSession(
              null,
              null,
              new Sink(JOB_ID, "job", new KafkaEndpoint("output", null), SinkFormat.WINDOWS),
              null)
          .copyResults(
              topic,
              () -> {
                fenceStatesAtBarrier.add(topic.hasFencedWriters());
                return Optional.empty();
              },
              new HashSet<>(),
              () -> {});
    }

    assertThat(fenceStatesAtBarrier).containsExactly(true);
  }

  @Test
  void fencesExistingTransactionalIdOnceAndCreatesNoOther() throws Exception {
    List<UUID> retiredJobIds =
        IntStream.range(0, 4_096).mapToObj(index -> new UUID(2, index)).toList();
    List<String> retiredIds =
        retiredJobIds.stream().map(CancelledSinkTest::formatTransactionalId).toList();
    String existingId = retiredIds.get(7);
    short epoch = admin.fenceProducers(List.of(existingId)).epochId(existingId).get();
    Set<UUID> fencedJobIds = new HashSet<>();

    try (SinkTopic topic = createSinkTopic()) {
      topic.fenceRetiredJobs(retiredJobIds, fencedJobIds);
      topic.fenceRetiredJobs(retiredJobIds, fencedJobIds);
    }

    assertThat(readProducerEpoch(existingId)).isEqualTo(epoch + 1);
    assertThat(admin.listTransactions().all().get())
        .map(TransactionListing::transactionalId)
        .filteredOn(retiredIds::contains)
        .containsExactly(existingId);
  }

  @Test
  @Timeout(120)
  void skipsTransactionalIdWhoseGrantIsRevoked() throws Exception {
    List<UUID> retiredJobIds = List.of(new UUID(3, 0), new UUID(3, 1));
    String revokedId = formatTransactionalId(retiredJobIds.getFirst());
    String grantedId = formatTransactionalId(retiredJobIds.getLast());
    admin.fenceProducers(List.of(revokedId, grantedId)).all().get();
    int epoch = readProducerEpoch(grantedId);
    denyAccess(ResourceType.TRANSACTIONAL_ID, revokedId);

    try (SinkTopic topic = createSinkTopic()) {
      topic.fenceRetiredJobs(retiredJobIds, new HashSet<>());
    }

    assertThat(readProducerEpoch(grantedId)).isGreaterThan(epoch);
  }

  @Test
  @Timeout(120)
  void omitsOnlyOptionalTopicsThatAreMissingOrUnauthorized() throws Exception {
    kafka.createTopic("denied", 0);
    denyAccess(ResourceType.TOPIC, "denied");
    List<String> topics = List.of("denied", "missing", "output");

    try (SinkTopic topic = createSinkTopic(topics)) {
      assertThat(topic.fenceOtherWriters(Set.copyOf(topics)))
          .containsExactlyInAnyOrder("denied", "missing");
      assertThatThrownBy(() -> topic.fenceOtherWriters(Set.of("missing")))
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  @Timeout(120)
  void reportsAnExpectedDeletionBeforeItStoresThePositionsOfThatTopic() throws Exception {
    kafka.createTopic("finished", 0);
    try (SinkTopic topic = createSinkTopic(List.of("finished"))) {
      topic.fenceOtherWriters(Set.of());
      topic.setExpectsDeletion(true);
      admin.deleteTopics(List.of("finished")).all().get();
      while (admin.listTopics().names().get().contains("finished")) {
        Thread.sleep(10);
      }

      assertThatThrownBy(
              () ->
                  topic.writeResults(
                      List.of(), Map.of("finished", TopicPositions.START), (_, _, _) -> {}))
          .hasMessageContaining("topic=finished was deleted");
    }
  }

  /** Kafka itself aborts the transaction only after the test's timeout. */
  @Test
  @Timeout(90)
  void abortsOpenTransactionWhenSessionIsInterrupted() throws Exception {

    try (SinkTopic topic = createSinkTopic()) {
      topic.fenceOtherWriters(Set.of());
      assertThatThrownBy(
              () ->
                  topic.writeResults(
                      Collections.singletonList(null),
                      Map.of("output", TopicPositions.START),
                      (_, _, _) -> {
                        topic.sendMessage(new ProducerRecord<>("output", new byte[1]));
                        throw new IllegalStateException("the job is deleted");
                      }))
          .hasMessage("the job is deleted");
      waitUntilReadable(IsolationLevel.READ_UNCOMMITTED);
      Thread.currentThread().interrupt();
    }

    waitUntilReadable(IsolationLevel.READ_COMMITTED);
    String id = formatTransactionalId(JOB_ID);
    assertThat(admin.describeTransactions(List.of(id)).description(id).get().state())
        .isIn(TransactionState.PREPARE_ABORT, TransactionState.COMPLETE_ABORT);
  }

  private static void waitUntilReadable(IsolationLevel level) throws Exception {
    TopicPartition partition = new TopicPartition("output", 0);
    var request = Map.of(partition, OffsetSpec.latest());
    ListOffsetsOptions options = new ListOffsetsOptions(level);
    while (admin.listOffsets(request, options).partitionResult(partition).get().offset() == 0) {
      Thread.sleep(10);
    }
  }

  private static void denyAccess(ResourceType type, String name) throws Exception {
    AclBinding denial =
        new AclBinding(
            new ResourcePattern(type, name, PatternType.LITERAL),
            new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.DENY));
    admin.createAcls(List.of(denial)).all().get();
    while (admin.describeAcls(denial.toFilter()).values().get().isEmpty()) {
      Thread.sleep(10);
    }
  }

  private static SinkTopic createSinkTopic() {
    return createSinkTopic(List.of("output"));
  }

  private static SinkTopic createSinkTopic(List<String> topics) {
    return new SinkTopic(
        kafka.createSettings(), topics, JOB_ID, SinkTopic.MAX_MESSAGE_BYTES, Duration.ofMinutes(2));
  }

  private static int readProducerEpoch(String transactionalId) throws Exception {
    return admin
        .describeTransactions(List.of(transactionalId))
        .description(transactionalId)
        .get()
        .producerEpoch();
  }

  private static String formatTransactionalId(UUID jobId) {
    return "ridethrough." + jobId + ".sink";
  }
}
