package dev.ridethrough.runtime.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** No test opens a connection. */
@EnabledOnOs(OS.LINUX)
class WitnessDirectoryTest {
  @Test
  void readsVersion2() {
    Path file = Path.of("src/test/resources/stored-formats/v2/witness.json");
    assertThat(WitnessDirectory.readFile(file).directory())
        .startsWith("/dev/shm/ridethrough-witness-eb9f1326-");
  }

  @Test
  void keepsADirectoryOnlyUntilAnotherDiskRunsAtItsAddress(@TempDir Path directory)
      throws IOException {
    try (ServerSocket reservation = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + reservation.getLocalPort();
      Path file = directory.resolve("first.json");
      Path first = WitnessDirectory.openDirectory(file, address);
      assertThat(WitnessDirectory.openDirectory(file, address)).isEqualTo(first);

      Path second = WitnessDirectory.openDirectory(directory.resolve("second.json"), address);
      Path third = WitnessDirectory.openDirectory(file, address);
      assertThat(third).isNotEqualTo(first);
      assertThat(List.of(first, second)).noneMatch(Files::exists);
      Files.delete(third);
    }
  }
}
