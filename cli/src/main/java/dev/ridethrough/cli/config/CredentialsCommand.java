package dev.ridethrough.cli.config;

import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.security.CredentialsGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that manage a cluster's TLS certificates and tokens. */
@Command(name = "credentials", description = "Creates what nodes need to listen off loopback.")
public final class CredentialsCommand {
  @Command(name = "create", description = "Creates a CA, the nodes' certificate and three tokens.")
  void createCredentials(
      @Parameters(paramLabel = "DIR", description = "Directory to create.") Path directory,
      @Option(
              names = "--hosts",
              paramLabel = "HOST",
              split = ",",
              description = "Every machine's name or address; *.example.com covers a domain.")
          @Nullable List<String> hosts)
      throws InterruptedException {
    try {
      CredentialsGenerator.createCredentials(
          directory, Objects.requireNonNullElse(hosts, List.of()));
    } catch (IOException e) {
      throw new ConfigurationException("cannot create %s: %s".formatted(directory, e), e);
    }
    System.out.printf(
        """
        Created %s. Copy it to every machine that runs a node, and pass it as --credentials.
        A client needs only ca.pem and one of ingest.token, read.token and admin.token.
        """,
        directory);
  }
}
