package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.entry.Format1SourceOffset;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.source.SourceBinding;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.runtime.kafka.BatchRange;
import dev.ridethrough.runtime.kafka.EmbeddedKafka;
import dev.ridethrough.runtime.kafka.SourceClient;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class SourceSessionTest {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final String JOB_FILE =
      """
      name: upgraded
      source:
        name: readings
        kafka: {topic: input}
        columns: {meter_id: BIGINT, ts: TIMESTAMP}
        partition_key: meter_id
        event_time: ts
      queries:
        counts:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """;

  private final MemoryPool pool = new MemoryPool(1 << 30);

  /** No test finishes a commit, and one that timed out would end the reports. */
  private final SourceCommitter committer =
      new SourceCommitter(new UUID(0, 0), null, null, Duration.ofHours(1));

  @TempDir private Path directory;
  private String jobFile = JOB_FILE;
  private EmbeddedKafka kafka;
  private SourceClient<SourceFetcher.Fetch> client;
  private SourceProgress progress;
  private SourceSession session;

  @BeforeEach
  void startKafka() throws Exception {
    kafka = new EmbeddedKafka(directory, "controlled.shutdown.enable=false");
    kafka.startBroker(1);
    kafka.createTopic("input", 0, 1);
    try (var producer =
        new KafkaProducer<byte[], byte[]>(kafka.createSettings().createProducerProperties())) {
      for (int offset = 0; offset < 3; offset++) {
        producer.send(new ProducerRecord<>("input", "{}".getBytes(UTF_8))).get();
      }
    }
    openClient("input");
  }

  private void openClient(String topic) {
    client = new SourceClient<>(kafka.createSettings(), topic, createReservation());
    while (client.findTopic() == null) {
      client.pollResponses(POLL_TIMEOUT);
    }
  }

  @AfterEach
  void stopKafka() {
    client.close();
    committer.close();
    kafka.close();
  }

  @Test
  void repeatsAFormat1BatchOnlyOnceItHasReadTheWholeRange() {
    // The partition has lost the last message of the range.
    startSession(
        new Format1SourceOffset(
            1, 0, "", null, List.of(new Format1SourceOffset.OffsetRange(0, 4))));
    for (boolean isEndStale : List.of(true, false)) {
      var response = fetchResponse();
      if (isEndStale) {
        response
            .partitions()
            .getFirst()
            .setHighWatermark(0)
            .setLastStableOffset(0)
            .setRecords(null);
      }
      session.handleResponse(response);
      session.startRequests(progress, client.findTopic());
      assertThat(committer.canStart(true)).as("no commit has started").isEqualTo(isEndStale);
    }
  }

  @Test
  void readsABatchWithACorruptOffsetFromAFollower() throws Exception {
    corruptOffset(0, 0, 4_096);
    startSession(null);
    long nextOffset = 0;
    for (long clockMillis = 1_000; nextOffset < 3; clockMillis += 1_000) {
      session.handleResponse(fetchResponse());
      nextOffset =
          session.takeReports(clockMillis).orElseThrow().stream()
              .mapToLong(SourceReport::nextOffset)
              .sum();
    }
    assertThat(nextOffset).isEqualTo(3);
  }

  @Test
  void waitsAtACorruptOffsetThatNoReplicaCanReplace() throws Exception {
    corruptOffset(0, 0, 4_096);
    corruptOffset(1, 0, 4_096);
    startSession(null);
    for (long clockMillis = 1_000;
        !String.valueOf(session.findFailure()).contains("corrupt");
        clockMillis += 1_000) {
      session.handleResponse(fetchResponse());
      assertThat(session.takeReports(clockMillis).orElseThrow()).isEmpty();
    }
    assertThat(session.findFailure()).contains("partition=0", "offset=0");
  }

  @Test
  void readsUpToABatchWithAWrongChecksum() throws Exception {
    byte[] segment = Files.readAllBytes(getSegmentPath(0));
    segment[segment.length - 2] ^= 1;
    Files.write(getSegmentPath(0), segment, StandardOpenOption.WRITE);
    startSession(null);

    session.handleResponse(fetchResponse());
    while (!String.valueOf(session.findFailure()).contains("checksum")) {
      session.handleResponse(fetchResponse());
    }

    assertThat(session.findFailure()).contains("partition=0 waits at offset=2", "reset-source");
  }

  /** Compaction can leave such a gap. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsPastAGapOnlyOnceTheTopicIsKnownToBeCompacted(boolean isDeclared) throws Exception {
    for (int brokerId = 0; brokerId < 2; brokerId++) {
      byte[] segment = Files.readAllBytes(getSegmentPath(brokerId));
      int batchBytes = segment.length / 3;
      System.arraycopy(segment, batchBytes, segment, 0, 2 * batchBytes);
      Files.write(getSegmentPath(brokerId), segment, StandardOpenOption.WRITE);
      corruptOffset(brokerId, 2 * batchBytes, 3);
    }
    startSession(null);
    for (long clockMillis = 1_000;
        !String.valueOf(session.findFailure()).contains("source.kafka.compacted");
        clockMillis += 1_000) {
      session.handleResponse(fetchResponse());
      assertThat(session.takeReports(clockMillis).orElseThrow()).isEmpty();
    }

    if (isDeclared) {
      jobFile = JOB_FILE.replace("topic: input", "topic: input, compacted: true");
    } else {
      try (Admin admin = Admin.create(kafka.createSettings().createAdminProperties())) {
        var change =
            new AlterConfigOp(
                new ConfigEntry("cleanup.policy", "delete,compact"), AlterConfigOp.OpType.SET);
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, "input");
        admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
      }
    }
    startSession(null);
    List<SourceReport> reports = List.of();
    for (long clockMillis = 1_000; reports.isEmpty(); clockMillis += 1_000) {
      session.handleResponse(fetchResponse());
      reports = session.takeReports(clockMillis).orElseThrow();
    }
    assertThat(reports.getFirst().nextOffset()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void doesNotTakeAnEndBeforeItsPositionAsSilence() {
    startSession(null);
    session.handleResponse(fetchResponse());
    var response = fetchResponse();
    response.partitions().getFirst().setHighWatermark(0).setLastStableOffset(0);
    session.handleResponse(response);
    assertThat(session.takeReports(1_000).orElseThrow()).isEmpty();
  }

  /** Such a broker keeps its leadership, although the controller may have moved that. */
  @Test
  void doesNotTakeAnEmptyResponseOfALeaderWithoutAControllerAsSilence() throws Exception {
    kafka.createTopic("isolated", 1, 0);
    client.close();
    openClient("isolated");
    startSession(null);
    List<SourceReport> reports = List.of();
    long clockMillis = 0;
    while (reports.isEmpty()) {
      session.handleResponse(fetchResponse());
      reports = session.takeReports(clockMillis += 1_000).orElseThrow();
    }

    kafka.stopBroker(0);
    while (!String.valueOf(session.findFailure()).contains("controller")) {
      session.handleResponse(fetchResponse());
    }

    assertThat(session.takeReports(clockMillis + 1_000).orElseThrow()).isEmpty();
  }

  @Test
  void takesAnEmptyResponseAsSilenceWhileAFollowerIsDown() {
    kafka.stopBroker(1);
    startSession(null);
    progress = createProgress(null, 1, false, CommittedSourceOffset.createInitial(3));

    List<SourceReport> reports = List.of();
    for (long clockMillis = 1_000; reports.isEmpty(); clockMillis += 1_000) {
      session.handleResponse(fetchResponse());
      reports = session.takeReports(clockMillis).orElseThrow();
    }

    assertThat(reports.getFirst().nextOffset()).isEqualTo(3);
  }

  @Test
  void resetsToNoMessageBeforeTheStartTimeOfAnUnreadTopic() throws Exception {
    long startMillis = System.currentTimeMillis() + 60_000;
    try (var producer =
        new KafkaProducer<byte[], byte[]>(kafka.createSettings().createProducerProperties())) {
      producer.send(new ProducerRecord<>("input", 0, startMillis, null, new byte[1])).get();
    }
    String start = "topic: input, start: '%s'".formatted(Instant.ofEpochMilli(startMillis));
    jobFile = JOB_FILE.replace("topic: input", start);
    var request =
        new SourceResetRequest(null, Map.of(), client.findTopic().identity().topicId(), null);
    client.close();
    kafka.createTopic("former", 0);
    openClient("former");
    startSession(null);

    try (SourceTopic topic = new SourceTopic(kafka.createSettings(), "input")) {
      assertThat(SourceResetPlanner.planReset(request, progress, topic).topic().ranges())
          .containsExactly(new TopicRanges.Range(3, TopicRanges.UNBOUNDED_OFFSET, 0));
    }
  }

  @Test
  void refusesAResetThatWouldEndTheTruncationOfAnUnlistedPartition() {
    progress =
        createProgress(
            null, 2, false, new CommittedSourceOffset(0, 1, null, 0, List.of(), true, false));
    var request = new SourceResetRequest(null, Map.of(0, 2L), null, null);

    try (SourceTopic topic = new SourceTopic(kafka.createSettings(), "input")) {
      assertThatThrownBy(() -> SourceResetPlanner.planReset(request, progress, topic))
          .hasMessageContaining("truncated partition=1");
    }
  }

  /** The new partition may have older messages, whose windows the others would close. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsNoBacklogUntilTheLedgerHasAnAddedPartition(boolean isLive) throws Exception {
    try (Admin admin = Admin.create(kafka.createSettings().createAdminProperties())) {
      admin
          .createPartitions(Map.of("input", NewPartitions.increaseTo(2, List.of(List.of(0, 1)))))
          .all()
          .get();
    }
    try (var producer =
        new KafkaProducer<byte[], byte[]>(kafka.createSettings().createProducerProperties())) {
      producer.send(new ProducerRecord<>("input", 1, null, "{}".getBytes(UTF_8))).get();
    }
    for (int partitionCount : List.of(1, 2)) {
      startSession(null, partitionCount, isLive);
      session.handleResponse(fetchResponse());
      assertThat(session.findFailure()).isNull();
      assertThat(
              session.takeReports(1_000).orElse(List.of()).stream()
                  .mapToLong(SourceReport::nextOffset)
                  .sum())
          .isEqualTo(partitionCount == 1 ? 0 : 3);
    }
  }

  @Test
  void scansABacklogInsteadOfPassingItsUnreadMessages() {
    long startMillis = System.currentTimeMillis() - 86_400_000;
    try (var producer =
        new KafkaProducer<byte[], byte[]>(kafka.createSettings().createProducerProperties())) {
      for (int index = 0; index < 40_000; index++) {
        long timeMillis = startMillis + index + (index < 39_000 ? 3_600_000 : 0);
        String value =
            "{\"meter_id\": 1, \"ts\": \"%s\"}".formatted(Instant.ofEpochMilli(timeMillis));
        producer.send(new ProducerRecord<>("input", value.getBytes(UTF_8)));
      }
    }
    startSession(null);
    SourceReport report = null;
    for (long clockMillis = 1_000;
        report == null || report.times().reachedMillis() == 0;
        clockMillis += 1_000) {
      var response = fetchResponse();
      for (var data : response.partitions()) {
        BatchRange.truncateResponse(data, BatchRange.listRanges(data).stream().limit(1).toList());
      }
      session.handleResponse(response);
      report = session.takeReports(clockMillis).orElseThrow().stream().findFirst().orElse(null);
    }

    assertThat(report.nextOffset()).isLessThan(5_000);
    assertThat(report.times().reachedMillis()).isEqualTo(startMillis + 39_000);
  }

  private Path getSegmentPath(int brokerId) {
    return directory.resolve("log-%d/input-0/00000000000000000000.log".formatted(brokerId));
  }

  private void corruptOffset(int brokerId, int position, long baseOffset) throws IOException {
    try (var segment = FileChannel.open(getSegmentPath(brokerId), StandardOpenOption.WRITE)) {
      segment.write(ByteBuffer.allocate(Long.BYTES).putLong(0, baseOffset), position);
    }
  }

  private MemoryPool.Reservation createReservation() {
    return pool.createReservation("source", 1);
  }

  private SourceClient.Response<SourceFetcher.Fetch> fetchResponse() {
    List<SourceClient.Response<SourceFetcher.Fetch>> responses = List.of();
    while (responses.isEmpty()) {
      assertThat(Thread.currentThread().isInterrupted()).as("the test has timed out").isFalse();
      responses = client.pollResponses(session.startRequests(progress, client.findTopic()));
    }
    return responses.getFirst();
  }

  private void startSession(Format1SourceOffset format1SourceOffset) {
    startSession(format1SourceOffset, 1, false);
  }

  private void startSession(
      Format1SourceOffset format1SourceOffset, int partitionCount, boolean isLive) {
    progress =
        createProgress(
            format1SourceOffset, partitionCount, isLive, CommittedSourceOffset.createInitial(0));
    session =
        new SourceSession(
            new SourceResources(
                new UUID(0, 0),
                kafka.createSettings(),
                client,
                committer,
                (_, _) -> null,
                this::createReservation),
            progress);
  }

  private SourceProgress createProgress(
      Format1SourceOffset format1SourceOffset,
      int partitionCount,
      boolean isLive,
      CommittedSourceOffset offset) {
    return new SourceProgress(
        JobPlanner.planJob(jobFile, new ClusterSize(1, 1)),
        new SourceBinding(client.findTopic().identity(), false, 0, 0, Map.of()),
        Collections.nCopies(
            partitionCount,
            new SourceProgress.Partition(offset, TopicRanges.UNBOUNDED_OFFSET, null, 0)),
        format1SourceOffset,
        List.of(0),
        isLive,
        false,
        false,
        false,
        false,
        false,
        0,
        0,
        System.currentTimeMillis());
  }
}
