package dev.ridethrough.core.control;

import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.CheckpointChain;
import dev.ridethrough.core.checkpoint.OperatorCheckpoints;
import dev.ridethrough.core.plan.LatenessPlan;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The log's limits, on which two roles must agree: gateways refuse writes at them, and workers
 * write the checkpoints that release input before them. See {@code journal/log-capacity.md}.
 */
public final class LogCapacity {
  /** The count of (series, log partition) pairs at which gateways refuse further records. */
  public static final int MAX_MANIFEST_ENTRY_COUNT = 500_000;

  /** The disk space kept for seals, results and the control topic, which let the log shrink. */
  public static final long DISK_RESERVE_BYTES = 128L << 20;

  /** An operator that needs its input for longer than this gets checkpoints at any rate. */
  public static final long CHECKPOINT_SPAN_MILLIS = 600_000;

  /**
   * After an outage, only the workers know the size of the next checkpoints. A job that fits the
   * disks has room for four checkpoints and for as much input as one, so two fifths of the disks
   * hold two. Gateways keep this share of the input's size free, which leaves those two fifths.
   */
  public static final double RECOVERY_RESERVE_SHARE = 2.0 / 3;

  /** How long after a recovery that reserve is kept, and makes checkpoints due. */
  public static final long RECOVERY_RESERVE_MILLIS = 120_000;

  /** A checkpoint releases input only once its successor has been verified too. */
  private static final int CHECKPOINTS_PER_RELEASE = 2;

  private LogCapacity() {}

  /** Returns whether the job's input may be released only by checkpoints for a long time. */
  public static boolean reliesOnCheckpoints(JobState job) {
    LatenessPlan lateness = job.getPlan().source().lateness();
    long latenessMillis = lateness == null ? 0 : lateness.allowedMillis();
    return job.getPlan().getLongestWindowMillis() + latenessMillis > CHECKPOINT_SPAN_MILLIS
        || !job.getCheckpoints().listOperators().isEmpty();
  }

  /** Returns whether the job relies on checkpoints, and a partition cannot write any yet. */
  public static boolean awaitsCheckpoints(JobState job) {
    return reliesOnCheckpoints(job)
        && !IntStream.range(0, job.getPartitionCount()).allMatch(job::isPartitionReady);
  }

  /** Returns what one replica of the checkpoints that release the input of all jobs will take. */
  public static long computeReleaseBytes(ClusterState cluster) {
    long byteCount = 0;
    for (JobState job : cluster.listLayouts()) {
      for (OperatorCheckpoints operator : job.getCheckpoints().listOperators()) {
        long stateBytes = sumLatestCosts(job, operator, Checkpoint.Cost::rewrittenBytes);
        // A state that is larger than all of its input gets no further checkpoint.
        byteCount += stateBytes <= operator.inputBytes() ? stateBytes : 0;
      }
    }
    return CHECKPOINTS_PER_RELEASE * byteCount;
  }

  /**
   * Returns the size of the closed windows that checkpoints keep for the allowed lateness. They
   * count towards {@code max_log_size} like the input that they replace, as no heap bounds them.
   */
  public static long computeClosedWindowBytes(JobState job) {
    if (!job.getPlan().source().allowsLateness()) {
      return 0;
    }
    return job.getCheckpoints().listOperators().stream()
        .mapToLong(
            operator ->
                sumLatestCosts(job, operator, cost -> cost.stateBytes() - cost.rewrittenBytes()))
        .sum();
  }

  private static long sumLatestCosts(
      JobState job, OperatorCheckpoints operator, ToLongFunction<Checkpoint.Cost> selector) {
    long startMillis = job.getCheckpoints().findNeededStartMillis(operator.key());
    return operator.chainsByPartition().values().stream()
        .map(CheckpointChain::latest)
        .filter(Objects::nonNull)
        .filter(latest -> latest.timeMillis() > startMillis)
        .map(Checkpoint::cost)
        .mapToLong(selector)
        .sum();
  }
}
