package dev.ridethrough.runtime.ingest;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Ends uploads that have stalled, so that a frozen client does not keep its memory reservation. The
 * server's read timeout does not apply to its socket channels; an interrupt closes the channel.
 */
final class UploadWatchdog {
  /** An upload must deliver {@link #MIN_PROGRESS_BYTES} within this many one-second checks. */
  private static final int MAX_STALLED_CHECK_COUNT = 10;

  private static final int MIN_PROGRESS_BYTES = 64 << 10;
  private static final Set<Upload> UPLOADS = ConcurrentHashMap.newKeySet();

  static {
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("upload-watchdog").daemon().factory())
        .scheduleWithFixedDelay(
            () -> UPLOADS.forEach(Upload::checkProgress), 1, 1, TimeUnit.SECONDS);
  }

  private UploadWatchdog() {}

  /** Watches the calling thread until the result is closed. */
  static Upload watchUpload() {
    Upload upload = new Upload();
    UPLOADS.add(upload);
    return upload;
  }

  /** One body that a thread is reading. */
  static final class Upload implements AutoCloseable {
    private final Thread thread = Thread.currentThread();
    private volatile int receivedBytes;
    private int checkedBytes;
    private int stalledCheckCount;

    void setReceivedBytes(int byteCount) {
      receivedBytes = byteCount;
    }

    /** Clears an interrupt that came too late to end the read. */
    @Override
    public synchronized void close() {
      UPLOADS.remove(this);
      if (stalledCheckCount >= MAX_STALLED_CHECK_COUNT) {
        Thread.interrupted();
      }
    }

    private synchronized void checkProgress() {
      if (stalledCheckCount >= MAX_STALLED_CHECK_COUNT || !UPLOADS.contains(this)) {
        return;
      }
      if (receivedBytes - checkedBytes >= MIN_PROGRESS_BYTES) {
        checkedBytes = receivedBytes;
        stalledCheckCount = 0;
      } else if (++stalledCheckCount == MAX_STALLED_CHECK_COUNT) {
        thread.interrupt();
      }
    }
  }
}
