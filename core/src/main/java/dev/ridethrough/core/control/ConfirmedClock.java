package dev.ridethrough.core.control;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A wall clock that is limited by the clocks of other failure domains: other racks, or in a cluster
 * of one rack, other hosts. A gateway needs it if the log's append time is one broker's clock,
 * because that broker may run on the gateway's machine. Until {@link #requireConfirmation}, it is
 * the local clock, and only answers other nodes.
 *
 * <p>Nodes in a gateway's own domain retain its time on their monotonic clocks, so that it can
 * continue after a restart while the other domains are down.
 */
public final class ConfirmedClock implements Clock {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfirmedClock.class);

  /** The local clock counts alone once no other failure domain has had a member for this long. */
  static final long PEER_TIMEOUT_MILLIS = 600_000;

  private static final long PROBE_INTERVAL_MILLIS = 1_000;
  private static final long FIRST_PROBE_INTERVAL_MILLIS = 50;
  private static final long SAMPLE_RETENTION_MILLIS = 10_000;
  private static final int MAX_PROBED_DOMAIN_COUNT = 4;
  private static final int MAX_RETAINING_NODE_COUNT = 4;
  private static final int FORMAT_VERSION = 1;

  private static final int READING_REQUEST = 0;
  private static final int READING_RESPONSE = 1;

  /** Has the sender's time, or 0 to ask for the retained one. */
  private static final int RETENTION_REQUEST = 2;

  private static final int RETENTION_RESPONSE = 3;

  /** Has a retained time. Only a node without one accepts it, as each transfer loses its delay. */
  private static final int RETENTION_OFFER = 4;

  /** A peer's clock read {@code epochMillis} between two times of this node's monotonic clock. */
  private record Sample(long epochMillis, long requestMillis, long responseMillis) {}

  private final NodeIdentity identity;
  private final Clock localClock;
  private final Transport transport;
  private final Map<String, String> domainsByAddress = new HashMap<>();
  private final Map<String, Sample> samplesByDomain = new HashMap<>();
  private long nextProbeMillis = Long.MIN_VALUE;
  private long lastPeerMillis;
  private int roundCount;
  private boolean hasWarned;

  /** The limits of the wall clock, as offsets from the monotonic clock. Any thread may read it. */
  private record Limits(long minOffsetMillis, long maxOffsetMillis) {}

  private volatile @Nullable Limits limits;
  private volatile boolean isRequired;
  private volatile boolean isAlone;

  /** The time of a gateway in this domain, as an offset from the monotonic clock. */
  private volatile long retainedOffsetMillis = Long.MIN_VALUE;

  public ConfirmedClock(NodeIdentity identity, Clock localClock, Transport transport) {
    this.identity = identity;
    this.localClock = localClock;
    this.transport = transport;
    lastPeerMillis = getMonotonicMillis();
    transport.setHandler(Transport.Channel.CLOCK, this::handleMessage);
  }

  /** The caller must then call {@link #probeIfDue} at every step. */
  public void requireConfirmation() {
    isRequired = true;
  }

  /** Returns a time that the clocks of two failure domains have reached, which is 0 at first. */
  @Override
  public long getEpochMillis() {
    Limits current = limits;
    if (current == null) {
      return isRequired && !isAlone
          ? Math.min(getRetainedMillis(), localClock.getEpochMillis())
          : localClock.getEpochMillis();
    }
    long nowMillis = getMonotonicMillis();
    return nowMillis
        + Math.clamp(
            localClock.getEpochMillis() - nowMillis,
            current.minOffsetMillis,
            current.maxOffsetMillis);
  }

  @Override
  public long getLatestEpochMillis() {
    Limits current = limits;
    if (current == null) {
      return isRequired ? localClock.getEpochMillis() : 0;
    }
    // Of two clocks that disagree, either may be right.
    return current.minOffsetMillis == Long.MIN_VALUE
        ? Math.max(localClock.getEpochMillis(), getMonotonicMillis() + current.maxOffsetMillis)
        : getEpochMillis();
  }

  @Override
  public boolean isConfirmed() {
    return limits != null;
  }

  @Override
  public long getNanos() {
    return localClock.getNanos();
  }

  /** {@code nodeSupplier} lists the members and the recently departed nodes. */
  public void probeIfDue(Supplier<List<NodeState>> nodeSupplier) {
    long nowMillis = getMonotonicMillis();
    if (nowMillis < nextProbeMillis) {
      return;
    }
    List<NodeState> nodes = nodeSupplier.get();
    Function<NodeIdentity, String> domains =
        nodes.stream().allMatch(node -> node.identity().rack().equals(identity.rack()))
            ? node -> node.address().replaceFirst(":[0-9]+$", "")
            : NodeIdentity::rack;
    String ownDomain = domains.apply(identity);
    List<NodeState> peers =
        nodes.stream().filter(node -> !domains.apply(node.identity()).equals(ownDomain)).toList();
    Map<String, List<NodeIdentity>> membersByDomain =
        peers.stream()
            .filter(NodeState::hasMembership)
            .map(NodeState::identity)
            .collect(Collectors.groupingBy(domains, TreeMap::new, Collectors.toList()));
    if (!membersByDomain.isEmpty()) {
      lastPeerMillis = nowMillis;
      sendProbes(membersByDomain, nowMillis);
    } else if (peers.isEmpty() || nowMillis - lastPeerMillis >= PEER_TIMEOUT_MILLIS) {
      isAlone = true;
      samplesByDomain.clear();
      limits = null;
    } else if (getEpochMillis() == 0 && !hasWarned) {
      hasWarned = true;
      LOGGER.warn(
          "This gateway closes no window until a node outside domain={} confirms its clock, or for"
              + " {} ms",
          ownDomain,
          PEER_TIMEOUT_MILLIS);
    }
    if (!peers.isEmpty()) {
      nodes.stream()
          .filter(NodeState::hasMembership)
          .sorted(Comparator.comparingLong(NodeState::sinceOffset))
          .map(NodeState::identity)
          .filter(node -> domains.apply(node).equals(ownDomain) && !node.id().equals(identity.id()))
          .limit(MAX_RETAINING_NODE_COUNT)
          .forEach(node -> exchangeTime(node.address(), nowMillis));
    }
    nextProbeMillis =
        nowMillis + (getEpochMillis() == 0 ? FIRST_PROBE_INTERVAL_MILLIS : PROBE_INTERVAL_MILLIS);
  }

  private void exchangeTime(String address, long nowMillis) {
    long epochMillis = limits != null || isAlone ? getEpochMillis() : 0;
    sendTime(address, RETENTION_REQUEST, nowMillis, epochMillis);
    if (epochMillis == 0 && getRetainedMillis() != 0) {
      sendTime(address, RETENTION_OFFER, nowMillis, getRetainedMillis());
    }
  }

  private long getRetainedMillis() {
    long offsetMillis = retainedOffsetMillis;
    return offsetMillis == Long.MIN_VALUE ? 0 : getMonotonicMillis() + offsetMillis;
  }

  /** Successive rounds ask different members of a domain, since one may be unreachable. */
  private void sendProbes(Map<String, List<NodeIdentity>> membersByDomain, long nowMillis) {
    domainsByAddress.clear();
    membersByDomain.forEach(
        (domain, members) ->
            members.forEach(member -> domainsByAddress.put(member.address(), domain)));
    roundCount++;
    membersByDomain.values().stream()
        .limit(MAX_PROBED_DOMAIN_COUNT)
        .forEach(
            members ->
                sendTime(
                    members.get(Math.floorMod(roundCount, members.size())).address(),
                    READING_REQUEST,
                    nowMillis,
                    0));
  }

  private void sendTime(String address, int messageType, long requestMillis, long epochMillis) {
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION).writeByte(messageType);
    writer.writeLong(requestMillis).writeLong(epochMillis);
    transport.sendMessage(address, Transport.Channel.CLOCK, writer.toByteArray());
  }

  private void handleMessage(String senderAddress, byte[] message) {
    ByteReader reader = new ByteReader(message);
    reader.checkVersion("clock reading", FORMAT_VERSION);
    int messageType = reader.readByte();
    long requestMillis = reader.readLong();
    long epochMillis = reader.readLong();
    long nowMillis = getMonotonicMillis();
    switch (messageType) {
      case READING_REQUEST ->
          sendTime(senderAddress, READING_RESPONSE, requestMillis, localClock.getEpochMillis());
      case READING_RESPONSE -> {
        String domain = domainsByAddress.get(senderAddress);
        if (domain != null) {
          addSample(domain, new Sample(epochMillis, requestMillis, nowMillis));
        }
      }
      case RETENTION_REQUEST -> {
        if (epochMillis != 0) {
          retainedOffsetMillis = epochMillis - nowMillis;
        } else if (getRetainedMillis() != 0) {
          sendTime(senderAddress, RETENTION_RESPONSE, requestMillis, getRetainedMillis());
        }
      }
      case RETENTION_RESPONSE -> {
        long previousOffsetMillis = retainedOffsetMillis;
        retainedOffsetMillis = Math.max(previousOffsetMillis, epochMillis - nowMillis);
      }
      case RETENTION_OFFER -> {
        if (getRetainedMillis() == 0) {
          retainedOffsetMillis = epochMillis - nowMillis;
        }
      }
      default -> LOGGER.warn("Ignoring a clock message with unknown type={}", messageType);
    }
  }

  private void addSample(String domain, Sample sample) {
    long roundTripMillis = sample.responseMillis - sample.requestMillis;
    if (roundTripMillis < 0
        || roundTripMillis > (limits == null ? SAMPLE_RETENTION_MILLIS : PROBE_INTERVAL_MILLIS)) {
      return;
    }
    samplesByDomain.put(domain, sample);
    samplesByDomain
        .values()
        .removeIf(each -> sample.responseMillis - each.responseMillis > SAMPLE_RETENTION_MILLIS);
    long minOffsetMillis = Long.MAX_VALUE;
    long maxOffsetMillis = Long.MIN_VALUE;
    for (Sample each : samplesByDomain.values()) {
      minOffsetMillis = Math.min(minOffsetMillis, each.epochMillis - each.responseMillis);
      maxOffsetMillis = Math.max(maxOffsetMillis, each.epochMillis - each.requestMillis);
    }
    // One peer alone must not move this clock forward.
    limits =
        new Limits(samplesByDomain.size() > 1 ? minOffsetMillis : Long.MIN_VALUE, maxOffsetMillis);
  }
}
