package dev.ridethrough.core.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One partition on its primary.
 *
 * @param sealedTimeMillis the event time before which live processing has closed every pane
 * @param replayBacklogMillis the length of event time that background replay still has to read
 */
public record PartitionStatus(
    int partition,
    String workerId,
    @Nullable String standbyId,
    long sealedTimeMillis,
    long replayBacklogMillis,
    List<OperatorStatus> operators) {}
