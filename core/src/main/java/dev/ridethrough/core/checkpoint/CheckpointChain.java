package dev.ridethrough.core.checkpoint;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints of one operator in one partition. The input since {@code previous} is retained,
 * so either of the two verified checkpoints restores the state.
 *
 * @param candidate one that is durable, but has not been read back
 * @param operatorInputBytes {@link OperatorCheckpoints#inputBytes} when {@code latest} was verified
 */
public record CheckpointChain(
    @Nullable Checkpoint previous,
    @Nullable Checkpoint latest,
    @Nullable Checkpoint candidate,
    long operatorInputBytes) {

  public static final CheckpointChain EMPTY = new CheckpointChain(null, null, null, 0);

  /** Returns the time of the latest verified checkpoint, or 0. */
  public long findLatestMillis() {
    return latest == null ? 0 : latest.timeMillis();
  }

  /** Returns the time before which this chain needs no input. */
  public long findReleasedMillis() {
    return previous == null ? 0 : previous.timeMillis();
  }

  /** Returns the checkpoints that hold any pane from {@code startMillis} on. */
  public Stream<Checkpoint> streamCheckpointsAfter(long startMillis) {
    return Stream.of(previous, latest, candidate)
        .filter(Objects::nonNull)
        .filter(checkpoint -> checkpoint.timeMillis() > startMillis);
  }
}
