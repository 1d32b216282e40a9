package dev.ridethrough.core.plan;

/**
 * How a job counts the records that arrive after one of their windows has closed.
 *
 * @param allowedMillis how far the watermark may pass a window's end before the window is final
 * @param revisionIntervalMillis the interval in which late records are batched into one revision
 */
public record LatenessPlan(long allowedMillis, long revisionIntervalMillis) {}
