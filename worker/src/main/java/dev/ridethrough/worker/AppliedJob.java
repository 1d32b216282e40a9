package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.worker.merge.FinishedWindows;
import dev.ridethrough.worker.merge.OperatorPlan;
import java.util.List;

/** A job, and what its components derive from the last change that this worker has applied. */
final class AppliedJob {
  /** From this long before a window's end until it is finished, timers must be precise. */
  private static final long CLOSE_LEAD_MILLIS = 500;

  /** A close that is later than this is awaited without precise timers. */
  private static final long MAX_CLOSE_DELAY_MILLIS = 3_000;

  private final Clock clock;
  private JobState job;
  private JobPlan plan;
  private List<OperatorPlan> operators;
  private FinishedWindows finished;
  private long firstUnfinishedEndMillis;

  AppliedJob(Clock clock, JobState job) {
    this.clock = clock;
    plan = job.getPlan();
    operators = OperatorPlan.listOperators(plan);
    applyChange(job);
  }

  void applyChange(JobState changedJob) {
    job = changedJob;
    if (isUpdatePending(job)) {
      plan = job.getPlan();
      operators = OperatorPlan.listOperators(plan);
    }
    finished = FinishedWindows.fromJob(job, operators);
    firstUnfinishedEndMillis = finished.findFirstUnfinishedEndMillis();
  }

  boolean isUpdatePending(JobState currentJob) {
    return plan.getVersion() != currentJob.getPlan().getVersion();
  }

  /** Returns the control state machine's object, which may already have later changes. */
  JobState getJob() {
    return job;
  }

  JobPlan getPlan() {
    return plan;
  }

  List<OperatorPlan> listOperators() {
    return operators;
  }

  FinishedWindows getFinished() {
    return finished;
  }

  long getFirstUnfinishedEndMillis() {
    return firstUnfinishedEndMillis;
  }

  /** Returns whether results are due or about to be, unlike while the watermark has stalled. */
  boolean isClosing() {
    return job.getClosedTimeMillis() >= firstUnfinishedEndMillis
        || (isNearClose()
            && clock.getEpochMillis()
                    - plan.source().watermarkDelayMillis()
                    - MAX_CLOSE_DELAY_MILLIS
                < firstUnfinishedEndMillis);
  }

  boolean isNearClose() {
    return clock.getEpochMillis() + CLOSE_LEAD_MILLIS >= firstUnfinishedEndMillis
        || job.getClosedTimeMillis() >= firstUnfinishedEndMillis;
  }
}
