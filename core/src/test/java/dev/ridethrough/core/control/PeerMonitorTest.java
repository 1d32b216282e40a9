package dev.ridethrough.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.PeerMonitor.ProbeRate;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerMonitorTest {
  private static final NodeIdentity FIRST = createWorker("first");
  private static final NodeIdentity SECOND = createWorker("second");

  private final List<String> probes = new ArrayList<>();
  private final List<String> unansweredAddresses = new ArrayList<>();
  private final PeerMonitor monitor = new PeerMonitor(createWorker("own"), this::recordProbe);
  private long nowMillis;

  @Test
  void probesAllPeersAtTheSameTimesWheneverTheirDemandBegan() {
    for (nowMillis = 1_010; nowMillis <= 1_700; nowMillis += 10) {
      monitor.sendProbes(nowMillis - 1_010, nowMillis);
      assertThat(monitor.isSilent(FIRST, ProbeRate.SLOW)).isFalse();
      if (nowMillis >= 1_130) {
        assertThat(monitor.isSilent(SECOND, ProbeRate.SLOW)).isFalse();
      }
      unansweredAddresses.forEach(
          address -> monitor.handleResponse(address, new Heartbeat(true, 1, 0, 0, 0)));
      unansweredAddresses.clear();
    }

    assertThat(probes)
        .containsExactly(
            "first@1010", "second@1130", "first@1200", "second@1200", "first@1600", "second@1600");
  }

  @Test
  void learnsOnlyRepeatedShortSilences() {
    delayResponse(0);
    delayResponse(160);
    delayResponse(900);
    assertThat(monitor.getUsualSilenceMillis(FIRST)).isZero();

    delayResponse(200);
    assertThat(monitor.getUsualSilenceMillis(FIRST)).isEqualTo(160);
  }

  @Test
  void forgetsUsualSilence() {
    delayResponse(0);
    delayResponse(160);
    delayResponse(160);

    for (int count = 0; count < 1_000; count++) {
      delayResponse(0);
    }

    assertThat(monitor.getUsualSilenceMillis(FIRST)).isZero();
  }

  /** Answers the next probe after {@code delayMillis}. */
  private void delayResponse(long delayMillis) {
    while (unansweredAddresses.isEmpty()) {
      advanceClock();
    }
    for (long endMillis = nowMillis + delayMillis; nowMillis < endMillis; ) {
      advanceClock();
    }
    unansweredAddresses.clear();
    monitor.handleResponse(FIRST.address(), new Heartbeat(true, 1, 0, 0, 0));
  }

  private void advanceClock() {
    nowMillis += 10;
    monitor.sendProbes(nowMillis, nowMillis);
    monitor.isSilent(FIRST);
  }

  private void recordProbe(String address) {
    probes.add(address + "@" + nowMillis);
    unansweredAddresses.add(address);
  }

  private static NodeIdentity createWorker(String id) {
    return new NodeIdentity(id, 1, NodeIdentity.Role.WORKER, "rack", id, "http://" + id);
  }
}
