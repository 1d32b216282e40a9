package dev.ridethrough.runtime.config;

/**
 * {@code RIDETHROUGH_LOG=store} makes brokers run the block store and Raft instead of Kafka, so
 * that a broker's failure stalls no append. It is off until that log passes all fault tests. See
 * {@code journal/broker-process.md}.
 */
public final class LogSwitch {
  public static final String VARIABLE = "RIDETHROUGH_LOG";

  private LogSwitch() {}

  public static boolean usesStore() {
    return "store".equals(System.getenv(VARIABLE));
  }
}
