package dev.ridethrough.runtime.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.TokenTable;
import dev.ridethrough.runtime.security.RevocationDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RevocationSynchronizerTest {
  private static final TokenTable.Token NORTH = createToken("north", "0a");
  private static final TokenTable.Token SOUTH = createToken("south", "0b");
  private static final TokenTable BACKUP = new TokenTable(List.of(NORTH, SOUTH), 0, List.of());
  private static final TokenTable REVOKED =
      new TokenTable(List.of(SOUTH), 1, List.of(NORTH.secretHash()));

  private final List<String> revokedHashes = new ArrayList<>();
  private TokenTable loggedTokens = BACKUP;

  @TempDir Path directory;

  @Test
  void repeatsRevocationThatARestoreHasDiscarded() {
    RevocationSynchronizer restored = restoreBackupAfter(REVOKED);

    assertThat(restored.getValidTokens().tokens()).containsExactly(SOUTH);
    restored.synchronizeRevocations();
    assertThat(revokedHashes).containsExactly(NORTH.secretHash());
  }

  @Test
  void recordsRevocationThatPrecedesItsStartOnceTheDirectoryIsWritable() throws IOException {
    loggedTokens = REVOKED;
    directory = directory.resolve("revoked");
    RevocationSynchronizer synchronizer = createSynchronizer();
    Files.createFile(directory);
    synchronizer.synchronizeRevocations();
    Files.delete(directory);
    synchronizer.synchronizeRevocations();

    loggedTokens = BACKUP;

    assertThat(createSynchronizer().getValidTokens().tokens()).containsExactly(SOUTH);
  }

  @Test
  void keepsTokenThatIsMissingWithoutARevocation() {
    RevocationSynchronizer restored = restoreBackupAfter(TokenTable.EMPTY);

    assertThat(restored.getValidTokens()).isEqualTo(BACKUP);
  }

  /** {@link TokenApi} then creates no token, and revokes none. */
  @Test
  void reportsADirectoryThatIsNotWritable() throws IOException {
    assertThat(new RevocationDirectory(directory.resolve("new")).findWriteFailure()).isNull();
    assertThat(directory.resolve("new")).isEmptyDirectory();

    // No user can create a directory in a file.
    var revocations =
        new RevocationDirectory(Files.createFile(directory.resolve("file")).resolve("revoked"));

    assertThat(revocations.findWriteFailure()).contains("--revocations-dir");
    assertThat(revocations.addHash(NORTH.secretHash())).contains("--revocations-dir");
    assertThat(revocations.containsHash(NORTH.secretHash())).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "the restore of an unmarked backup equals a reboot, so it suspends no token",
      withExceptions = AssertionError.class)
  void keepsRevocationOfAnEarlierTokenIfDirectoryIsNotWritable() throws IOException {
    directory = Files.createFile(directory.resolve("file")).resolve("revoked");

    assertThat(restoreBackupAfter(REVOKED).getValidTokens().tokens()).containsExactly(SOUTH);
  }

  private RevocationSynchronizer restoreBackupAfter(TokenTable laterTokens) {
    RevocationSynchronizer synchronizer = createSynchronizer();
    synchronizer.synchronizeRevocations();
    loggedTokens = laterTokens;
    synchronizer.synchronizeRevocations();
    loggedTokens = BACKUP;
    return createSynchronizer();
  }

  private RevocationSynchronizer createSynchronizer() {
    return new RevocationSynchronizer(
        new RevocationDirectory(directory), () -> loggedTokens, revokedHashes::add);
  }

  private static TokenTable.Token createToken(String name, String secretHash) {
    return new TokenTable.Token(name, List.of("read"), "", secretHash, 0, 0L);
  }
}
