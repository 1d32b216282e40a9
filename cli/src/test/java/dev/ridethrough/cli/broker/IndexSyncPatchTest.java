package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class IndexSyncPatchTest {
  @TempDir private Path directory;

  @BeforeAll
  static void applyPatch() throws Exception {
    KafkaPatches.applyPatches();
  }

  @Test
  void syncsOnlyRecordsAfterAppend() throws Throwable {
    try (LogSegment segment = TestSegments.createSegment(directory)) {
      assertThat(listSyncedSuffixes(segment::flush)).containsExactly("log");
    }
  }

  @Test
  void syncsBothIndexesWhenSegmentBecomesInactive() throws Throwable {
    try (LogSegment segment = TestSegments.createSegment(directory)) {
      assertThat(listSyncedSuffixes(segment::onBecomeInactiveSegment))
          .containsExactlyInAnyOrder("index", "timeindex");
    }
  }

  private List<String> listSyncedSuffixes(Executable action) throws Throwable {
    Path recordingFile = Files.createTempFile(directory, "syncs", ".jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.execute();
      recording.stop();
      recording.dump(recordingFile);
    }
    return RecordingFile.readAllEvents(recordingFile).stream()
        .map(event -> event.getString("path"))
        .filter(path -> path.startsWith(directory.toString()))
        .map(path -> path.substring(path.lastIndexOf('.') + 1))
        .toList();
  }
}
