package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.commit.ResultIndexLimit;
import dev.ridethrough.gateway.commit.UnreleasedInput;
import java.util.Collection;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Divides a gateway's memory among the result indexes of its jobs, by refusing their input and by
 * limiting their {@link SealPacer}s.
 */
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
   * A job may always hold the windows within its watermark delay. If they exceed its limit, it gets
   * only its part of this share.
   */
  private static final double MAX_DELAY_POOL_SHARE = 0.1;

  // The shares of what other indexes leave, up to which exact results are produced. Each exceeds
  // the limit at which input is refused, so that accepted input rarely waits.
  private static final double MAX_LIVE_SEALED_SHARE = 0.6;
  private static final double MAX_BACKFILL_SEALED_SHARE = 0.5;

  /** With its inexact versions, an index grows to at most this share of what others leave. */
  private static final double MAX_INDEX_SHARE = 0.9;

  /** Exact results may always take this share, because inexact versions cannot expire. */
  private static final double MIN_SEALED_SHARE = 0.05;

  /** From this share of what other indexes leave, an index gets no {@code unavailable} version. */
  private static final double MAX_OVERDUE_SHARE = 0.8;

  /** Pending windows up to this share of the pool are no backlog. */
  private static final double MIN_BACKLOG_POOL_SHARE = 0.02;

  private final MemoryPool pool;
  private final Collection<JobResults> jobs;
  private long totalIndexBytes;
  private long minPeerPoolBytes = Long.MAX_VALUE;

  /** {@code jobs} is a view of the gateway's open jobs. */
  IndexAdmission(MemoryPool pool, Collection<JobResults> jobs) {
    this.pool = pool;
    this.jobs = jobs;
  }

  /** Must be called when a job's index changes its size; {@code deltaBytes} may be negative. */
  void addIndexBytes(long deltaBytes) {
    totalIndexBytes += deltaBytes;
  }

  /** See {@link ResultService#setMinPeerPoolBytes}. */
  void setMinPeerPoolBytes(long minPoolBytes) {
    minPeerPoolBytes = minPoolBytes;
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
            forecast.closedBytes() <= Math.max(minBytes, computeHolderLimitBytes(job, isLive))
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
        sumOtherPendingBytes(
            job, each -> hasClosedBacklog || each.isLive() ? each.getPendingBytes() : 0);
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
    long delayBytes = job.computeDelayBytes();
    return job.computeOverlapBytes()
        + (delayBytes <= job.getIndexLimitBytes(0)
            ? delayBytes
            : Math.min((double) delayBytes, maxDelayBytes));
  }

  /**
   * The open windows of other jobs may be far fewer than their forecast, so a backfill omits them.
   */
  private double computeHolderLimitBytes(JobResults job, boolean isLive) {
    long otherPendingBytes =
        sumOtherPendingBytes(
            job, isLive ? JobResults::getPendingBytes : JobResults::getClosedPendingBytes);
    long limitBytes =
        isLive ? computeLiveLimitBytes(job, 0) : computeBackfillLimitBytes(job, otherPendingBytes);
    return totalIndexBytes + job.getPendingBytes() + otherPendingBytes
            <= pool.getCapacityBytes() * MAX_FORECAST_POOL_SHARE
        ? limitBytes
        : limitBytes * MIN_HOLDER_INDEX_SHARE;
  }

  /** A forecast may be too high, so those of other jobs do not lower a live job's limit. */
  long computeIndexLimitBytes(JobResults job, boolean isLive) {
    return isLive
        ? computeLiveLimitBytes(job, 0)
        : computeBackfillLimitBytes(job, sumOtherPendingBytes(job, JobResults::getPendingBytes));
  }

  /** Returns whether {@code pendingBytes} of windows are more than a close normally adds. */
  boolean isBacklog(long pendingBytes) {
    return pendingBytes > getMinPoolBytes() * MIN_BACKLOG_POOL_SHARE;
  }

  /** Every gateway indexes the results that any of them causes, so the smallest pool limits all. */
  private long getMinPoolBytes() {
    return Math.min(pool.getCapacityBytes(), minPeerPoolBytes);
  }

  boolean hasRoomForOverdueWindows(JobResults job) {
    return job.getIndexBytes() <= computeRemainingBytes(job) * MAX_OVERDUE_SHARE;
  }

  /**
   * Returns the index size of the sealed windows that may await their results. It is a part of the
   * room, because other gateways may be sealing other jobs' backlogs.
   */
  long computeSealRoomBytes(JobResults job) {
    long remainingBytes = computeRemainingBytes(job);
    long inexactBytes = job.getInexactBytes();
    double exactLimitBytes =
        Math.clamp(
            remainingBytes * MAX_INDEX_SHARE - inexactBytes,
            remainingBytes * MIN_SEALED_SHARE,
            remainingBytes * getSealedShare(job));
    long otherBacklogCount =
        jobs.stream()
            .filter(each -> !each.equals(job) && isBacklog(each.getClosedPendingBytes()))
            .count();
    return (long) (exactLimitBytes - (job.getIndexBytes() - inexactBytes))
        / (otherBacklogCount + 2);
  }

  /**
   * Returns the index size of the new windows that this gateway's late rows may await. It is the
   * whole room, because a Kafka source and {@code ingest} cannot split a refused batch. Less than a
   * backlog always fits, because the forecast refuses further input in time.
   */
  long computeLateRoomBytes(JobResults job, long otherLateBytes) {
    return Math.max(
        (long) (computeRemainingBytes(job) * MAX_INDEX_SHARE)
            - job.getIndexBytes()
            - otherLateBytes,
        (long) (getMinPoolBytes() * MIN_BACKLOG_POOL_SHARE));
  }

  private static double getSealedShare(JobResults job) {
    return job.isLive() ? MAX_LIVE_SEALED_SHARE : MAX_BACKFILL_SEALED_SHARE;
  }

  private long computeRemainingBytes(JobResults job) {
    return Math.max(0, getMinPoolBytes() - sumOtherIndexBytes(job));
  }

  /** Counts no job beyond the size at which its sealing pauses. */
  private long sumOtherPendingBytes(JobResults job, ToLongFunction<JobResults> pendingBytes) {
    long totalBytes = 0;
    for (JobResults other : jobs) {
      if (!other.equals(job)) {
        long maxBytes = (long) (pool.getCapacityBytes() * getSealedShare(other));
        totalBytes +=
            Math.clamp(maxBytes - other.getIndexBytes(), 0, pendingBytes.applyAsLong(other));
      }
    }
    return totalBytes;
  }

  private long computeBackfillLimitBytes(JobResults job, long otherPendingBytes) {
    return Math.min(
        job.getIndexLimitBytes(otherPendingBytes),
        computeBacklogLimitBytes(job, otherPendingBytes));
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
