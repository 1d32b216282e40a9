package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.node.Clock;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds a batch's appends while other requests of the job are being read or encoded, so that they
 * share one frame, one sync on each store and one ledger entry. A lone request never waits. See
 * {@code journal/grouped-appends.md}.
 */
public final class AppendGroup {
  private static final long MAX_DELAY_MILLIS = 15;

  /** From this size on, a group's cost follows its bytes. */
  private static final long FULL_BYTES = 2 << 20;

  private final Clock clock;
  private List<Runnable> appends = new ArrayList<>();
  private long byteCount;
  private long deadlineMillis;

  private long expectationMillis;

  /** An estimate, because a request that fails or stalls is forgotten only after a timeout. */
  private int expectedCount;

  public AppendGroup(Clock clock) {
    this.clock = clock;
  }

  /** Notes a request that will probably call {@link #markArrived}. */
  public void expectBatch() {
    long nowMillis = clock.getMonotonicMillis();
    expectedCount = nowMillis - expectationMillis > MAX_DELAY_MILLIS ? 1 : expectedCount + 1;
    expectationMillis = nowMillis;
  }

  void markArrived() {
    expectedCount = Math.max(0, expectedCount - 1);
  }

  void addAppend(long addedBytes, Runnable append) {
    if (appends.isEmpty()) {
      deadlineMillis = clock.getMonotonicMillis() + MAX_DELAY_MILLIS;
    }
    appends.add(append);
    byteCount += addedBytes;
  }

  /** Ends the wait of the present appends. */
  void markUrgent() {
    deadlineMillis = Long.MIN_VALUE;
  }

  /** Runs the appends if they are due or {@code isUrgent}, and returns how many it ran. */
  public int runDueAppends(boolean isUrgent) {
    if (appends.isEmpty()) {
      return 0;
    }
    if (clock.getMonotonicMillis() >= deadlineMillis) {
      expectedCount = 0;
    }
    if (expectedCount > 0 && byteCount < FULL_BYTES && !isUrgent) {
      return 0;
    }
    List<Runnable> dueAppends = appends;
    appends = new ArrayList<>();
    byteCount = 0;
    dueAppends.forEach(Runnable::run);
    return dueAppends.size();
  }
}
