package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PredecessorFencerTest {
  private static final int NODE_ID = 0;

  private final List<Integer> requestedBrokerIds = new ArrayList<>();
  private long silenceMillis = PredecessorFencer.SILENCE_TIMEOUT_MILLIS;
  private int failingRequestCount;
  private final PredecessorFencer fencer =
      new PredecessorFencer(NODE_ID, _ -> silenceMillis, this::fenceBroker);

  @Test
  void fencesSilentPredecessorOnceAfterWinningElection() {
    repeatCheck(1);
    repeatCheck(2);
    repeatCheck(null);
    repeatCheck(NODE_ID);
    assertThat(requestedBrokerIds).containsExactly(2);
  }

  @Test
  void repeatsRequestUntilControllerIsActive() {
    failingRequestCount = 2;
    repeatCheck(1);
    repeatCheck(NODE_ID);
    assertThat(requestedBrokerIds).containsExactly(1, 1, 1);
  }

  @Test
  void fencesNothingWhenPredecessorFallsSilentLongAfterElection() {
    silenceMillis = 0;
    repeatCheck(1);
    repeatCheck(NODE_ID);
    silenceMillis = PredecessorFencer.SILENCE_TIMEOUT_MILLIS;
    repeatCheck(NODE_ID);
    assertThat(requestedBrokerIds).isEmpty();
  }

  @Test
  void fencesNothingAsFirstLeaderOrAsFollower() {
    repeatCheck(null);
    repeatCheck(NODE_ID);
    repeatCheck(1);
    repeatCheck(2);
    assertThat(requestedBrokerIds).isEmpty();
  }

  private void repeatCheck(@Nullable Integer leaderId) {
    for (int index = 0; index < 100; index++) {
      fencer.checkLeader(leaderId);
    }
  }

  private boolean fenceBroker(int brokerId) {
    requestedBrokerIds.add(brokerId);
    return requestedBrokerIds.size() > failingRequestCount;
  }
}
