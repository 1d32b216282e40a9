package dev.ridethrough.worker.memory;

import org.jspecify.annotations.Nullable;

/**
 * Admits what one step is about to allocate, such as a partition's partial.
 *
 * @param job null for a warm-up or a benchmark, which has no limit
 * @param isRequired whether the job cannot progress otherwise, so that a denial frees memory
 * @param heldBytes what the step has allocated so far
 */
public record StepMemory(@Nullable JobMemory job, boolean isRequired, long heldBytes) {
  public static final StepMemory UNLIMITED = new StepMemory(null, false, 0);

  /** Returns the memory that remains beside a further {@code byteCount}. */
  public StepMemory excludeBytes(long byteCount) {
    return new StepMemory(job, isRequired, heldBytes + byteCount);
  }

  /** Returns the most that it admits now. */
  public long getAvailableBytes() {
    return job == null
        ? Long.MAX_VALUE
        : job.getStepBytes() + Math.max(0, job.getFreeBytes()) - heldBytes;
  }

  public boolean admitBytes(long byteCount) {
    return byteCount <= getAvailableBytes()
        || (job != null
            && isRequired
            && job.requestRoom(heldBytes + byteCount - job.getStepBytes()));
  }
}
