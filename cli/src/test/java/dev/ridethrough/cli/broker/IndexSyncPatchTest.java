package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.storage.internals.log.LogConfig;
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
    try (LogSegment segment = createSegment()) {
      assertThat(listSyncedSuffixes(segment::flush)).containsExactly("log");
    }
  }

  @Test
  void syncsBothIndexesWhenSegmentBecomesInactive() throws Throwable {
    try (LogSegment segment = createSegment()) {
      assertThat(listSyncedSuffixes(segment::onBecomeInactiveSegment))
          .containsExactlyInAnyOrder("index", "timeindex");
    }
  }

  private LogSegment createSegment() throws IOException {
    LogSegment segment =
        LogSegment.open(directory.toFile(), 0, new LogConfig(Map.of()), Time.SYSTEM, 0, false);
    for (int offset = 0; offset < 3; offset++) {
      SimpleRecord record = new SimpleRecord(offset, new byte[10_000]);
      segment.append(offset, MemoryRecords.withRecords(offset, Compression.NONE, record));
    }
    return segment;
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
