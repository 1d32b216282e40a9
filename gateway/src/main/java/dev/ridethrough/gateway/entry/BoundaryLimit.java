package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobChange;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.batch.EventTimeSummary;

/**
 * The condition of a job update on its boundary, which follows every stored row. One row with a
 * wrong time could otherwise postpone the update indefinitely.
 *
 * @param maxGapMillis the longest open interval between rows that may precede the boundary
 * @param acceptedBoundaryMillis a boundary up to this time is accepted despite a longer gap
 * @param minBoundaryMillis the end of the last published window of a query that the update removes.
 *     It follows the ledger's own boundary only if a clock has been ahead.
 */
public record BoundaryLimit(
    long maxGapMillis, long acceptedBoundaryMillis, long minBoundaryMillis) {
  public static final BoundaryLimit NONE = new BoundaryLimit(Long.MAX_VALUE, Long.MAX_VALUE, 0);

  /** Returns no limit if none of the changes in {@code update} waits for the boundary. */
  public static BoundaryLimit fromUpdate(
      JobUpdate update, long acceptedBoundaryMillis, long minBoundaryMillis) {
    long windowMillis =
        update.plan().queries().stream()
            .mapToLong(query -> query.window().sizeMillis())
            .max()
            .orElse(0);
    long maxGapMillis =
        windowMillis
            + update.plan().source().watermarkDelayMillis()
            + EventTimeSummary.CLOCK_TOLERANCE_MILLIS;
    return update.changes().stream().anyMatch(BoundaryLimit::waitsForBoundary)
        ? new BoundaryLimit(maxGapMillis, Math.max(0, acceptedBoundaryMillis), minBoundaryMillis)
        : NONE;
  }

  private static boolean waitsForBoundary(JobChange change) {
    return switch (change.kind()) {
      case COLUMN_ADDED, QUERY_ADDED, QUERY_CHANGED, QUERY_REMOVED -> true;
      // Any update of an older job changes its parser version, without the user's request.
      case INPUT_SETTING -> !"parser_version".equals(change.subject());
      case QUERY_DISCARDED, ERROR_BUDGET, DELAY_TARGET, RETENTION, SETTING -> false;
    };
  }

  static BoundaryLimit readFrom(ByteReader reader) {
    return new BoundaryLimit(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeVarLong(maxGapMillis)
        .writeVarLong(acceptedBoundaryMillis)
        .writeVarLong(minBoundaryMillis);
  }
}
