package dev.ridethrough.worker.backup;

/** The rows of its own partitions that a worker has read live, and their share of the log bytes. */
public record InputTotals(long rowCount, long byteCount) {}
