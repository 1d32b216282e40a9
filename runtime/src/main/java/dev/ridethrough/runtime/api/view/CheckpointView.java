package dev.ridethrough.runtime.api.view;

import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.CheckpointChain;
import dev.ridethrough.core.checkpoint.OperatorCheckpoints;
import dev.ridethrough.core.control.JobState;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints of one operator. The time, age and size are those of the partitions' latest
 * checkpoints that a window still needs; the other numbers are totals since the job's submission.
 */
public record CheckpointView(
    List<String> queries,
    int partitionCount,
    @Nullable Instant coversUntil,
    @Nullable Long ageMillis,
    long sizeBytes,
    long verifiedCount,
    long writtenBytes,
    long inputBytes) {

  static List<CheckpointView> listOperators(JobState job) {
    return job.getCheckpoints().listOperators().stream()
        .filter(operator -> operator.verifiedCount() > 0)
        .map(operator -> describeOperator(job, operator))
        .toList();
  }

  /** Returns the time up to which the log may be trimmed, or null before the first close. */
  static @Nullable Instant findInputFloor(JobState job) {
    long floorMillis = Math.min(job.findInputFloorMillis(), job.getClosedTimeMillis());
    return floorMillis > 0 ? Instant.ofEpochMilli(floorMillis) : null;
  }

  private static CheckpointView describeOperator(JobState job, OperatorCheckpoints operator) {
    long neededStartMillis = job.getCheckpoints().findNeededStartMillis(operator.key());
    List<Checkpoint> latest =
        operator.chainsByPartition().values().stream()
            .map(CheckpointChain::latest)
            .filter(Objects::nonNull)
            .filter(checkpoint -> checkpoint.timeMillis() > neededStartMillis)
            .toList();

    return new CheckpointView(
        operator.key().queryIndexes().stream()
            .map(index -> job.getPlan().queries().get(index).name())
            .toList(),
        latest.size(),
        latest.stream()
            .map(checkpoint -> Instant.ofEpochMilli(checkpoint.timeMillis()))
            .min(Comparator.naturalOrder())
            .orElse(null),
        latest.stream()
            .map(each -> Math.max(0, System.currentTimeMillis() - each.writtenAtMillis()))
            .max(Comparator.naturalOrder())
            .orElse(null),
        latest.stream().mapToLong(checkpoint -> checkpoint.cost().stateBytes()).sum(),
        operator.verifiedCount(),
        operator.writtenBytes(),
        operator.inputBytes());
  }
}
