package dev.ridethrough.simulator;

import java.lang.management.ManagementFactory;
import java.util.function.Supplier;

/** Measures live objects by full collections. No other thread of the JVM may retain much. */
public final class HeapMeter {
  private HeapMeter() {}

  /** A value, and the growth of the live heap that its creation caused. */
  public record Measurement<T>(T value, long byteCount) {}

  public static <T> Measurement<T> measureValue(Supplier<T> factory) {
    long initialBytes = measureLiveBytes();
    T value = factory.get();
    return new Measurement<>(value, measureLiveBytes() - initialBytes);
  }

  private static long measureLiveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
