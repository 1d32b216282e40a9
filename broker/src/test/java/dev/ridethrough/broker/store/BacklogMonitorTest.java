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

  @Test
  void reportsLastingLatencyUnlessNothingIsSynced() {
    monitor.recordPendingFrames(1_000, 800, 0);
    monitor.recordPendingFrames(1_000, 800, 10_000);
    assertThat(monitor.findProblem()).isEmpty();
    monitor.addSyncedBytes(40_000_000);
    monitor.recordPendingFrames(1_000, 800, 20_000);
    assertThat(monitor.findProblem().orElseThrow().cause()).contains("at 4 MB/s");
  }

  private void runPeriod(LongUnaryOperator pendingBytesAtTime) {
    for (int stepCount = 0; stepCount < 500; stepCount++) {
      nowMillis += 20;
      monitor.addSyncedBytes(1_000_000);
      monitor.recordPendingFrames(pendingBytesAtTime.applyAsLong(nowMillis), 0, nowMillis);
    }
  }
}
