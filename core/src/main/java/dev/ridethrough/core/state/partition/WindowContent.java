package dev.ridethrough.core.state.partition;

import dev.ridethrough.core.state.operator.Segment;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;

/**
 * The value of a window so far, for a backup.
 *
 * @param panes the panes that the segments cover whole
 * @param lossCount how many lossy backups the least precise segment has passed through
 */
public record WindowContent(
    long endMillis, TimeRanges panes, List<Segment> segments, int lossCount) {}
