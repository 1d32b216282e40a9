package dev.ridethrough.worker;

/**
 * A worker's counters since it started, and its current gauges.
 *
 * @param backupBytes bytes sent for backups, including keys and scale hints
 * @param backupNanos event-loop time spent on backups, as primary and as standby
 * @param checkpointNanos event-loop time spent on writing, verifying and loading checkpoints
 * @param busyNanos event-loop time spent on all work
 * @param hedgeCount how often it has started a partition as a duplicate
 * @param protectedPartitionCount the partitions of which a responsive worker has a complete copy
 */
public record WorkerMetrics(
    long liveRows,
    long replayRows,
    long backupBytes,
    long backupNanos,
    long checkpointNanos,
    long busyNanos,
    long hedgeCount,
    int partitionCount,
    int protectedPartitionCount,
    long stateBytes,
    long standbyBytes) {}
