package dev.ridethrough.broker.ordered;

import java.util.List;

/**
 * The wall clock of one process.
 *
 * @param bootMillis that clock less the process's monotonic clock, which all processes of a machine
 *     share, whatever their racks are called
 * @param offsetMillis that clock less this machine's monotonic clock
 */
record ClockReading(String rack, long bootMillis, long offsetMillis) {
  /**
   * A process shifts its monotonic clock by up to a minute. Machines that booted within this time
   * count as one, which only withholds a confirmation.
   */
  private static final long SAME_BOOT_MILLIS = 62_000;

  /** Returns the lower of the numbers of racks and of machines. */
  static long countIndependentClocks(List<ClockReading> readings) {
    long[] bootTimes = readings.stream().mapToLong(ClockReading::bootMillis).sorted().toArray();
    int machineCount = 0;
    for (int index = 0; index < bootTimes.length; index++) {
      machineCount +=
          index == 0 || bootTimes[index] - bootTimes[index - 1] > SAME_BOOT_MILLIS ? 1 : 0;
    }
    return Math.min(machineCount, readings.stream().map(ClockReading::rack).distinct().count());
  }
}
