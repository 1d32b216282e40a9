package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.RevisionRound;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.StepDeadline;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.memory.BufferLimit;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.merge.MergeService;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.merge.OperatorRevisions;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.partition.RevisionSelection;
import java.util.List;
import java.util.OptionalLong;

/** Runs one job's revisions on a worker, as part of its replay task, and bounds their memory. */
final class RevisionScheduler {
  private final PartitionHost host;
  private final MergeService mergeService;
  private final JobMemory memory;
  private final Clock clock;
  private final RoundAdmission admission = new RoundAdmission();
  private List<OperatorRevisions> revisions = List.of();
  private OptionalLong oversizedRootEpoch = OptionalLong.empty();
  private int partitionIndex;

  RevisionScheduler(Clock clock, PartitionHost host, MergeService mergeService, JobMemory memory) {
    this.clock = clock;
    this.host = host;
    this.mergeService = mergeService;
    this.memory = memory;
  }

  void handleJobChange(JobState job, List<OperatorPlan> operators) {
    if (job.getPlan().source().allowsLateness()) {
      if (job.getOversizedWindows().hasRootChanged(oversizedRootEpoch)) {
        host.listPartitions().forEach(state -> state.getRevisions().restartTasks());
      }
      oversizedRootEpoch = job.getOversizedWindows().findRootEpoch();
      admitRounds(job);
      List<RevisionRound> rounds = admission.listAdmittedRounds(job);
      TimeRanges lostPanes = job.findLostPanes();
      List<RevisionRound> unblockedRounds =
          rounds.stream()
              .map(round -> job.getRevisions().selectUnblockedWindows(round, lostPanes))
              .toList();
      List<OperatorRevisions> changedRevisions =
          operators.stream()
              .map(operator -> OperatorRevisions.fromJob(job, operator, rounds, unblockedRounds))
              .toList();
      // Every step compares this list in each partition, which is fast only for the same object.
      revisions = changedRevisions.equals(revisions) ? revisions : changedRevisions;
    }
  }

  /** Returns whether it has admitted a round, which the next {@link #handleJobChange} starts. */
  boolean admitRounds(JobState job) {
    return job.getPlan().source().allowsLateness() && admission.admitRounds(job);
  }

  /** Runs one short step, or returns false. Hedges and lost partitions cache, but emit nothing. */
  boolean runStep() {
    return !revisions.isEmpty()
        && (StepDeadline.startStep(clock).repeatAction(this::emitNextBatch) > 0
            || host.listPartitions().stream()
                .anyMatch(state -> state.getRevisions().cacheNextPanes()));
  }

  /** Selects the partitions in round-robin order, because a window needs all of them. */
  private boolean emitNextBatch() {
    long limitBytes = memory.getRevisionLimitBytes();
    boolean exceedsLimit = mergeService.getRevisionBytes() > limitBytes;
    // Only further partials can complete the retained ones, so the excess may be half the limit.
    long maxExcessBytes = limitBytes / (2L * Math.max(1, host.listPartitions().size()));
    for (PartitionState state : host.listPartitions()) {
      RevisionSelection selection = RevisionSelection.ALL;
      if (exceedsLimit) {
        selection =
            mergeService.getExcessRevisionBytes(state.getPartition()) < maxExcessBytes
                ? RevisionSelection.IN_ORDER
                : RevisionSelection.OLDEST;
      }
      state.getRevisions().setRevisions(revisions, selection);
    }
    List<PartitionState> partitions = host.listAssignedPartitions();
    for (int count = partitions.size(); count > 0; count--) {
      partitionIndex = (partitionIndex + 1) % partitions.size();
      if (partitions.get(partitionIndex).getRevisions().emitRevisions()) {
        return true;
      }
    }
    return false;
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
