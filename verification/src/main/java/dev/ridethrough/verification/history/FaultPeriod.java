package dev.ridethrough.verification.history;

/**
 * One fault, in epoch milliseconds.
 *
 * @param repairedAtMillis when the fault ended and recovery could begin; equal to {@code
 *     startMillis} if the surviving nodes can recover by themselves
 * @param endMillis when the cluster was whole and had recovered
 * @param stopsIngest whether the fault exceeds one rack, so that producers hold windows open
 */
public record FaultPeriod(
    String name, long startMillis, long repairedAtMillis, long endMillis, boolean stopsIngest) {
  /** Returns whether the fault can have delayed the window's first result. */
  public boolean affectsWindow(long windowEndMillis) {
    return windowEndMillis >= startMillis - DelayChecker.NORMAL_LIMIT_MILLIS
        && windowEndMillis <= endMillis;
  }

  boolean overlapsInterval(long fromMillis, long toMillis) {
    return toMillis >= startMillis && fromMillis <= endMillis;
  }
}
