package dev.ridethrough.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class LaunchOptionsTest {
  @Test
  void refusesAKafkaConfigurationBesideBrokers(@TempDir Path directory) throws Exception {
    Path file = Files.createFile(directory.resolve("kafka.properties"));
    LaunchOptions options =
        CommandLine.populateCommand(new LaunchOptions(), "--kafka-config=" + file);

    assertThatThrownBy(() -> options.updateCluster(createCluster(3, null)))
        .hasMessageContaining("--external-kafka-config");
  }

  @Test
  void keepsAStoredKafkaConfigurationOnlyWithoutBrokers() {
    LaunchOptions options = CommandLine.populateCommand(new LaunchOptions());

    assertThat(options.updateCluster(createCluster(3, "file")).settings().kafkaConfigFile())
        .isNull();
    assertThat(options.updateCluster(createCluster(0, "file")).settings().kafkaConfigFile())
        .isEqualTo("file");
  }

  private static ClusterDescriptor createCluster(int brokerCount, String kafkaConfigFile) {
    String host = LaunchSettings.LOOPBACK_HOST;
    return ClusterLayout.createLocalCluster(
        3,
        brokerCount,
        8100,
        new LaunchSettings(host, host, null, kafkaConfigFile, null, Map.of()));
  }
}
