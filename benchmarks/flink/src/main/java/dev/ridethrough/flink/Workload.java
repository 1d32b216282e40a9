package dev.ridethrough.flink;

/** Constants shared by both jobs. */
final class Workload {
  static final int PARTITION_COUNT = 8;
  static final int FEEDER_COUNT = 6_000;
  static final int DISTRICT_COUNT = 200;
  static final int TOP_COUNT = 20;
  static final long PANE_MILLIS = 10_000;

  /** Applies to DataStreamJob. The client and every TaskManager must have the same value. */
  static final long LONG_WINDOW_MILLIS = Long.getLong("longWindowMillis", 300_000);

  private Workload() {}

  static String getRequiredProperty(String name) {
    String value = System.getProperty(name);
    if (value == null) {
      throw new IllegalArgumentException("system property " + name + " is required");
    }
    return value;
  }
}
