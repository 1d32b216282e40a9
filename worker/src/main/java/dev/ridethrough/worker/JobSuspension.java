package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Records that a job did not fit or has failed on this worker, and decides when it runs again. A
 * suspended job holds no state here: its input stays in the log until its windows are finished.
 *
 * @param requiredBytes a lower bound, as the job was still growing
 * @param load the job's partitions and mergers on this worker at that time
 * @param passPolicy that of the attempt that failed
 * @param retryDelayMillis the time after which the job runs again although nothing has changed
 * @param failure what the job's computation threw, or null if the pool lacked memory
 */
record JobSuspension(
    long requiredBytes,
    Load load,
    PassPolicy passPolicy,
    long startMillis,
    long retryDelayMillis,
    @Nullable Throwable failure) {
  private static final long MIN_DURATION_MILLIS = 2_000;
  private static final long FIRST_RETRY_DELAY_MILLIS = 30_000;
  private static final long MAX_RETRY_DELAY_MILLIS = 120_000;

  /** Keeps small changes in the other jobs' memory from causing a retry. */
  private static final double RESUME_MARGIN = 1.2;

  /** What one worker runs of one job. */
  record Load(int partitionCount, int mergerCount) {
    static Load countAssignments(JobState job, NodeIdentity worker) {
      long partitionCount =
          IntStream.range(0, job.getPlan().layout().partitionCount())
              .mapToObj(job::getAssignment)
              .filter(each -> worker.equals(each.primary()) || worker.equals(each.successor()))
              .count();
      long mergerCount =
          job.getMergeTree().listMergers().stream()
              .filter(merger -> worker.equals(job.getMergerAssignment(merger).primary()))
              .count();
      return new Load((int) partitionCount, (int) mergerCount);
    }
  }

  /**
   * Doubles the retry delay of {@code previous}, unless the job has run well since.
   *
   * @param isRetryPromising whether the job's oldest window has finished since {@code previous}, or
   *     a smaller {@link PassPolicy} may finish it
   */
  static JobSuspension startSuspension(
      long requiredBytes,
      @Nullable Throwable failure,
      PassPolicy passPolicy,
      Load load,
      long nowMillis,
      @Nullable JobSuspension previous,
      boolean isRetryPromising) {
    // A backlog that only just fits advances with every retry.
    if (isRetryPromising) {
      return new JobSuspension(
          requiredBytes, load, passPolicy, nowMillis, MIN_DURATION_MILLIS, failure);
    }
    // A failure may depend on the order of events, so its first retry is early.
    long minDelayMillis = failure == null ? FIRST_RETRY_DELAY_MILLIS : MIN_DURATION_MILLIS;
    return new JobSuspension(
        requiredBytes,
        load,
        passPolicy,
        nowMillis,
        previous != null && nowMillis - previous.startMillis < 2 * MAX_RETRY_DELAY_MILLIS
            ? Math.clamp(2 * previous.retryDelayMillis, minDelayMillis, MAX_RETRY_DELAY_MILLIS)
            : minDelayMillis,
        failure);
  }

  boolean canResume(long availableBytes, Load currentLoad, long nowMillis) {
    long durationMillis = nowMillis - startMillis;
    return durationMillis >= retryDelayMillis
        || (failure == null
            && durationMillis >= MIN_DURATION_MILLIS
            && (hasRoom(availableBytes, currentLoad)
                || currentLoad.mergerCount < load.mergerCount));
  }

  /** Unless memory has been freed, a retry needs less than the attempt that failed. */
  PassPolicy selectRetryPolicy(long availableBytes, Load currentLoad) {
    if (failure != null) {
      return failure instanceof OutOfMemoryError ? passPolicy.selectSmallerPolicy() : passPolicy;
    }
    return hasRoom(availableBytes, currentLoad)
        ? PassPolicy.CONCURRENT
        : passPolicy.selectSmallerPolicy();
  }

  private boolean hasRoom(long availableBytes, Load currentLoad) {
    double expectedBytes =
        currentLoad.partitionCount < load.partitionCount
            ? (double) requiredBytes * currentLoad.partitionCount / load.partitionCount
            : requiredBytes;
    return fitsWithMargin(expectedBytes, availableBytes);
  }

  static boolean fitsWithMargin(double requiredBytes, long availableBytes) {
    return RESUME_MARGIN * requiredBytes <= availableBytes;
  }

  String describeReason(String workerId, long availableBytes, long heapBytes) {
    if (failure instanceof OutOfMemoryError) {
      return ("the %d MiB heap of %s was exhausted in a step of this job, which has %d partitions"
              + " and %d mergers there; add workers or partitions, restart the workers with a"
              + " larger -Xmx, or cancel another job. The input is kept, and the job is retried"
              + " after %d s")
          .formatted(
              heapBytes >> 20,
              workerId,
              load.partitionCount,
              load.mergerCount,
              retryDelayMillis / 1_000);
    }
    if (failure != null) {
      return ("the job's computation failed on %s with %.300s; that worker's log has the stack"
              + " trace. The input is kept, and the job is retried after %d s, or at its next"
              + " update")
          .formatted(workerId, failure, retryDelayMillis / 1_000);
    }
    return ("the job needs at least %d MiB on %s, for %d partitions and %d mergers, and %d MiB of"
            + " that worker's %d MiB heap are available to it; add workers, restart them with a"
            + " larger -Xmx, or cancel another job. The input is kept, and the job resumes by"
            + " itself once it fits")
        .formatted(
            Math.ceilDiv(requiredBytes, 1 << 20),
            workerId,
            load.partitionCount,
            load.mergerCount,
            availableBytes >> 20,
            heapBytes >> 20);
  }
}
