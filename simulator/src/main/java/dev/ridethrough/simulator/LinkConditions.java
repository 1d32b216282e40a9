package dev.ridethrough.simulator;

/**
 * The faults that each message, or each request to the log, meets independently.
 *
 * @param maxDelayMillis the upper limit of the extra latency of a delayed message
 */
public record LinkConditions(
    double lossProbability,
    double duplicateProbability,
    double delayProbability,
    long maxDelayMillis) {
  public static final LinkConditions HEALTHY = new LinkConditions(0, 0, 0, 0);

  /** Returns a one-way latency. It varies on a healthy link too, which reorders messages. */
  long drawLatencyMicros(Scheduler scheduler) {
    long latencyMicros = scheduler.getRandom().nextLong(100, 2_000);
    return scheduler.drawBoolean(delayProbability)
        ? latencyMicros + scheduler.getRandom().nextLong(maxDelayMillis * 1_000)
        : latencyMicros;
  }
}
