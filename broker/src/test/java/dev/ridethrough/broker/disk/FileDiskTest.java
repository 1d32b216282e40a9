package dev.ridethrough.broker.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.node.Disk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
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

  @Test
  void writesHeapAndDirectBuffersInOrder(@TempDir Path directory) throws IOException {
    Random random = new Random(1);
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    expected.writeBytes(new byte[7]);
    List<ByteBuffer> sources = new ArrayList<>();
    // There are more buffers than one system call takes, and some exceed the buffer for copies.
    for (int index = 0; index < 3_000; index++) {
      byte[] bytes = new byte[random.nextInt(index % 500 == 0 ? 900_000 : 100)];
      random.nextBytes(bytes);
      expected.writeBytes(bytes);
      sources.add(
          random.nextBoolean()
              ? ByteBuffer.wrap(bytes)
              : ByteBuffer.allocateDirect(bytes.length).put(bytes).flip());
    }
    new FileDisk(directory).writeAndSync("file", 7, sources);
    assertThat(directory.resolve("file")).hasBinaryContent(expected.toByteArray());
  }
}
