package dev.ridethrough.core.node;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToIntFunction;

/**
 * Keeps the cost of a wake-up from growing with the number of jobs. A job takes a step after each
 * of its events and while it has work, and otherwise at an interval that grows with that number.
 */
public final class JobPoller {
  /** Fewer jobs all take a step at every wake-up. */
  private static final int JOBS_PER_INTERVAL_STEP = 8;

  private static final long INTERVAL_STEP_MILLIS = 5;
  private static final long MAX_INTERVAL_MILLIS = 60;

  private final WakingLog log;
  private final NodeEnvironment environment;

  /** The jobs that have had an event or work since their last step began. */
  private final Set<UUID> awakeJobIds = new LinkedHashSet<>();

  private long nextFullPollMillis = Long.MIN_VALUE;

  public JobPoller(NodeEnvironment base) {
    log = new WakingLog(base.log(), this::wakeJob);
    environment =
        new NodeEnvironment(
            base.identity(),
            base.clock(),
            base.random(),
            log,
            base.transport(),
            base.tasks(),
            base.memory());
  }

  /** Returns the jobs' environment, whose log wakes them. */
  public NodeEnvironment getEnvironment() {
    return environment;
  }

  /** Must be called for each event that is not from the log, and when a job is added. */
  public void wakeJob(UUID jobId) {
    awakeJobIds.add(jobId);
  }

  /** Runs {@code step} on the jobs that are due, and returns the sum of its work counts. */
  public <T> int pollJobs(Map<UUID, T> jobs, ToIntFunction<T> step) {
    log.pollCursors();
    long nowMillis = environment.clock().getMonotonicMillis();
    List<UUID> dueJobIds;
    if (nowMillis < nextFullPollMillis) {
      dueJobIds = List.copyOf(awakeJobIds);
    } else {
      dueJobIds = List.copyOf(jobs.keySet());
      awakeJobIds.clear();
      nextFullPollMillis =
          nowMillis
              + Math.min(
                  MAX_INTERVAL_MILLIS, jobs.size() / JOBS_PER_INTERVAL_STEP * INTERVAL_STEP_MILLIS);
    }
    int workCount = 0;
    for (UUID jobId : dueJobIds) {
      awakeJobIds.remove(jobId);
      if (jobs.get(jobId) instanceof T job) {
        int jobWorkCount = step.applyAsInt(job);
        if (jobWorkCount > 0) {
          wakeJob(jobId);
        }
        workCount += jobWorkCount;
      }
    }
    return workCount;
  }
}
