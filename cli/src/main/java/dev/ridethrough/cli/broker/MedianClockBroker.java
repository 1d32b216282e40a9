package dev.ridethrough.cli.broker;

import dev.ridethrough.runtime.kafka.SlewedTime;
import kafka.server.BrokerServer;
import kafka.server.SharedServer;
import org.apache.kafka.common.utils.Time;

/**
 * A broker whose logs use a {@link MedianClock}, while its timeouts use a {@link SlewedTime}.
 * Append times close windows, so they must follow a correction of the clocks at once.
 */
final class MedianClockBroker extends BrokerServer {
  private record LogTime(MedianClock clock) implements Time {
    @Override
    public long milliseconds() {
      return clock.getEpochMillis();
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

  private final MedianClock logClock;
  private int logTimeUserCount;

  MedianClockBroker(SharedServer sharedServer, MedianClock logClock) {
    super(sharedServer);
    this.logClock = logClock;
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
    logTimeUserCount++;
    return new LogTime(logClock);
  }

  /** Fails if a new version of Kafka or another class path has undone the choice of clocks. */
  @Override
  public void startup() {
    super.startup();
    if (logTimeUserCount != 1 || !(time() instanceof SlewedTime)) {
      throw new IllegalStateException(
          "expected logTimeUserCount=1 and a SlewedTime, but found %d and %s"
              .formatted(logTimeUserCount, time().getClass()));
    }
  }
}
