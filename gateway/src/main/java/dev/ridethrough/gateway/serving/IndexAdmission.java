package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.commit.ResultIndexLimit;
import dev.ridethrough.gateway.commit.UnreleasedInput;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Divides a gateway's memory among the result indexes of its jobs, by refusing their input. */
final class IndexAdmission {
  /** Below it, a short peak of other owners in the memory pool does not pause a live job. */
  private static final double MIN_LIVE_INDEX_POOL_SHARE = 0.5;

  /** A backfill keeps this share of its limit, because other jobs' forecasts may be too high. */
  private static final double MIN_BACKFILL_INDEX_SHARE = 0.1;

  /** Divided by the number of jobs, it is what a live job may always have in pending windows. */
  private static final double MIN_LIVE_PENDING_POOL_SHARE = 0.1;

  /** Backlogs pause once all indexes would take it, since many equal shares leave reads nothing. */
  private static final double MAX_BACKLOG_POOL_SHARE = 0.75;

  /** While the forecasts of all jobs exceed it, {@link #MIN_HOLDER_INDEX_SHARE} applies. */
  private static final double MAX_FORECAST_POOL_SHARE = 0.8;

  /** The holder is always served while closed windows take at most this share of the limit. */
  private static final double MIN_HOLDER_INDEX_SHARE = 0.25;

  /**
   * Divided among the jobs whose watermark delay spans windows, it may always hold those windows.
   */
  private static final double MAX_DELAY_POOL_SHARE = 0.1;

  private final MemoryPool pool;
  private final Collection<JobResults> jobs;
  private long totalIndexBytes;

  /** {@code jobs} is a view of the gateway's open jobs. */
  IndexAdmission(MemoryPool pool, Collection<JobResults> jobs) {
    this.pool = pool;
    this.jobs = jobs;
  }

  /** Must be called when a job's index changes its size; {@code deltaBytes} may be negative. */
  void addIndexBytes(long deltaBytes) {
    totalIndexBytes += deltaBytes;
  }

  /** See {@link ResultService#findIndexRefusal}. */
  ResultIndexLimit.@Nullable Refusal findRefusal(
      JobResults job, boolean isLive, UnreleasedInput input) {
    JobResults.IndexForecast forecast = job.forecastIndex(isLive, input);
    long minBytes = isLive ? 0 : (long) (job.getIndexLimitBytes(0) * MIN_BACKFILL_INDEX_SHARE);
    long limitBytes = Math.max(minBytes, computeIndexLimitBytes(job, isLive));
    ResultIndexLimit.Refusal backlogRefusal = isLive ? findBacklogRefusal(job, forecast) : null;
    return forecast.totalBytes() <= limitBytes
        ? backlogRefusal
        : new ResultIndexLimit.Refusal(
            "the job's retained and pending result windows fill the gateway's heap; it continues as"
                + " they expire, so shorten results.retention, repair a failing sink, or raise the"
                + " heap",
            forecast.closedBytes() <= Math.max(minBytes, limitBytes * computeHolderShare())
                && (backlogRefusal == null || backlogRefusal.exemptsHolder()));
  }

  /**
   * Returns null unless a live job has many pending windows that do not fit beside those of other
   * jobs. A backfill's forecast may stay too high for long, so it only counts against closed
   * windows, which stop being pending without further input.
   */
  private ResultIndexLimit.@Nullable Refusal findBacklogRefusal(
      JobResults job, JobResults.IndexForecast forecast) {
    double minPendingBytes = pool.getCapacityBytes() * MIN_LIVE_PENDING_POOL_SHARE / jobs.size();

    if (job.getPendingBytes() <= minPendingBytes
        || job.getPendingBytes() <= minPendingBytes + computeSteadyPendingBytes(job)) {
      return null;
    }
    boolean hasClosedBacklog = forecast.closedBytes() - job.getIndexBytes() > minPendingBytes;
    long otherPendingBytes =
        jobs.stream()
                .filter(each -> hasClosedBacklog || each.isLive())
                .mapToLong(JobResults::getPendingBytes)
                .sum()
            - job.getPendingBytes();
    return forecast.totalBytes()
            <= Math.min(
                computeLiveLimitBytes(job, otherPendingBytes),
                computeBacklogLimitBytes(job, otherPendingBytes))
        ? null
        : new ResultIndexLimit.Refusal(
            "the pending result windows of this job and others would fill the gateway's heap; it"
                + " continues as they are published and expire, so shorten results.retention or"
                + " raise the heap",
            !hasClosedBacklog);
  }

  /** Returns the allowance for the windows that are pending without any backlog. */
  private double computeSteadyPendingBytes(JobResults job) {
    long delayedJobCount = jobs.stream().filter(each -> each.computeDelayBytes() > 0).count();
    double maxDelayBytes =
        pool.getCapacityBytes() * MAX_DELAY_POOL_SHARE / Math.max(1, delayedJobCount);
    return job.computeOverlapBytes() + Math.min((double) job.computeDelayBytes(), maxDelayBytes);
  }

  private double computeHolderShare() {
    long forecastBytes =
        jobs.stream().mapToLong(job -> job.getIndexBytes() + job.getPendingBytes()).sum();
    return forecastBytes <= pool.getCapacityBytes() * MAX_FORECAST_POOL_SHARE
        ? 1
        : MIN_HOLDER_INDEX_SHARE;
  }

  /** A forecast may be too high, so those of other jobs do not lower a live job's limit. */
  long computeIndexLimitBytes(JobResults job, boolean isLive) {
    if (!isLive) {
      long pendingBytes = jobs.stream().mapToLong(JobResults::getPendingBytes).sum();
      long otherPendingBytes = pendingBytes - job.getPendingBytes();
      return Math.min(
          job.getIndexLimitBytes(otherPendingBytes),
          computeBacklogLimitBytes(job, otherPendingBytes));
    }
    return computeLiveLimitBytes(job, 0);
  }

  private long computeBacklogLimitBytes(JobResults job, long otherPendingBytes) {
    long maxBytes = (long) (pool.getCapacityBytes() * MAX_BACKLOG_POOL_SHARE);
    return Math.max(0, maxBytes - sumOtherIndexBytes(job) - otherPendingBytes);
  }

  private long sumOtherIndexBytes(JobResults job) {
    return totalIndexBytes - job.getIndexBytes();
  }

  private long computeLiveLimitBytes(JobResults job, long otherPendingBytes) {
    long otherIndexBytes = sumOtherIndexBytes(job);
    long minBytes = (long) (pool.getCapacityBytes() * MIN_LIVE_INDEX_POOL_SHARE);
    return Math.max(
        job.getIndexLimitBytes(otherPendingBytes), minBytes - otherIndexBytes - otherPendingBytes);
  }
}
