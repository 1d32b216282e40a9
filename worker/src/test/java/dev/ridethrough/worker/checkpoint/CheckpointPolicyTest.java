package dev.ridethrough.worker.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The intervals of a state that is too large for {@code inputRatio} to make a checkpoint due. */
class CheckpointPolicyTest {
  private static final long MAX_LOG_BYTES = 624_000_000;
  private static final long STATE_BYTES = 1_000_000;

  @Test
  void largeStateCostsUnderTwoPercentOfTheInput() {
    assertThat(findIntervalBytes(1)).isGreaterThan(50 * STATE_BYTES);
  }

  @Test
  void twoLongestIntervalsDoNotFillTheLog() {
    long intervalBytes = findIntervalBytes(CheckpointSchedule.MAX_STAGGER_FACTOR);

    assertThat(CheckpointPolicy.DEFAULT.isLogFilling(createInputs(intervalBytes, intervalBytes)))
        .isFalse();
  }

  private static long findIntervalBytes(double staggerFactor) {
    long inputBytes = 0;
    while (!CheckpointPolicy.DEFAULT.isDue(createInputs(inputBytes, 0), staggerFactor)) {
      inputBytes += STATE_BYTES;
    }
    return inputBytes;
  }

  private static CheckpointPolicy.Inputs createInputs(long inputBytes, long previousInputBytes) {
    return new CheckpointPolicy.Inputs(
        inputBytes, inputBytes + previousInputBytes, STATE_BYTES, 0, MAX_LOG_BYTES, 48, true);
  }
}
