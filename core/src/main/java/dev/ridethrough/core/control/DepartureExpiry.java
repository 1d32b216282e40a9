package dev.ridethrough.core.control;

/**
 * Tells which departures the cluster has outlasted by 10 to 20 minutes. It counts ticks, so neither
 * an outage nor a wrong clock expires one.
 *
 * @param expiredOffset departures before this control offset have expired
 * @param pendingOffset the offset of the tick that started the current period
 * @param tickCount the number of ticks in the current period
 */
record DepartureExpiry(long expiredOffset, long pendingOffset, int tickCount) {
  static final DepartureExpiry INITIAL = new DepartureExpiry(0, 0, 0);
  static final int TICKS_PER_PERIOD = 600;

  DepartureExpiry applyTick(long offset) {
    return tickCount + 1 < TICKS_PER_PERIOD
        ? new DepartureExpiry(expiredOffset, pendingOffset, tickCount + 1)
        : new DepartureExpiry(pendingOffset, offset, 0);
  }
}
