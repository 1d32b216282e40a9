package dev.ridethrough.cli.broker;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.node.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds the brokers that get no messages from a controller although another broker does. Kafka
 * keeps them as leaders, which the clients in that controller's rack cannot reach. See {@code
 * journal/partial-connectivity.md}.
 */
final class BrokenLinkDetector {
  /** A link is down after this time without a report. */
  static final long SILENCE_TIMEOUT_MILLIS = 800;

  /** Well below the timeout, so that no broker vouches for a peer that has died. */
  static final long MAX_REPORT_AGE_MILLIS = 300;

  /** After a pause of this process, the queued reports of its peers arrive within this time. */
  static final long CONFIRMATION_MILLIS = 200;

  /** The connections to a returning broker are established up to this far apart. */
  static final long RECONNECT_MILLIS = 5_000;

  /**
   * The latest report of a peer.
   *
   * @param connectedAtMillis the time of the first report after the link was last down
   * @param uptimesMillis the uptime of the peer's link to each controller, or 0
   */
  private record Report(
      long receivedAtMillis,
      long connectedAtMillis,
      boolean hasBrokenLink,
      Map<Integer, Long> uptimesMillis) {}

  private final int nodeId;
  private final int controllerCount;
  private final Clock clock;
  private final long startMillis;
  private final Map<Integer, Report> reports = new HashMap<>();
  private long suspectedAtMillis = Long.MAX_VALUE;
  private boolean hasBrokenLink;

  BrokenLinkDetector(int nodeId, int controllerCount, Clock clock) {
    this.nodeId = nodeId;
    this.controllerCount = controllerCount;
    this.clock = clock;
    startMillis = clock.getMonotonicMillis();
  }

  /** Runs before each round of probes, and returns whether this broker has a broken link. */
  synchronized boolean checkLinks() {
    long nowMillis = clock.getMonotonicMillis();
    boolean isSuspected =
        IntStream.range(0, controllerCount).anyMatch(id -> id != nodeId && isLinkBroken(id));
    suspectedAtMillis = isSuspected ? Math.min(suspectedAtMillis, nowMillis) : Long.MAX_VALUE;
    hasBrokenLink = suspectedAtMillis <= nowMillis - CONFIRMATION_MILLIS;
    return hasBrokenLink;
  }

  synchronized boolean hasBrokenLink(int brokerId) {
    Report report = reports.get(brokerId);
    return brokerId == nodeId
        ? hasBrokenLink
        : report != null && isRecent(report) && report.hasBrokenLink();
  }

  /** A broker without a recent report has neither a broken link nor intact links. */
  synchronized boolean hasIntactLinks(int brokerId) {
    Report report = reports.get(brokerId);
    return (brokerId == nodeId || (report != null && isRecent(report))) && !hasBrokenLink(brokerId);
  }

  synchronized void writeReport(ByteWriter writer) {
    writer.writeBoolean(hasBrokenLink);
    for (int id = 0; id < controllerCount; id++) {
      Report report = reports.get(id);
      writer.writeVarLong(
          report != null && isRecent(report)
              ? clock.getMonotonicMillis() - report.connectedAtMillis()
              : 0);
    }
  }

  synchronized void readReport(int senderId, ByteReader reader) {
    long nowMillis = clock.getMonotonicMillis();
    boolean senderHasBrokenLink = reader.readBoolean();
    Map<Integer, Long> uptimesMillis = new HashMap<>();
    for (int id = 0; id < controllerCount; id++) {
      uptimesMillis.put(id, reader.readVarLong());
    }
    Report previous = reports.get(senderId);
    long connectedAtMillis =
        previous == null || getSilenceMillis(senderId) >= SILENCE_TIMEOUT_MILLIS
            ? nowMillis
            : previous.connectedAtMillis();
    reports.put(
        senderId, new Report(nowMillis, connectedAtMillis, senderHasBrokenLink, uptimesMillis));
  }

  private boolean isLinkBroken(int controllerId) {
    long silenceMillis = getSilenceMillis(controllerId);
    long minUptimeMillis = Math.min(silenceMillis, RECONNECT_MILLIS);
    return silenceMillis >= SILENCE_TIMEOUT_MILLIS
        && reports.values().stream()
            .filter(this::isRecent)
            .anyMatch(
                report -> report.uptimesMillis().getOrDefault(controllerId, 0L) >= minUptimeMillis);
  }

  private long getSilenceMillis(int brokerId) {
    Report report = reports.get(brokerId);
    return clock.getMonotonicMillis() - (report == null ? startMillis : report.receivedAtMillis());
  }

  private boolean isRecent(Report report) {
    return clock.getMonotonicMillis() - report.receivedAtMillis() <= MAX_REPORT_AGE_MILLIS;
  }
}
