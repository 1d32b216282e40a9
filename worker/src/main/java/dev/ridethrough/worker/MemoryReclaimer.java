package dev.ridethrough.worker;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.worker.memory.BuildMemory;
import dev.ridethrough.worker.memory.HeapGuard;
import dev.ridethrough.worker.memory.HeapMonitor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** Takes memory from the largest jobs of a worker until the pool holds what the others require. */
final class MemoryReclaimer {
  /** Covers a full collection of a small heap on a slow machine, and the probes before a close. */
  private static final long MAX_PAUSE_MILLIS = 1_500;

  private record Demand(JobHost job, long deniedBytes) {
    long getRequiredBytes() {
      return job.findRunner() == null ? 0 : job.getReservedBytes() + deniedBytes;
    }
  }

  private final MemoryPool pool;
  private final HeapGuard heapGuard;
  private final Supplier<StalledJobs> stalledJobs;

  MemoryReclaimer(MemoryPool pool, HeapMonitor heap, Supplier<StalledJobs> stalledJobs) {
    this.pool = pool;
    this.stalledJobs = stalledJobs;
    heapGuard = new HeapGuard(pool, heap);
  }

  void reclaimMemory(Collection<JobHost> jobs) {
    heapGuard.updateReservation();
    if (heapGuard.getReservedBytes() > 0) {
      reclaimFromBuilds(jobs);
    }
    heapGuard.collectIfIdle(() -> jobs.stream().allMatch(MemoryReclaimer::allowsPause));
    if (pool.getReservedBytes() <= pool.getCapacityBytes() && !hasDenial(jobs)) {
      return;
    }
    List<Demand> demands = new ArrayList<>(jobs.size());
    for (JobHost job : jobs) {
      long deniedBytes = job.takeDeniedBytes();
      // A request that is denied during a result build is repeated after it.
      demands.add(
          new Demand(
              job, deniedBytes > 0 && BuildMemory.isAnyBuildRunning(pool) ? 0 : deniedBytes));
    }
    while (exceedsCapacity(demands)) {
      Demand largest =
          demands.stream().max(Comparator.comparingLong(Demand::getRequiredBytes)).orElse(null);
      if (largest == null || largest.getRequiredBytes() == 0) {
        return;
      }
      if (largest.job.dropExpendableState() || jobs.stream().anyMatch(JobHost::dropIdleKeys)) {
        continue;
      }
      if (largest.deniedBytes > 0 && largest.job.refuseDeniedBuild()) {
        demands.set(demands.indexOf(largest), new Demand(largest.job, 0));
      } else if (fitsAfterBuilds()) {
        return;
      } else {
        suspendJob(selectSuspendedDemand(largest));
      }
    }
  }

  /** A stalled job's idle state gives way first, since that job may be suspended elsewhere. */
  private Demand selectSuspendedDemand(Demand largest) {
    StalledJobs stalled = stalledJobs.get();
    long excessBytes = pool.getReservedBytes() + largest.deniedBytes - pool.getCapacityBytes();
    return stalled.sumReleasableBytes(largest.job) > Math.max(0, excessBytes)
        ? new Demand(stalled.releasableJobs().getFirst(), 0)
        : largest;
  }

  /**
   * Unaccounted objects probably belong to a running build, which continues to allocate while other
   * jobs give way. A suspension cancels it.
   */
  private void reclaimFromBuilds(Collection<JobHost> jobs) {
    if (pool.getReservedBytes() <= pool.getCapacityBytes()
        || !BuildMemory.isAnyBuildRunning(pool)) {
      return;
    }
    for (JobHost job : jobs) {
      while (job.hasBackgroundBuild() && pool.getReservedBytes() > pool.getCapacityBytes()) {
        if (!job.dropExpendableState()) {
          suspendJob(new Demand(job, 0));
        }
      }
    }
    if (jobs.stream().noneMatch(JobHost::hasBackgroundBuild)) {
      heapGuard.releaseReservation();
    }
  }

  /**
   * A suspension would cancel a build that is about to release its memory, and so could every
   * retry. Until then all requests for room are denied, and the heap guard still applies.
   */
  private boolean fitsAfterBuilds() {
    long buildBytes = BuildMemory.sumReservedBytes(pool);
    return buildBytes > 0
        && heapGuard.getReservedBytes() == 0
        && pool.getReservedBytes() - buildBytes <= pool.getCapacityBytes();
  }

  private void suspendJob(Demand demand) {
    // Without its builds the job would seem to fit, and its retry would repeat this attempt.
    long buildBytes = demand.job.hasBackgroundBuild() ? BuildMemory.sumReservedBytes(pool) : 0;
    long requiredBytes = demand.getRequiredBytes() + buildBytes + heapGuard.getReservedBytes();
    heapGuard.releaseReservation();
    demand.job.suspendJob(requiredBytes);
  }

  private static boolean allowsPause(JobHost job) {
    return !(job.findRunner() instanceof JobRunner runner) || runner.isIdleFor(MAX_PAUSE_MILLIS);
  }

  private static boolean hasDenial(Collection<JobHost> jobs) {
    for (JobHost job : jobs) {
      if (job.findRunner() instanceof JobRunner runner && runner.getMemory().hasDenial()) {
        return true;
      }
    }
    return false;
  }

  private boolean exceedsCapacity(List<Demand> demands) {
    long byteCount = pool.getReservedBytes();
    for (Demand demand : demands) {
      byteCount += demand.job.findRunner() == null ? 0 : demand.deniedBytes;
    }
    return byteCount > pool.getCapacityBytes();
  }
}
