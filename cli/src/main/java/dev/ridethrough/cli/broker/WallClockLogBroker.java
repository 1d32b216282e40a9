package dev.ridethrough.cli.broker;

import dev.ridethrough.runtime.kafka.SlewedTime;
import kafka.server.BrokerServer;
import kafka.server.SharedServer;
import org.apache.kafka.common.utils.Time;

/**
 * A broker whose logs use the wall clock, while its timeouts use a {@link SlewedTime}. Append times
 * close windows, so they must be right as soon as the machine's clock has been corrected.
 */
final class WallClockLogBroker extends BrokerServer {
  private static final class WallTime implements Time {
    @Override
    public long milliseconds() {
      return System.currentTimeMillis();
    }

    @Override
    public long nanoseconds() {
      return Time.SYSTEM.nanoseconds();
    }

    @Override
    public void sleep(long durationMillis) {
      Time.SYSTEM.sleep(durationMillis);
    }
  }

  private int wallTimeUserCount;

  WallClockLogBroker(SharedServer sharedServer) {
    super(sharedServer);
  }

  @Override
  public String loggerName() {
    return BrokerServer.class.getName();
  }

  /** Kafka's start-up creates the log manager directly after the metadata cache. */
  @Override
  public Time time() {
    if (metadataCache() == null || logManager() != null) {
      return super.time();
    }
    wallTimeUserCount++;
    return new WallTime();
  }

  /** Fails if a new version of Kafka or another class path has undone the choice of clocks. */
  @Override
  public void startup() {
    super.startup();
    if (wallTimeUserCount != 1 || !(time() instanceof SlewedTime)) {
      throw new IllegalStateException(
          "expected wallTimeUserCount=1 and a SlewedTime, but found %d and %s"
              .formatted(wallTimeUserCount, time().getClass()));
    }
  }
}
