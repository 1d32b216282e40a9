package dev.ridethrough.gateway.sealing;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.ledger.ClosedInput;
import dev.ridethrough.gateway.ledger.CommandSubmitter;
import dev.ridethrough.gateway.ledger.ManifestTable;

/**
 * Releases, in the ledger, the panes before a job's oldest window without a durable final result or
 * checkpoint, and trims the input as far as the ledger then permits. A live job is released
 * gradually, because brokers that delete a whole window at once stall for seconds.
 */
final class InputTrimmer {
  private static final long INTERVAL_MILLIS = 1_000;

  /** The event time that one step releases in a live job, so that trimming outpaces the input. */
  private static final long STEP_MILLIS = 2 * INTERVAL_MILLIS;

  /** A stale broker may trim too little without an error, and a full log advances no floor. */
  private static final long REPEAT_INTERVAL_MILLIS = 30_000;

  /** Input that is older than the floor by this much, as after a backfill, is released at once. */
  private static final long MAX_LAG_MILLIS = 300_000;

  /** A smaller log allows less lag, so that released input takes a quarter of it at 32 MB/s. */
  private static final long LOG_BYTES_PER_LAG_MILLI = 128_000;

  private final NodeEnvironment environment;
  private final JobState job;
  private final CommandSubmitter commandSubmitter;
  private long targetMillis;
  private long trimmedMillis;
  private long trimmedCheckpointMillis;
  private long nextRepeatMillis = Long.MAX_VALUE;
  private long nextReleaseMillis = Long.MIN_VALUE;

  InputTrimmer(NodeEnvironment environment, JobState job, CommandSubmitter commandSubmitter) {
    this.environment = environment;
    this.job = job;
    this.commandSubmitter = commandSubmitter;
  }

  void trimIfDue(ManifestTable manifests, ClosedInput input) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis >= nextReleaseMillis) {
      nextReleaseMillis = nowMillis + INTERVAL_MILLIS;
      // The target is one interval old, so the batches that were in flight have been committed.
      long releaseMillis = job.getPlan().getPaneStart(targetMillis);
      if (releaseMillis > manifests.getReleasedMillis()) {
        commandSubmitter.submitCommand(
            new LedgerCommand.ReleasePanes(releaseMillis), _ -> {}, _ -> {});
      }
      targetMillis = chooseTarget(Math.max(targetMillis, manifests.getReleasedMillis()), input);
      trimCheckpoints();
    }
    if (manifests.getReleasedMillis() > trimmedMillis || nowMillis >= nextRepeatMillis) {
      trimmedMillis = manifests.getReleasedMillis();
      nextRepeatMillis = nowMillis + REPEAT_INTERVAL_MILLIS;
      for (int index = 0; index < manifests.getLogPartitionCount(); index++) {
        environment
            .log()
            .trimInput(
                Topics.getInput(job.getId(), index),
                manifests.getTrimPosition(index),
                Callback.of(_ -> {}, _ -> nextRepeatMillis = nextReleaseMillis));
      }
    }
  }

  private void trimCheckpoints() {
    if (job.listLayouts().stream()
        .allMatch(each -> each.getCheckpoints().listOperators().isEmpty())) {
      return;
    }

    long timeMillis =
        job.listLayouts().stream()
            .mapToLong(each -> each.getCheckpoints().findTrimTimeMillis())
            .min()
            .orElseThrow();
    if (timeMillis > trimmedCheckpointMillis) {
      trimmedCheckpointMillis = timeMillis;
      for (int index = 0;
          index < job.getPlan().findSubmittedLayout().logPartitionCount();
          index++) {
        environment
            .log()
            .trimInput(
                Topics.getCheckpoints(job.getId(), index),
                new InputPosition(0, timeMillis),
                Callback.of(_ -> {}, _ -> trimmedCheckpointMillis = 0));
      }
    }
  }

  /** Skips the time without rows, as a job's earlier past may span years. */
  private long chooseTarget(long previousMillis, ClosedInput input) {
    // A result can precede its manifests, which a release would keep from being appended.
    long floorMillis = Math.min(job.findInputFloorMillis(), job.getClosedTimeMillis());
    long maxLagMillis =
        Math.min(MAX_LAG_MILLIS, job.getPlan().source().maxLogBytes() / LOG_BYTES_PER_LAG_MILLI);
    TimeRanges panes =
        input.findPossiblePanes(
            Math.max(
                previousMillis,
                floorMillis - Math.min(maxLagMillis, job.getPlan().getLongestWindowMillis())));
    return job.isLive() && panes.hasAny()
        ? Math.min(floorMillis, panes.ranges().getFirst().startMillis() + STEP_MILLIS)
        : floorMillis;
  }
}
