package dev.ridethrough.broker.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets a leader have several appends in flight to a distant follower. MicroRaft has one, so an
 * entry would wait for up to a round trip. A near follower keeps one, which batches more entries.
 *
 * <p>It only removes entries from the start of the library's requests, which leaves them valid. A
 * follower that lacks those rejects the request.
 */
final class AppendPipeline {
  /** A follower whose acknowledgements all take this long is distant. */
  private static final long MIN_DISTANT_DELAY_MILLIS = 10;

  private static final int MAX_IN_FLIGHT_COUNT = 16;

  private record SentRequest(LogEntry lastEntry, long timeMillis) {}

  private static final class Follower {
    final Deque<SentRequest> requests = new ArrayDeque<>();

    /** The recent minimum of the time until an acknowledgement. */
    long delayMillis;

    /** Whether it has acknowledged a request since the last retransmission or rejection. */
    boolean isResponsive;

    long sentCommitIndex;
  }

  private final Map<RaftEndpoint, Follower> followers = new HashMap<>();
  private int term;

  boolean isDistant(RaftEndpoint endpoint) {
    return getFollower(endpoint).delayMillis >= MIN_DISTANT_DELAY_MILLIS;
  }

  /** Makes the next request to {@code endpoint} repeat all that it has not acknowledged. */
  void forgetRequests(RaftEndpoint endpoint) {
    getFollower(endpoint).requests.clear();
    getFollower(endpoint).isResponsive = false;
  }

  /** Returns {@code request} without the entries that are in flight, and records the rest. */
  AppendEntriesRequest prepareRequest(
      RaftEndpoint target, AppendEntriesRequest request, long nowMillis) {
    if (request.getTerm() != term) {
      term = request.getTerm();
      followers.clear();
    }
    getFollower(target).sentCommitIndex = request.getCommitIndex();
    Deque<SentRequest> requests = getFollower(target).requests;
    List<LogEntry> entries = request.getLogEntries();
    long sentCount =
        requests.isEmpty()
            ? 0
            : requests.getLast().lastEntry.getIndex() - request.getPreviousLogIndex();
    int skippedCount = Math.clamp(sentCount, 0, entries.size());
    List<LogEntry> newEntries =
        RaftCodec.limitEntries(entries.subList(skippedCount, entries.size()));
    if (!newEntries.isEmpty()) {
      requests.add(new SentRequest(newEntries.getLast(), nowMillis));
    }
    return skippedCount == 0
        ? request
        : RaftCodec.MODELS
            .createAppendEntriesRequestBuilder()
            .setSender(request.getSender())
            .setTerm(term)
            .setPreviousLogTerm(entries.get(skippedCount - 1).getTerm())
            .setPreviousLogIndex(entries.get(skippedCount - 1).getIndex())
            .setCommitIndex(request.getCommitIndex())
            .setFlowControlSequenceNumber(request.getFlowControlSequenceNumber())
            .setLogEntries(newEntries)
            .build();
  }

  void handleAcknowledgement(RaftEndpoint sender, long lastIndex, long nowMillis) {
    Follower follower = getFollower(sender);
    while (!follower.requests.isEmpty()
        && follower.requests.getFirst().lastEntry.getIndex() <= lastIndex) {
      long delayMillis = nowMillis - follower.requests.removeFirst().timeMillis;
      follower.delayMillis = Math.min(delayMillis, follower.delayMillis * 5 / 4 + 1);
      follower.isResponsive = true;
    }
  }

  /** Sends the entries and the commit index that the library holds back. Requires a leader. */
  void sendEntries(RaftNodeImpl node, long nowMillis) {
    RaftState state = node.state();
    for (Map.Entry<RaftEndpoint, FollowerState> entry :
        state.leaderState().getFollowerStates().entrySet()) {
      Follower follower = getFollower(entry.getKey());
      FollowerState progress = entry.getValue();
      SentRequest last = follower.requests.peekLast();
      long sentIndex = last == null ? progress.matchIndex() : last.lastEntry.getIndex();
      boolean hasRoom =
          !progress.isRequestBackoffSet()
              || (follower.isResponsive
                  && isDistant(entry.getKey())
                  && follower.requests.size() < MAX_IN_FLIGHT_COUNT
                  && (last == null
                      || nowMillis - last.timeMillis
                          >= follower.delayMillis / MAX_IN_FLIGHT_COUNT));
      // Beyond one batch from the follower's match, the library's request would add no entry.
      long endIndex =
          Math.min(
              state.log().lastLogOrSnapshotIndex(),
              progress.matchIndex() + node.getConfig().getAppendEntriesRequestBatchSize());
      boolean hasNews =
          sentIndex < endIndex
              || follower.sentCommitIndex < Math.min(sentIndex, state.commitIndex());
      if (hasRoom && hasNews && continuesFromLog(state.log(), progress.matchIndex())) {
        progress.resetRequestBackoff();
        node.sendAppendEntriesRequest(entry.getKey());
      }
    }
  }

  /** Returns false while the library probes a follower's log, or sends it a snapshot. */
  private static boolean continuesFromLog(RaftLog log, long matchIndex) {
    return matchIndex > 0
        && (matchIndex == log.snapshotIndex() || log.containsLogEntry(matchIndex));
  }

  private Follower getFollower(RaftEndpoint endpoint) {
    return followers.computeIfAbsent(endpoint, _ -> new Follower());
  }
}
