package dev.ridethrough.runtime.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.TokenTable;
import dev.ridethrough.runtime.security.AccessRight;
import dev.ridethrough.runtime.security.Credentials;
import dev.ridethrough.runtime.security.CredentialsGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The samples hold, in Base64, the creation of two tokens and the revocation of one, and the
 * snapshot after them.
 */
class TokenFormatTest {
  private static final Path SAMPLE_DIRECTORY = Path.of("src/test/resources/stored-formats/v4");

  @TempDir Path directory;

  @Test
  void authenticatesByStoredRecords() throws Exception {
    ClusterState state = new ClusterState();
    long offset = 0;
    for (byte[] record : readSample("token-records.txt")) {
      state.applyRecord(ControlRecord.decodeRecord(record), offset++, 0);
    }

    checkTokens(state.getTokens());
  }

  @Test
  void authenticatesByStoredSnapshot() throws Exception {
    checkTokens(
        ClusterState.decodeSnapshot(readSample("token-snapshot.txt").getFirst()).getTokens());
  }

  private void checkTokens(TokenTable tokens) throws Exception {
    Path credentialsDirectory = directory.resolve("credentials");
    CredentialsGenerator.createCredentials(credentialsDirectory, List.of("localhost"));
    Authenticator authenticator =
        new Authenticator(
            Credentials.loadCredentials(credentialsDirectory), () -> tokens, () -> 0, () -> {});

    Principal principal = authenticator.findPrincipal("rt_sample");

    assertThat(principal.rights()).containsExactlyInAnyOrder(AccessRight.READ, AccessRight.INGEST);
    assertThat(principal.tokenName()).isEqualTo("billing");
    assertThat(principal.jobPrefix()).isEqualTo("billing-");
    assertThat(authenticator.findPrincipal("rt_revoked").rights()).isEmpty();
    assertThat(tokens.tokens())
        .map(TokenTable.Token::createdAtMillis)
        .containsExactly(1_700_000_000_000L);
    assertThat(tokens.revocationCount()).isEqualTo(1);
  }

  private static List<byte[]> readSample(String fileName) throws IOException {
    return Files.readAllLines(SAMPLE_DIRECTORY.resolve(fileName)).stream()
        .map(Base64.getDecoder()::decode)
        .toList();
  }
}
