package dev.ridethrough.runtime.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.control.TokenTable;
import dev.ridethrough.runtime.security.AccessRight;
import dev.ridethrough.runtime.security.Credentials;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Principal} of a token: one of the credentials directory, or a named one.
 *
 * @param credentials without them a node listens on loopback, and grants every right
 * @param restoreId suspends the named tokens from before that restore
 * @param barrier blocks until {@code tokens} has every creation and revocation before the call
 */
public record Authenticator(
    @Nullable Credentials credentials,
    Supplier<TokenTable> tokens,
    LongSupplier restoreId,
    Runnable barrier) {
  /** Starts the secret of a named token. */
  static final String SECRET_PREFIX = "rt_";

  /** Creates one that knows no named token. */
  public Authenticator(@Nullable Credentials credentials) {
    this(credentials, () -> TokenTable.EMPTY, () -> 0, () -> {});
  }

  /**
   * Also finds a token that another gateway has just created or confirmed. A known token passes no
   * barrier until {@link Principal#confirmToken}.
   */
  public Principal resolvePrincipal(@Nullable String secret) {
    Principal principal = findPrincipal(secret);
    if (principal.rights().isEmpty() && secret != null && secret.startsWith(SECRET_PREFIX)) {
      barrier.run();
      return findPrincipal(secret);
    }
    return principal;
  }

  /** Never blocks. */
  public Principal findPrincipal(@Nullable String secret) {
    if (credentials == null || secret == null) {
      return new Principal(credentials == null ? EnumSet.allOf(AccessRight.class) : Set.of());
    }
    Set<AccessRight> rights = credentials.resolveRights(secret);
    return rights.isEmpty()
        ? tokens
            .get()
            .findByHash(hashSecret(secret))
            .map(this::createPrincipal)
            .orElseGet(() -> new Principal(rights))
        : new Principal(rights);
  }

  /** A secret has 256 random bits, so its hash needs no salt, and may be compared in any time. */
  static String hashSecret(String secret) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private Principal createPrincipal(TokenTable.Token token) {
    Set<AccessRight> rights = EnumSet.allOf(AccessRight.class);
    if (token.isSuspended(restoreId.getAsLong())) {
      rights.clear();
    } else if (!token.rights().contains(AccessRight.ADMIN.formatName())) {
      rights.removeIf(right -> !token.rights().contains(right.formatName()));
    }
    return new Principal(
        rights,
        token.name(),
        token.jobPrefix(),
        () -> tokens.get().findByHash(token.secretHash()).isEmpty(),
        barrier);
  }
}
