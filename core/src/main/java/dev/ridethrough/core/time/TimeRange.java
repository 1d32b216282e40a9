package dev.ridethrough.core.time;

/** The half-open range {@code [startMillis, endMillis)} of event time. */
public record TimeRange(long startMillis, long endMillis) {}
