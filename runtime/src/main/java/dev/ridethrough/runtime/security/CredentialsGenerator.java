package dev.ridethrough.runtime.security;

import static dev.ridethrough.runtime.security.Credentials.CA_ALIAS;
import static dev.ridethrough.runtime.security.Credentials.NODE_ALIAS;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.runtime.config.ConfigurationException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/**
 * Creates a credentials directory with the JDK's {@code keytool}. The CA signs one certificate,
 * which all nodes share, and its private key is then discarded.
 */
public final class CredentialsGenerator {
  private static final int TOKEN_BYTES = 32;
  private static final int VALIDITY_DAYS = 3650;
  private static final Pattern DNS_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*");

  private final Path directory;

  private CredentialsGenerator(Path directory) {
    this.directory = directory;
  }

  /**
   * Creates {@code directory}, readable by its owner only.
   *
   * @param hosts the names and addresses by which HTTP clients reach the nodes, besides loopback
   */
  public static void createCredentials(Path directory, List<String> hosts)
      throws IOException, InterruptedException {
    if (Files.exists(directory)) {
      throw new ConfigurationException(
          "%s exists already; credentials are never overwritten".formatted(directory));
    }
    String alternativeNames =
        Stream.concat(Stream.of("localhost", "127.0.0.1"), hosts.stream())
            .distinct()
            .map(CredentialsGenerator::formatAlternativeName)
            .collect(Collectors.joining(","));
    Path parent = Files.createDirectories(directory.toAbsolutePath().getParent());
    // A temporary directory is created with the mode 0700.
    Path staging = Files.createTempDirectory(parent, ".credentials-");
    try {
      new CredentialsGenerator(staging).writeFiles(alternativeNames);
      Files.move(staging, directory);
    } finally {
      Utils.delete(staging.toFile());
    }
  }

  private static String formatAlternativeName(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return "ip:" + host;
    }
    if (!DNS_NAME.matcher(host).matches()) {
      throw new ConfigurationException("host=%s is no DNS name or IP address".formatted(host));
    }
    return "dns:" + host;
  }

  private void writeFiles(String alternativeNames) throws IOException, InterruptedException {
    String caFile = directory.resolve(Credentials.CA_CERTIFICATE_FILE).toString();
    generateKeyPair(CA_ALIAS, "-ext", "bc:c", "-ext", "ku:c=keyCertSign");
    generateKeyPair(
        NODE_ALIAS,
        "-signer",
        CA_ALIAS,
        "-ext",
        "eku=serverAuth,clientAuth",
        "-ext",
        "san=" + alternativeNames);
    runKeytool(CA_ALIAS, List.of("-exportcert", "-rfc", "-file", caFile));
    runKeytool(CA_ALIAS, List.of("-delete"));
    runKeytool(CA_ALIAS, List.of("-importcert", "-noprompt", "-file", caFile));
    restrictToOwner(directory.resolve(Credentials.KEY_STORE_FILE));
    for (AccessRight right : AccessRight.values()) {
      byte[] token = new byte[TOKEN_BYTES];
      new SecureRandom().nextBytes(token);
      restrictToOwner(
          Files.writeString(
              directory.resolve(right.getTokenFileName()), HexFormat.of().formatHex(token) + "\n"));
    }
  }

  /** The certificate is backdated by a day, for machines whose clocks are behind. */
  private void generateKeyPair(String alias, String... extraArguments)
      throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of("-genkeypair", "-keyalg", "EC"));
    arguments.addAll(List.of("-groupname", "secp256r1", "-dname", "CN=ridethrough-" + alias));
    arguments.addAll(List.of("-startdate", "-1d", "-validity", Integer.toString(VALIDITY_DAYS)));
    arguments.addAll(List.of(extraArguments));
    runKeytool(alias, arguments);
  }

  private void runKeytool(String alias, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(arguments);
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-alias", alias, "-storepass", Credentials.KEY_STORE_PASSWORD));
    command.addAll(List.of("-keystore", directory.resolve(Credentials.KEY_STORE_FILE).toString()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new ConfigurationException("keytool failed: " + output.strip());
    }
  }

  private static void restrictToOwner(Path file) throws IOException {
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
  }
}
