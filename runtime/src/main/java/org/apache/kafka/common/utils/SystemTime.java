package org.apache.kafka.common.utils;

import dev.ridethrough.runtime.kafka.SlewedTime;
import dev.ridethrough.runtime.node.SystemClock;

/**
 * Replaces Kafka's class of this name by preceding it on the class path, which makes {@link
 * Time#SYSTEM} a {@link SlewedTime}. The clients accept no other clock.
 */
final class SystemTime extends SlewedTime {
  private SystemTime() {
    super(new SystemClock());
  }

  /** Called once, by the initializer of {@link Time#SYSTEM}. */
  static SystemTime getSystemTime() {
    return new SystemTime();
  }
}
