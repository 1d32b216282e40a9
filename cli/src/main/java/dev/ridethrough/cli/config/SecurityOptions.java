package dev.ridethrough.cli.config;

import dev.ridethrough.runtime.node.KafkaLogCheck;
import dev.ridethrough.runtime.security.Credentials;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name files with secrets. No option takes a secret itself. */
public final class SecurityOptions {
  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "Directory from `credentials create`. Enables TLS; required off loopback.")
  private @Nullable Path credentialsDirectory;

  /** Earlier releases took the client properties of a Kafka that held the log. */
  @Option(names = "--kafka-config", hidden = true)
  private @Nullable Path kafkaConfigFile;

  public @Nullable Credentials loadCredentials() {
    return credentialsDirectory == null ? null : Credentials.loadCredentials(credentialsDirectory);
  }

  /** Throws if the command was given the properties of a Kafka that holds the log. */
  public void refuseKafkaConfig() {
    if (kafkaConfigFile != null) {
      throw KafkaLogCheck.createRefusal(
          "kafka-config=%s selects Kafka as the log".formatted(kafkaConfigFile));
    }
  }
}
