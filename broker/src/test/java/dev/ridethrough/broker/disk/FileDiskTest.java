package dev.ridethrough.broker.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.node.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileDiskTest {
  @Test
  void missingDirectoryIsAnErrorInsteadOfAFullDisk(@TempDir Path parent) throws IOException {
    Path directory = parent.resolve("blocks");
    Disk disk = new FileDisk(directory);
    assertThat(disk.getUsableBytes()).isPositive();
    Files.delete(directory);
    assertThatThrownBy(disk::getUsableBytes)
        .isInstanceOf(IOException.class)
        .hasMessageContaining(directory.toString());
  }
}
