package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.List;

/**
 * The value of a {@link Slice} so far, for a backup.
 *
 * @param startMillis the start of the slice, which identifies it
 * @param panes the panes that the segments cover whole; those before the slice have no rows
 * @param lossCount how many lossy backups the least precise segment has passed through
 * @param lateSegments the {@link OpenWindowLateRows} that arrived in {@code panes}
 */
public record SliceContent(
    long startMillis,
    TimeRanges panes,
    List<Segment> segments,
    int lossCount,
    List<LateSegment> lateSegments) {}
