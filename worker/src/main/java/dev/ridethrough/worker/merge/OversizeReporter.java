package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.OversizedWindows;
import dev.ridethrough.core.control.RetryingCall;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.result.WindowResult;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the windows of one round that this root cannot build to the {@link OversizedWindows}. */
final class OversizeReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(OversizeReporter.class);
  private static final long RETRY_DELAY_MILLIS = 250;

  private final NodeIdentity identity;
  private final ControlClient controlClient;
  private final JobState job;
  private final long round;
  private final RetryingCall append;
  private final Deque<WindowResult> unreportedResults = new ArrayDeque<>();

  OversizeReporter(
      NodeEnvironment environment, ControlClient controlClient, JobState job, long round) {
    identity = environment.identity();
    this.controlClient = controlClient;
    this.job = job;
    this.round = round;
    append = new RetryingCall(environment.clock(), RETRY_DELAY_MILLIS);
  }

  /** Takes an unavailable result, whose reason names the required heap. */
  void addResult(WindowResult result) {
    LOGGER.warn("Skipped a window of job={}: {}", job.getPlan().name(), describeReason(result));
    unreportedResults.add(result);
  }

  /**
   * An alternate root keeps its reports, since it builds no window twice if it becomes the root.
   */
  void appendNextReport() {
    if (unreportedResults.isEmpty() || !append.isDue()) {
      return;
    }
    Assignment root = job.getMergerAssignment(job.getMergeTree().getRoot());
    if (identity.equals(root.primary())) {
      WindowResult result = unreportedResults.getFirst();
      long endMillis = result.windowEndMillis();
      OversizedWindows.Report report =
          new OversizedWindows.Report(
              root.epoch(),
              result.queryIndex(),
              round,
              WindowEnds.createEnds(getQuery(result).window(), endMillis, endMillis),
              describeReason(result));
      controlClient.appendRecord(
          new ControlRecord.JobProgress(job.getLayoutId(), List.of(), report),
          append.startAttempt(_ -> unreportedResults.removeFirst()));
    }
  }

  private String describeReason(WindowResult result) {
    return "the %s of query %s for the window that ends at %s cannot be built on %s: %s"
        .formatted(
            round == 0 ? "result" : "revision",
            getQuery(result).name(),
            Instant.ofEpochMilli(result.windowEndMillis()),
            identity.id(),
            result.reason());
  }

  private QueryPlan getQuery(WindowResult result) {
    return job.getPlan().queries().get(result.queryIndex());
  }
}
