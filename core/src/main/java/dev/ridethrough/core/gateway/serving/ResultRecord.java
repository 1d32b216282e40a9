package dev.ridethrough.core.gateway.serving;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;

/** A decoded record of a job's results topic. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface ResultRecord {
  /** Part {@code index} of a byte sequence that was split into {@code count} parts. */
  record Fragment(int index, int count, byte[] bytes) {}

  /**
   * One fragment of a candidate. The index needs only the fields before {@code payload}.
   *
   * @param groupStatuses this fragment's slice of the groups' status ordinals, in key order; empty
   *     unless {@code status} is APPROXIMATE
   */
  record Candidate(
      int queryIndex,
      long windowEndMillis,
      long candidateId,
      long closedAtMillis,
      ResultStatus status,
      byte[] groupStatuses,
      Fragment payload)
      implements ResultRecord {}

  /** For each query, the window ends that are empty or have an exact candidate earlier. */
  record Progress(List<TimeRanges> finishedEnds) implements ResultRecord {}

  /** One fragment of the index after every record before {@code nextOffset}. */
  record Snapshot(long nextOffset, Fragment state) implements ResultRecord {}

  /**
   * Its offset tells the writer how far it must read to be current. It also expires the results
   * that are past their retention by both the writer's clock and the broker's.
   */
  record Barrier(long writerTimeMillis) implements ResultRecord {}
}
