package dev.ridethrough.simulator;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** The simulated time, the queue of future events, and the only source of randomness. */
public final class Scheduler {
  /** The true time at the start of every simulation: 2027-01-06T17:59:50Z. */
  public static final long START_EPOCH_MILLIS = 1_799_258_390_000L;

  private record Event(long timeMicros, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMicros != other.timeMicros
          ? Long.compare(timeMicros, other.timeMicros)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private long nowMicros;
  private long eventCount;
  private long traceHash;

  public Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  public SplittableRandom getRandom() {
    return random;
  }

  /** Returns true with the given probability. */
  public boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public long getNowMicros() {
    return nowMicros;
  }

  public long getElapsedMillis() {
    return nowMicros / 1_000;
  }

  /** Returns the true time, from which the clocks of nodes and brokers may deviate. */
  public long getEpochMillis() {
    return START_EPOCH_MILLIS + getElapsedMillis();
  }

  /**
   * Returns a hash of every event time, message and record so far. Equal seeds give equal hashes.
   */
  public long getTraceHash() {
    return traceHash;
  }

  public void scheduleMillis(long delayMillis, Runnable action) {
    scheduleMicros(delayMillis * 1_000, action);
  }

  public void scheduleMicros(long delayMicros, Runnable action) {
    events.add(new Event(nowMicros + delayMicros, eventCount++, action));
  }

  public void runFor(long durationMillis) {
    runUntil(() -> false, durationMillis);
  }

  /** Runs until {@code condition}, which is tested every 10 ms, holds. Returns false on timeout. */
  public boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMicros = nowMicros + timeoutMillis * 1_000;
    while (!condition.getAsBoolean()) {
      if (nowMicros >= deadlineMicros) {
        return false;
      }
      advanceTo(Math.min(deadlineMicros, nowMicros + 10_000));
    }
    return true;
  }

  void addToTrace(long value) {
    traceHash = traceHash * 1_000_003 + value;
  }

  private void advanceTo(long timeMicros) {
    while (!events.isEmpty() && events.element().timeMicros() <= timeMicros) {
      Event event = events.remove();
      nowMicros = event.timeMicros();
      addToTrace(nowMicros);
      event.action().run();
    }
    nowMicros = timeMicros;
  }
}
