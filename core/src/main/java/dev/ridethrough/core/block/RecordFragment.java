package dev.ridethrough.core.block;

/**
 * A part of an encoded manifest or notice that exceeds a log record.
 *
 * @param checksum that of the whole record, which identifies it
 */
public record RecordFragment(int checksum, int index, int count, byte[] bytes)
    implements InputRecord {}
