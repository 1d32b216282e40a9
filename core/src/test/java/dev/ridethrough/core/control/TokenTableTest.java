package dev.ridethrough.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TokenTableTest {
  private final ClusterState state = new ClusterState();
  private long offset;

  @Test
  void ignoresARepeatedCreationAfterTheRevocationAndASnapshot() {
    ControlRecord creation = createToken("first", 0);
    applyRecord(state, creation);
    applyRecord(state, new ControlRecord.TokenRevoked("first"));
    ClusterState restored = ClusterState.decodeSnapshot(state.createSnapshot().encodeSnapshot());

    applyRecord(restored, creation);

    assertThat(restored.getTokens().tokens()).isEmpty();
  }

  @Test
  void keepsALaterTokenOfTheSameNameAtARepeatedRevocation() {
    applyRecord(state, createToken("first", 0));
    applyRecord(state, createToken("concurrent", 0));
    applyRecord(state, new ControlRecord.TokenRevoked("first"));
    applyRecord(state, createToken("second", 1));

    applyRecord(state, new ControlRecord.TokenRevoked("first"));

    assertThat(
            ClusterState.decodeSnapshot(state.createSnapshot().encodeSnapshot())
                .getTokens()
                .tokens())
        .map(TokenTable.Token::secretHash)
        .containsExactly("second");
  }

  @Test
  void keepsTheLatestRevokedHashesInASnapshot() {
    for (int index = 0; index <= TokenTable.MAX_REVOKED_HASH_COUNT; index++) {
      applyRecord(state, createToken("hash-" + index, index));
      applyRecord(state, new ControlRecord.TokenRevoked("hash-" + index));
    }

    ClusterState restored = ClusterState.decodeSnapshot(state.createSnapshot().encodeSnapshot());

    assertThat(restored.getTokens().revokedHashes())
        .hasSize(TokenTable.MAX_REVOKED_HASH_COUNT)
        .startsWith("hash-1")
        .endsWith("hash-" + TokenTable.MAX_REVOKED_HASH_COUNT);
  }

  @Test
  void suspendsATokenAfterEachRestoreUntilItIsConfirmed() {
    applyRecord(state, createToken("first", 0));
    applyRecord(state, new ControlRecord.TokenConfirmed("other", 7));
    assertThat(state.getTokens().tokens().getFirst().isSuspended(7)).isTrue();

    applyRecord(state, new ControlRecord.TokenConfirmed("first", 7));

    TokenTable.Token token =
        ClusterState.decodeSnapshot(state.createSnapshot().encodeSnapshot())
            .getTokens()
            .tokens()
            .getFirst();
    assertThat(token.isSuspended(7)).isFalse();
    assertThat(token.isSuspended(8)).isTrue();
  }

  private static ControlRecord createToken(String secretHash, long revocationCount) {
    return new ControlRecord.TokenCreated(
        new TokenTable.Token("team", List.of("read"), "team-", secretHash, 0, 0L), revocationCount);
  }

  private void applyRecord(ClusterState target, ControlRecord record) {
    target.applyRecord(ControlRecord.decodeRecord(record.encodeRecord()), offset++, 0);
  }
}
