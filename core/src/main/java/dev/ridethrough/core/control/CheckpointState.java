package dev.ridethrough.core.control;

import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.CheckpointChain;
import dev.ridethrough.core.checkpoint.OperatorCheckpoints;
import dev.ridethrough.core.checkpoint.OperatorKey;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The part of a job's control state that decides which checkpoints exist, and so how far the input
 * and the checkpoint topic may be trimmed.
 *
 * <p>A checkpoint becomes a <em>candidate</em> once it is durable and can serve every present and
 * future result of its operator. It is <em>verified</em> once another node has read it back. It
 * releases the input before it only when its successor is verified too. See {@code
 * journal/checkpoints.md}.
 */
public final class CheckpointState {
  private final JobState job;
  private final Map<OperatorKey, OperatorCheckpoints> operators = new LinkedHashMap<>();

  CheckpointState(JobState job) {
    this.job = job;
  }

  /** Returns the operators for which a worker has ever reported a checkpoint. */
  public List<OperatorCheckpoints> listOperators() {
    return List.copyOf(operators.values());
  }

  public OperatorCheckpoints getOperator(OperatorKey key) {
    OperatorCheckpoints operator = operators.get(key);
    return operator == null ? OperatorCheckpoints.createEmpty(key) : operator;
  }

  /** Returns the start of the operator's oldest window that is not final. */
  public long findNeededStartMillis(OperatorKey key) {
    return getWindow(key)
        .getFirstPaneStart(findFirstAbsentEnd(key, job.getRevisions()::findFinalEnds));
  }

  /** Returns a time that precedes the timestamp of no object that any checkpoint needs. */
  public long findTrimTimeMillis() {
    long timeMillis = Math.min(job.findInputFloorMillis(), job.getClosedTimeMillis());
    for (OperatorCheckpoints operator : operators.values()) {
      timeMillis =
          operator
              .streamCheckpointsAfter(findNeededStartMillis(operator.key()))
              .mapToLong(Checkpoint::minTimestampMillis)
              .reduce(timeMillis, Math::min);
    }
    return timeMillis;
  }

  /**
   * Returns whether no result is outstanding that {@code checkpoint} cannot serve. Once true, it
   * stays true.
   */
  public boolean servesAllResults(OperatorKey key, Checkpoint checkpoint) {
    // A cumulative period is stored as one sum, from which no earlier step can be revised.
    IntFunction<TimeRanges> settledEnds =
        getWindow(key).isCumulative() ? job.getRevisions()::findFinalEnds : job::getFinishedEnds;
    LatePosition lastPosition = checkpoint.lastLatePosition();
    return checkpoint.timeMillis() <= job.getClosedTimeMillis()
        && checkpoint.timeMillis() < findFirstAbsentEnd(key, settledEnds)
        && (lastPosition == null || lastPosition.isBefore(findMinPosition(key)));
  }

  /**
   * Returns whether this state keeps {@code checkpoint} until it serves all results. That takes the
   * allowed lateness, which its writer may not outlive.
   */
  public boolean mayWait(OperatorKey key, Checkpoint checkpoint) {
    return getWindow(key).isCumulative()
        && job.getPlan().source().allowsLateness()
        && checkpoint.timeMillis() <= job.getClosedTimeMillis();
  }

  /** Returns whether {@code checkpoint} is superseded, is not needed, or may be trimmed already. */
  public boolean isObsolete(OperatorKey key, int partition, Checkpoint checkpoint) {
    CheckpointChain chain = getOperator(key).getChain(partition);
    long neededStartMillis = findNeededStartMillis(key);
    // The trim time is at most this, and computing it takes a pass over all partitions.
    long maxTrimMillis = Math.max(neededStartMillis, chain.findReleasedMillis());
    return !chain.isAdvancedBy(checkpoint.timeMillis())
        || (chain.latest() != null && chain.latest().index().equals(checkpoint.index()))
        || checkpoint.timeMillis() <= neededStartMillis
        || (checkpoint.minTimestampMillis() < maxTrimMillis
            && checkpoint.minTimestampMillis() < findTrimTimeMillis());
  }

  /** Returns the time before which checkpoints replace the input of all of a query's operators. */
  long findReleasedMillis(int queryIndex) {
    if (operators.isEmpty()) {
      return 0;
    }
    return job.getPlan().queries().get(queryIndex).listReductions().stream()
        .mapToInt(Reduction::aggregationIndex)
        .mapToLong(aggregationIndex -> findReleasedMillis(queryIndex, aggregationIndex))
        .min()
        .orElse(0);
  }

  void addCandidate(ControlRecord.CheckpointWritten record) {
    OperatorKey key = record.operator();
    OperatorCheckpoints operator = getOperator(key);
    boolean isUseful = !isObsolete(key, record.partition(), record.checkpoint());
    if (isUseful && servesAllResults(key, record.checkpoint())) {
      operator = operator.withCandidate(record.partition(), record.checkpoint());
    } else if (isUseful && mayWait(key, record.checkpoint())) {
      operator =
          operator.withWaiting(record.partition(), record.checkpoint(), findNeededStartMillis(key));
    }
    // The objects of a refused checkpoint must be trimmed too.
    operators.put(key, operator);
  }

  void verifyCandidate(ControlRecord.CheckpointVerified record) {
    operators.computeIfPresent(
        record.operator(),
        (_, operator) -> operator.withVerifiedCandidate(record.partition(), record.index()));
  }

  void restoreSnapshot(List<OperatorCheckpoints> snapshot) {
    operators.clear();
    snapshot.forEach(operator -> operators.put(operator.key(), operator));
  }

  private long findReleasedMillis(int queryIndex, int aggregationIndex) {
    return operators.values().stream()
        .filter(each -> each.key().aggregationIndex() == aggregationIndex)
        .filter(each -> each.key().queryIndexes().contains(queryIndex))
        .mapToLong(each -> each.findReleasedMillis(job.getPartitionCount()))
        .findFirst()
        .orElse(0);
  }

  /** Returns a position that no present or future revision of the operator precedes. */
  private LatePosition findMinPosition(OperatorKey key) {
    return job.getRevisions().listRounds().stream()
        .filter(round -> key.queryIndexes().stream().anyMatch(round.pendingEnds()::containsKey))
        .map(RevisionRound::position)
        .findFirst()
        .orElse(job.getRevisions().getPosition());
  }

  private long findFirstAbsentEnd(OperatorKey key, IntFunction<TimeRanges> endsByQuery) {
    return key.queryIndexes().stream()
        .mapToLong(index -> WindowEnds.findFirstAbsentEnd(getWindow(key), endsByQuery.apply(index)))
        .min()
        .orElseThrow();
  }

  private WindowSpec getWindow(OperatorKey key) {
    return job.getPlan().queries().get(key.queryIndexes().getFirst()).window();
  }
}
