package dev.ridethrough.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReadyTimeoutTest {
  @Test
  void growsWithTheLog(@TempDir Path directory) throws IOException {
    assertThat(ReadyTimeout.computeTimeout(List.of(directory))).hasSeconds(180);
    Path segment = Files.createDirectory(directory.resolve("blocks")).resolve("segment");
    try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.setLength(100 << 20);
    }
    assertThat(ReadyTimeout.computeTimeout(List.of(directory))).hasSeconds(190);
  }
}
