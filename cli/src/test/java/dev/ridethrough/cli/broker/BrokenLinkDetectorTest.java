package dev.ridethrough.cli.broker;

import static dev.ridethrough.cli.broker.BrokenLinkDetector.CONFIRMATION_MILLIS;
import static dev.ridethrough.cli.broker.BrokenLinkDetector.RECONNECT_MILLIS;
import static dev.ridethrough.cli.broker.BrokenLinkDetector.SILENCE_TIMEOUT_MILLIS;
import static dev.ridethrough.cli.broker.CongestionMonitor.PROBE_INTERVAL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BrokenLinkDetectorTest {
  private static final int CONTROLLER_COUNT = 3;
  private static final int BROKER_COUNT = 4;
  private static final long DETECTION_MILLIS =
      SILENCE_TIMEOUT_MILLIS + CONFIRMATION_MILLIS + PROBE_INTERVAL_MILLIS;

  private final ManualClock clock = new ManualClock();
  private final List<BrokenLinkDetector> detectors =
      IntStream.range(0, BROKER_COUNT)
          .mapToObj(id -> new BrokenLinkDetector(id, CONTROLLER_COUNT, clock))
          .toList();
  private final Set<Set<Integer>> downLinks = new HashSet<>();
  private final Set<Integer> flaggedIds = new HashSet<>();

  @BeforeEach
  void connectBrokers() {
    runProbes(2_000);
  }

  @Test
  void flagsBothEndsOfBrokenLinkUntilItHeals() {
    downLinks.add(Set.of(0, 2));
    for (long durationMillis : List.of(DETECTION_MILLIS, 2 * RECONNECT_MILLIS)) {
      runProbes(durationMillis);
      assertThat(listIds(detectors.get(1)::hasBrokenLink)).containsExactly(0, 2);
      assertThat(listIds(detectors.get(0)::hasBrokenLink)).containsExactly(0);
      assertThat(listIds(detectors.get(0)::hasIntactLinks)).containsExactly(1, 3);
    }

    downLinks.clear();
    runProbes(2 * PROBE_INTERVAL_MILLIS);
    assertThat(listIds(detectors.get(1)::hasIntactLinks)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void flagsBrokerThatIsNotController() {
    downLinks.add(Set.of(2, 3));
    runProbes(DETECTION_MILLIS);
    assertThat(listIds(detectors.get(0)::hasBrokenLink)).containsExactly(3);
  }

  @Test
  void flagsNoSurvivorWhileRestartedBrokerReconnects() {
    downLinks.addAll(List.of(Set.of(0, 2), Set.of(1, 2), Set.of(3, 2)));
    runProbes(2 * RECONNECT_MILLIS);
    assertThat(flaggedIds).isEmpty();

    downLinks.remove(Set.of(1, 2));
    runProbes(RECONNECT_MILLIS);
    assertThat(flaggedIds).containsExactly(2);

    runProbes(DETECTION_MILLIS);
    assertThat(flaggedIds).containsExactlyInAnyOrder(0, 2, 3);
  }

  @Test
  void ignoresOrderOfReportsAfterOwnPause() {
    downLinks.addAll(List.of(Set.of(0, 1), Set.of(0, 2), Set.of(0, 3)));
    runProbes(2_000);
    deliverReport(1, 0);
    assertThat(detectors.get(0).checkLinks()).isFalse();

    downLinks.clear();
    runProbes(DETECTION_MILLIS);
    assertThat(flaggedIds).isEmpty();
  }

  private void runProbes(long durationMillis) {
    long endMillis = clock.getMonotonicMillis() + durationMillis;
    while (clock.getMonotonicMillis() < endMillis) {
      clock.advanceTime(PROBE_INTERVAL_MILLIS);
      flaggedIds.addAll(listIds(id -> detectors.get(id).checkLinks()));
      for (int controllerId = 0; controllerId < CONTROLLER_COUNT; controllerId++) {
        for (int brokerId = controllerId + 1; brokerId < BROKER_COUNT; brokerId++) {
          if (!downLinks.contains(Set.of(controllerId, brokerId))) {
            deliverReport(brokerId, controllerId);
            deliverReport(controllerId, brokerId);
          }
        }
      }
    }
  }

  private void deliverReport(int senderId, int receiverId) {
    ByteWriter writer = new ByteWriter();
    detectors.get(senderId).writeReport(writer);
    detectors.get(receiverId).readReport(senderId, new ByteReader(writer.toByteArray()));
  }

  private static List<Integer> listIds(IntPredicate predicate) {
    return IntStream.range(0, BROKER_COUNT).filter(predicate).boxed().toList();
  }
}
