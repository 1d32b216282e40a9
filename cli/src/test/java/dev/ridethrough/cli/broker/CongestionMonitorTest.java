package dev.ridethrough.cli.broker;

import static dev.ridethrough.cli.broker.CongestionMonitor.PROBE_INTERVAL_MILLIS;
import static dev.ridethrough.cli.broker.CongestionMonitor.SLOW_INTERVAL_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Transport;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CongestionMonitorTest {
  /** The latency that each broker's link adds to a message. It starts as that of distant sites. */
  private final long[] latenciesMillis = {15, 15, 15};

  private final ManualClock clock = new ManualClock();
  private final List<CongestionMonitor> monitors =
      IntStream.range(0, 3).mapToObj(this::createMonitor).toList();

  @BeforeEach
  void findsNoBrokerAtConstantLatency() {
    runIntervals(2 * SLOW_INTERVAL_COUNT);
    assertVerdict(OptionalInt.empty());
  }

  @Test
  void findsBrokerOnlyWhileItsLinkStaysSlow() {
    latenciesMillis[1] += 20;
    runIntervals(SLOW_INTERVAL_COUNT - 1);
    assertVerdict(OptionalInt.empty());

    runIntervals(1);
    assertVerdict(OptionalInt.of(1));

    latenciesMillis[1] -= 20;
    runIntervals(2);
    assertVerdict(OptionalInt.empty());
    assertThat(monitors.stream().map(CongestionMonitor::takeImpairmentFlag))
        .containsExactly(false, true, false);
    assertThat(monitors.get(1).takeImpairmentFlag()).isFalse();
  }

  @Test
  void findsNoBrokerWhenAllLinksAreSlow() {
    Arrays.fill(latenciesMillis, 25);
    runIntervals(2 * SLOW_INTERVAL_COUNT);
    assertVerdict(OptionalInt.empty());
  }

  private void assertVerdict(OptionalInt expectedId) {
    assertThat(monitors)
        .extracting(CongestionMonitor::findOnlyCongestedBroker)
        .containsOnly(expectedId);
  }

  private void runIntervals(int intervalCount) {
    for (int index = 0; index < intervalCount; index++) {
      clock.advanceTime(PROBE_INTERVAL_MILLIS);
      monitors.forEach(CongestionMonitor::sendProbes);
    }
  }

  private CongestionMonitor createMonitor(int nodeId) {
    Transport transport =
        new Transport() {
          @Override
          public void setHandler(Channel channel, Handler handler) {
            throw new UnsupportedOperationException("the test calls the monitors directly");
          }

          @Override
          public void sendMessage(String address, Channel channel, byte[] message) {
            int peerId = Integer.parseInt(address);
            clock.advanceTime(latenciesMillis[nodeId] + latenciesMillis[peerId]);
            monitors.get(peerId).handleMessage(Integer.toString(nodeId), message);
          }
        };
    List<String> peerAddresses =
        IntStream.range(0, 3).filter(id -> id != nodeId).mapToObj(Integer::toString).toList();
    return new CongestionMonitor(
        nodeId,
        peerAddresses,
        transport,
        clock,
        new BrokenLinkDetector(nodeId, 3, clock),
        (_, _) -> {});
  }
}
