package dev.ridethrough.core.checkpoint;

import dev.ridethrough.core.time.LatePosition;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One operator's exact state in one partition, which replaces the panes before {@code timeMillis}.
 * It serves the windows that end later, and the revisions at positions after {@code
 * lastLatePosition}.
 *
 * @param lastLatePosition that of the last late row that it keeps apart from its slice, if any
 * @param index the object that lists the objects with the state
 * @param minTimestampMillis the lowest timestamp of all those objects
 * @param writtenAtMillis the writer's wall-clock time, only for display
 * @param storesAllLateRows false before control format version 5, when a job without allowed
 *     lateness stored none
 */
public record Checkpoint(
    long timeMillis,
    @Nullable LatePosition lastLatePosition,
    StoredObject index,
    long minTimestampMillis,
    long writtenAtMillis,
    Cost cost,
    Boolean storesAllLateRows) {

  public Checkpoint {
    storesAllLateRows = Objects.requireNonNullElse(storesAllLateRows, false);
  }

  /**
   * The sizes of a checkpoint, for its successor's schedule and the job's status.
   *
   * @param stateBytes the size of all of its objects, including those shared with its predecessor
   * @param writtenBytes the size of the objects that it has added
   * @param rewrittenBytes the part of {@code writtenBytes} that its successor cannot share
   * @param inputBytes the partition's share of the log since its predecessor
   */
  public record Cost(long stateBytes, long writtenBytes, long rewrittenBytes, long inputBytes) {}
}
