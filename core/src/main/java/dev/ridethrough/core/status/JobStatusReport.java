package dev.ridethrough.core.status;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What some of a job's workers last reported. Its size does not depend on their number.
 *
 * @param partitionCount the partitions with a recent report
 * @param suspensionReason why some worker has suspended the job, or null
 */
public record JobStatusReport(
    int partitionCount,
    double inputRowsPerSecond,
    long minSealedTimeMillis,
    long maxReplayBacklogMillis,
    List<OperatorSummary> operators,
    @Nullable String suspensionReason) {
  public static final JobStatusReport EMPTY = fromSuspension(null);

  static JobStatusReport fromSuspension(@Nullable String reason) {
    return new JobStatusReport(0, 0, Long.MAX_VALUE, 0, List.of(), reason);
  }

  static JobStatusReport fromPartition(PartitionStatus status) {
    // Every operator of a partition reads the same rows.
    double inputRate =
        status.operators().stream()
            .mapToDouble(operator -> operator.inputs().inputRowsPerSecond())
            .max()
            .orElse(0);
    return new JobStatusReport(
        1,
        inputRate,
        status.sealedTimeMillis(),
        status.replayBacklogMillis(),
        status.operators().stream().map(OperatorSummary::fromInstance).toList(),
        null);
  }

  /** Adds the report of other partitions. */
  JobStatusReport addReport(JobStatusReport other) {
    Map<String, OperatorSummary> summaries = new LinkedHashMap<>();
    Stream.concat(operators.stream(), other.operators.stream())
        .forEach(
            operator -> summaries.merge(operator.name(), operator, OperatorSummary::addSummary));
    return new JobStatusReport(
        partitionCount + other.partitionCount,
        inputRowsPerSecond + other.inputRowsPerSecond,
        Math.min(minSealedTimeMillis, other.minSealedTimeMillis),
        Math.max(maxReplayBacklogMillis, other.maxReplayBacklogMillis),
        List.copyOf(summaries.values()),
        suspensionReason == null ? other.suspensionReason : suspensionReason);
  }
}
