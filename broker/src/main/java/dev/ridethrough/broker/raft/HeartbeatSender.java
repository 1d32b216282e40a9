package dev.ridethrough.broker.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import java.util.HashMap;
import java.util.Map;

/** Sends a leader's heartbeats to the members that have had no recent append request. */
final class HeartbeatSender {
  static final long INTERVAL_MILLIS = 35;

  private final PeerLink link;
  private final Map<RaftEndpoint, Long> contactMillisByMember = new HashMap<>();
  private long idleIntervalMillis = INTERVAL_MILLIS;

  HeartbeatSender(PeerLink link) {
    this.link = link;
  }

  void recordAppendRequest(RaftEndpoint member, long nowMillis) {
    contactMillisByMember.put(member, nowMillis);
  }

  /** Returns the time from the latest {@link #sendDueHeartbeats} until the next heartbeat. */
  long getIdleIntervalMillis() {
    return idleIntervalMillis;
  }

  void sendDueHeartbeats(RaftState state, long nowMillis) {
    idleIntervalMillis = INTERVAL_MILLIS;
    for (RaftEndpoint member : state.remoteMembers()) {
      long dueMillis = contactMillisByMember.getOrDefault(member, Long.MIN_VALUE) + INTERVAL_MILLIS;
      if (nowMillis >= dueMillis) {
        contactMillisByMember.put(member, nowMillis);
        link.sendHeartbeat(MemberEndpoint.getAddress(member), state.term());
      } else {
        idleIntervalMillis = Math.min(idleIntervalMillis, dueMillis - nowMillis);
      }
    }
  }
}
