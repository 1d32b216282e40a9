package dev.ridethrough.core.control;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tells within about 150 ms that a peer has stopped, so that another node can duplicate its work.
 * It probes a peer only while callers keep asking about it, and writes nothing to the log.
 *
 * <p>Silence is measured in this node's running time, which excludes its own pauses.
 */
public final class PeerMonitor {
  /** How often a peer is probed. */
  public enum ProbeRate {
    FAST(40),
    SLOW(400);

    private final long intervalMillis;

    ProbeRate(long intervalMillis) {
      this.intervalMillis = intervalMillis;
    }
  }

  private static final long SILENCE_MILLIS = 110;

  /** Allows for a new connection and its handshake. */
  private static final long FIRST_SILENCE_MILLIS = 300;

  private static final long DEMAND_MILLIS = 500;
  private static final long RETENTION_MILLIS = 60_000;
  private static final long LONG_PAUSE_MILLIS = 15_000;
  private static final long RESUMPTION_MILLIS = 15_000;
  private static final long NEVER = Long.MAX_VALUE;

  private static final class Peer {
    final ResponseDelays delays = new ResponseDelays();
    long demandEndMillis;
    long fastDemandEndMillis;

    /** In monotonic time, to whose multiples of the interval the probes are aligned. */
    long lastProbeMillis = Long.MIN_VALUE / 2;

    long unansweredSinceMillis = NEVER;
    long overdueMillis;
    boolean hasResponded;
    boolean disconnected;
  }

  private final NodeIdentity identity;
  private final Consumer<String> probeSender;
  private final Map<NodeIdentity, Peer> peers = new LinkedHashMap<>();
  private long nowMillis;
  private long monotonicMillis;
  private long resumptionEndMillis;
  private int intervalFactor = 1;

  /** {@code probeSender} sends a heartbeat request to an address. */
  PeerMonitor(NodeIdentity identity, Consumer<String> probeSender) {
    this.identity = identity;
    this.probeSender = probeSender;
  }

  /** Returns whether {@code node} seems to have stopped, and probes it for the next 500 ms. */
  public boolean isSilent(NodeIdentity node) {
    return isSilent(node, ProbeRate.FAST);
  }

  public boolean isSilent(NodeIdentity node, ProbeRate rate) {
    if (node.equals(identity)) {
      return false;
    }
    Peer peer = requestProbes(node, rate);
    return computeSilenceMillis(peer)
        >= (peer.hasResponded ? getSilenceLimitMillis() : FIRST_SILENCE_MILLIS);
  }

  /**
   * Returns the age of the oldest unanswered probe, or Long.MAX_VALUE after a closed connection,
   * and probes {@code node} for the next 500 ms.
   */
  public long getSilenceMillis(NodeIdentity node) {
    return node.equals(identity) ? 0 : computeSilenceMillis(requestProbes(node, ProbeRate.FAST));
  }

  /** Returns a silence after which {@code node} has repeatedly answered in recent closes, or 0. */
  public long getUsualSilenceMillis(NodeIdentity node) {
    return peers.get(node) instanceof Peer peer ? peer.delays.getRepeatedDelayMillis(nowMillis) : 0;
  }

  /** Returns for how long {@code node} had owed a live window's partial at its last response. */
  public long getOverdueMillis(NodeIdentity node) {
    Peer peer = peers.get(node);
    return peer == null ? 0 : peer.overdueMillis;
  }

  /** Returns the factor by which a large fleet stretches the intervals and timeouts of hedging. */
  public int getIntervalFactor() {
    return intervalFactor;
  }

  /** Stretches the probe intervals, and the silence with them. */
  void setIntervalFactor(int factor) {
    intervalFactor = factor;
  }

  private long getSilenceLimitMillis() {
    return SILENCE_MILLIS + (intervalFactor - 1) * ProbeRate.FAST.intervalMillis;
  }

  /** Takes the time between two steps of this node, including any pause. */
  void recordStepInterval(long intervalMillis) {
    if (intervalMillis >= LONG_PAUSE_MILLIS) {
      resumptionEndMillis = nowMillis + RESUMPTION_MILLIS;
    }
  }

  boolean hasResumedRecently() {
    return nowMillis < resumptionEndMillis;
  }

  /** Considers only the peers that are being probed. */
  public boolean isAnyPeerSilent() {
    for (Peer peer : peers.values()) {
      if (nowMillis < peer.demandEndMillis
          && computeSilenceMillis(peer) >= getSilenceLimitMillis()) {
        return true;
      }
    }
    return false;
  }

  void sendProbes(long runningMillis, long newMonotonicMillis) {
    nowMillis = runningMillis;
    monotonicMillis = newMonotonicMillis;
    peers.values().removeIf(peer -> nowMillis - peer.demandEndMillis > RETENTION_MILLIS);
    peers.forEach(this::probeIfDue);
  }

  /** Returns whether the latest {@link #sendProbes} has sent a request to {@code node}. */
  boolean hasJustProbed(NodeIdentity node) {
    return peers.get(node) instanceof Peer peer && peer.lastProbeMillis == monotonicMillis;
  }

  void handleResponse(String address, Heartbeat response) {
    peers.forEach(
        (node, peer) -> {
          if (node.incarnation() == response.incarnation() && node.address().equals(address)) {
            if (peer.hasResponded && nowMillis < peer.demandEndMillis) {
              peer.delays.recordDelay(computeSilenceMillis(peer), nowMillis);
            }
            peer.hasResponded = true;
            peer.disconnected = false;
            peer.unansweredSinceMillis = NEVER;
            peer.overdueMillis = response.overdueMillis();
          }
        });
  }

  void handleDisconnect(String address) {
    peers.forEach(
        (node, peer) ->
            peer.disconnected |=
                node.address().equals(address) && nowMillis < peer.demandEndMillis);
  }

  private Peer requestProbes(NodeIdentity node, ProbeRate rate) {
    Peer peer = peers.computeIfAbsent(node, _ -> new Peer());
    if (nowMillis >= peer.demandEndMillis) {
      peer.unansweredSinceMillis = NEVER;
      peer.disconnected = false;
      peer.overdueMillis = 0;
    }
    peer.demandEndMillis = nowMillis + DEMAND_MILLIS;
    if (rate == ProbeRate.FAST) {
      peer.fastDemandEndMillis = peer.demandEndMillis;
    }
    probeIfDue(node, peer);
    return peer;
  }

  private void probeIfDue(NodeIdentity node, Peer peer) {
    ProbeRate rate =
        nowMillis < peer.fastDemandEndMillis || peer.unansweredSinceMillis != NEVER
            ? ProbeRate.FAST
            : ProbeRate.SLOW;
    if (nowMillis < peer.demandEndMillis
        && monotonicMillis
            >= Clock.alignDeadline(peer.lastProbeMillis, intervalFactor * rate.intervalMillis)) {
      peer.lastProbeMillis = monotonicMillis;
      peer.unansweredSinceMillis = Math.min(peer.unansweredSinceMillis, nowMillis);
      probeSender.accept(node.address());
    }
  }

  private long computeSilenceMillis(Peer peer) {
    return peer.disconnected ? Long.MAX_VALUE : Math.max(0, nowMillis - peer.unansweredSinceMillis);
  }
}
