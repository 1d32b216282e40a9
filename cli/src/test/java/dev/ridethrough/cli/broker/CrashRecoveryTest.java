package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A crashed log with three segments, each with three batches and a leader epoch of its own. */
class CrashRecoveryTest {
  private static final int BATCHES_PER_SEGMENT = 3;
  private static final int LAST_BASE_OFFSET = 6;
  private static final int END_OFFSET = 9;
  private static final String EPOCH_FILE = "leader-epoch-checkpoint";

  @TempDir private Path logDirectory;
  private TrackedLog log;
  private Path lastSegment;
  private byte[] syncedRecords;

  @BeforeEach
  void writeLog() throws Exception {
    KafkaPatches.applyPatches();
    log = new TrackedLog(logDirectory, "topic-0");
    for (int offset = 0; offset < END_OFFSET; offset++) {
      if (offset > 0 && offset % BATCHES_PER_SEGMENT == 0) {
        log.getLog().roll();
        log.checkpointRecoveryPoint();
      }
      log.appendBatch(offset, offset / BATCHES_PER_SEGMENT, 1);
    }
    lastSegment = log.getFile(LAST_BASE_OFFSET, "log");
    syncedRecords = Files.readAllBytes(lastSegment);
  }

  @Test
  void findsEveryFlippedHeaderBitAboveRecoveryPoint() throws IOException {
    int batchBytes = syncedRecords.length / BATCHES_PER_SEGMENT;
    for (int position = 0; position < syncedRecords.length; position += batchBytes) {
      // The header has 61 bytes, and the record follows.
      for (int bitIndex = 8 * position; bitIndex < 8 * (position + 70); bitIndex++) {
        byte[] bytes = flipBit(syncedRecords, bitIndex);
        Files.write(lastSegment, bytes);

        assertThat(log.findCorruption()).as("bitIndex=%d", bitIndex).isPresent();
        assertThat(Files.readAllBytes(lastSegment)).isEqualTo(bytes);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "00000000000000000000.log",
        "00000000000000000003.log",
        "00000000000000000006.log",
        EPOCH_FILE,
        "partition.metadata"
      })
  void findsShortenedEmptyOrDeletedFile(String name) throws IOException {
    Path file = log.getFile(name);
    byte[] bytes = Files.readAllBytes(file);
    for (int length : List.of(bytes.length - 2, bytes.length / BATCHES_PER_SEGMENT, 0)) {
      Files.write(file, Arrays.copyOf(bytes, length));
      assertThat(log.findCorruption()).as("length=%d", length).isPresent();
    }

    Files.delete(file);
    assertThat(log.findCorruption()).isPresent();
    assertThat(file).doesNotExist();
  }

  @Test
  void findsDeletedPartitionDirectory() throws IOException {
    Utils.delete(log.getLog().dir());

    assertThat(log.findCorruption().orElseThrow()).contains("log=" + log.getLog().dir());
  }

  @Test
  void findsLostLastBatchOfMetadataLog() throws IOException {
    TrackedLog metadataLog = new TrackedLog(logDirectory, "__cluster_metadata-0");
    metadataLog.appendBatch(0, 1, 1);
    assertThat(metadataLog.findCorruption()).isEmpty();

    Files.write(metadataLog.getFile(0, "log"), new byte[0]);
    assertThat(metadataLog.findCorruption()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 30, 2_000})
  void truncatesIncompleteLastBatch(int writtenByteCount) throws Exception {
    Files.write(
        lastSegment, Arrays.copyOf(syncedRecords, writtenByteCount), StandardOpenOption.APPEND);

    assertRecoveryKeepsRecordsFrom(0);
  }

  @Test
  void truncatesUnsyncedBatchesThatWereWrittenOutOfOrder() throws Exception {
    byte[] tornBatches = syncedRecords.clone();
    Arrays.fill(tornBatches, 512, 1024, (byte) 1);
    Files.write(lastSegment, tornBatches, StandardOpenOption.APPEND);

    assertRecoveryKeepsRecordsFrom(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0\n1\ntopic 0 8\n", "0\n1\ntopic 0 x\n", "1\n"})
  void restoresTrimWhateverKafkaCheckpointsHold(String content) throws Exception {
    log.trimLog(4);
    Files.writeString(logDirectory.resolve("log-start-offset-checkpoint"), content);
    Files.writeString(logDirectory.resolve("recovery-point-offset-checkpoint"), content);

    assertRecoveryKeepsRecordsFrom(4);
  }

  @Test
  void storesNeitherRangesNorEpochsForAppendOrTrim() throws Exception {
    int expectedSyncCount = log.getSyncCount();
    String expectedEpochs = Files.readString(log.getFile(EPOCH_FILE));

    log.trimLog(4);
    log.appendBatch(END_OFFSET, 2, 1);

    assertThat(log.getSyncCount()).isEqualTo(expectedSyncCount);
    assertThat(log.getFile(EPOCH_FILE)).hasContent(expectedEpochs);
  }

  @Test
  void keepsTrimThroughPowerLossOnceTrimmedEpochsAreStored() throws Exception {
    log.trimLog(4);
    log.getLog().assignEpochStartOffset(3, END_OFFSET);
    log.discardUnsyncedRanges();

    assertRecoveryKeepsRecordsFrom(4);
  }

  @Test
  void acceptsSegmentsThatCompactionEmptied() throws Exception {
    var kafkaLog = log.getLog();
    var emptySegment = UnifiedLog.createNewCleanedSegment(kafkaLog.dir(), kafkaLog.config(), 0);
    kafkaLog.replaceSegments(List.of(emptySegment), kafkaLog.logSegments().subList(0, 2));
    log.discardUnsyncedRanges();

    assertRecoveryKeepsRecordsFrom(0);
  }

  @Test
  void acceptsPowerLossAfterTopicDeletion() throws Exception {
    log.recoverAndReopenLog();
    log.getLog().renameDir(UnifiedLog.logDeleteDirName(log.getLog().topicPartition()), false);
    log.discardUnsyncedRanges();
    assertThat(log.findCorruption()).isEmpty();

    log.recoverLog();
    assertThat(SyncedRangeFile.readRanges(logDirectory)).isEmpty();
  }

  @Test
  void discardsBrokerEpochAndInfersNoTrimWhenRangesAreMissing() throws Exception {
    Files.delete(logDirectory.resolve(SyncedRangeFile.FILE_NAME));
    Files.writeString(log.getFile(EPOCH_FILE), "0\n1\n2 8\n");

    log.recoverLog();

    assertThat(log.getShutdownFile().read()).hasValue(-1);
    assertRecoveryKeepsRecordsFrom(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"index", "timeindex"})
  void rebuildsIndexWhoseEntriesWereNotSynced(String suffix) throws Exception {
    log.getLog().activeSegment().onBecomeInactiveSegment();
    Path index = log.getFile(LAST_BASE_OFFSET, suffix);
    byte[] expectedEntries = Files.readAllBytes(index);
    Files.write(index, new byte[24_000]);

    assertRecoveryKeepsRecordsFrom(0);

    assertThat(index).isNotEmptyFile().hasBinaryContent(expectedEntries);
  }

  @ParameterizedTest
  @ValueSource(strings = {"index", "timeindex"})
  void lowersRecoveryPointForEveryFlippedBitOfRolledIndex(String suffix) throws IOException {
    Path index = log.getFile(BATCHES_PER_SEGMENT, suffix);
    byte[] entries = Files.readAllBytes(index);
    assertThat(entries).isNotEmpty();
    assertThat(IndexScan.lowerRecoveryPoint(index.getParent(), END_OFFSET)).isEqualTo(END_OFFSET);

    for (int bitIndex = 0; bitIndex < 8 * entries.length; bitIndex++) {
      Files.write(index, flipBit(entries, bitIndex));
      assertThat(IndexScan.lowerRecoveryPoint(index.getParent(), END_OFFSET))
          .as("bitIndex=%d", bitIndex)
          .isEqualTo(BATCHES_PER_SEGMENT);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, index", "3, timeindex", "6, index", "6, timeindex"})
  void rebuildsDamagedIndexAfterCleanShutdown(int baseOffset, String suffix) throws Exception {
    log.recoverLog();
    Path index = log.getFile(baseOffset, suffix);
    byte[] expectedEntries = Files.readAllBytes(index);

    for (byte[] entries : List.of(flipBit(expectedEntries, 40), new byte[0])) {
      Files.write(index, entries);
      // An offset index without entries is slow, but right.
      boolean isValid = entries.length == 0 && baseOffset == 0;
      assertRecoveryKeepsRecordsFrom(0);
      assertThat(index).hasBinaryContent(isValid ? entries : expectedEntries);
    }
  }

  @Test
  void discardsBrokerEpochWhenRangeFileIsTruncated() throws Exception {
    Path file = logDirectory.resolve(SyncedRangeFile.FILE_NAME);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 512));

    log.recoverLog();

    assertThat(log.getShutdownFile().read()).hasValue(-1);
  }

  @Test
  void keepsRecordsAndFailsWhenProducerSnapshotCannotBeWritten() throws IOException {
    // A directory with the file's name causes an IOException, as a full disk does.
    Files.createDirectory(log.getFile(END_OFFSET, "snapshot"));

    assertRecoveryFailsWithoutLoss();
  }

  @Test
  void writesNoCleanShutdownFileWhenIndexCannotBeOpened() throws IOException {
    Files.delete(log.getFile(LAST_BASE_OFFSET, "timeindex"));
    Files.createDirectory(log.getFile(LAST_BASE_OFFSET, "timeindex"));

    assertRecoveryFailsWithoutLoss();
  }

  private static byte[] flipBit(byte[] original, int bitIndex) {
    byte[] bytes = original.clone();
    bytes[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
    return bytes;
  }

  private void assertRecoveryKeepsRecordsFrom(long startOffset) throws Exception {
    assertThat(log.findCorruption()).isEmpty();
    log.recoverLog();

    assertThat(lastSegment).hasBinaryContent(syncedRecords);
    assertThat(log.getShutdownFile().read()).hasValue(1);
    assertThat(logDirectory.resolve("log-start-offset-checkpoint"))
        .hasContent(startOffset == 0 ? "0\n0" : "0\n1\ntopic 0 " + startOffset);
  }

  private void assertRecoveryFailsWithoutLoss() {
    Throwable failure = catchThrowable(log::recoverLog);

    assertThat(lastSegment).hasSize(syncedRecords.length);
    assertThat(log.getShutdownFile().exists()).isFalse();
    assertThat(failure).hasMessageContaining("directory=" + logDirectory);
  }
}
