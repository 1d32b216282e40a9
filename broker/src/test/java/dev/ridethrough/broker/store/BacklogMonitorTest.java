package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

final class BacklogMonitorTest {
  private final BacklogMonitor monitor = new BacklogMonitor(0);
  private long nowMillis;

  @Test
  void reportsBacklogThatDropsOnlyAfterSyncsUntilItEnds() {
    runPeriod(timeMillis -> timeMillis % 200 == 0 ? 0 : 25 << 20);
    assertThat(monitor.findProblem().orElseThrow().cause()).contains("at 50 MB/s");
    runPeriod(_ -> 2 << 20);
    assertThat(monitor.findProblem()).isEmpty();
  }

  @Test
  void ignoresTheBacklogOfAFailover() {
    runPeriod(timeMillis -> timeMillis < 3_000 ? 64 << 20 : 2 << 20);
    assertThat(monitor.findProblem()).isEmpty();
  }

  private void runPeriod(LongUnaryOperator pendingBytesAtTime) {
    for (int stepCount = 0; stepCount < 500; stepCount++) {
      nowMillis += 20;
      monitor.addSyncedBytes(1_000_000);
      monitor.recordPendingBytes(pendingBytesAtTime.applyAsLong(nowMillis), nowMillis);
    }
  }
}
