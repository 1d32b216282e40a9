package dev.ridethrough.cli.config;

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

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Client properties for your own Kafka cluster, such as its SASL settings.")
  private @Nullable Path kafkaConfigFile;

  public @Nullable Credentials loadCredentials() {
    return credentialsDirectory == null ? null : Credentials.loadCredentials(credentialsDirectory);
  }

  public @Nullable Path getKafkaConfigFile() {
    return kafkaConfigFile == null ? null : kafkaConfigFile.toAbsolutePath();
  }
}
