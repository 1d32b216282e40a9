package dev.ridethrough.broker.store;

import dev.ridethrough.core.node.Clock;

/**
 * The source of offsets: microseconds that never go back, and that adopt any later reading of
 * another node. So all nodes agree within a round trip, whatever their wall clocks say.
 */
final class OffsetClock {
  /**
   * The offset that every append reports. It precedes all readings, and exceeds Kafka's offsets.
   */
  static final long START_OFFSET = 1L << 34;

  /** No reading is lower, so a cursor from this offset or a lower one skips no entry. */
  static final long MIN_READING = 2 * START_OFFSET;

  private final Clock clock;
  private long originMicros;

  OffsetClock(Clock clock) {
    this.clock = clock;
    originMicros = Math.max(MIN_READING, clock.getEpochMillis() * 1_000) - clock.getNanos() / 1_000;
  }

  long readOffset() {
    return originMicros + clock.getNanos() / 1_000;
  }

  void advanceTo(long offset) {
    originMicros += Math.max(0, offset - readOffset());
  }
}
