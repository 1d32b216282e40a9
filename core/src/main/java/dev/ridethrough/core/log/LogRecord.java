package dev.ridethrough.core.log;

/** A durable record. Offsets are consecutive within a partition. */
@SuppressWarnings("ArrayRecordComponent")
public record LogRecord(long offset, long timestampMillis, byte[] value) {}
