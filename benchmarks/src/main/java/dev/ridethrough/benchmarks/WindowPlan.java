package dev.ridethrough.benchmarks;

import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.Testbed;
import java.time.Instant;

/**
 * The start of a run, and the end of its measured long window. If the first window has already
 * begun, the producers first send its past as a backlog, which leaves the same state and saves
 * waiting for the next window.
 */
record WindowPlan(long startMillis, long endMillis) {
  /**
   * Chooses the current window if at least {@code liveMillis} of it remain after the backlog, which
   * is assumed to take as long to process as the time that it spans.
   */
  static WindowPlan chooseWindow(JobShape shape, long liveMillis) {
    long nowMillis = Testbed.getNextStartMillis();
    long endMillis = shape.findLongWindowEnd(nowMillis);
    long backlogMillis = nowMillis - (endMillis - shape.longWindowMillis());
    if (nowMillis + backlogMillis + liveMillis > endMillis) {
      endMillis += shape.longWindowMillis();
    }

    return new WindowPlan(endMillis - shape.longWindowMillis(), endMillis);
  }

  /**
   * Chooses a window after {@code earlierCount} whole ones, from whose results the controller can
   * learn. None has a backlog, which workers at half load would not finish in time.
   */
  static WindowPlan chooseLaterWindow(JobShape shape, int earlierCount) {
    long startMillis = shape.findLongWindowEnd(Testbed.getNextStartMillis());
    return new WindowPlan(startMillis, startMillis + (earlierCount + 1) * shape.longWindowMillis());
  }

  /** Submits the job, starts the load, and returns when it has reached the clock. */
  CheckedRun startRun(Testbed testbed, String jobName, RateProfile rateProfile) {
    Progress.printLine("the measured window ends at " + Instant.ofEpochMilli(endMillis));
    Waits.sleepUntil(startMillis - 3_000);
    testbed.submitJob(jobName);
    CheckedRun run = testbed.startRun(jobName, startMillis, Long.MAX_VALUE, rateProfile);
    run.waitForCatchUp();
    return run;
  }
}
