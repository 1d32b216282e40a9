package dev.ridethrough.worker.memory;

import dev.ridethrough.core.node.MemoryPool;

/** The reservation of one result build, which may run on another thread. */
public final class BuildMemory implements AutoCloseable {
  /** Builds have their own owner, because one may outlast the job that started it. */
  private static final String OWNER = "result builds";

  /** Growth leaves the rest of the free memory to the jobs' steps. */
  private static final double MAX_GROWTH_SHARE = 0.75;

  private final JobMemory job;
  private final MemoryPool.Reservation reservation;
  private final long maxGrowthBytes;
  private long growthBytes;
  private boolean isInBackground;

  BuildMemory(JobMemory job, MemoryPool pool, long freeBytes) {
    this.job = job;
    reservation = pool.createReservation(OWNER, 1);
    maxGrowthBytes = (long) (MAX_GROWTH_SHARE * Math.max(0, freeBytes));
  }

  /** Returns whether a result build holds memory of {@code pool}, which it will release. */
  public static boolean isAnyBuildRunning(MemoryPool pool) {
    return sumReservedBytes(pool) > 0;
  }

  public static long sumReservedBytes(MemoryPool pool) {
    return pool.getReservedBytesByOwner().getOrDefault(OWNER, 0L);
  }

  /**
   * Reserves the memory of a build that outlasts the current step. The caller has found room for
   * {@code buildBytes}, and {@code inputBytes} move here from the job's reservation.
   */
  public void startBackgroundBuild(long buildBytes, long inputBytes) {
    isInBackground = true;
    job.addBackgroundBuild(inputBytes);
    reservation.forceResize(buildBytes + inputBytes);
  }

  /** Takes only free memory, because a build that may fail must not suspend any job. */
  public boolean tryGrow(long byteCount) {
    growthBytes += byteCount;
    return growthBytes <= maxGrowthBytes && reservation.tryGrow(byteCount);
  }

  /** Returns whether the job has been suspended or removed. Callable from any thread. */
  public boolean isCancelled() {
    return job.isClosed();
  }

  @Override
  public void close() {
    reservation.close();
    if (isInBackground) {
      isInBackground = false;
      job.removeBackgroundBuild();
    }
  }
}
