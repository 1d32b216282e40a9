package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Exact rows on their way into or out of a checkpoint.
 *
 * @param startMillis the start of their slice or, with a position, of their pane
 * @param position null unless they are {@link OpenWindowLateRows}
 * @param segments disjoint, and not all empty; exactly one after decoding
 */
public record StoredRows(
    long startMillis, @Nullable LatePosition position, List<Segment> segments) {}
