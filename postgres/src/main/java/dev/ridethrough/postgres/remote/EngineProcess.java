package dev.ridethrough.postgres.remote;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** What the {@link EngineClient}s of all sessions share. Thread-safe. */
public final class EngineProcess {
  private static final long CANCELLATION_INTERVAL_MILLIS = 10;

  final ChildProcess child;

  /** The connections whose session waits for a response. */
  final Set<EngineChannel> activeChannels = ConcurrentHashMap.newKeySet();

  /**
   * The calls that the end of a process has interrupted are repeated one at a time, so the query
   * that ended it cannot interrupt another call twice.
   */
  final Semaphore retryPermit = new Semaphore(1, true);

  public EngineProcess(ChildProcess child) {
    this.child = child;
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("postgres-canceler").daemon().factory())
            .scheduleWithFixedDelay(
                () -> activeChannels.forEach(EngineChannel::forwardCancellation),
                0,
                CANCELLATION_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
  }
}
