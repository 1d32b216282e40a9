package dev.ridethrough.runtime.ingest;

import dev.ridethrough.runtime.http.ProblemException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * Once a job's requests are slow, limits its bodies between upload and commit to what the gateway
 * completes in {@link #BACKLOG_MILLIS}. Otherwise an overloaded gateway accepts as many as its
 * memory holds, and all of them time out. Thread-safe. See {@code
 * journal/bugs/overload-collapses-ingest.md}.
 */
final class BacklogLimiter {
  /** Half of the Java client's request timeout, and longer than a failover of the log. */
  private static final long BACKLOG_MILLIS = 2_000;

  private static final long MIN_LIMIT_BYTES = 16 << 20;

  /** One job's requests. */
  private static final class Backlog {
    final SequencedSet<Permit> permits = new LinkedHashSet<>();
    long inFlightBytes;

    /** Decays with the time constant {@link #BACKLOG_MILLIS}. */
    double completedBytes;

    long updateMillis;

    /** The limit applies for a while after each slow request and each refusal. */
    long limitEndMillis = Long.MIN_VALUE;

    Backlog(long nowMillis) {
      updateMillis = nowMillis;
    }

    void advanceTime(long nowMillis) {
      completedBytes *= Math.exp((double) (updateMillis - nowMillis) / BACKLOG_MILLIS);
      updateMillis = nowMillis;
      if (!permits.isEmpty() && nowMillis - permits.getFirst().startMillis >= BACKLOG_MILLIS) {
        limitEndMillis = nowMillis + BACKLOG_MILLIS;
      }
    }
  }

  private final LongSupplier millisClock;
  private final int minRequestCount;
  private final Map<UUID, Backlog> backlogs = new HashMap<>();

  /** {@code minRequestCount} requests are always admitted, so that large ones use all cores. */
  BacklogLimiter(LongSupplier millisClock, int minRequestCount) {
    this.millisClock = millisClock;
    this.minRequestCount = minRequestCount;
  }

  /** Throws a problem with status 429 if a further body would exceed the job's limit. */
  synchronized void checkCapacity(UUID jobId) {
    Backlog backlog = backlogs.get(jobId);
    if (backlog == null) {
      return;
    }
    long nowMillis = millisClock.getAsLong();
    backlog.advanceTime(nowMillis);
    if (nowMillis < backlog.limitEndMillis
        && backlog.permits.size() >= minRequestCount
        && backlog.inFlightBytes >= Math.max(MIN_LIMIT_BYTES, backlog.completedBytes)) {
      backlog.limitEndMillis = nowMillis + BACKLOG_MILLIS;
      throw new ProblemException(
          HttpResponseStatus.TOO_MANY_REQUESTS,
          "the gateway is overloaded: %d bytes of this job's requests wait for its CPU or the log"
              .formatted(backlog.inFlightBytes));
    }
  }

  /** Admits an uploaded body until the result is closed. An empty one is never refused. */
  synchronized Permit acquirePermit(UUID jobId, long byteCount) {
    long nowMillis = millisClock.getAsLong();
    if (!backlogs.containsKey(jobId)) {
      backlogs
          .values()
          .removeIf(each -> each.permits.isEmpty() && nowMillis >= each.limitEndMillis);
    } else if (byteCount > 0) {
      checkCapacity(jobId);
    }
    Backlog backlog = backlogs.computeIfAbsent(jobId, _ -> new Backlog(nowMillis));
    Permit permit = new Permit(backlog, byteCount, nowMillis);
    backlog.permits.add(permit);
    backlog.inFlightBytes += byteCount;
    return permit;
  }

  /** One request's share of the limit. */
  final class Permit implements AutoCloseable {
    private final Backlog backlog;
    private final long byteCount;
    private final long startMillis;

    private Permit(Backlog backlog, long byteCount, long startMillis) {
      this.backlog = backlog;
      this.byteCount = byteCount;
      this.startMillis = startMillis;
    }

    @Override
    public void close() {
      synchronized (BacklogLimiter.this) {
        backlog.advanceTime(millisClock.getAsLong());
        backlog.permits.remove(this);
        backlog.inFlightBytes -= byteCount;
        backlog.completedBytes += byteCount;
      }
    }
  }
}
