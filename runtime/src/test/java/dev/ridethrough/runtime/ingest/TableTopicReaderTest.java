package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.entry.TableTopic;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TableTopicReaderTest extends TableTopicFixture {
  @Test
  void needsNoIndexWhileTheDefaultPartitionerHasPlacedEveryKey() throws Exception {
    createTopic(3, Map.of());
    Map<Long, Long> expected = new HashMap<>();
    for (long meterId = 0; meterId < 20; meterId++) {
      sendRow(null, meterId, 1);
      expected.put(meterId, 1L);
    }
    table.readUntilRows(expected);
    assertThat(table.topic.keyLayout().needsIndex()).isFalse();

    admin.createPartitions(Map.of(name, NewPartitions.increaseTo(5))).all().get();
    for (long meterId = 0; meterId < 20; meterId++) {
      sendRow(4, meterId, 2);
      expected.put(meterId, 2L);
    }
    table.readUntilRows(expected);
    assertThat(table.topic.keyLayout().needsIndex()).isTrue();
  }

  @Test
  void appliesTheLaterMessageOfAKeyInTwoPartitions() throws Exception {
    createTopic(2, Map.of());
    sendRow(0, 1, 1);
    sendRow(1, 1, 2);
    sendRow(1, 2, 1);
    sendRow(0, 2, 2);
    sendRow(1, 3, 1);
    sendValue(0, 3, null);
    table.readUntilRows(Map.of(1L, 2L, 2L, 2L));

    table.restartReader();
    timestamp -= 60_000;
    sendRow(0, 1, 3);
    sendRow(0, 4, 1);
    table.readUntilRows(Map.of(1L, 2L, 2L, 2L, 4L, 1L));

    timestamp--;
    sendRow(1, 4, 2);
    table.readUntil(() -> table.topic.failures().count() == 1);
    assertThat(table.topic.failures().listed().getFirst().cause()).contains("Kafka timestamp");
    sendRow(1, 4, 3);
    table.readUntilRows(Map.of(1L, 2L, 2L, 2L, 4L, 3L));
    assertThat(table.listFailedOffsets()).isEmpty();
  }

  @Test
  void staysUnloadedUntilAnInvalidMessageIsReplacedOrAccepted() throws Exception {
    createTopic(1, Map.of());
    sendValue(0, 1, "replaced");
    sendRow(0, 1, 1);
    sendValue(0, 2, "invalid");
    sendValue(0, 3, "invalid");
    table.readUntil(() -> table.topic.stage() == TableTopic.Stage.INCOMPLETE);
    assertThat(table.listFailedOffsets()).containsExactly(2L, 3L);

    sendRow(0, 2, 1);
    table.readUntil(() -> table.listFailedOffsets().equals(List.of(3L)));
    assertThat(table.topic.isLoaded()).isFalse();

    table.updateSettings("skip_invalid: true");
    table.readUntilRows(Map.of(1L, 1L, 2L, 1L));
    assertThat(table.topic.invalidMessages().count()).isEqualTo(3);
  }

  @Test
  void keepsNamingAnInvalidMessageWhoseKeyOtherRowsShare() throws Exception {
    createTopic(1, Map.of());
    sendValue(0, 99, "invalid");
    sendValue(0, 99, "{\"meter_id\": 3, \"feeder_id\": 1}");

    table.readUntil(() -> table.topic.stage() != TableTopic.Stage.LOADING);

    assertThat(table.listFailedOffsets()).containsExactly(0L);
  }

  /** The ledger lists only 32 failures. */
  @Test
  void namesLaterInvalidMessagesUntilTheirKeysAreWrittenAgain() throws Exception {
    createTopic(1, Map.of());
    table.readUntilRows(Map.of());
    for (long meterId = 0; meterId < 40; meterId++) {
      sendValue(0, meterId, "invalid");
    }
    sendRow(0, 100, 1);
    table.readUntilRows(Map.of(100L, 1L));
    assertThat(table.topic.failures().count()).isEqualTo(40);

    table.restartReader();
    for (long meterId = 0; meterId < 39; meterId++) {
      sendValue(0, meterId, null);
    }
    table.readUntil(() -> table.listFailedOffsets().equals(List.of(39L)));
  }

  @Test
  void appliesOtherChangesBesideANewKeyPastTheLimit() throws Exception {
    createTopic(1, Map.of());
    table.maxKeyCount = 2;
    sendRow(0, 1, 1);
    sendRow(0, 2, 1);
    table.readUntilRows(Map.of(1L, 1L, 2L, 1L));

    sendRow(0, 3, 1);
    sendRow(0, 1, 2);
    table.readUntilRows(Map.of(1L, 2L, 2L, 1L));
    assertThat(table.listFailedOffsets()).containsExactly(2L);

    table.restartReader();
    sendRow(0, 3, 2);
    table.readUntil(() -> table.listFailedOffsets().equals(List.of(4L)));
    sendValue(0, 2, null);
    table.readUntilRows(Map.of(1L, 2L));
    assertThat(table.listFailedOffsets()).containsExactly(4L);
    sendRow(0, 3, 3);
    table.readUntilRows(Map.of(1L, 2L, 3L, 3L));
    assertThat(table.listFailedOffsets()).isEmpty();
  }

  @Test
  void loadsARecreatedTopicAsOneChange() throws Exception {
    createTopic(1, Map.of());
    sendRow(0, 1, 2);
    sendRow(0, 2, 2);
    table.readUntilRows(Map.of(1L, 2L, 2L, 2L));
    int versionCount = table.versions.size();

    producer.close();
    admin.deleteTopics(List.of(name)).all().get();
    createTopic(2, Map.of());
    producer = new KafkaProducer<>(kafka.createSettings().createProducerProperties());
    sendRow(0, 1, 1);
    sendRow(1, 1, 3);
    table.readUntilRows(Map.of(1L, 3L));

    assertThat(table.versions).hasSize(versionCount + 1);
  }

  @Test
  void loadsTheTopicAgainOnceUnreadMessagesAreDeleted() throws Exception {
    createTopic(1, Map.of());
    sendRow(0, 1, 1);
    table.readUntilRows(Map.of(1L, 1L));
    table.restartReader();

    sendValue(0, 1, null);
    sendRow(0, 2, 1);
    deleteMessagesBefore(2);

    table.readUntilRows(Map.of(2L, 1L));
  }

  @Test
  void loadsTheTopicAgainOnceCompactionHasRemovedAnUnreadTombstone() throws Exception {
    createTopic(1, EAGER_COMPACTION);
    table.updateSettings("compacted: true");
    sendRow(0, 1, 1);
    table.readUntilRows(Map.of(1L, 1L));
    table.restartReader();

    deleteAndCompactFirstMeter();

    table.readUntilRows(Map.of(2L, 1L));
  }

  /** An open transaction holds the load after its first row. */
  @Test
  void repeatsALoadDuringWhichARowAndItsTombstoneAreRemoved() throws Exception {
    createTopic(1, EAGER_COMPACTION);
    table.updateSettings("compacted: true");
    sendRow(0, 1, 1);
    try (var open = openTransaction(2, null)) {
      table.readUntil(() -> table.getRows().containsKey(1L));
      open.commitTransaction();
    }
    assertThat(table.topic.isLoaded()).isFalse();

    deleteAndCompactFirstMeter();
    table.readUntil(() -> table.topic.isLoaded());

    assertThat(table.getRows()).isEqualTo(Map.of(2L, 1L));
  }

  /** An open transaction holds the load after its first row. */
  @Test
  void repeatsALoadDuringWhichTheDeleteRetentionIsLoweredAndRaisedAgain() throws Exception {
    createTopic(1, EAGER_COMPACTION);
    table.updateSettings("compacted: true");
    sendRow(0, 1, 1);
    setDeleteRetention(Duration.ofDays(1));
    try (var open = openTransaction(2, null)) {
      table.readUntil(() -> table.getRows().containsKey(1L));
      setDeleteRetention(Duration.ofMillis(1));
      open.commitTransaction();
    }

    deleteAndCompactFirstMeter();
    setDeleteRetention(Duration.ofDays(1));
    table.readUntil(() -> table.topic.isLoaded());

    assertThat(table.getRows()).isEqualTo(Map.of(2L, 1L));
  }

  /** An open transaction holds each load after its first row. */
  @Test
  void finishesARepeatedLoadDuringWhichOnlyReplacedRowsAreRemoved() throws Exception {
    createTopic(1, EAGER_COMPACTION);
    table.updateSettings("compacted: true");
    sendRow(0, 1, 1);
    try (var open = openTransaction(9, null)) {
      table.readUntil(() -> table.getRows().containsKey(1L));
      open.commitTransaction();
    }
    deleteAndCompactFirstMeter();
    sendRow(0, 3, 1);
    try (var open = openTransaction(9, null)) {
      table.readUntil(() -> table.topic.reloadCause() != null);
      table.readUntil(() -> table.topic.reloadCause() == null && table.getRows().containsKey(3L));
      open.commitTransaction();
    }
    assertThat(table.topic.isLoaded()).isFalse();

    long tombstoneOffset = sendValue(0, 4, null);
    sendRow(0, 3, 2);
    compactUpTo(tombstoneOffset);
    table.readUntil(() -> table.topic.isLoaded() || table.topic.reloadCause() != null);

    assertThat(table.topic.reloadCause()).isNull();
    assertThat(table.getRows()).isEqualTo(Map.of(2L, 1L, 3L, 2L));
  }

  /** The pass before the load ends at an open transaction, and so misses the tombstone. */
  @Test
  void repeatsAReloadDuringWhichARowAndALaterTombstoneAreRemoved() throws Exception {
    createTopicWithRetention();
    table.readUntilRows(Map.of());
    table.restartReader();
    sendRow(0, 3, 1);
    sendRow(0, 1, 1);
    deleteMessagesBefore(1);
    try (var open = openTransaction(2, null)) {
      table.readUntil(() -> table.getStagedRows().containsKey(1L));
      open.commitTransaction();
    }

    deleteAndCompactFirstMeter();
    table.readUntil(() -> table.topic.reloadCause() == null);

    assertThat(table.versions).containsExactly(Map.of(), Map.of(2L, 1L));
  }

  /** An open transaction holds each load after its first row. */
  @Test
  @ExpectedToFail("a load that has missed a deletion is repeated as a whole")
  void finishesALoadAlthoughEachAttemptMissesADeletion() throws Exception {
    createTopic(1, EAGER_COMPACTION);
    table.updateSettings("compacted: true");

    for (long meterId : List.of(10L, 11L)) {
      sendRow(0, meterId, 1);
      try (var open = openTransaction(2, null)) {
        table.readUntil(() -> table.getStagedRows().containsKey(meterId));
        open.commitTransaction();
      }
      compactUpTo(sendValue(0, meterId, null));
      table.readUntil(() -> table.topic.isLoaded() || table.topic.reloadCause() != null);
    }

    assertThat(table.topic.reloadCause()).isNull();
  }

  /** The retention deletes the oldest row after each load has read it. */
  @Test
  void finishesALoadOfACompactedTopicWhoseOldestMessagesKeepExpiring() throws Exception {
    createTopicWithRetention();
    int rowCount = 5;
    for (long meterId = 10; meterId < 10 + rowCount; meterId++) {
      sendRow(0, meterId, 1);
    }
    compactBetween(rowCount, sendValue(0, 1, null));

    int loadCount = 0;
    while (!table.topic.isLoaded() && loadCount < rowCount) {
      table.readUntil(() -> table.topic.reloadCause() == null && table.getRows().containsKey(2L));
      deleteMessagesBefore(++loadCount);
      table.readUntil(() -> table.topic.isLoaded() || table.topic.reloadCause() != null);
    }

    assertThat(loadCount).isEqualTo(2);
    assertThat(table.getRows()).containsOnlyKeys(2L, 11L, 12L, 13L, 14L);
  }

  /** An open transaction puts the older version in a later batch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadsTheVersionsOfAnAddedTableAsOneChange(boolean restartsReader) throws Exception {
    createTopic(1, Map.of());
    table.hasValidFrom = true;
    table.isAddedByUpdate = true;
    table.updateSettings("");
    sendValue(0, 1, formatVersion("2", "2024-02-01"));
    try (var open = openTransaction(1, formatVersion("1", "2024-01-01"))) {
      table.readUntil(() -> table.getStagedRows().containsKey(1L));
      if (restartsReader) {
        table.restartReader();
      }
      open.commitTransaction();
    }

    table.readUntil(() -> table.topic.isLoaded());

    assertThat(table.versions).containsExactly(Map.of(), Map.of(1L, 2L));
    sendValue(0, 1, formatVersion("3", "2024-03-01"));
    table.readUntilRows(Map.of(1L, 3L));
  }

  @Test
  void keepsNamingAnInvalidVersionAfterAnotherVersionOfItsKey() throws Exception {
    createTopic(1, Map.of());
    table.hasValidFrom = true;
    table.updateSettings("");
    sendValue(0, 1, formatVersion("\"invalid\"", "2024-01-01"));
    table.readUntil(() -> table.listFailedOffsets().equals(List.of(0L)));

    sendValue(0, 1, formatVersion("2", "2024-02-01"));
    table.readUntil(() -> table.getRows().containsKey(1L));

    assertThat(table.listFailedOffsets()).containsExactly(0L);

    table.restartReader();
    sendValue(0, 1, null);
    table.readUntil(() -> table.getRows().isEmpty());
    assertThat(table.listFailedOffsets()).containsExactly(0L);

    sendValue(0, 1, formatVersion("1", "2024-01-01"));
    table.readUntilRows(Map.of(1L, 1L));
    assertThat(table.listFailedOffsets()).isEmpty();
  }

  @Test
  void keepsNamingAMessageWithAnUnreadableVersionUntilItIsAccepted() throws Exception {
    createTopic(1, Map.of());
    table.hasValidFrom = true;
    table.updateSettings("");
    sendValue(0, 1, formatVersion("1", "invalid"));
    sendValue(0, 1, formatVersion("2", "2024-02-01"));
    sendValue(0, 1, "{\"meter_id\": 1, \"feeder_id\": 3}");
    table.readUntil(() -> table.topic.stage() == TableTopic.Stage.INCOMPLETE);
    assertThat(table.listFailedOffsets()).containsExactly(0L);

    table.updateSettings("skip_invalid: true");
    table.readUntilRows(Map.of(1L, 2L));
  }

  @Test
  void replacesAnInvalidMessageThatOmitsItsVersion() throws Exception {
    createTopic(1, Map.of());
    table.hasValidFrom = true;
    table.updateSettings("");
    sendValue(0, 1, "{\"meter_id\": 1, \"feeder_id\": \"invalid\"}");
    sendRow(0, 1, 2);

    table.readUntilRows(Map.of(1L, 2L));
  }

  @Test
  void keepsNamingTheRefusedVersionsOfAKeyUntilItIsDeleted() throws Exception {
    createTopic(1, Map.of());
    table.hasValidFrom = true;
    table.maxKeyCount = 1;
    table.updateSettings("");
    sendRow(0, 2, 1);
    table.readUntilRows(Map.of(2L, 1L));
    sendValue(0, 1, formatVersion("1", "2024-01-01"));
    sendValue(0, 1, formatVersion("2", "2024-02-01"));
    table.readUntil(() -> table.listFailedOffsets().equals(List.of(1L, 2L)));

    sendValue(0, 2, null);
    sendValue(0, 1, formatVersion("3", "2024-03-01"));
    table.readUntilRows(Map.of(1L, 3L));
    assertThat(table.listFailedOffsets()).containsExactly(1L, 2L);

    sendValue(0, 1, null);
    table.readUntilRows(Map.of());
    assertThat(table.listFailedOffsets()).isEmpty();
  }

  /** No checksum covers a batch's offset. */
  @Test
  void skipsNoChangeAtACorruptOffset() throws Exception {
    createTopic(1, Map.of("cleanup.policy", "compact"));
    Path segmentPath = directory.resolve("log-0/%s-0/00000000000000000000.log".formatted(name));
    sendRow(0, 1, 1);
    long position = Files.size(segmentPath);
    sendRow(0, 1, 2);
    sendRow(0, 2, 1);
    try (var segment = FileChannel.open(segmentPath, StandardOpenOption.WRITE)) {
      segment.write(ByteBuffer.allocate(Long.BYTES).putLong(0, 4_096), position);
    }

    table.readUntil(
        () ->
            table.reader.hasFailure()
                && table.reader.describeFailure(table.topic).contains("corrupt"));

    assertThat(table.topic.isLoaded()).isFalse();
    assertThat(table.getRows()).doesNotContainKey(2L);
  }

  @Test
  void describesALastingRefusalWithItsLag() throws Exception {
    createTopic(1, Map.of());
    table.readUntilRows(Map.of());
    table.refusesCommits = true;
    sendRow(0, 1, 1);
    table.readUntil(() -> table.reader.hasFailure());
    sendRow(0, 2, 1);

    assertThat(table.reader.describeFailure(table.topic))
        .contains("disk is full", "2 offsets behind");
    table.refusesCommits = false;
    table.readUntilRows(Map.of(1L, 1L, 2L, 1L));
  }

  /** Returns a producer whose open transaction has one message. */
  private KafkaProducer<byte[], byte[]> openTransaction(long meterId, String value)
      throws Exception {
    return openTransaction(name, meterId, value);
  }

  /** Returns once the broker reports {@code retention}. */
  private void setDeleteRetention(Duration retention) throws Exception {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
    var entry = new ConfigEntry("delete.retention.ms", Long.toString(retention.toMillis()));
    var operation = new AlterConfigOp(entry, AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(topic, List.of(operation))).all().get();
    String reportedValue;
    do {
      Thread.sleep(50);
      var configs = admin.describeConfigs(List.of(topic)).all().get();
      reportedValue = configs.get(topic).get(entry.name()).value();
    } while (!reportedValue.equals(entry.value()));
  }

  /** Returns a row of meter 1 that is valid from {@code date}. */
  private static String formatVersion(String feederJson, String date) {
    return "{\"meter_id\": 1, \"feeder_id\": %s, \"since\": \"%sT00:00:00Z\"}"
        .formatted(feederJson, date);
  }

  private void createTopicWithRetention() throws Exception {
    Map<String, String> configs = new HashMap<>(EAGER_COMPACTION);
    configs.put("cleanup.policy", "compact,delete");
    createTopic(1, configs);
    table.updateSettings("compacted: true");
  }
}
