package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.FailureLatch;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.status.StatusRelay;
import dev.ridethrough.worker.memory.MemoryShortageException;
import dev.ridethrough.worker.merge.FinishedWindows;
import dev.ridethrough.worker.merge.OperatorPlan;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One job on one worker, which either has a runner or is suspended, for lack of memory or because
 * the runner threw, which includes an {@link OutOfMemoryError}. If that ended the worker, the job's
 * roles would move on and end every other one.
 */
final class JobHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobHost.class);
  private static final long MIN_STATUS_INTERVAL_MILLIS = 1_000;

  /** A report is most of a small job's cost, so those of many jobs are rarer. */
  private static final long STATUS_INTERVAL_MILLIS_PER_JOB = 20;

  /** Less than the age at which a report expires. */
  private static final long MAX_STATUS_INTERVAL_MILLIS = 3_500;

  private static final long MIN_STALL_MILLIS = 20_000;
  private static final long MIN_IDLE_MILLIS = 3_000;

  private final NodeEnvironment environment;
  private final StatusRelay statusRelay;
  private final BiFunction<JobState, FailureLatch, JobRunner> runnerFactory;
  private final Consumer<Throwable> failureListener;
  private FailureLatch latch = new FailureLatch();
  private JobState job;
  private int planVersion;
  private @Nullable JobRunner runner;
  private @Nullable JobSuspension lastSuspension;
  private long nextStatusMillis = Long.MIN_VALUE;

  /** The reason of the last suspension, until a retry has passed {@link #suspendedTimeMillis}. */
  private @Nullable String retryReason;

  /** The policy with which that retry has started. A runner relaxes it after its backlog. */
  private PassPolicy retryPolicy = PassPolicy.CONCURRENT;

  /** The job's closed time at the last suspension. */
  private long suspendedTimeMillis;

  /** The start of the oldest unfinished window at the last suspension. */
  private long unfinishedStartMillis;

  /** The end of the oldest closed window without an exact result, or Long.MAX_VALUE. */
  private long overdueEndMillis = Long.MAX_VALUE;

  /** The monotonic time of the last change of {@link #overdueEndMillis}. */
  private long overdueSinceMillis;

  /** The most that a {@link PassPolicy#MINIMAL} attempt has required since that change. */
  private long minimalRequiredBytes;

  JobHost(
      NodeEnvironment environment,
      StatusRelay statusRelay,
      BiFunction<JobState, FailureLatch, JobRunner> runnerFactory,
      Consumer<Throwable> failureListener,
      JobState job) {
    this.environment = environment;
    this.statusRelay = statusRelay;
    this.runnerFactory = runnerFactory;
    this.failureListener = failureListener;
    this.job = job;
    planVersion = job.getPlan().getVersion();
    createRunner();
  }

  /** Returns null while the job is suspended. */
  @Nullable JobRunner findRunner() {
    return runner;
  }

  /** Passes the runner to {@code action}, unless the job is suspended or has just failed. */
  void callRunner(Consumer<JobRunner> action) {
    JobRunner current = runner;
    if (current != null) {
      latch.runAction(() -> action.accept(current));
      suspendIfFailed();
    }
  }

  /** Returns 0 if the job is suspended or has just failed. */
  long readMetric(ToLongFunction<JobRunner> metric) {
    JobRunner current = runner;
    return current == null ? 0 : latch.computeValue(() -> metric.applyAsLong(current), 0L);
  }

  long getReservedBytes() {
    return runner == null ? 0 : runner.getMemory().getReservedBytes();
  }

  UUID getLayoutId() {
    return job.getLayoutId();
  }

  /** Returns whether one closed window has long been the oldest without an exact result. */
  boolean isStalled() {
    return overdueEndMillis != Long.MAX_VALUE
        && environment.clock().getMonotonicMillis() - overdueSinceMillis >= MIN_STALL_MILLIS;
  }

  /** Returns whether the job has a runner that neither reads input nor builds a result. */
  boolean holdsIdleState() {
    return runner != null
        && !hasBackgroundBuild()
        && runner.getMillisSinceRead() >= MIN_IDLE_MILLIS;
  }

  /**
   * An idle backfill may never need the keys of its finished windows. Returns whether it had any.
   */
  boolean dropIdleKeys() {
    return runner != null
        && !job.isLive()
        && holdsIdleState()
        && latch.computeValue(runner::dropWorkingSet, false);
  }

  boolean mayFitAlone() {
    return JobSuspension.fitsWithMargin(
        minimalRequiredBytes, environment.memory().getCapacityBytes());
  }

  long takeDeniedBytes() {
    return runner == null ? 0 : runner.getMemory().takeDeniedBytes();
  }

  void handleJobChange(JobState changedJob) {
    job = changedJob;
    suspendIfFailed();
    callRunner(current -> current.handleJobChange(job));
    int version = job.getPlan().getVersion();
    // The update may have discarded the query that did not fit.
    if (runner == null && version != planVersion) {
      resumeJob();
    }
    planVersion = version;
  }

  boolean hasBackgroundBuild() {
    return runner != null && runner.getMemory().hasBackgroundBuild();
  }

  /** Returns false if the job holds no expendable state. */
  boolean dropExpendableState() {
    return runner != null && latch.computeValue(runner::dropExpendableState, false);
  }

  /** Returns whether the job has given up the result build that it has requested memory for. */
  boolean refuseDeniedBuild() {
    JobRunner current = runner;
    return current != null
        && latch.computeValue(
            () -> current.refuseDeniedBuild(getAttemptPolicy() == PassPolicy.MINIMAL), false);
  }

  void wakeUp() {
    if (runner != null) {
      runner.wakeUp();
    }
  }

  void runTimers(long nowMillis, int jobCount, Supplier<StalledJobs> stalledJobs) {
    suspendIfFailed();
    if (nowMillis < nextStatusMillis || (runner != null && runner.isSealing())) {
      return;
    }
    nextStatusMillis =
        nowMillis
            + Math.clamp(
                runner != null ? jobCount * STATUS_INTERVAL_MILLIS_PER_JOB : 0,
                MIN_STATUS_INTERVAL_MILLIS,
                MAX_STATUS_INTERVAL_MILLIS);
    if (runner != null) {
      callRunner(
          current -> {
            updateOverdueWindow(current.getFirstUnfinishedEndMillis(), nowMillis);
            String reason = findDelayReason(current);
            // A reason expires sooner than the statuses.
            nextStatusMillis =
                reason == null ? nextStatusMillis : nowMillis + MIN_STATUS_INTERVAL_MILLIS;
            statusRelay.reportStatuses(job, current.describePartitions(), reason);
          });
      return;
    }
    JobSuspension suspension = Objects.requireNonNull(lastSuspension);
    statusRelay.reportStatuses(job, List.of(), describeReason(suspension));
    updateOverdueWindow(
        suspension.failure() == null
            ? FinishedWindows.fromJob(job, OperatorPlan.listOperators(job.getPlan()))
                .findFirstUnfinishedEndMillis()
            : Long.MAX_VALUE,
        nowMillis);
    long releasableBytes = isStalled() ? stalledJobs.get().prepareRetry(this) : 0;
    if (suspension.canResume(
        getAvailableBytes() + releasableBytes, countAssignments(), nowMillis)) {
      resumeJob();
    }
  }

  void suspendIfFailed() {
    if (latch.findFailure() instanceof MemoryShortageException shortage) {
      latch = new FailureLatch();
      suspendJob(shortage.getRequiredBytes());
    } else if (latch.findFailure() != null) {
      suspendJob(0);
    }
  }

  void close() {
    if (runner != null) {
      runner.close();
      runner = null;
    }
  }

  private void updateOverdueWindow(long firstUnfinishedEndMillis, long nowMillis) {
    long endMillis =
        firstUnfinishedEndMillis <= job.getClosedTimeMillis()
            ? firstUnfinishedEndMillis
            : Long.MAX_VALUE;
    if (endMillis != overdueEndMillis) {
      overdueEndMillis = endMillis;
      overdueSinceMillis = nowMillis;
      minimalRequiredBytes = 0;
    }
  }

  private @Nullable String findDelayReason(JobRunner current) {
    if (retryReason != null && current.hasProcessedUntil(suspendedTimeMillis)) {
      retryReason = null;
    }
    String stallReason = current.findAppendStallReason();
    return stallReason == null ? retryReason : stallReason;
  }

  private void resumeJob() {
    retryPolicy =
        Objects.requireNonNull(lastSuspension)
            .selectRetryPolicy(getAvailableBytes(), countAssignments());
    LOGGER.info(
        "Resuming job={} with availableBytes={} passPolicy={}",
        job.getPlan().name(),
        getAvailableBytes(),
        retryPolicy);
    createRunner();
    callRunner(current -> current.setPassPolicy(retryPolicy));
    callRunner(current -> current.handleJobChange(job));
  }

  private PassPolicy getAttemptPolicy() {
    if (runner == null) {
      return PassPolicy.CONCURRENT;
    }
    return retryReason == null ? runner.getPassPolicy() : retryPolicy;
  }

  private void createRunner() {
    latch.runAction(() -> runner = runnerFactory.apply(job, latch));
  }

  /** Closing changes only the worker's shared state, so an exception from it halts the node. */
  void suspendJob(long requiredBytes) {
    Throwable failure = latch.findFailure();
    PassPolicy policy = getAttemptPolicy();
    boolean hasProgressed =
        lastSuspension != null && job.findUnfinishedStartMillis() > unfinishedStartMillis;
    boolean hasSmallerRetry =
        failure == null
            && policy.selectSmallerPolicy() != policy
            && runner != null
            && runner.hasOverdueWindow();
    if (policy == PassPolicy.MINIMAL) {
      minimalRequiredBytes = Math.max(minimalRequiredBytes, requiredBytes);
    }
    latch = new FailureLatch();
    close();
    lastSuspension =
        JobSuspension.startSuspension(
            requiredBytes,
            failure,
            policy,
            countAssignments(),
            environment.clock().getMonotonicMillis(),
            lastSuspension,
            hasProgressed || hasSmallerRetry);
    unfinishedStartMillis = job.findUnfinishedStartMillis();
    retryReason =
        describeReason(lastSuspension) + ". A retry is running, and has not caught up yet";
    suspendedTimeMillis = job.getClosedTimeMillis();
    nextStatusMillis = Long.MIN_VALUE;
    LOGGER
        .atLevel(failure == null ? Level.WARN : Level.ERROR)
        .setCause(failure)
        .log("Suspended job={}: {}", job.getPlan().name(), describeReason(lastSuspension));
    if (failure != null) {
      failureListener.accept(failure);
    }
  }

  private String describeReason(JobSuspension suspension) {
    return suspension.describeReason(
        environment.identity().id(), getAvailableBytes(), environment.tasks().getHeapBytes());
  }

  private JobSuspension.Load countAssignments() {
    return JobSuspension.Load.countAssignments(job, environment.identity());
  }

  private long getAvailableBytes() {
    MemoryPool pool = environment.memory();
    return Math.max(0, pool.getCapacityBytes() - pool.getReservedBytes());
  }
}
