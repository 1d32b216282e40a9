package dev.ridethrough.worker.memory;

import dev.ridethrough.core.node.MemoryPool;
import org.jspecify.annotations.Nullable;

/** One job's reservation in its worker's memory pool. */
public final class JobMemory {
  /** The exact result of one query's window. */
  public record BuildKey(int queryIndex, long endMillis) {}

  private static final double LARGE_PARTITION_SHARE = 0.125;

  /** A step may exceed the pool by this share, since the worker can drop other state after it. */
  private static final double STEP_EXCESS_SHARE = 0.0625;

  private static final long MAX_REVISION_BYTES = 32 << 20;

  private final MemoryPool pool;
  private final MemoryPool.Reservation reservation;
  private long stateBytes;
  private long stepBytes;
  private long deniedBytes;
  private @Nullable BuildKey deniedBuild;
  private long deniedBuildBytes;
  private @Nullable BuildKey refusedBuild;
  private int backgroundBuildCount;
  private volatile boolean isClosed;

  public JobMemory(MemoryPool pool, String jobName) {
    this.pool = pool;
    reservation = pool.createReservation("job " + jobName, 1);
  }

  /** Returns whether any job's result build holds memory, which it will release. */
  public boolean isBuildingResult() {
    return BuildMemory.isAnyBuildRunning(pool);
  }

  public boolean hasBackgroundBuild() {
    return backgroundBuildCount > 0;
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

  /**
   * Adds growth inside a step, until the next measurement. Throws {@link MemoryShortageException}
   * if the pool could not hold a further copy of the {@code grownBytes} that have grown.
   */
  public void recordGrowth(long addedBytes, long grownBytes) {
    reservation.forceResize(getReservedBytes() + addedBytes);
    long copyBytes = grownBytes + grownBytes / 4;
    long toleranceBytes = (long) (STEP_EXCESS_SHARE * getCapacityBytes());
    if (grownBytes + copyBytes > getCapacityBytes()
        || !hasRoom(copyBytes - stepBytes - toleranceBytes)) {
      throw new MemoryShortageException(
          getReservedBytes() + Math.max(0, estimateStepBytes(grownBytes) - stepBytes));
    }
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

  /** As {@link #requestRoom}, for a build that {@link #refuseDeniedBuild} may give up. */
  public boolean requestBuildRoom(BuildKey build, long byteCount) {
    boolean isGranted = requestRoom(byteCount);
    if (!isGranted) {
      deniedBuild = build;
      deniedBuildBytes = byteCount;
    } else if (build.equals(deniedBuild)) {
      deniedBuild = null;
    }
    return isGranted;
  }

  /**
   * Gives up the denied build, if its window ends at or after {@code minEndMillis}, and it would
   * not fit beside this job's state even without any other job. Returns whether it did.
   */
  public boolean refuseDeniedBuild(long minEndMillis) {
    if (deniedBuild == null
        || deniedBuild.endMillis < minEndMillis
        || getReservedBytes() + deniedBuildBytes <= getCapacityBytes()) {
      return false;
    }
    refusedBuild = deniedBuild;
    deniedBuild = null;
    return true;
  }

  /** Returns true once after {@link #refuseDeniedBuild} has given up {@code build}. */
  public boolean takeRefusal(BuildKey build) {
    boolean isRefused = build.equals(refusedBuild);
    refusedBuild = isRefused ? null : refusedBuild;
    return isRefused;
  }

  /** Returns the empty reservation of a build that needs {@code byteCount} of the free bytes. */
  public BuildMemory createBuildMemory(long byteCount) {
    return new BuildMemory(this, pool, getFreeBytes() - byteCount);
  }

  /** Releases the reservation, and cancels the job's builds. */
  public void close() {
    isClosed = true;
    reservation.close();
  }

  boolean isClosed() {
    return isClosed;
  }

  void addBackgroundBuild(long inputBytes) {
    backgroundBuildCount++;
    reservation.forceResize(Math.max(0, getReservedBytes() - inputBytes));
  }

  void removeBackgroundBuild() {
    backgroundBuildCount--;
  }
}
