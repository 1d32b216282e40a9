package dev.ridethrough.core.control;

import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.CheckpointChain;
import dev.ridethrough.core.checkpoint.OperatorCheckpoints;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.QueryPlan;
import java.util.List;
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
   * A job that fits the disks has room for four checkpoints and for as much input as one, so two
   * fifths of the disks hold two. This share of the input's size leaves those two fifths free.
   */
  private static final double MAX_RECOVERY_RESERVE_SHARE = 2.0 / 3;

  /** How long after a recovery its reserve is kept, and makes checkpoints due. */
  public static final long RECOVERY_RESERVE_MILLIS = 120_000;

  /** A checkpoint releases input only once its successor has been verified too. */
  private static final int CHECKPOINTS_PER_RELEASE = 2;

  private LogCapacity() {}

  /** Returns whether the job's input may be released only by checkpoints for a long time. */
  public static boolean reliesOnCheckpoints(JobState job) {
    return hasLongSpan(job, job.getPlan().getLongestWindowMillis())
        || !job.getCheckpoints().listOperators().isEmpty();
  }

  private static boolean hasLongSpan(JobState job, long windowMillis) {
    LatenessPlan lateness = job.getPlan().source().lateness();
    return windowMillis + (lateness == null ? 0 : lateness.allowedMillis())
        > CHECKPOINT_SPAN_MILLIS;
  }

  /**
   * Returns the room for the checkpoints that release {@code inputBytes} after an outage. The state
   * is taken to grow with the input at the ratio of the latest checkpoints, if those cover the job.
   */
  public static long estimateRecoveryBytes(JobState job, long inputBytes) {
    List<OperatorCheckpoints> operators = job.getCheckpoints().listOperators();
    boolean isCovered =
        job.getPlan().listCurrentQueryIndexes().stream()
            .allMatch(index -> isCovered(job, index, operators));
    double share =
        isCovered
            ? CHECKPOINTS_PER_RELEASE
                * operators.stream().mapToDouble(LogCapacity::computeSizeRatio).sum()
            : MAX_RECOVERY_RESERVE_SHARE;
    return (long) (Math.min(share, MAX_RECOVERY_RESERVE_SHARE) * inputBytes);
  }

  private static boolean isCovered(
      JobState job, int queryIndex, List<OperatorCheckpoints> operators) {
    QueryPlan query = job.getPlan().queries().get(queryIndex);
    return !hasLongSpan(job, query.window().sizeMillis())
        || query.listReductions().stream()
            .allMatch(
                reduction ->
                    operators.stream()
                        .map(OperatorCheckpoints::key)
                        .filter(key -> key.queryIndexes().contains(queryIndex))
                        .anyMatch(key -> key.aggregationIndex() == reduction.aggregationIndex()));
  }

  /** Takes each partition's longer interval, since the latest checkpoint may only repeat one. */
  private static double computeSizeRatio(OperatorCheckpoints operator) {
    long stateBytes = 0;
    long inputBytes = 0;
    for (CheckpointChain chain : operator.chainsByPartition().values()) {
      if (chain.latest() instanceof Checkpoint latest) {
        stateBytes += latest.cost().writtenBytes();
        inputBytes +=
            Math.max(
                latest.cost().inputBytes(),
                chain.previous() instanceof Checkpoint previous ? previous.cost().inputBytes() : 0);
      }
    }
    return inputBytes == 0 ? 1 : (double) stateBytes / inputBytes;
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
        byteCount += computeReservedStateBytes(job, operator);
      }
    }
    return CHECKPOINTS_PER_RELEASE * byteCount;
  }

  /** Returns the size of the operator's next checkpoint, or 0 if no room is kept for it. */
  public static long computeReservedStateBytes(JobState job, OperatorCheckpoints operator) {
    long stateBytes = sumLatestCosts(job, operator, Checkpoint.Cost::rewrittenBytes);
    // A state that is larger than all of its input gets no further checkpoint.
    return stateBytes <= operator.inputBytes() ? stateBytes : 0;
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
