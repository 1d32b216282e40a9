package dev.ridethrough.core.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.status.StatusRelay;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One job on one worker, which either has a runner or is suspended for lack of memory. */
final class JobHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobHost.class);
  private static final long STATUS_INTERVAL_MILLIS = 1_000;

  private final NodeEnvironment environment;
  private final StatusRelay statusRelay;
  private final Function<JobState, JobRunner> runnerFactory;
  private JobState job;
  private int planVersion;
  private @Nullable JobRunner runner;
  private @Nullable JobSuspension lastSuspension;
  private long nextStatusMillis = Long.MIN_VALUE;

  JobHost(
      NodeEnvironment environment,
      StatusRelay statusRelay,
      Function<JobState, JobRunner> runnerFactory,
      JobState job) {
    this.environment = environment;
    this.statusRelay = statusRelay;
    this.runnerFactory = runnerFactory;
    this.job = job;
    runner = runnerFactory.apply(job);
  }

  /** Returns null while the job is suspended. */
  @Nullable JobRunner findRunner() {
    return runner;
  }

  long getReservedBytes() {
    return runner == null ? 0 : runner.getMemory().getReservedBytes();
  }

  long takeDeniedBytes() {
    return runner == null ? 0 : runner.getMemory().takeDeniedBytes();
  }

  void handleJobChange(JobState changedJob) {
    job = changedJob;
    if (runner != null) {
      runner.handleJobChange(job);
    }
    int version = job.getPlan().getVersion();
    // The update may have discarded the query that did not fit.
    if (runner == null && version != planVersion) {
      resumeJob();
    }
    planVersion = version;
  }

  /** Drops some of the job's standby state or, if it holds none, suspends the job. */
  void releaseMemory(long requiredBytes) {
    if (runner == null || runner.dropStandbyState()) {
      return;
    }
    close();
    lastSuspension =
        JobSuspension.startSuspension(
            requiredBytes,
            countAssignments(),
            environment.clock().getMonotonicMillis(),
            lastSuspension);
    nextStatusMillis = Long.MIN_VALUE;
    LOGGER.warn("Suspended job={}: {}", job.getPlan().name(), describeReason(lastSuspension));
  }

  void runTimers() {
    if (runner != null) {
      runner.runTimers();
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis < nextStatusMillis || (runner != null && runner.isSealing())) {
      return;
    }
    nextStatusMillis = nowMillis + STATUS_INTERVAL_MILLIS;
    if (runner != null) {
      statusRelay.reportStatuses(job, runner.describePartitions(), null);
      return;
    }
    JobSuspension suspension = Objects.requireNonNull(lastSuspension);
    if (suspension.canResume(getAvailableBytes(), countAssignments(), nowMillis)) {
      resumeJob();
    } else {
      statusRelay.reportStatuses(job, List.of(), describeReason(suspension));
    }
  }

  void close() {
    if (runner != null) {
      runner.close();
      runner = null;
    }
  }

  private void resumeJob() {
    LOGGER.info(
        "Resuming job={} with availableBytes={}", job.getPlan().name(), getAvailableBytes());
    runner = runnerFactory.apply(job);
    runner.handleJobChange(job);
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
