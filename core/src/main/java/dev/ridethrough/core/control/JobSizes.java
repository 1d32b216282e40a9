package dev.ridethrough.core.control;

import dev.ridethrough.core.plan.JobPlan;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.UUID;

/**
 * Measures the jobs' files, plans and placements by their size in a snapshot. Every node holds all
 * of them in its {@link ClusterState}, and suspending a job frees none.
 */
public final class JobSizes {
  /** A total up to this size fits any heap on which a node starts, and needs no reservation. */
  public static final long UNRESERVED_BYTES = 2 << 20;

  /**
   * The decoded state takes about the size once, and encoding or decoding a snapshot three times.
   */
  private static final long RESERVATION_FACTOR = 4;

  /** At the limit, the reservation is a third of the heap. */
  private static final long HEAP_FACTOR = 3 * RESERVATION_FACTOR;

  private static final long JOB_BYTES = 4_096;
  private static final long PARTITION_BYTES = 100;

  /** A plan is one object until its job is updated or deleted. */
  private Map<JobPlan, Long> bytesByPlan = new IdentityHashMap<>();

  /** Returns the size of one version of a job. */
  public static long computeVersionBytes(String sourceText, JobPlan plan) {
    return new ControlRecord.JobSubmitted(new UUID(0, 0), sourceText, plan).encodeRecord().length
        + JOB_BYTES
        + PARTITION_BYTES * plan.layout().partitionCount();
  }

  /** Returns the smallest heap of a node that may hold jobs of {@code totalBytes}. */
  public static long computeHeapBytes(long totalBytes) {
    return HEAP_FACTOR * totalBytes;
  }

  /** Returns the share of its memory pool that a worker reserves for jobs of {@code totalBytes}. */
  public static long computeReservedBytes(long totalBytes) {
    return RESERVATION_FACTOR * Math.max(0, totalBytes - UNRESERVED_BYTES);
  }

  /** Returns the size of the submitted and the current version of every job. */
  public long computeTotalBytes(ClusterState state) {
    Map<JobPlan, Long> current = new IdentityHashMap<>();
    for (JobState job : state.listJobs()) {
      current.put(
          job.getSubmittedPlan(), findBytes(job.getSubmittedText(), job.getSubmittedPlan()));
      current.computeIfAbsent(job.getPlan(), _ -> computeUpdateBytes(job));
    }
    bytesByPlan = current;
    return current.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the size of the version of {@code job} that its next update replaces, or 0. */
  public long computeUpdateBytes(JobState job) {
    return job.getPlan().getVersion() == 0 ? 0 : findBytes(job.getSourceText(), job.getPlan());
  }

  private long findBytes(String sourceText, JobPlan plan) {
    return bytesByPlan.computeIfAbsent(plan, _ -> computeVersionBytes(sourceText, plan));
  }
}
