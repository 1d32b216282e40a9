package dev.ridethrough.broker.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Sends a broker's reports to all brokers that it knows of. Between two members that do not hear
 * each other, the other members relay them, so that one cut link blocks no {@link RecoveryFence}.
 */
final class ReportSender {
  static final long VOTER_REPORT_INTERVAL_MILLIS = 100;
  private static final long REPORT_INTERVAL_MILLIS = 500;
  private static final long RELAY_TIMEOUT_MILLIS = 1_000;

  private final String ownAddress;
  private final PeerTable peers;
  private final PeerLink link;
  private final Map<String, Long> nextReportMillis = new TreeMap<>();

  /** The {@link PeerTable#getActiveMillis} until which a peer needs relayed reports. */
  private final Map<String, Long> relayEndMillis = new HashMap<>();

  ReportSender(String ownAddress, PeerTable peers, PeerLink link) {
    this.ownAddress = ownAddress;
    this.peers = peers;
    this.link = link;
  }

  /** Makes a report to {@code address} due. */
  void scheduleReport(String address) {
    nextReportMillis.put(address, Long.MIN_VALUE);
  }

  void scheduleAllReports(long nowMillis) {
    nextReportMillis.replaceAll((_, _) -> nowMillis);
  }

  void startRelay(String address) {
    relayEndMillis.put(address, peers.getActiveMillis() + RELAY_TIMEOUT_MILLIS);
  }

  /** The receivers are {@code knownAddresses}, the live peers, and the members that those know. */
  void updateReceivers(Set<String> knownAddresses, long nowMillis) {
    Set<String> addresses = new HashSet<>(knownAddresses);
    for (String address : peers.listLiveAddresses()) {
      addresses.add(address);
      PeerReport report = peers.findReport(address).orElseThrow();
      if (!report.mayBeCopy()) {
        addresses.addAll(report.committedMembers().listAddresses());
        addresses.addAll(report.effectiveMembers().listAddresses());
        addresses.addAll(report.longerLogAddresses());
        report.knownMembers().ifPresent(members -> addresses.addAll(members.voters()));
      }
    }
    addresses.remove(ownAddress);
    nextReportMillis
        .entrySet()
        .removeIf(entry -> !addresses.contains(entry.getKey()) && entry.getValue() > nowMillis);
    addresses.forEach(address -> nextReportMillis.putIfAbsent(address, nowMillis));
  }

  void sendDueReports(
      long nowMillis,
      Supplier<PeerReport> reportSupplier,
      Function<String, HistoryComparison.Sample> sampleFactory) {
    PeerReport report = null;
    for (Map.Entry<String, Long> entry : nextReportMillis.entrySet()) {
      if (nowMillis >= entry.getValue()) {
        String address = entry.getKey();
        report = report == null ? reportSupplier.get() : report;
        Members members = report.effectiveMembers();
        entry.setValue(
            nowMillis
                + (members.hasMember(address)
                    ? VOTER_REPORT_INTERVAL_MILLIS
                    : REPORT_INTERVAL_MILLIS));
        // Only a fence needs relayed reports.
        boolean requestsRelay =
            report.diskState() != PeerReport.DiskState.CURRENT
                && !report.mayBeCopy()
                && peers.getActiveMillis() >= RELAY_TIMEOUT_MILLIS
                && !peers.hasReportedWithin(address, RELAY_TIMEOUT_MILLIS);
        boolean isRelayed =
            requestsRelay || peers.getActiveMillis() < relayEndMillis.getOrDefault(address, 0L);
        link.sendReport(
            address,
            report,
            sampleFactory.apply(address),
            isRelayed ? listRelays(address, members) : List.of(),
            requestsRelay);
      }
    }
  }

  private List<String> listRelays(String address, Members members) {
    Members latest = peers.findLatestMembers(members);
    return peers.listLiveAddresses().stream()
        .filter(relay -> !relay.equals(address) && latest.hasMember(relay))
        .toList();
  }
}
