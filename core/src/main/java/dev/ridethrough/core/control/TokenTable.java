package dev.ridethrough.core.control;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The named access tokens of a cluster, by name. It is immutable, so any thread may read it.
 *
 * @param revocationCount fences creations, so that a repeated one cannot undo a revocation
 * @param revokedHashes those of the latest revocations, oldest first, for gateways that start later
 */
public record TokenTable(List<Token> tokens, long revocationCount, List<String> revokedHashes) {
  public static final TokenTable EMPTY = new TokenTable(List.of(), 0, List.of());

  /** Every node reads all tokens in every snapshot. */
  public static final int MAX_TOKEN_COUNT = 1_000;

  static final int MAX_REVOKED_HASH_COUNT = 10_000;

  /** A snapshot before version 5 has no {@code revokedHashes}. */
  public TokenTable(
      List<Token> tokens, long revocationCount, @Nullable List<String> revokedHashes) {
    this.tokens = tokens;
    this.revocationCount = revocationCount;
    this.revokedHashes = Objects.requireNonNullElse(revokedHashes, List.of());
  }

  /**
   * A token without its secret.
   *
   * @param jobPrefix starts the name of every job that it may use; empty for all jobs
   * @param secretHash the SHA-256 of the secret, in hexadecimal
   * @param restoreId the latest restore at its creation or confirmation; null before version 5
   */
  public record Token(
      String name,
      List<String> rights,
      String jobPrefix,
      String secretHash,
      long createdAtMillis,
      @Nullable Long restoreId) {
    /** Returns whether a restore may have discarded a revocation of this token. */
    public boolean isSuspended(long latestRestoreId) {
      return Objects.requireNonNullElse(restoreId, 0L) != latestRestoreId;
    }

    private Token withRestoreId(long newRestoreId) {
      return new Token(name, rights, jobPrefix, secretHash, createdAtMillis, newRestoreId);
    }
  }

  public Optional<Token> findByName(String name) {
    return tokens.stream().filter(token -> token.name.equals(name)).findFirst();
  }

  public Optional<Token> findByHash(String secretHash) {
    return tokens.stream().filter(token -> token.secretHash.equals(secretHash)).findFirst();
  }

  TokenTable applyCreation(ControlRecord.TokenCreated creation) {
    if (creation.revocationCount() != revocationCount
        || tokens.size() >= MAX_TOKEN_COUNT
        || findByName(creation.token().name).isPresent()) {
      return this;
    }
    return new TokenTable(
        Stream.concat(tokens.stream(), Stream.of(creation.token()))
            .sorted(Comparator.comparing(Token::name))
            .toList(),
        revocationCount,
        revokedHashes);
  }

  TokenTable applyConfirmation(ControlRecord.TokenConfirmed confirmation) {
    return new TokenTable(
        tokens.stream()
            .map(
                token ->
                    token.secretHash.equals(confirmation.secretHash())
                        ? token.withRestoreId(confirmation.restoreId())
                        : token)
            .toList(),
        revocationCount,
        revokedHashes);
  }

  TokenTable applyRevocation(ControlRecord.TokenRevoked revocation) {
    List<Token> remaining =
        tokens.stream().filter(token -> !token.secretHash.equals(revocation.secretHash())).toList();
    return remaining.size() == tokens.size()
        ? this
        : new TokenTable(
            remaining,
            revocationCount + 1,
            Stream.concat(revokedHashes.stream(), Stream.of(revocation.secretHash()))
                .skip(revokedHashes.size() < MAX_REVOKED_HASH_COUNT ? 0 : 1)
                .toList());
  }
}
