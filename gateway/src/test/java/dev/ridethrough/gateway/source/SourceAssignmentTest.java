package dev.ridethrough.gateway.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.SourceReport.EventTimes;
import dev.ridethrough.gateway.entry.SourceReport.WritePattern;
import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SourceAssignmentTest {
  private static final int PARTITION_COUNT = 24;
  private static final List<Integer> ALL_INDEXES =
      IntStream.range(0, PARTITION_COUNT).boxed().toList();

  private final List<NodeIdentity> gateways = new ArrayList<>();
  private final List<SourceAssignment> assignments = new ArrayList<>();
  private final Set<NodeIdentity> gatewayFailureDetector = new HashSet<>();
  private long activeMillis;

  @BeforeEach
  void startGateways() {
    IntStream.range(0, 3).forEach(_ -> addGateway());
  }

  @Test
  void dealsThePartitionsEvenlyAlsoThoseOfASilentGateway() {
    assertEvenShares(0, 1, 2);
    List<Integer> previousIndexes = listPartitions(0);

    gatewayFailureDetector.add(gateways.get(1));

    assertEvenShares(0, 2);
    assertThat(listPartitions(0)).containsAll(previousIndexes);
  }

  @Test
  void addsOneReaderForAPartitionThatItsGatewayDoesNotReport() {
    int unreadableIndex = listPartitions(0).getFirst();
    for (int second = 0; second < 20; second++) {
      for (int gateway = 0; gateway < 3; gateway++) {
        List<Integer> indexes = new ArrayList<>(listPartitions(gateway));
        indexes.removeAll(gateway == 0 ? List.of(unreadableIndex) : List.of());
        reportPartitions(gateway, indexes);
      }
      activeMillis += 1_000;
    }
    assertThat(
            IntStream.of(1, 2).filter(gateway -> listPartitions(gateway).contains(unreadableIndex)))
        .hasSize(1);

    reportPartitions(0, listPartitions(0));

    assertEvenShares(0, 1, 2);
  }

  @Test
  void handsPartitionsToANewGatewayOnlyAfterItsFirstReport() {
    assertEvenShares(0, 1, 2);
    addGateway();
    assertEvenShares(0, 1, 2);

    reportPartitions(3, List.of());
    listPartitions(3);

    assertEvenShares(0, 1, 2, 3);
  }

  private void addGateway() {
    int index = gateways.size();
    gateways.add(
        new NodeIdentity(
            "gateway-" + index, index, NodeIdentity.Role.GATEWAY, "rack", "address", "url"));
    assignments.add(new SourceAssignment(index, new UUID(1, 2)));
  }

  private List<Integer> listPartitions(int gateway) {
    SourceAssignment assignment = assignments.get(gateway);
    assignment.setGateways(gateways, activeMillis);
    return assignment.listPartitions(
        PARTITION_COUNT, gatewayFailureDetector::contains, activeMillis);
  }

  private void reportPartitions(int gateway, List<Integer> indexes) {
    EventTimes times = new EventTimes(0, 0, 0, 0);
    List<SourceReport> reports =
        indexes.stream()
            .map(
                index ->
                    new SourceReport(
                        index, 0, 0, times, 0, WritePattern.NEVER, null, HoldReason.SILENT, 0))
            .toList();
    assignments.forEach(assignment -> assignment.handleReports(gateway, reports, activeMillis));
  }

  private void assertEvenShares(int... readers) {
    List<List<Integer>> shares = IntStream.of(readers).mapToObj(this::listPartitions).toList();
    assertThat(shares).allMatch(share -> share.size() == PARTITION_COUNT / readers.length);
    assertThat(shares.stream().flatMap(List::stream))
        .containsExactlyInAnyOrderElementsOf(ALL_INDEXES);
  }
}
