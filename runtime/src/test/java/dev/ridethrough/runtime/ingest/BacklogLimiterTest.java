package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.runtime.http.ProblemException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class BacklogLimiterTest {
  private static final UUID JOB_ID = new UUID(1, 1);
  private static final long BODY_BYTES = 1 << 20;

  private final Queue<BacklogLimiter.Permit> permits = new ArrayDeque<>();
  private long nowMillis;
  private final BacklogLimiter limiter = new BacklogLimiter(() -> nowMillis, 4);

  @Test
  void limitsTheBacklogOfFivefoldOverloadToTwoSeconds() {
    for (; nowMillis < 30_000; nowMillis += 20) {
      for (int count = 0; count < 5; count++) {
        tryRequest(JOB_ID, BODY_BYTES);
      }
      permits.remove().close();
    }

    assertThat(permits).hasSizeBetween(90, 110);
  }

  @Test
  void admitsBurstWhileRequestsAreFast() {
    for (int count = 0; count < 500; count++) {
      assertThat(tryRequest(JOB_ID, BODY_BYTES)).isTrue();
    }
  }

  @Test
  void admitsHeartbeatsAndOtherJobsDuringOverload() {
    for (int count = 0; count < 20; count++) {
      tryRequest(JOB_ID, BODY_BYTES);
    }
    nowMillis += 2_000;

    assertThat(tryRequest(JOB_ID, BODY_BYTES)).isFalse();
    assertThat(tryRequest(JOB_ID, 0)).isTrue();
    assertThat(tryRequest(new UUID(2, 2), BODY_BYTES)).isTrue();
  }

  @Test
  void admitsOneSlowRequestForEachCore() {
    for (int count = 0; count < 5; count++, nowMillis += 3_000) {
      assertThat(tryRequest(JOB_ID, 64 * BODY_BYTES)).isEqualTo(count < 4);
    }
  }

  private boolean tryRequest(UUID jobId, long byteCount) {
    try {
      return permits.add(limiter.acquirePermit(jobId, byteCount));
    } catch (ProblemException _) {
      return false;
    }
  }
}
