package dev.ridethrough.core.checkpoint;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints of one operator in one partition. The input since {@code previous} is retained,
 * so either of the two verified checkpoints restores the state.
 *
 * @param candidate one that is durable, but has not been read back
 * @param inputBytesAtPrevious {@link OperatorCheckpoints#inputBytes} when that one was verified
 * @param inputBytesAtLatest likewise
 */
public record CheckpointChain(
    @Nullable Checkpoint previous,
    @Nullable Checkpoint latest,
    @Nullable Checkpoint candidate,
    long inputBytesAtPrevious,
    long inputBytesAtLatest) {

  public static final CheckpointChain EMPTY = new CheckpointChain(null, null, null, 0, 0);

  /** Returns the time of the latest verified checkpoint, or 0. */
  public long findLatestMillis() {
    return latest == null ? 0 : latest.timeMillis();
  }

  /** Returns the time before which this chain needs no input. */
  public long findReleasedMillis() {
    return previous == null ? 0 : previous.timeMillis();
  }

  /**
   * Returns whether a checkpoint at {@code timeMillis} would release input. One at the time of the
   * latest does, as its second copy.
   */
  public boolean isAdvancedBy(long timeMillis) {
    return timeMillis >= findLatestMillis() && timeMillis > findReleasedMillis();
  }

  /** Returns the checkpoints that hold any pane from {@code startMillis} on. */
  public Stream<Checkpoint> streamCheckpointsAfter(long startMillis) {
    return Stream.of(previous, latest, candidate)
        .filter(Objects::nonNull)
        .filter(checkpoint -> checkpoint.timeMillis() > startMillis);
  }
}
