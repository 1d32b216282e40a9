package dev.ridethrough.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.generator.Credentials;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that call a gateway. */
final class GatewayOptions {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

  /** Exceeds the limits on job files and tokens, so a truncated file is still refused. */
  private static final int MAX_FILE_BYTES = 1 << 20;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      defaultValue = "http://127.0.0.1:8109,http://127.0.0.1:8111",
      description = "Gateways of one cluster. The default is those of `cluster start`.")
  private List<URI> urls;

  @Option(names = "--token-file", paramLabel = "FILE", description = "File with the bearer token.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "PEM file with the cluster's certificate authority.")
  private @Nullable Path caFile;

  /** Returns a client that gives up soon, for a request that the user waits for. */
  RidethroughClient createClient() {
    return createClient(options -> options.setRetryTimeout(RETRY_TIMEOUT));
  }

  RidethroughClient createClient(Consumer<ClientOptions> customizer) {
    try {
      ClientOptions options = new ClientOptions(urls);
      if (tokenFile != null) {
        options.setToken(Credentials.parseToken(readTextFile(tokenFile)));
      }
      if (caFile != null) {
        options.setCaFile(caFile);
      }
      customizer.accept(options);
      return new RidethroughClient(options);
    } catch (IllegalArgumentException cause) {
      throw new ConfigurationException(String.valueOf(cause.getMessage()), cause);
    }
  }

  /** Reads a small UTF-8 file, or standard input if {@code file} is "-". */
  static String readTextFile(Path file) {
    try (InputStream input =
        file.toString().equals("-") ? System.in : new FileInputStream(file.toFile())) {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(input.readNBytes(MAX_FILE_BYTES)))
          .toString();
    } catch (CharacterCodingException cause) {
      throw new ConfigurationException("file=" + file + " is not UTF-8 text", cause);
    } catch (IOException cause) {
      throw new ConfigurationException("cannot read " + cause.getMessage(), cause);
    }
  }
}
