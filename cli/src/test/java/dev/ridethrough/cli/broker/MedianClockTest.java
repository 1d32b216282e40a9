package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Clock;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MedianClockTest implements Clock {
  private static final long START_MILLIS = 1_800_000_000_000L;

  private final MedianClock clock = new MedianClock(this);
  private long elapsedMillis;
  private long errorMillis;

  @Override
  public long getEpochMillis() {
    return START_MILLIS + elapsedMillis + errorMillis;
  }

  @Override
  public long getNanos() {
    return TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void ignoresStepOfOwnClockBeforeTheNextReport(long stepMillis) {
    clock.recordPeerTime("first", START_MILLIS);
    clock.recordPeerTime("second", START_MILLIS);
    elapsedMillis = 50;
    errorMillis = stepMillis;
    assertThat(clock.getEpochMillis()).isEqualTo(START_MILLIS + 50);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void ignoresOneWrongPeer(long peerErrorMillis) {
    clock.recordPeerTime("first", START_MILLIS + peerErrorMillis);
    assertThat(clock.getEpochMillis()).isEqualTo(START_MILLIS);
    clock.recordPeerTime("second", START_MILLIS);
    assertThat(clock.getEpochMillis()).isEqualTo(START_MILLIS);
  }

  @Test
  void followsCorrectionOfTwoClocksWhileTheThirdPeerIsDown() {
    clock.recordPeerTime("first", START_MILLIS);
    clock.recordPeerTime("second", START_MILLIS);
    errorMillis = 5_000;
    clock.recordPeerTime("first", START_MILLIS + 5_000);
    assertThat(clock.getEpochMillis()).isEqualTo(START_MILLIS + 5_000);
  }
}
