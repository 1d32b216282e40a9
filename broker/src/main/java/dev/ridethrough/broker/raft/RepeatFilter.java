package dev.ridethrough.broker.raft;

import dev.ridethrough.core.node.Clock;
import io.microraft.RaftEndpoint;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import java.util.HashMap;
import java.util.Map;

/** Finds the outgoing messages that MicroRaft repeats without need. */
final class RepeatFilter {
  private static final long SNAPSHOT_SEND_INTERVAL_MILLIS = 500;

  private final Clock clock;
  private final Map<RaftEndpoint, Long> nextSnapshotSendMillis = new HashMap<>();
  private LogPosition confirmedPosition = LogPosition.EMPTY;

  RepeatFilter(Clock clock) {
    this.clock = clock;
  }

  /** If it returns false, the message counts as sent. */
  boolean isRepeated(RaftEndpoint target, RaftMessage message) {
    return isRepeatedSnapshot(target, message) || isRepeatedSuccess(message);
  }

  /**
   * The leader ignores the answer to a request that only announces a commit. If it lacks an earlier
   * answer, it retransmits with a flow control number.
   */
  private boolean isRepeatedSuccess(RaftMessage message) {
    if (!(message instanceof AppendEntriesSuccessResponse response)) {
      return false;
    }
    LogPosition previous = confirmedPosition;
    confirmedPosition = new LogPosition(response.getTerm(), response.getLastLogIndex());
    return response.getFlowControlSequenceNumber() == 0 && confirmedPosition.equals(previous);
  }

  private boolean isRepeatedSnapshot(RaftEndpoint target, RaftMessage message) {
    if (message instanceof InstallSnapshotRequest request && request.getSnapshotChunk() != null) {
      long nowMillis = clock.getMonotonicMillis();
      if (nowMillis < nextSnapshotSendMillis.getOrDefault(target, Long.MIN_VALUE)) {
        return true;
      }
      nextSnapshotSendMillis.put(target, nowMillis + SNAPSHOT_SEND_INTERVAL_MILLIS);
    }
    return false;
  }
}
