package dev.ridethrough.core.control;

import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.CheckpointChain;
import dev.ridethrough.core.checkpoint.OperatorCheckpoints;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * The log's limits, on which two roles must agree: gateways refuse writes at them, and workers
 * write the checkpoints that release input before them. See {@code journal/log-capacity.md}.
 */
public final class LogCapacity {
  /** The count of (series, log partition) pairs at which gateways refuse further records. */
  public static final int MAX_MANIFEST_ENTRY_COUNT = 500_000;

  /** The disk space kept for seals, results and the control topic, which let the log shrink. */
  public static final long DISK_RESERVE_BYTES = 128L << 20;

  /** A checkpoint releases input only once its successor has been verified too. */
  private static final int CHECKPOINTS_PER_RELEASE = 2;

  private LogCapacity() {}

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
