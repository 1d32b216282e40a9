package dev.ridethrough.gateway.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Clock;
import org.junit.jupiter.api.Test;

class AppendGroupTest implements Clock {
  private final AppendGroup group = new AppendGroup(this);
  private long nowMillis;

  @Test
  void runsLoneBatchAtOnce() {
    group.expectBatch();
    addBatch(100);

    assertThat(group.runDueAppends(false)).isEqualTo(1);
  }

  @Test
  void runsConcurrentBatchesTogether() {
    group.expectBatch();
    group.expectBatch();
    addBatch(100);
    assertThat(group.runDueAppends(false)).isZero();

    addBatch(100);
    assertThat(group.runDueAppends(false)).isEqualTo(2);
  }

  @Test
  void waitsOnlyOnceForStalledRequest() {
    group.expectBatch();
    group.expectBatch();
    addBatch(100);
    nowMillis += 15;
    assertThat(group.runDueAppends(false)).isEqualTo(1);

    group.expectBatch();
    addBatch(100);
    assertThat(group.runDueAppends(false)).isEqualTo(1);
  }

  @Test
  void ignoresRequestThatFailedEarlier() {
    group.expectBatch();
    nowMillis += 20;
    group.expectBatch();
    addBatch(100);

    assertThat(group.runDueAppends(false)).isEqualTo(1);
  }

  @Test
  void runsFullOrUrgentGroupAtOnce() {
    group.expectBatch();
    group.expectBatch();
    group.expectBatch();
    addBatch(2 << 20);
    assertThat(group.runDueAppends(false)).isEqualTo(1);

    addBatch(100);
    assertThat(group.runDueAppends(true)).isEqualTo(1);
  }

  private void addBatch(long byteCount) {
    group.markArrived();
    group.addAppend(byteCount, () -> {});
  }

  @Override
  public long getEpochMillis() {
    return nowMillis;
  }

  @Override
  public long getNanos() {
    return nowMillis * 1_000_000;
  }
}
