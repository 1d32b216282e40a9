package dev.ridethrough.runtime.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.TokenTable;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.security.AccessRight;
import dev.ridethrough.runtime.security.RevocationDirectory;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates, lists, confirms and revokes named tokens. See {@link GatewayApi}. */
public final class TokenApi {
  private static final int SECRET_BYTES = 32;
  private static final int ID_LENGTH = 16;
  private static final String NAME_PATTERN = "\\w[\\w.-]{0,63}";

  /** A token. Only the response to its creation has {@code token}, the secret. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record TokenView(
      String name,
      String id,
      List<String> rights,
      String jobPrefix,
      Instant createdAt,
      boolean suspended,
      @Nullable String token) {
    private static TokenView fromToken(
        TokenTable.Token token, long restoreId, @Nullable String secret) {
      return new TokenView(
          token.name(),
          token.secretHash().substring(0, ID_LENGTH),
          token.rights(),
          token.jobPrefix(),
          Instant.ofEpochMilli(token.createdAtMillis()),
          token.isSuspended(restoreId),
          secret);
    }
  }

  private final AgentCaller caller;
  private final GatewayNode gateway;

  /** Null if the cluster has no credentials. */
  private final @Nullable RevocationDirectory revocations;

  private final SecureRandom random = new SecureRandom();

  TokenApi(AgentCaller caller, GatewayNode gateway, @Nullable RevocationDirectory revocations) {
    this.caller = caller;
    this.gateway = gateway;
    this.revocations = revocations;
  }

  /** An empty {@code jobPrefix} permits all jobs. */
  public TokenView createToken(
      Principal principal, String name, List<String> rights, String jobPrefix) {
    checkAdministrator(principal);
    checkArguments(name, rights, jobPrefix);
    byte[] secretBytes = new byte[SECRET_BYTES];
    random.nextBytes(secretBytes);
    String secret = Authenticator.SECRET_PREFIX + HexFormat.of().formatHex(secretBytes);
    TokenTable table = readTokens();
    TokenTable.Token token =
        new TokenTable.Token(
            name,
            rights.stream().distinct().sorted().toList(),
            jobPrefix,
            Authenticator.hashSecret(secret),
            System.currentTimeMillis(),
            getRestoreId());
    // A concurrent revocation of another token makes the record ineffective.
    while (table.findByHash(token.secretHash()).isEmpty()) {
      if (table.findByName(name).isPresent()) {
        throw new ServingException(
            ErrorCode.CONFLICT,
            "token=%s exists; if its secret is lost, revoke it and create it again"
                .formatted(name));
      }
      if (table.tokens().size() >= TokenTable.MAX_TOKEN_COUNT) {
        throw new ServingException(
            ErrorCode.CONFLICT,
            "the cluster has its limit of %d tokens".formatted(TokenTable.MAX_TOKEN_COUNT));
      }
      table = appendRecord(new ControlRecord.TokenCreated(token, table.revocationCount()));
    }
    return TokenView.fromToken(token, getRestoreId(), secret);
  }

  public List<TokenView> listTokens(Principal principal) {
    checkAdministrator(principal);
    return readTokens().tokens().stream()
        .map(token -> TokenView.fromToken(token, getRestoreId(), null))
        .toList();
  }

  /** {@code precondition} keeps a delayed request from revoking a later token of that name. */
  public void revokeToken(Principal principal, String name, Predicate<TokenView> precondition) {
    checkAdministrator(principal);
    TokenTable.Token token = readToken(name, precondition);
    // The file comes first, because a restore would undo a revocation that is only in the log.
    if (revocations != null && revocations.addHash(token.secretHash()) instanceof String failure) {
      throw new ServingException(
          ErrorCode.CONFLICT,
          "token=%s is not revoked, so use another gateway: %s".formatted(name, failure));
    }
    appendRevocation(token.secretHash());
  }

  /** Ends the suspension that follows a restore. A token that is not suspended stays valid. */
  public void confirmToken(Principal principal, String name) {
    checkAdministrator(principal);
    String secretHash = readToken(name, _ -> true).secretHash();
    appendRecord(new ControlRecord.TokenConfirmed(secretHash, getRestoreId()));
  }

  long getRestoreId() {
    return gateway.getMember().getControlClient().getRestoreId();
  }

  /** Returns the tokens that are valid on this gateway, and keeps them so through a restore. */
  Supplier<TokenTable> startRevocationSynchronizer() {
    Supplier<TokenTable> tokens = gateway.getMember().getControlClient().getState()::getTokens;
    if (revocations == null) {
      return tokens;
    }
    var synchronizer = new RevocationSynchronizer(revocations, tokens, this::appendRevocation);
    synchronizer.startSynchronization();
    return synchronizer::getValidTokens;
  }

  private void appendRevocation(String secretHash) {
    appendRecord(new ControlRecord.TokenRevoked(secretHash));
  }

  /** A named token could otherwise create one that outlasts its own revocation. */
  private static void checkAdministrator(Principal principal) {
    principal.checkRight(AccessRight.ADMIN);
    if (principal.tokenName() != null) {
      throw new ServingException(
          ErrorCode.PERMISSION_DENIED, "only the token in admin.token manages tokens");
    }
  }

  private void checkArguments(String name, List<String> rights, String jobPrefix) {
    if (revocations == null) {
      throw new ServingException(
          ErrorCode.CONFLICT,
          "the cluster has no credentials, so it checks no token; start it with --credentials");
    }
    if (revocations.findWriteFailure() instanceof String failure) {
      throw new ServingException(ErrorCode.CONFLICT, failure);
    }
    if (!name.matches(NAME_PATTERN) || !jobPrefix.matches("[\\w.-]{0,64}")) {
      throw new ServingException(
          ErrorCode.INVALID_ARGUMENT,
          "name and job_prefix have at most 64 ASCII letters, digits, '_', '-' and '.', and name"
              + " starts with neither of the last two");
    }
    List<String> rightNames = Stream.of(AccessRight.values()).map(AccessRight::formatName).toList();
    if (rights.isEmpty()
        || !rights.stream().allMatch(right -> right != null && rightNames.contains(right))) {
      throw new ServingException(
          ErrorCode.INVALID_ARGUMENT,
          "rights=%s must list one or more of %s".formatted(rights, rightNames));
    }
  }

  private TokenTable.Token readToken(String name, Predicate<TokenView> precondition) {
    return readTokens()
        .findByName(name)
        .filter(found -> precondition.test(TokenView.fromToken(found, getRestoreId(), null)))
        .orElseThrow(
            () ->
                new ServingException(
                    ErrorCode.TOKEN_NOT_FOUND, "token=%s does not exist".formatted(name)));
  }

  private TokenTable readTokens() {
    return caller.callAndRead(gateway::readClusterState, ClusterState::getTokens);
  }

  private TokenTable appendRecord(ControlRecord record) {
    ControlClient control = gateway.getMember().getControlClient();
    return caller.<Long, TokenTable>callAndRead(
        callback -> control.appendRecord(record, callback), _ -> control.getState().getTokens());
  }
}
