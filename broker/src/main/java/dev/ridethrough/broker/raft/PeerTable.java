package dev.ridethrough.broker.raft;

import io.microraft.RaftRole;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The latest reports of the other brokers. Their age is measured in active time, which leaves out
 * this process's own pauses, so that a starved broker does not blame its peers.
 */
public final class PeerTable {
  static final long MAX_IDLE_INTERVAL_MILLIS = HeartbeatSender.INTERVAL_MILLIS + 10;
  static final long LIVENESS_TIMEOUT_MILLIS = 2_000;

  private static final long MAX_STEP_MILLIS = MAX_IDLE_INTERVAL_MILLIS + 5;

  private record Receipt(long clusterId, long incarnation, PeerReport report) {}

  private final Map<String, Receipt> receipts = new TreeMap<>();

  /** When a report last arrived without a relay. */
  private final Map<String, Long> contactMillisByAddress = new HashMap<>();

  private long stepMillis;
  private long activeMillis;

  void advanceTime(long nowMillis) {
    activeMillis += Math.clamp(nowMillis - stepMillis, 0, MAX_STEP_MILLIS);
    stepMillis = nowMillis;
  }

  public long getActiveMillis() {
    return activeMillis;
  }

  /** Records a report that was created after this process started. Returns false if it is stale. */
  boolean recordReport(
      String address, long clusterId, long incarnation, PeerReport report, boolean isRelayed) {
    if (!isRelayed) {
      contactMillisByAddress.put(address, activeMillis);
    }
    Receipt previous = receipts.get(address);
    if (previous != null
        && previous.incarnation == incarnation
        && previous.report.sequence() >= report.sequence()) {
      return false;
    }
    receipts.put(address, new Receipt(clusterId, incarnation, report));
    return true;
  }

  public Optional<PeerReport> findReport(String address) {
    return Optional.ofNullable(receipts.get(address)).map(Receipt::report);
  }

  /** Returns 0 if the broker has not reported, or belongs to no cluster yet. */
  long getClusterId(String address) {
    Receipt receipt = receipts.get(address);
    return receipt == null ? 0 : receipt.clusterId;
  }

  /** Forgets the reports of other clusters, which a broker accepts until it knows its own. */
  void retainCluster(long clusterId) {
    receipts.values().removeIf(receipt -> receipt.clusterId != 0 && receipt.clusterId != clusterId);
  }

  void removeReport(String address) {
    receipts.remove(address);
  }

  Map<String, PeerReport> copyReports() {
    Map<String, PeerReport> reports = new TreeMap<>();
    receipts.forEach((address, receipt) -> reports.put(address, receipt.report));
    return reports;
  }

  List<PeerReport> listReports() {
    return receipts.values().stream().map(Receipt::report).toList();
  }

  public boolean hasReportedWithin(String address, long durationMillis) {
    Long contactMillis = contactMillisByAddress.get(address);
    return contactMillis != null
        && receipts.containsKey(address)
        && activeMillis - contactMillis < durationMillis;
  }

  public List<String> listLiveAddresses() {
    return receipts.keySet().stream()
        .filter(address -> hasReportedWithin(address, LIVENESS_TIMEOUT_MILLIS))
        .toList();
  }

  /**
   * Returns the live peers outside {@code members} whose log is beyond a non-empty one at {@code
   * position}.
   */
  List<String> listLongerLogs(LogPosition position, Members members) {
    return listLiveAddresses().stream()
        .filter(address -> position.index() > 0 && !members.hasMember(address))
        .filter(address -> position.isBefore(findReport(address).orElseThrow().position()))
        .toList();
  }

  /** Returns the live peer that reports to lead in the highest term from {@code minTerm} on. */
  Optional<String> findReportedLeader(int minTerm) {
    Function<String, PeerReport> reports = address -> findReport(address).orElseThrow();
    return listLiveAddresses().stream()
        .filter(
            address ->
                reports.apply(address).role() == RaftRole.LEADER
                    && reports.apply(address).term() >= minTerm)
        .max(Comparator.comparing(reports.andThen(PeerReport::term)));
  }

  /** Returns the latest committed configuration of any peer, or {@code own} if none is later. */
  Members findLatestMembers(Members own) {
    Members latest = own;
    for (Receipt receipt : receipts.values()) {
      if (receipt.report.committedMembers().index() > latest.index()) {
        latest = receipt.report.committedMembers();
      }
    }
    return latest;
  }
}
