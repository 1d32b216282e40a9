package dev.ridethrough.runtime.api;

import dev.ridethrough.core.control.TokenTable;
import dev.ridethrough.runtime.security.RevocationDirectory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies revocations from the log to a {@link RevocationDirectory}, and back after the restore of a
 * backup, so that they reach the gateways that lack them.
 */
final class RevocationSynchronizer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationSynchronizer.class);
  private static final long INTERVAL_MILLIS = 500;

  private final RevocationDirectory directory;
  private final Supplier<TokenTable> loggedTokens;
  private final Consumer<String> revoker;

  /** {@code revoker} appends the revocation of a hash to the log, and may block. */
  RevocationSynchronizer(
      RevocationDirectory directory, Supplier<TokenTable> loggedTokens, Consumer<String> revoker) {
    this.directory = directory;
    this.loggedTokens = loggedTokens;
    this.revoker = revoker;
  }

  /** Synchronizes until the process exits. */
  void startSynchronization() {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("revocation-synchronizer").daemon().factory())
            .scheduleWithFixedDelay(
                this::synchronizeRevocations, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns the log's tokens, without those that a restore has brought back. */
  TokenTable getValidTokens() {
    TokenTable table = loggedTokens.get();
    return new TokenTable(
        table.tokens().stream()
            .filter(token -> !directory.containsHash(token.secretHash()))
            .toList(),
        table.revocationCount(),
        table.revokedHashes());
  }

  /** Only one thread may call this. */
  void synchronizeRevocations() {
    TokenTable table = loggedTokens.get();
    for (String hash : table.revokedHashes().reversed()) {
      if (!directory.containsHash(hash) && directory.addHash(hash) != null) {
        // The next call tries again.
        break;
      }
    }
    try {
      table.tokens().stream()
          .map(TokenTable.Token::secretHash)
          .filter(directory::containsHash)
          .forEach(revoker);
    } catch (RuntimeException e) {
      LOGGER.debug("A revocation is not yet in the log again: {}", e.toString());
    }
  }
}
