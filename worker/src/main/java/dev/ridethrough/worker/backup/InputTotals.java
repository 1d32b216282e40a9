package dev.ridethrough.worker.backup;

/**
 * The live input that one worker has read for one job. A partition is <em>current</em> unless it is
 * catching up in a live job.
 *
 * @param currentByteCount the part of {@code byteCount} that current partitions have read
 */
public record InputTotals(
    long rowCount, long byteCount, long currentByteCount, int currentPartitionCount) {}
