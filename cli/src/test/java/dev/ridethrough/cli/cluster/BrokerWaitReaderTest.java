package dev.ridethrough.cli.cluster;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrokerWaitReaderTest {
  @Test
  void returnsEachCompleteLineOfTheNewProcessOnce(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("broker.log"), "WARN Waiting: an earlier reason\n");
    BrokerWaitReader reader = new BrokerWaitReader("broker-0", file);
    Files.writeString(file, "INFO Started\nWARN Waiting: delete the", APPEND);
    assertThat(reader.readNewWaits()).isEmpty();
    Files.writeString(file, " witness files\n", APPEND);
    assertThat(reader.readNewWaits())
        .containsExactly("broker-0 is waiting: delete the witness files");
    assertThat(reader.readNewWaits()).isEmpty();
  }
}
