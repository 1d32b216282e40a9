package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.CheckpointChain;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.partition.SealedInput;

/** Measures the inputs of the {@link CheckpointPolicy} for one operator in one partition. */
final class CheckpointSchedule {
  /** The size of a key with its measures, until a checkpoint has measured it. */
  private static final long ESTIMATED_KEY_BYTES = 8;

  static final double MAX_STAGGER_FACTOR = 1.25;

  private final NodeEnvironment environment;
  private final CheckpointPolicy policy;
  private final LogPressure pressure;
  private final CheckpointTarget target;
  private final PartitionState state;

  // The sealed time, the partition's input and the monotonic time at the interval's start.
  private long startSealedMillis;
  private long startInputBytes;
  private SealedInput startSealedInput;
  private long startMillis;
  private double staggerFactor;

  CheckpointSchedule(
      NodeEnvironment environment,
      CheckpointPolicy policy,
      LogPressure pressure,
      CheckpointTarget target,
      PartitionState state) {
    this.environment = environment;
    this.policy = policy;
    this.pressure = pressure;
    this.target = target;
    this.state = state;
    startInterval();
  }

  /** Must be called at each checkpoint. */
  void startInterval() {
    startSealedMillis = state.getLiveAssembler().getSealedTimeMillis();
    startInputBytes = state.getInputBytes();
    startSealedInput = state.getSealedInput();
    startMillis = environment.clock().getMonotonicMillis();
    staggerFactor = 0;
  }

  long countInputBytes() {
    return state.getInputBytes() - startInputBytes;
  }

  /** Returns whether the operator needs checkpoints at all. */
  boolean isEnabled() {
    if (target.getSpanMillis() > policy.minSpanMillis()) {
      return true;
    }

    long neededStartMillis = target.findNeededStartMillis();
    double bytesPerMilli = state.getSealedInput().computeRateSince(startSealedInput);
    boolean isEnabled =
        bytesPerMilli * target.getSpanMillis() > getMaxLogBytes()
            || target
                .getCheckpoints()
                .streamCheckpointsAfter(neededStartMillis)
                .findAny()
                .isPresent();
    if (!isEnabled && neededStartMillis > startSealedMillis) {
      // The input so far is released without a checkpoint, and the rate is measured anew.
      startInterval();
    }
    return isEnabled;
  }

  boolean isDue() {
    pressure.pollIfDue();
    if (staggerFactor == 0) {
      staggerFactor = environment.random().nextDouble(1, MAX_STAGGER_FACTOR);
    }

    return policy.isDue(measureInputs(), staggerFactor);
  }

  boolean isLogFilling() {
    return policy.isLogFilling(measureInputs());
  }

  private CheckpointPolicy.Inputs measureInputs() {
    CheckpointChain chain = target.getChain();
    long retainedBytes = countInputBytes();
    Checkpoint latest = chain.latest();
    long stateBytes = ESTIMATED_KEY_BYTES * target.getAggregation(state).getAggregatedKeyCount();
    if (latest != null && latest.timeMillis() > target.findNeededStartMillis()) {
      stateBytes = latest.cost().rewrittenBytes();
      retainedBytes =
          Math.max(
              retainedBytes + latest.cost().inputBytes(),
              estimateMeanInputBytes(chain.inputBytesAtPrevious()));
    }

    boolean holdsLog = holdsLog(chain);
    long neededMillis = Math.max(chain.findReleasedMillis(), target.findNeededStartMillis());
    if (holdsLog
        && pressure.requiresCheckpoint(neededMillis, stateBytes, target.getCheckpoints())) {
      retainedBytes = Long.MAX_VALUE;
    }
    return new CheckpointPolicy.Inputs(
        Math.max(countInputBytes(), estimateMeanInputBytes(chain.inputBytesAtLatest())),
        retainedBytes,
        stateBytes,
        environment.clock().getMonotonicMillis() - startMillis,
        getMaxLogBytes(),
        target.getPartitionCount(),
        holdsLog);
  }

  /**
   * Other partitions tell how much log waits for one with little input. The estimate is halved,
   * because partitions that write together would otherwise make each other due again.
   */
  private long estimateMeanInputBytes(long earlierInputBytes) {
    return (target.getCheckpoints().inputBytes() - earlierInputBytes)
        / target.getPartitionCount()
        / 2;
  }

  /** Returns whether the input that it needs starts in the oldest quarter of the log. */
  private boolean holdsLog(CheckpointChain chain) {
    long floorMillis = target.job().findInputFloorMillis();
    long neededMillis = Math.max(target.findNeededStartMillis(), chain.findReleasedMillis());
    return neededMillis - floorMillis
        <= (state.getLiveAssembler().getSealedTimeMillis() - floorMillis) / 4;
  }

  private long getMaxLogBytes() {
    return target.job().getPlan().source().maxLogBytes() / target.getPartitionCount();
  }
}
