package dev.ridethrough.runtime.ingest;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Restarts the timeouts of producers whose requests are uploading or waiting in this gateway. It
 * measures time in checks, so that a pause of the whole process does not count as a delay.
 */
final class ProducerLeaseRenewer {
  static final long CHECK_INTERVAL_MILLIS = 250;

  /** The age at which a request first renews its producer, and the interval of further renewals. */
  static final int RENEWAL_CHECK_COUNT = 3;

  /** After a read has blocked for this long, its producer may have failed, and is not renewed. */
  static final int STALL_CHECK_COUNT = 8;

  /** The scheduling delay from which further records are refused. */
  static final int OVERLOAD_CHECK_COUNT = 16;

  private final Set<Hold> holds = ConcurrentHashMap.newKeySet();
  private final Executor requestScheduler;
  private final Runnable renewalOfAll;
  private volatile boolean isProbeWaiting;
  private final AtomicInteger probeCheckCount = new AtomicInteger();

  /**
   * A request that waits for {@code requestScheduler} has no known producer yet. So {@code
   * renewalOfAll}, which must not block, runs while a probe task is delayed there.
   */
  ProducerLeaseRenewer(Executor requestScheduler, Runnable renewalOfAll) {
    this.requestScheduler = requestScheduler;
    this.renewalOfAll = renewalOfAll;
  }

  /** Runs {@code renewal}, which must not block, periodically until the result is closed. */
  Hold trackRequest(Runnable renewal) {
    Hold hold = new Hold(renewal);
    holds.add(hold);
    return hold;
  }

  boolean isOverloaded() {
    return isProbeWaiting && probeCheckCount.get() >= OVERLOAD_CHECK_COUNT;
  }

  /** One platform thread calls this every {@link #CHECK_INTERVAL_MILLIS}. */
  void checkRequests() {
    holds.forEach(Hold::checkAge);
    if (!isProbeWaiting) {
      probeCheckCount.set(0);
      isProbeWaiting = true;
      requestScheduler.execute(() -> isProbeWaiting = false);
    } else if (probeCheckCount.incrementAndGet() % RENEWAL_CHECK_COUNT == 0) {
      renewalOfAll.run();
    }
  }

  /** One request, from its headers to its response. */
  final class Hold implements AutoCloseable {
    private final Runnable renewal;
    private final AtomicInteger checkCount = new AtomicInteger();

    /** The check count at the start of the read in progress, or the maximum if there is none. */
    private volatile int readStartCount = Integer.MAX_VALUE;

    private Hold(Runnable renewal) {
      this.renewal = renewal;
    }

    /** Notes that the request waits for further bytes of its body. Callable from any thread. */
    void markReadStart() {
      readStartCount = checkCount.get();
    }

    void markReadEnd() {
      readStartCount = Integer.MAX_VALUE;
    }

    /** Returns {@code body}, with its stalls and failures observed. */
    InputStream watchBody(InputStream body) {
      return new FilterInputStream(body) {
        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
          markReadStart();
          int byteCount = in.read(target, offset, length);
          markReadEnd();
          return byteCount;
        }
      };
    }

    /** A read that has failed renews the producer once, which then has time to send again. */
    @Override
    public void close() {
      if (holds.remove(this) && readStartCount != Integer.MAX_VALUE && !isStalled()) {
        renewal.run();
      }
    }

    private void checkAge() {
      if (checkCount.incrementAndGet() % RENEWAL_CHECK_COUNT == 0 && !isStalled()) {
        renewal.run();
      }
    }

    private boolean isStalled() {
      return checkCount.get() - STALL_CHECK_COUNT >= readStartCount;
    }
  }
}
