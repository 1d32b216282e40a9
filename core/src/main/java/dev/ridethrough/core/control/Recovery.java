package dev.ridethrough.core.control;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The period from the loss of a primary until all affected partitions are live and exact again. A
 * failure during a recovery extends it. Times are append times of the control topic.
 *
 * @param endMillis null while the recovery is in progress
 */
public record Recovery(
    long startMillis,
    @Nullable Long endMillis,
    List<String> workerIds,
    List<Integer> pendingPartitions) {}
