package dev.ridethrough.worker.memory;

import dev.ridethrough.core.node.MemoryPool;

/** One job's reservation in its worker's memory pool. */
public final class JobMemory {
  /** Builds have their own owner, because one may outlast the job that started it. */
  private static final String RESULT_BUILD_OWNER = "result builds";

  private static final double LARGE_PARTITION_SHARE = 0.125;
  private static final long MAX_REVISION_BYTES = 32 << 20;

  private final MemoryPool pool;
  private final MemoryPool.Reservation reservation;
  private long stateBytes;
  private long stepBytes;
  private long deniedBytes;

  public JobMemory(MemoryPool pool, String jobName) {
    this.pool = pool;
    reservation = pool.createReservation("job " + jobName, 1);
  }

  /** Returns whether a result build holds memory of {@code pool}, which it will release. */
  public static boolean isBuildingResult(MemoryPool pool) {
    return pool.getReservedBytesByOwner().containsKey(RESULT_BUILD_OWNER);
  }

  public boolean isBuildingResult() {
    return isBuildingResult(pool);
  }

  public long getReservedBytes() {
    return reservation.getSizeBytes();
  }

  /**
   * Resizes the reservation, even beyond the pool's capacity. The worker then frees memory before
   * it runs another step.
   */
  public void recordUsage(MemoryUsage usage) {
    stepBytes = estimateStepBytes(usage.maxPartitionBytes);
    stateBytes = usage.stateBytes + stepBytes;
    reservation.forceResize(stateBytes + usage.bufferBytes);
  }

  /** Returns the room reserved for a partition's step, which any other step may use as well. */
  public long getStepBytes() {
    return stepBytes;
  }

  /**
   * Returns what one step of a partition of {@code partitionBytes} may allocate: an array that
   * grows by a quarter is copied. The arrays of a very large partition count twice, as they need
   * contiguous space in the old generation.
   */
  private long estimateStepBytes(long partitionBytes) {
    long copyBytes = partitionBytes + partitionBytes / 4;
    return partitionBytes > LARGE_PARTITION_SHARE * pool.getCapacityBytes()
        ? 2 * copyBytes
        : copyBytes;
  }

  public long getLimitBytes(BufferLimit limit) {
    return (long) (Math.max(0, reservation.getLimitBytes() - stateBytes) * limit.share);
  }

  /** Returns the limit for the partials of unfinished revisions. */
  public long getRevisionLimitBytes() {
    return Math.min(MAX_REVISION_BYTES, getLimitBytes(BufferLimit.REVISION_PARTIALS));
  }

  public long getCapacityBytes() {
    return pool.getCapacityBytes();
  }

  public long getFreeBytes() {
    return pool.getCapacityBytes() - pool.getReservedBytes();
  }

  public boolean hasRoom(long byteCount) {
    return byteCount <= getFreeBytes();
  }

  /**
   * Returns whether the pool has room for an allocation without which the job cannot progress.
   * After a denial the worker frees memory, and the caller must ask again.
   */
  public boolean requestRoom(long byteCount) {
    boolean isGranted = hasRoom(byteCount);
    deniedBytes = isGranted ? deniedBytes : Math.max(deniedBytes, byteCount);
    return isGranted;
  }

  public boolean hasDenial() {
    return deniedBytes > 0;
  }

  /** Returns the largest request that was denied since the previous call, or 0. */
  public long takeDeniedBytes() {
    long byteCount = deniedBytes;
    deniedBytes = 0;
    return byteCount;
  }

  /** Reserves {@code byteCount} bytes, for which the caller has found room. */
  public MemoryPool.Reservation reserveResultBuild(long byteCount) {
    MemoryPool.Reservation build = pool.createReservation(RESULT_BUILD_OWNER, 1);
    build.forceResize(byteCount);
    return build;
  }
}
