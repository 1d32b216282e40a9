package dev.ridethrough.core.log;

/**
 * Where to start reading an input partition. It is only a hint, and a log may use either field.
 *
 * @param offset an offset at or before the first record of interest
 * @param timeMillis a time at or before the timestamp of every record of interest
 */
public record InputPosition(long offset, long timeMillis) {}
