package dev.ridethrough.core.follower;

/**
 * Part {@code index} of the {@code count} parts of a snapshot. Each part is one log record.
 *
 * @param baseOffset the snapshot is the state after all records before this offset
 * @param snapshotId distinguishes the writers of one {@code baseOffset}; a log whose writers
 *     produce equal bytes need not store it
 */
@SuppressWarnings("ArrayRecordComponent")
public record SnapshotFragment(
    long baseOffset, long snapshotId, int index, int count, byte[] bytes) {}
