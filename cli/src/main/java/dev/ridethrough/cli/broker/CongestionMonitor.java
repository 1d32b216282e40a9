package dev.ridethrough.cli.broker;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.Transport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;

/**
 * Finds a broker whose network link is saturated, from the round trips of probes. Kafka keeps such
 * a broker as a leader, which limits the whole log to its link. See {@code
 * journal/partial-connectivity.md}.
 */
final class CongestionMonitor implements Transport.Handler {
  static final long PROBE_INTERVAL_MILLIS = 100;

  /** A broker is congested after this many probe intervals without a fast round trip. */
  static final int SLOW_INTERVAL_COUNT = 15;

  /** A round trip is fast if it exceeds the shortest to the same peer by at most this. */
  private static final long MAX_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int FORMAT_VERSION = 1;

  private final int nodeId;
  private final List<String> peerAddresses;
  private final Transport transport;
  private final Clock clock;
  private final BrokenLinkDetector detector;
  private final ObjLongConsumer<String> peerTimeListener;
  private final Map<String, Long> minRoundTripNanos = new HashMap<>();
  private final Set<Integer> congestedIds = new HashSet<>();
  private int slowIntervalCount;
  private boolean wasImpaired;

  /**
   * Creates the monitor of the broker {@code nodeId}.
   *
   * @param peerAddresses those of the controllers other than {@code nodeId}
   * @param detector exchanges its reports in the probes
   * @param peerTimeListener receives a peer's address and epoch time from each fast round trip
   */
  CongestionMonitor(
      int nodeId,
      List<String> peerAddresses,
      Transport transport,
      Clock clock,
      BrokenLinkDetector detector,
      ObjLongConsumer<String> peerTimeListener) {
    this.nodeId = nodeId;
    this.peerAddresses = peerAddresses;
    this.transport = transport;
    this.clock = clock;
    this.detector = detector;
    this.peerTimeListener = peerTimeListener;
  }

  /** Runs every {@link #PROBE_INTERVAL_MILLIS}. */
  void sendProbes() {
    countInterval();
    peerAddresses.forEach(address -> sendProbe(address, false, clock.getNanos()));
  }

  /** Returns nothing if several brokers are congested, since the others could not relieve them. */
  synchronized OptionalInt findOnlyCongestedBroker() {
    return congestedIds.size() == 1
        ? OptionalInt.of(congestedIds.iterator().next())
        : OptionalInt.empty();
  }

  /** Returns whether this broker has had a congested or a broken link since the previous call. */
  synchronized boolean takeImpairmentFlag() {
    boolean flag = wasImpaired;
    wasImpaired = false;
    return flag;
  }

  @Override
  public void handleMessage(String senderAddress, byte[] message) {
    ByteReader reader = new ByteReader(message);
    reader.checkVersion("congestion probe", FORMAT_VERSION);
    int senderId = reader.readVarInt();
    detector.readReport(senderId, reader);
    setCongested(senderId, reader.readBoolean());
    boolean isResponse = reader.readBoolean();
    long requestNanos = reader.readLong();
    if (isResponse) {
      recordRoundTrip(senderAddress, clock.getNanos() - requestNanos, reader.readLong());
    } else {
      sendProbe(senderAddress, true, requestNanos);
    }
  }

  private void sendProbe(String address, boolean isResponse, long requestNanos) {
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION).writeVarLong(nodeId);
    detector.writeReport(writer);
    writer.writeBoolean(isCongested()).writeBoolean(isResponse).writeLong(requestNanos);
    writer.writeLong(clock.getEpochMillis());
    transport.sendMessage(address, Transport.Channel.STATUS, writer.toByteArray());
  }

  private synchronized void countInterval() {
    slowIntervalCount = Math.min(SLOW_INTERVAL_COUNT, slowIntervalCount + 1);
    setCongested(nodeId, isCongested());
    wasImpaired |= detector.checkLinks() || (isCongested() && !minRoundTripNanos.isEmpty());
  }

  private synchronized void recordRoundTrip(String address, long nanos, long peerEpochMillis) {
    if (nanos <= minRoundTripNanos.merge(address, nanos, Math::min) + MAX_QUEUEING_NANOS) {
      slowIntervalCount = 0;
      peerTimeListener.accept(address, peerEpochMillis);
    }
  }

  private synchronized boolean isCongested() {
    return slowIntervalCount == SLOW_INTERVAL_COUNT;
  }

  private synchronized void setCongested(int brokerId, boolean isCongested) {
    if (isCongested) {
      congestedIds.add(brokerId);
    } else {
      congestedIds.remove(brokerId);
    }
  }
}
