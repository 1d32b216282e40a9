package dev.ridethrough.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.runtime.broker.BrokerFiles;
import dev.ridethrough.runtime.config.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class BrokerCommandTest {
  @Test
  void onlyBrokerRefusesAnEmptyDiskUntilItsLogIsCreated(@TempDir Path directory)
      throws IOException {
    Files.createDirectory(directory.resolve("lost+found"));
    BrokerCommand command = new BrokerCommand();
    new CommandLine(command)
        .registerConverter(Endpoint.class, Endpoint::parseEndpoint)
        .parseArgs(
            "--listen=127.0.0.1:1", "--bootstrap-servers=127.0.0.1:1", "--data-dir=" + directory);
    assertThatThrownBy(command::call)
        .hasMessageContaining("ridethrough log create --data-dir " + directory);
    assertThat(BrokerFiles.hasLog(directory)).isFalse();

    assertThat(new CommandLine(new LogCreateCommand()).execute("--data-dir=" + directory)).isZero();
    assertThat(BrokerFiles.hasLog(directory)).isTrue();
  }
}
