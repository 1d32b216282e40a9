package dev.ridethrough.cli.broker;

import static dev.ridethrough.cli.broker.DeletionPacer.STEP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletionPacerTest {
  @TempDir private Path logDirectory;
  private DeletionPacer pacer;

  @BeforeEach
  void scanSegments() throws IOException {
    createSegment("input-0/0.log.deleted");
    createSegment("input-0/1.log.deleted");
    createSegment("input-0/2.log");
    createSegment("input-1.abc-delete/0.log");
    pacer = new DeletionPacer(logDirectory);
    pacer.scanPartitions();
  }

  @Test
  void holdsEachDeletedSegmentOnceUntilKafkaHasUnlinkedIt() throws IOException {
    pacer.scanPartitions();
    pacer.closeSegments(Long.MAX_VALUE);
    assertThat(pacer.getHeldBytes()).isEqualTo(3 * STEP_BYTES);
  }

  @Test
  void freesOneSegmentInEachStep() throws IOException {
    Utils.delete(logDirectory.toFile());
    for (int expectedCount = 2; expectedCount >= 0; expectedCount--) {
      pacer.closeSegments(Long.MAX_VALUE);
      assertThat(pacer.getHeldBytes()).isEqualTo(expectedCount * STEP_BYTES);
    }
  }

  @Test
  void freesAllSegmentsAtOnceWhenDiskIsFull() throws IOException {
    Utils.delete(logDirectory.toFile());
    pacer.closeSegments(0);
    assertThat(pacer.getHeldBytes()).isZero();
  }

  @Test
  void freesOpenSegmentOfStrayLogInLaterStep() throws IOException {
    createSegment("input-0.1f-stray/0.log");
    Path straySegment = logDirectory.resolve("input-0.1f-stray/0.log");

    try (FileChannel openSegment = FileChannel.open(straySegment)) {
      pacer.deleteStrayLogs();
      assertThat(straySegment.getParent()).doesNotExist();
      assertThat(openSegment.size()).isEqualTo(STEP_BYTES);

      pacer.closeSegments(Long.MAX_VALUE);
      assertThat(openSegment.size()).isZero();
    }
    assertThat(logDirectory.resolve("input-0/2.log")).hasSize(STEP_BYTES);
  }

  private void createSegment(String relativePath) throws IOException {
    Path file = logDirectory.resolve(relativePath);
    Files.createDirectories(file.getParent());
    try (RandomAccessFile segment = new RandomAccessFile(file.toFile(), "rw")) {
      segment.setLength(STEP_BYTES);
    }
  }
}
