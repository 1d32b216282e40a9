package dev.ridethrough.core.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.state.partition.PartitionState;
import dev.ridethrough.core.worker.memory.BufferLimit;
import dev.ridethrough.core.worker.memory.JobMemory;
import dev.ridethrough.core.worker.merge.MergeService;
import dev.ridethrough.core.worker.merge.OperatorPlan;
import dev.ridethrough.core.worker.merge.OperatorRevisions;
import java.util.List;

/** Runs one job's revisions on a worker, as part of its replay task, and bounds their memory. */
final class RevisionScheduler {
  /**
   * Beyond this many bytes of unfinished revision partials, only the oldest windows are revised.
   */
  private static final long MAX_RETAINED_PARTIAL_BYTES = 32 << 20;

  private final PartitionHost host;
  private final MergeService mergeService;
  private final JobMemory memory;
  private List<OperatorRevisions> revisions = List.of();

  RevisionScheduler(PartitionHost host, MergeService mergeService, JobMemory memory) {
    this.host = host;
    this.mergeService = mergeService;
    this.memory = memory;
  }

  void handleJobChange(JobState job, List<OperatorPlan> operators) {
    if (job.getPlan().source().allowsLateness()) {
      revisions =
          operators.stream().map(operator -> OperatorRevisions.fromJob(job, operator)).toList();
    }
  }

  /** Runs one short step, or returns false. Hedges and lost partitions cache, but emit nothing. */
  boolean runStep() {
    if (revisions.isEmpty()) {
      return false;
    }
    boolean selectsOldestOnly =
        mergeService.getRevisionBytes()
            > Math.min(
                MAX_RETAINED_PARTIAL_BYTES, memory.getLimitBytes(BufferLimit.REVISION_PARTIALS));
    for (PartitionState state : host.listPartitions()) {
      state.getRevisions().setRevisions(revisions, selectsOldestOnly);
    }
    return host.listAssignedPartitions().stream()
            .anyMatch(state -> state.getRevisions().emitRevisions())
        || host.listPartitions().stream().anyMatch(state -> state.getRevisions().cacheNextPanes());
  }

  void limitCaches() {
    if (!revisions.isEmpty()) {
      long limitBytes =
          memory.getLimitBytes(BufferLimit.REVISION_CACHE)
              / Math.max(1, host.listPartitions().size());
      host.listPartitions().forEach(state -> state.getRevisions().limitCache(limitBytes));
    }
  }

  /** Frees one partition's cache, or returns false if none has any. */
  boolean dropCache() {
    return host.listPartitions().stream().anyMatch(state -> state.getRevisions().dropCache());
  }
}
