package dev.ridethrough.worker.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.simulator.SuppliedClock;
import org.junit.jupiter.api.Test;

class BackupCapTest {
  private static final BackupTask DUE_TASK = new BackupTask(1, () -> 0);

  private static final BackupTask SPARE_TASK = new BackupTask(0, () -> 0);

  private long nowMillis;
  private long inputBytes;
  private long keyCount;
  private double currentShare = 1;
  private final Clock clock = new SuppliedClock(() -> nowMillis);
  private BackupCap cap = new BackupCap(clock, false, false);

  @Test
  void limitsTrafficToTenPercentOfInputBeforeSurge() {
    sendForSeconds(120, 100e6);
    sendForSeconds(110, 400e6);

    assertThat(sendForSeconds(10, 400e6)).isBetween(50_000_000L, 100_000_000L);
  }

  @Test
  void keepsLowCapWhileIngestStallsInSurge() {
    sendForSeconds(120, 100e6);
    sendForSeconds(30, 400e6);
    sendForSeconds(10, 50e6);

    assertThat(sendForSeconds(10, 50e6)).isLessThan(100_000_000L);
  }

  @Test
  void allowsThirtyPercentOfSteadyInput() {
    sendForSeconds(60, 100e6);

    assertThat(sendForSeconds(10, 100e6)).isBetween(290_000_000L, 310_000_000L);
  }

  @Test
  void keepsPeersBaselineWhenStartedInSurge() {
    cap.adoptBaseline(new BackupEntry.InputBaseline(100_000_000, 40));
    sendForSeconds(60, 400e6);

    assertThat(sendForSeconds(10, 400e6)).isBetween(50_000_000L, 100_000_000L);
  }

  @Test
  void keepsLowestCapWhenStartedInSurgeWithoutPeers() {
    cap = new BackupCap(clock, false, true);
    sendForSeconds(60, 400e6);

    assertThat(sendForSeconds(10, 400e6)).isBetween(15_000_000L, 25_000_000L);
  }

  @Test
  void admitsLargeKeyDictionaryWithinFifteenSecondsOfLowInput() {
    keyCount = 50_000_000;

    assertThat(sendForSeconds(15, 1e6)).isBetween(9 * keyCount, 15 * keyCount);
  }

  @Test
  void admitsNextBackupSoonAfterOpenPaneBackupOfSmallWorker() {
    cap.updateCap(15_000, 1.0 / 600, 0);
    nowMillis += 10_000;
    assertThat(cap.admitsTask(DUE_TASK)).isTrue();
    cap.recordCost(100_000, 0, true);
    assertThat(cap.admitsTask(DUE_TASK)).isFalse();

    nowMillis += 2_000;

    assertThat(cap.admitsTask(DUE_TASK)).isTrue();
  }

  @Test
  void limitsBackupOfInfiniteRisk() {
    cap.recordCost(100_000_000, 0, true);

    assertThat(cap.admitsTask(new BackupTask(Double.POSITIVE_INFINITY, () -> 0))).isFalse();
  }

  @Test
  void exemptsKeysWhenShareOfPartitionsChangesWithinSample() {
    sendForSeconds(64, 100e6);

    currentShare = 0.25;
    sendForSeconds(7, 25e6);
    assertThat(cap.exemptsBytes(DUE_TASK.withUncapped(true))).isTrue();

    currentShare = 1;
    sendForSeconds(7, 100e6);
    assertThat(cap.exemptsBytes(DUE_TASK.withUncapped(true))).isTrue();
  }

  @Test
  void detectsSurgeDespiteRepeatedCatchUps() {
    sendForSeconds(60, 100e6);

    for (int round = 0; round < 4; round++) {
      currentShare = round % 2 == 0 ? 0.5 : 1;
      sendForSeconds(2, 400e6 * currentShare);
    }

    assertThat(cap.exemptsBytes(DUE_TASK.withUncapped(true))).isFalse();
  }

  @Test
  void assumesSurgeOnlyUntilFirstSampleAfterCatchUp() {
    cap = new BackupCap(clock, false, true);
    cap.adoptBaseline(new BackupEntry.InputBaseline(100_000_000, 40));
    currentShare = 0;
    sendForSeconds(6, 0);
    assertThat(cap.isSurge()).isTrue();

    currentShare = 1;
    sendForSeconds(3, 100e6);

    assertThat(cap.isSurge()).isFalse();
  }

  @Test
  void reservesBurstForDueBackups() {
    cap.updateCap(0, 1, 1);
    cap.recordCost(2_000_000, 0, true);

    assertThat(cap.admitsTask(DUE_TASK)).isTrue();
    assertThat(cap.admitsTask(SPARE_TASK)).isFalse();

    cap.recordCost(15_000_000, 0, true);
    assertThat(cap.admitsTask(DUE_TASK)).isFalse();
  }

  @Test
  void limitsCpuTimeTightlyOnlyWhenSaturated() {
    cap.recordCost(0, 1_000_000_000, true);
    nowMillis += 5_000;
    assertThat(cap.admitsTask(DUE_TASK)).isFalse();

    cap.updateCap(0, 1, 0.1);
    nowMillis += 5_000;
    assertThat(cap.admitsTask(DUE_TASK)).isTrue();
  }

  private long sendForSeconds(int seconds, double inputBytesPerSecond) {
    long sentBytes = 0;
    for (int step = 0; step < 10 * seconds; step++) {
      nowMillis += 100;
      inputBytes += (long) (inputBytesPerSecond / 10);
      cap.recordInput(inputBytes, currentShare);
      cap.updateCap(keyCount, 1, 1);
      for (; cap.admitsTask(DUE_TASK); sentBytes += 10_000) {
        cap.recordCost(10_000, 0, true);
      }
    }
    return sentBytes;
  }
}
