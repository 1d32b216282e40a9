package dev.ridethrough.worker;

import dev.ridethrough.worker.memory.BufferLimit;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.memory.MemoryUsage;
import dev.ridethrough.worker.merge.MergeService;

/** A job's merge tree on this worker, and the flow control that it puts on reading. */
final class MergeComponent implements JobComponent {
  /** Beyond this many bytes of unfinished partials, only the oldest window's input is read. */
  private static final long MAX_RETAINED_PARTIAL_BYTES = 64 << 20;

  /** Senders repeat a dropped backlog only after seconds, which less of the pool is not worth. */
  private static final double MIN_DROPPED_BACKLOG_SHARE = 0.01;

  private final AppliedJob applied;
  private final JobMemory memory;
  private final MergeService mergeService;
  private final PartitionHost host;

  MergeComponent(JobContext context) {
    applied = context.applied();
    memory = context.memory();
    mergeService = context.mergeService();
    host = context.host();
  }

  @Override
  public void handleJobChange() {
    mergeService.handleJobChange(applied.getJob(), applied.getFinished());
  }

  @Override
  public void addMemoryUsage(MemoryUsage usage) {
    usage.addState(mergeService.getReceivedHintBytes());
    usage.addBuffers(
        mergeService.getRetainedBytes()
            + mergeService.getPendingBytes()
            + mergeService.getQueuedBytes());
  }

  @Override
  public boolean dropState(ExpendableState kind) {
    return switch (kind) {
      case EARLY_WINDOWS -> mergeService.dropEarlyWindows();
      case SCALE_HINTS -> mergeService.dropHints();
      case MERGER_BACKLOG ->
          mergeService.getPendingBytes() >= MIN_DROPPED_BACKLOG_SHARE * memory.getCapacityBytes()
              && mergeService.dropBacklog();
      default -> false;
    };
  }

  long findLivePauseTimeMillis() {
    return applied.getJob().isLive() && !host.getPassPolicy().isSequential()
        ? findPauseTimeMillis(memory.getLimitBytes(BufferLimit.LIVE_PARTIALS))
        : findBacklogPauseTimeMillis();
  }

  long findBacklogPauseTimeMillis() {
    return findPauseTimeMillis(
        Math.min(MAX_RETAINED_PARTIAL_BYTES, memory.getLimitBytes(BufferLimit.BACKLOG_PARTIALS)));
  }

  /** Returns the event time at which reading pauses, or Long.MAX_VALUE within the limit. */
  private long findPauseTimeMillis(long limitBytes) {
    return mergeService.getRetainedBytes() > limitBytes
            || host.getPassPolicy() == PassPolicy.MINIMAL
        ? applied.getFirstUnfinishedEndMillis()
        : Long.MAX_VALUE;
  }
}
