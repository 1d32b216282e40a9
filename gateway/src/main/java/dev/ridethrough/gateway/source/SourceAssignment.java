package dev.ridethrough.gateway.source;

import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.gateway.entry.SourceReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Decides which partitions of a Kafka source this gateway reads, with no coordinator. Each
 * partition has an order of all gateways, and the first that is present reads it. The others join
 * in one by one while none before them reports it. A second reader only wastes work.
 */
public final class SourceAssignment {
  /** The ledger's active time after which a missing report counts as a failure. */
  public static final long REPORT_TIMEOUT_MILLIS = 5 * SourceWatermark.REPORT_INTERVAL_MILLIS / 2;

  private final long selfIncarnation;
  private final int jobHash;

  /** The active time of each gateway's last report. One that starts later has none yet. */
  private final Map<Long, Long> reportTimesMillis = new HashMap<>();

  /** In the order of their IDs. */
  private List<NodeIdentity> gateways = List.of();

  private int selfIndex = -1;

  // By partition: how many present gateways precede this one, and when one of them last read it.
  private int[] ranks = {};
  private long[] coveredTimesMillis = {};

  public SourceAssignment(long selfIncarnation, UUID jobId) {
    this.selfIncarnation = selfIncarnation;
    jobHash = jobId.hashCode() & 0xFFFF;
  }

  /** Of two gateways with one ID, the first counts. */
  public void setGateways(List<NodeIdentity> newGateways, long activeMillis) {
    boolean isFirstCall = gateways.isEmpty();
    Map<String, NodeIdentity> gatewaysById = new TreeMap<>();
    newGateways.forEach(gateway -> gatewaysById.putIfAbsent(gateway.id(), gateway));
    List<NodeIdentity> sortedGateways = List.copyOf(gatewaysById.values());
    if (!sortedGateways.equals(gateways)) {
      gateways = sortedGateways;
      selfIndex = findGatewayIndex(selfIncarnation);
      ranks = new int[0];
      reportTimesMillis.keySet().removeIf(incarnation -> findGatewayIndex(incarnation) < 0);
      if (isFirstCall) {
        gateways.forEach(gateway -> reportTimesMillis.put(gateway.incarnation(), activeMillis));
      }
    }
  }

  public void handleReports(long writerId, List<SourceReport> reports, long activeMillis) {
    int writerIndex = findGatewayIndex(writerId);
    if (writerIndex < 0 || selfIndex < 0) {
      return;
    }
    reportTimesMillis.put(writerId, activeMillis);
    for (SourceReport report : reports) {
      int index = report.partitionIndex();
      if (index < ranks.length && precedesSelf(writerIndex, index)) {
        coveredTimesMillis[index] = activeMillis;
      }
    }
  }

  public List<Integer> listPartitions(
      int partitionCount, Predicate<NodeIdentity> isSilent, long activeMillis) {
    if (selfIndex < 0) {
      return List.of();
    }
    if (ranks.length != partitionCount) {
      ranks = new int[partitionCount];
      coveredTimesMillis = new long[partitionCount];
    }
    int[] presentIndexes =
        IntStream.range(0, gateways.size())
            .filter(index -> hasRecentReport(gateways.get(index), activeMillis))
            .filter(index -> !isSilent.test(gateways.get(index)))
            .toArray();
    List<Integer> assignedIndexes = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      int rank = 0;
      for (int gatewayIndex : presentIndexes) {
        rank += precedesSelf(gatewayIndex, index) ? 1 : 0;
      }
      if (rank != ranks[index]) {
        ranks[index] = rank;
        coveredTimesMillis[index] = activeMillis;
      }
      if (activeMillis - coveredTimesMillis[index] >= rank * REPORT_TIMEOUT_MILLIS) {
        assignedIndexes.add(index);
      }
    }
    return assignedIndexes;
  }

  private boolean hasRecentReport(NodeIdentity gateway, long activeMillis) {
    Long reportMillis = reportTimesMillis.get(gateway.incarnation());
    return reportMillis != null && activeMillis - reportMillis < REPORT_TIMEOUT_MILLIS;
  }

  private boolean precedesSelf(int gatewayIndex, int partitionIndex) {
    return computePosition(gatewayIndex, partitionIndex)
        < computePosition(selfIndex, partitionIndex);
  }

  /** Deals the partitions round-robin, and a failed gateway's partitions round-robin again. */
  private int computePosition(int gatewayIndex, int partitionIndex) {
    int count = gateways.size();
    int distance = Math.floorMod(gatewayIndex - partitionIndex - jobHash, count);
    return distance == 0 ? 0 : 1 + (distance + partitionIndex / count) % (count - 1);
  }

  private int findGatewayIndex(long incarnation) {
    return gateways.stream().map(NodeIdentity::incarnation).toList().indexOf(incarnation);
  }
}
