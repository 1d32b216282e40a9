package dev.ridethrough.broker.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectorySyncTest {
  @Test
  void syncsTheEntryOfEachNewDirectory(@TempDir Path root) throws IOException {
    Path recordingFile = root.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      PrivateDirectories.createDirectory(root.resolve("data", "broker-0"));
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .map(event -> event.getString("path"))
        .contains(root.toString(), root.resolve("data").toString());
  }
}
