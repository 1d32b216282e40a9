package dev.ridethrough.core.checkpoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints of one operator in one partition. The input since {@code previous} is retained,
 * so either of the two verified checkpoints restores the state.
 *
 * @param candidate one that is durable, but has not been read back
 * @param waiting durable ones of a cumulative window, oldest first, whose steps are not final yet
 * @param inputBytesAtPrevious {@link OperatorCheckpoints#inputBytes} when that one was verified
 * @param inputBytesAtLatest likewise
 */
public record CheckpointChain(
    @Nullable Checkpoint previous,
    @Nullable Checkpoint latest,
    @Nullable Checkpoint candidate,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Checkpoint> waiting,
    long inputBytesAtPrevious,
    long inputBytesAtLatest) {

  public static final CheckpointChain EMPTY =
      new CheckpointChain(null, null, null, List.of(), 0, 0);

  /** A snapshot omits an empty list. */
  public CheckpointChain {
    waiting = Objects.requireNonNullElse(waiting, List.of());
  }

  /** Replaces the candidate, and the waiting checkpoints up to its time. */
  CheckpointChain withCandidate(Checkpoint next) {
    return new CheckpointChain(
        previous,
        latest,
        next,
        waiting.stream().filter(each -> each.timeMillis() > next.timeMillis()).toList(),
        inputBytesAtPrevious,
        inputBytesAtLatest);
  }

  /**
   * Appends {@code next} unless a later one waits, and drops those up to {@code neededStartMillis}.
   */
  CheckpointChain withWaiting(Checkpoint next, long neededStartMillis) {
    return !waiting.isEmpty() && waiting.getLast().timeMillis() >= next.timeMillis()
        ? this
        : new CheckpointChain(
            previous,
            latest,
            candidate,
            Stream.concat(waiting.stream(), Stream.of(next))
                .filter(each -> each.timeMillis() > neededStartMillis)
                .toList(),
            inputBytesAtPrevious,
            inputBytesAtLatest);
  }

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
    return Stream.concat(Stream.of(previous, latest, candidate), waiting.stream())
        .filter(Objects::nonNull)
        .filter(checkpoint -> checkpoint.timeMillis() > startMillis);
  }
}
