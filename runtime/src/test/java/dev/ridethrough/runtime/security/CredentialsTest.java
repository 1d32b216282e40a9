package dev.ridethrough.runtime.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.http.server.CertificateMonitor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  @TempDir private static Path parentDirectory;
  private static Path directory;

  @BeforeAll
  static void createCredentials() throws Exception {
    directory = parentDirectory.resolve("credentials");
    CredentialsGenerator.createCredentials(directory, List.of("*.example.com", "192.0.2.7"));
  }

  @Test
  void grantsEachTokenItsRights() throws Exception {
    Credentials credentials = Credentials.loadCredentials(directory);

    assertThat(credentials.resolveRights(readToken("ingest"))).containsExactly(AccessRight.INGEST);
    assertThat(credentials.resolveRights(readToken("read"))).containsExactly(AccessRight.READ);
    assertThat(credentials.resolveRights(readToken("admin"))).containsOnly(AccessRight.values());
    assertThat(credentials.resolveRights(readToken("admin") + "0")).isEmpty();
    assertThat(credentials.resolveRights("")).isEmpty();
  }

  @Test
  void certifiesHostsAndDiscardsCaKey() throws Exception {
    KeyStore store =
        KeyStore.getInstance(
            directory.resolve(Credentials.KEY_STORE_FILE).toFile(),
            Credentials.KEY_STORE_PASSWORD.toCharArray());
    var certificate = (X509Certificate) store.getCertificate(Credentials.NODE_ALIAS);

    assertThat(certificate.getSubjectAlternativeNames())
        .<Object>extracting(List::getLast)
        .containsOnly("localhost", "127.0.0.1", "*.example.com", "192.0.2.7");
    assertThat(store.isCertificateEntry(Credentials.CA_ALIAS)).isTrue();
  }

  @Test
  void reportsAnExpiredCertificate() throws Exception {
    Path expiredDirectory = parentDirectory.resolve("expired");
    CredentialsGenerator.createCredentials(expiredDirectory, List.of());
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    List<String> command = new ArrayList<>(List.of(keytool, "-selfcert", "-startdate", "-2d"));
    command.addAll(List.of("-validity", "1", "-alias", Credentials.NODE_ALIAS));
    command.addAll(List.of("-storepass", Credentials.KEY_STORE_PASSWORD, "-keystore"));
    command.add(expiredDirectory.resolve(Credentials.KEY_STORE_FILE).toString());
    int exitCode = new ProcessBuilder(command).start().waitFor();
    if (exitCode != 0) {
      throw new IllegalStateException("keytool failed with exitCode=" + exitCode);
    }

    new CertificateMonitor(Credentials.loadCredentials(directory)).checkValidity();
    assertThatThrownBy(
            new CertificateMonitor(Credentials.loadCredentials(expiredDirectory))::checkValidity)
        .hasMessageContaining("certificate");
  }

  @Test
  void restrictsSecretsToOwner() throws Exception {
    for (String name : List.of(".", "node.p12", "admin.token", "read.token", "ingest.token")) {
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
          .endsWith("------");
    }
  }

  @Test
  void refusesExistingDirectoryAndInvalidHost() {
    assertThatThrownBy(() -> CredentialsGenerator.createCredentials(directory, List.of()))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("exists already");
    Path other = parentDirectory.resolve("other");
    assertThatThrownBy(() -> CredentialsGenerator.createCredentials(other, List.of("a b")))
        .hasMessageContaining("host=a b");
  }

  private static String readToken(String right) throws Exception {
    return Files.readString(directory.resolve(right + ".token")).strip();
  }

  @Test
  void readsATokenAfterAByteOrderMark() throws Exception {
    Path editedDirectory = parentDirectory.resolve("edited");
    CredentialsGenerator.createCredentials(editedDirectory, List.of());
    String token = "a".repeat(32);
    Files.writeString(
        editedDirectory.resolve("read.token"), Character.toString(0xFEFF) + token + "\r\n");

    assertThat(Credentials.loadCredentials(editedDirectory).resolveRights(token))
        .containsExactly(AccessRight.READ);
  }
}
