package dev.ridethrough.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log is written as the leader epoch of each offset, with one batch for each. */
class CopyPlanTest {
  private static final int BATCH_BYTES = encodeBatch(0, 0).length;

  /** The log that the sample of {@code synced-ranges}, written by release 0.1.0, describes. */
  private static final String SYNCED_LOG = "0".repeat(20);

  @TempDir private Path directory;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a follower lags, 00, 0000, 000, 0000",
    "an old leader has a longer tail, 000000, 0011, 001, 0011",
    "two old leaders diverge, 0000, 011, 02, 02",
  })
  void followsTheLatestLeader(
      String name, String first, String second, String third, String expected) throws IOException {
    writeLogs(first, second, third);
    assertThat(planLog()).as(name).isEqualTo(expected);
  }

  @Test
  void followsALeaderThatAppendedNothing() throws IOException {
    writeLogs("001", "0000", "0000");
    Files.writeString(getFile(1, "leader-epoch-checkpoint"), "0\n2\n0 0\n2 4\n");
    assertThat(planLog()).isEqualTo("0000");
  }

  @Test
  void toleratesAnyFlippedBitOnOneReplica() throws IOException {
    writeLogs("0011", "0011", "000");
    for (Path file : List.of(getSegment(0), getFile(0, "leader-epoch-checkpoint"))) {
      for (int bitIndex = 0; bitIndex < Files.size(file) * Byte.SIZE; bitIndex++) {
        flipBit(file, bitIndex);
        assertThat(planLog()).as("bitIndex=%d of %s", bitIndex, file).isEqualTo("0011");
        flipBit(file, bitIndex);
      }
    }
  }

  @Test
  void dropsATornTail() throws IOException {
    writeLogs("000");
    Files.write(
        getSegment(0), Arrays.copyOf(Files.readAllBytes(getSegment(0)), 3 * BATCH_BYTES - 1));
    assertThat(planLog()).isEqualTo("00");
  }

  @Test
  void omitsTrimmedRecords() throws IOException {
    writeLogs("0", "00111", "00111");
    for (int broker = 1; broker <= 2; broker++) {
      Files.writeString(getFile(broker, "leader-epoch-checkpoint"), "0\n1\n1 3\n");
    }
    assertThat(planLog()).isEqualTo("11");
  }

  @Test
  void refusesARecordThatIsCorruptEverywhere() throws IOException {
    writeLogs("000", "000");
    flipBit(getSegment(0), 2 * BATCH_BYTES * Byte.SIZE - 1);
    flipBit(getSegment(1), 2 * BATCH_BYTES * Byte.SIZE - 1);
    assertThatThrownBy(this::planLog).hasMessageContaining("offset=1 of ridethrough.control-0");
  }

  @Test
  void refusesAnyFlippedBitInTheOnlyReplica() throws IOException {
    writeLogs("000");
    for (int bitIndex = 0; bitIndex < 3 * BATCH_BYTES * Byte.SIZE; bitIndex++) {
      flipBit(getSegment(0), bitIndex);
      assertThatThrownBy(this::planLog, "bitIndex=%d", bitIndex)
          .isInstanceOf(ConfigurationException.class);
      flipBit(getSegment(0), bitIndex);
    }
  }

  @Test
  void refusesAZeroedTailOnTwoOfThreeReplicas() throws IOException {
    writeLogs("000", "000", "0");
    byte[] zeroed = Arrays.copyOf(encodeBatch(0, 0), 3 * BATCH_BYTES);
    Files.write(getSegment(0), zeroed);
    assertThat(planLog()).isEqualTo("000");

    Files.write(getSegment(1), zeroed);
    assertThatThrownBy(this::planLog)
        .hasMessageContaining("position=%d of %s", BATCH_BYTES, getSegment(1));
  }

  @Test
  void dropsATailThatIsTornAtAnyByte() throws IOException {
    writeLogs("000");
    byte[] content = Files.readAllBytes(getSegment(0));
    for (int byteCount = 2 * BATCH_BYTES; byteCount < content.length; byteCount++) {
      Files.write(getSegment(0), Arrays.copyOf(content, byteCount));
      assertThat(planLog()).as("byteCount=%d", byteCount).isEqualTo("00");
    }
  }

  @ParameterizedTest
  @CsvSource({"'', 8 0", "00, 0 0;9 2", "0011, 9 4", "0011, 9 100"})
  void keepsBatchesThatOnlyACorruptCheckpointContradicts(String log, String epochs)
      throws IOException {
    writeLogs("001", "0011", log);
    Files.writeString(
        getFile(2, "leader-epoch-checkpoint"), "0\n1\n" + epochs.replace(';', '\n') + "\n");

    assertThat(planLog()).isEqualTo("0011");
  }

  @Test
  void refusesAReplicaOfAnEarlierCluster() throws IOException {
    writeLogs("000", "000", "0022");
    for (int broker = 0; broker < 3; broker++) {
      Files.writeString(
          getFile(broker, "partition.metadata"),
          "version: 0\ntopic_id: "
              + (broker < 2 ? "m3AKqpftSduFsKoV6Hm8Eg" : "ydO64WVYOhqrSzHfcolLnQ"));
    }

    assertThatThrownBy(this::planLog).hasMessageContaining("different clusters");
  }

  @Test
  void toleratesACorruptByteInOneTopicId() throws IOException {
    writeLogs("000", "000", "000");
    for (int broker = 0; broker < 3; broker++) {
      Files.writeString(getFile(broker, "partition.metadata"), "topic_id: m3AKqpftSduFsKoV6Hm8Eg");
    }
    flipBit(getFile(0, "partition.metadata"), 10 * Byte.SIZE);

    assertThat(planLog()).isEqualTo("000");
  }

  @Test
  void refusesTwoLostDisks() throws IOException {
    writeLogs("00");
    Files.createDirectory(directory.resolve("1"));
    assertThat(planLog()).isEqualTo("00");
    Files.createDirectory(directory.resolve("2"));
    assertThatThrownBy(this::planLog).hasMessageContaining("only 1 of 3 brokers");
  }

  @Test
  void brokerOnAnEmptyDiskReportsThatItLacksAPlannedExtent() throws IOException {
    writeLogs("00");
    KafkaDirectory log = new KafkaDirectory(directory.resolve("0"));
    KafkaDirectory.Inventory inventory = log.scanInventory("0");
    Replica replica = inventory.replicas().getFirst();
    Extent extent = replica.extents().getFirst();
    assertThat(log.readExtent(inventory, replica.partition(), extent)).hasSize(2 * BATCH_BYTES);

    KafkaDirectory emptyLog = new KafkaDirectory(directory.resolve("empty"));
    assertThat(emptyLog.readExtent(emptyLog.scanInventory("0"), replica.partition(), extent))
        .isNull();
  }

  @Test
  void withholdsAnExtentWithAnyBitFlippedAfterTheScan() throws IOException {
    writeLogs("00");
    KafkaDirectory log = new KafkaDirectory(directory.resolve("0"));
    KafkaDirectory.Inventory inventory = log.scanInventory("0");
    Replica replica = inventory.replicas().getFirst();

    for (int bitIndex = 0; bitIndex < 2 * BATCH_BYTES * Byte.SIZE; bitIndex++) {
      // The copy does not read a batch's leader epoch, in bytes 12 to 15.
      if (bitIndex / Byte.SIZE % BATCH_BYTES / Integer.BYTES != 3) {
        flipBit(getSegment(0), bitIndex);
        assertThat(log.readExtent(inventory, replica.partition(), replica.extents().getFirst()))
            .as("bitIndex=%d", bitIndex)
            .isNull();
        flipBit(getSegment(0), bitIndex);
      }
    }
  }

  @Test
  void refusesTheOnlyReplicaTruncatedBelowItsSyncedOffset() throws IOException {
    writeSyncedLogs(SYNCED_LOG + "0");
    truncateSegment(0, SYNCED_LOG.length() * BATCH_BYTES + 30);
    assertThat(planLog()).isEqualTo(SYNCED_LOG);

    for (int byteCount : List.of(SYNCED_LOG.length() * BATCH_BYTES - 1, BATCH_BYTES)) {
      truncateSegment(0, byteCount);
      assertThatThrownBy(this::planLog).hasMessageContaining("synced to offset=20");
    }

    Files.delete(getFile(0, "../synced-ranges"));
    assertThat(planLog()).isEqualTo("0");
  }

  @Test
  void refusesTheOnlyReplicaWithoutItsSegmentOrDirectory() throws IOException {
    writeSyncedLogs(SYNCED_LOG);
    for (Path path : List.of(getSegment(0), getSegment(0).getParent())) {
      Utils.delete(path.toFile());
      assertThatThrownBy(this::planLog).hasMessageContaining("synced to offset=20");
    }
  }

  @Test
  void refusesAMissingFirstSegmentThatWasNotTrimmed() throws IOException {
    writeSyncedLogs(SYNCED_LOG);
    Files.delete(getSegment(0));
    Files.write(getFile(0, "00000000000000000019.log"), encodeBatch(19, 0));

    assertThatThrownBy(this::planLog).hasMessageContaining("offset=0 of ridethrough.control-0");
  }

  @Test
  void toleratesOneTruncatedReplicaButNotTwo() throws IOException {
    writeSyncedLogs(SYNCED_LOG, SYNCED_LOG, SYNCED_LOG);
    truncateSegment(0, BATCH_BYTES);
    assertThat(planLog()).isEqualTo(SYNCED_LOG);

    truncateSegment(1, BATCH_BYTES);
    assertThatThrownBy(this::planLog).hasMessageContaining("synced to offset=20");
  }

  /** A running broker keeps its scan. */
  @Test
  void advisesARestartAfterTheRepair() throws IOException {
    writeSyncedLogs(SYNCED_LOG);
    truncateSegment(0, BATCH_BYTES);

    assertThatThrownBy(this::planLog).hasMessageEndingWith("then restart those brokers");
  }

  @ParameterizedTest
  @ValueSource(strings = {"records.txt", "snapshots.txt"})
  void toleratesACorruptReplicaOfACancelledJobOnOneBroker(String sampleName) throws IOException {
    SampleLog sample = new SampleLog("stored-formats/v1/" + sampleName);

    assertThat(planWithCorruptInput(sample, new UUID(0, 1)))
        .extracting(CopyPlan::partition)
        .containsExactly(Topics.CONTROL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"records.txt", "snapshots.txt"})
  void refusesACorruptOnlyReplicaOfARunningJob(String sampleName) throws IOException {
    SampleLog sample = new SampleLog("stored-formats/v1/" + sampleName);

    assertThatThrownBy(() -> planWithCorruptInput(sample, sample.getJobId()))
        .hasMessageContainingAll("the log is corrupt from", sample.getJobId().toString());
  }

  /** The control topic has the records of {@code sample}. */
  private List<CopyPlan> planWithCorruptInput(SampleLog sample, UUID jobId) throws IOException {
    writeLogs("00", "00", "00");
    flipBit(getSegment(2), 2 * BATCH_BYTES * Byte.SIZE - 1);
    Path controlDirectory = getSegment(2).getParent();
    Files.move(
        controlDirectory,
        controlDirectory.resolveSibling(KafkaDirectory.formatName(Topics.getInput(jobId, 0))));
    List<LogRecord> records = sample.getRecords(Topics.CONTROL);
    String controlLog = "0".repeat((int) records.getLast().offset() + 1);
    writeLogs(controlLog, controlLog, controlLog);
    return LogCopy.planCopies(
        scanInventories(),
        (_, piece) ->
            records.stream()
                .filter(record -> record.offset() >= piece.startOffset())
                .filter(record -> record.offset() < piece.endOffset())
                .toList());
  }

  @Test
  void ignoresASyncedRangeWithAWrongChecksum() throws IOException {
    writeSyncedLogs(SYNCED_LOG);
    Path file = getFile(0, "../synced-ranges");
    for (int byteIndex = 0; byteIndex < Files.size(file); byteIndex++) {
      flipBit(file, byteIndex * Byte.SIZE);
      assertThat(planLog()).as("byteIndex=%d", byteIndex).isEqualTo(SYNCED_LOG);
      flipBit(file, byteIndex * Byte.SIZE);
    }
  }

  @ParameterizedTest
  @CsvSource({"00000000000000000000.log", "../meta.properties", "../synced-ranges"})
  void toleratesAnUnreadableFileOnOneBroker(String fileName) throws IOException {
    writeSyncedLogs(SYNCED_LOG, SYNCED_LOG, SYNCED_LOG);
    makeFileUnreadable(getFile(2, fileName));

    assertThat(planLog()).isEqualTo(SYNCED_LOG);
  }

  @Test
  void refusesAnUnreadableSegmentOfTheOnlyReplicaBeforeAnIntactOne() throws IOException {
    writeLogs("0");
    Files.write(getFile(0, "00000000000000000001.log"), encodeBatch(1, 0));
    makeFileUnreadable(getSegment(0));

    assertThatThrownBy(this::planLog).hasMessageContaining("%s (unreadable", getSegment(0));
  }

  @Test
  void withholdsAnExtentThatIsTruncatedAfterTheScan() throws IOException {
    writeLogs("00");
    KafkaDirectory log = new KafkaDirectory(directory.resolve("0"));
    KafkaDirectory.Inventory inventory = log.scanInventory("0");
    Replica replica = inventory.replicas().getFirst();
    truncateSegment(0, BATCH_BYTES);

    assertThat(log.readExtent(inventory, replica.partition(), replica.extents().getFirst()))
        .isNull();
  }

  private void writeSyncedLogs(String... logs) throws IOException {
    writeLogs(logs);
    for (int broker = 0; broker < logs.length; broker++) {
      Files.copy(
          Path.of("src/test/resources/stored-formats/v1/synced-ranges"),
          getFile(broker, "../synced-ranges"));
    }
  }

  private void truncateSegment(int broker, int byteCount) throws IOException {
    Files.write(
        getSegment(broker), Arrays.copyOf(Files.readAllBytes(getSegment(broker)), byteCount));
  }

  /** Reading a directory fails also for root. */
  private static void makeFileUnreadable(Path file) throws IOException {
    Files.delete(file);
    Files.createDirectory(file);
  }

  private List<KafkaDirectory.Inventory> scanInventories() throws IOException {
    List<KafkaDirectory.Inventory> inventories = new ArrayList<>();
    for (int broker = 0; Files.exists(directory.resolve("" + broker)); broker++) {
      inventories.add(
          new KafkaDirectory(directory.resolve("" + broker)).scanInventory("" + broker));
    }
    return inventories;
  }

  private String planLog() throws IOException {
    return LogCopy.planCopies(scanInventories(), (_, _) -> List.of()).getFirst().pieces().stream()
        .map(
            piece ->
                Integer.toString(piece.extent().leaderEpoch())
                    .repeat((int) (piece.endOffset() - piece.startOffset())))
        .collect(Collectors.joining());
  }

  private void writeLogs(String... logs) throws IOException {
    for (int broker = 0; broker < logs.length; broker++) {
      ByteArrayOutputStream segment = new ByteArrayOutputStream();
      Map<Integer, String> entries = new TreeMap<>();
      for (int offset = 0; offset < logs[broker].length(); offset++) {
        int epoch = logs[broker].charAt(offset) - '0';
        segment.writeBytes(encodeBatch(offset, epoch));
        entries.putIfAbsent(epoch, epoch + " " + offset + "\n");
      }
      Files.createDirectories(getSegment(broker).getParent());
      Files.write(getSegment(broker), segment.toByteArray());
      Files.writeString(
          getFile(broker, "leader-epoch-checkpoint"),
          "0\n" + entries.size() + "\n" + String.join("", entries.values()));
      Files.writeString(getFile(broker, "../meta.properties"), "cluster.id=sJ-3Gl9fOCyxk9cdcNKzjA");
    }
  }

  private static byte[] encodeBatch(long offset, int epoch) {
    return Utils.toArray(
        MemoryRecords.withRecords(offset, Compression.NONE, epoch, new SimpleRecord(new byte[] {1}))
            .buffer());
  }

  private static void flipBit(Path file, int bitIndex) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bitIndex / Byte.SIZE] ^= (byte) (1 << bitIndex % Byte.SIZE);
    Files.write(file, bytes, StandardOpenOption.WRITE);
  }

  private Path getSegment(int broker) {
    return getFile(broker, "00000000000000000000.log");
  }

  private Path getFile(int broker, String name) {
    return directory.resolve("" + broker, "log", "ridethrough.control-0", name);
  }
}
