package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.config.NodeConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.storage.internals.checkpoint.CleanShutdownFileHandler;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crash recovery of one segment, all of whose records are below the recovery point. */
class BrokerDiskTest {
  private static final int RECORD_COUNT = 3;

  @TempDir private Path dataDirectory;
  private BrokerDisk disk;
  private Path partitionDirectory;
  private byte[] syncedRecords;

  @BeforeEach
  void writeSegment() throws Exception {
    KafkaPatches.applyPatches();
    disk = new BrokerDisk(dataDirectory);
    partitionDirectory = Files.createDirectories(disk.getLogDirectory().resolve("topic-0"));
    try (LogSegment segment =
        LogSegment.open(
            partitionDirectory.toFile(), 0, new LogConfig(Map.of()), Time.SYSTEM, 0, false)) {
      for (int offset = 0; offset < RECORD_COUNT; offset++) {
        SimpleRecord record = new SimpleRecord(offset, new byte[10_000]);
        segment.append(offset, MemoryRecords.withRecords(offset, Compression.NONE, record));
      }
      segment.onBecomeInactiveSegment();
    }
    Files.writeString(
        disk.getLogDirectory().resolve("recovery-point-offset-checkpoint"),
        "0\n1\ntopic 0 " + RECORD_COUNT + "\n");
    syncedRecords = Files.readAllBytes(getFile(0, "log"));
  }

  @Test
  void freesOpenSegmentsOfStrayLogsOnly() throws Exception {
    Path strayDirectory = Files.createDirectory(disk.getLogDirectory().resolve("topic-0.1f-stray"));
    Path segment = getFile(0, "log");
    Path straySegment = Files.copy(segment, strayDirectory.resolve(segment.getFileName()));

    try (FileChannel openSegment = FileChannel.open(straySegment)) {
      disk.deleteStrayLogs();
      assertThat(openSegment.size()).isZero();
    }

    assertThat(strayDirectory).doesNotExist();
    assertThat(segment).hasBinaryContent(syncedRecords);
  }

  @ParameterizedTest
  @ValueSource(strings = {"index", "timeindex"})
  void rebuildsIndexWhoseEntriesWereNotSynced(String suffix) throws Exception {
    byte[] expectedEntries = Files.readAllBytes(getFile(0, suffix));
    Files.write(getFile(0, suffix), new byte[24_000]);

    recoverLog();

    assertThat(getFile(0, suffix)).isNotEmptyFile().hasBinaryContent(expectedEntries);
    assertThat(hasCleanShutdownFile()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 30, 5_000})
  void truncatesIncompleteLastBatch(int writtenByteCount) throws Exception {
    Files.write(
        getFile(0, "log"),
        Arrays.copyOf(syncedRecords, writtenByteCount),
        StandardOpenOption.APPEND);

    assertThat(disk.findCorruptSegment()).isEmpty();
    recoverLog();

    assertThat(getFile(0, "log")).hasBinaryContent(syncedRecords);
    assertThat(hasCleanShutdownFile()).isTrue();
  }

  @Test
  void keepsRecordsAndFailsWhenProducerSnapshotCannotBeWritten() throws IOException {
    // A directory with the file's name causes an IOException, as a full disk does.
    Files.createDirectory(getFile(RECORD_COUNT, "snapshot"));

    assertRecoveryFailsWithoutLoss();
  }

  @Test
  void writesNoCleanShutdownFileWhenIndexCannotBeOpened() throws IOException {
    Files.delete(getFile(0, "timeindex"));
    Files.createDirectory(getFile(0, "timeindex"));

    assertRecoveryFailsWithoutLoss();
  }

  /** The indexes are in the first batch's offset, length, epoch, magic, checksum and value. */
  @ParameterizedTest
  @ValueSource(ints = {6, 8, 11, 13, 16, 18, 5_000})
  void findsFlippedBitInSyncedBatchWithoutChangingIt(int byteIndex) throws IOException {
    syncedRecords[byteIndex] ^= 1;
    Files.write(getFile(0, "log"), syncedRecords);

    assertThat(disk.findCorruptSegment()).contains(getFile(0, "log"));
    assertThat(getFile(0, "log")).hasBinaryContent(syncedRecords);
  }

  @Test
  void treatsZerosAfterRecoveryPointAsTornWrite() throws IOException {
    Files.write(getFile(0, "log"), new byte[4_096], StandardOpenOption.APPEND);

    assertThat(disk.findCorruptSegment()).isEmpty();
  }

  @Test
  void findsInvalidMetadataBatchOnlyBeforeValidOne() throws IOException {
    Path segment =
        Files.createDirectory(disk.getLogDirectory().resolve("__cluster_metadata-0"))
            .resolve(getFile(0, "log").getFileName());
    syncedRecords[25_000] ^= 1;
    Files.write(segment, syncedRecords);
    assertThat(disk.findCorruptSegment()).isEmpty();

    syncedRecords[5_000] ^= 1;
    Files.write(segment, syncedRecords);
    assertThat(disk.findCorruptSegment()).contains(segment);
  }

  @Test
  void restoresTrimThatOnlyLeaderEpochsRecord() throws Exception {
    Files.writeString(partitionDirectory.resolve("leader-epoch-checkpoint"), "0\n1\n5 2\n");

    recoverLog();

    assertThat(disk.getLogDirectory().resolve("log-start-offset-checkpoint"))
        .hasContent("0\n1\ntopic 0 2\n");
    assertThat(getFile(0, "log")).hasBinaryContent(syncedRecords);
  }

  @Test
  void discardsBrokerEpochOnlyWhenLogEndsBelowRecoveryPoint() throws Exception {
    var shutdownFile = new CleanShutdownFileHandler(disk.getLogDirectory().toString());
    recoverLog();
    assertThat(shutdownFile.read()).hasValue(1);

    shutdownFile.delete();
    Files.write(getFile(0, "log"), new byte[0]);
    recoverLog();
    assertThat(shutdownFile.read()).hasValue(-1);
  }

  private void assertRecoveryFailsWithoutLoss() {
    Throwable failure = catchThrowable(this::recoverLog);

    assertThat(getFile(0, "log")).hasSize(syncedRecords.length);
    assertThat(hasCleanShutdownFile()).isFalse();
    assertThat(failure).hasMessageContaining("data-dir=" + dataDirectory);
  }

  private void recoverLog() throws Exception {
    // Recovery opens no socket.
    Endpoint endpoint = new Endpoint("127.0.0.1", 19_092);
    NodeConfig node =
        new NodeConfig("b", "r", endpoint, endpoint, 0, endpoint.toString(), null, null);
    BrokerTopology topology = new BrokerTopology(List.of(endpoint));
    disk.recoverLog(BrokerSettings.createKafkaConfig(node, topology, disk.getLogDirectory()), 1);
  }

  private boolean hasCleanShutdownFile() {
    return new CleanShutdownFileHandler(disk.getLogDirectory().toString()).exists();
  }

  private Path getFile(long offset, String suffix) {
    return partitionDirectory.resolve("%020d.%s".formatted(offset, suffix));
  }
}
