package dev.ridethrough.cli.broker;

import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes a new active controller fence the broker of the controller that it replaced, if that
 * process is silent. Kafka gives every broker a new session after an election, so the election and
 * the session timeout would add up. A broker that is fenced by mistake loses its leaderships, and
 * its next heartbeat unfences it. See {@code journal/controller-loss.md}.
 */
final class PredecessorFencer {
  static final long CHECK_INTERVAL_MILLIS = 50;

  /** Four missed witness reports. The quorum's fetch timeout has expired independently. */
  static final long SILENCE_TIMEOUT_MILLIS = 800;

  private final int nodeId;
  private final IntToLongFunction silenceMillisByNodeId;
  private final IntPredicate fenceAction;
  private OptionalInt predecessorId = OptionalInt.empty();
  private int remainingCheckCount;

  /** {@code fenceAction} returns whether the broker with the given node ID is now fenced. */
  PredecessorFencer(int nodeId, IntToLongFunction silenceMillisByNodeId, IntPredicate fenceAction) {
    this.nodeId = nodeId;
    this.silenceMillisByNodeId = silenceMillisByNodeId;
    this.fenceAction = fenceAction;
  }

  /** Runs every {@link #CHECK_INTERVAL_MILLIS}. {@code leaderId} is null during an election. */
  void checkLeader(@Nullable Integer leaderId) {
    if (leaderId == null) {
      return;
    }
    if (leaderId != nodeId) {
      predecessorId = OptionalInt.of(leaderId);
      // A later silence is unrelated to the election, and is left to the session timeout.
      remainingCheckCount = (int) (SILENCE_TIMEOUT_MILLIS / CHECK_INTERVAL_MILLIS);
    } else if (remainingCheckCount > 0) {
      int brokerId = predecessorId.orElseThrow();
      boolean isFenced =
          silenceMillisByNodeId.applyAsLong(brokerId) >= SILENCE_TIMEOUT_MILLIS
              && fenceAction.test(brokerId);
      remainingCheckCount = isFenced ? 0 : remainingCheckCount - 1;
    }
  }
}
