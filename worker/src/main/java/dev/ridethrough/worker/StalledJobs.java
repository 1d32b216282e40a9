package dev.ridethrough.worker;

import dev.ridethrough.core.node.Clock;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the deadlock of jobs that are each suspended on one worker, and hold the memory that the
 * others need on another. Among the {@link JobHost#isStalled stalled} jobs, all workers prefer the
 * same one for an interval of the wall clock, and the others release their idle state for it.
 *
 * @param preferredJob null if no job is stalled
 * @param releasableJobs largest first
 */
record StalledJobs(
    Collection<JobHost> allJobs, @Nullable JobHost preferredJob, List<JobHost> releasableJobs) {
  private static final long INTERVAL_MILLIS = 30_000;

  static StalledJobs fromJobs(Collection<JobHost> jobs, Clock clock) {
    long intervalIndex = clock.getEpochMillis() / INTERVAL_MILLIS;
    List<JobHost> stalledJobs = jobs.stream().filter(JobHost::isStalled).toList();
    JobHost preferredJob =
        stalledJobs.stream()
            .max(Comparator.comparingLong(job -> computeRank(job, intervalIndex)))
            .orElse(null);
    return new StalledJobs(
        jobs,
        preferredJob,
        stalledJobs.stream()
            .filter(job -> job != preferredJob && job.holdsIdleState())
            .sorted(Comparator.comparingLong(JobHost::getReservedBytes).reversed())
            .toList());
  }

  /** Returns the memory that the suspended {@code job} may count as free, beyond what is. */
  long prepareRetry(JobHost job) {
    if (job != preferredJob || !job.mayFitAlone()) {
      return 0;
    }
    allJobs.forEach(JobHost::dropIdleKeys);
    return sumReleasableBytes(job);
  }

  /** Returns the memory that {@code job} may take from the releasable jobs. */
  long sumReleasableBytes(JobHost job) {
    return releasableJobs.contains(job) || !job.mayFitAlone()
        ? 0
        : releasableJobs.stream().mapToLong(JobHost::getReservedBytes).sum();
  }

  /** The order changes with each interval, so a job that never fits cannot block the others. */
  private static long computeRank(JobHost job, long intervalIndex) {
    return new SplittableRandom(job.getLayoutId().getLeastSignificantBits() + intervalIndex)
        .nextLong();
  }
}
