package dev.ridethrough.core.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a job's workers last reported. A partition without a recent report is absent.
 *
 * @param suspensionReason why some worker has suspended the job, or null
 */
public record JobStatusReport(List<PartitionStatus> partitions, @Nullable String suspensionReason) {
  public static final JobStatusReport EMPTY = new JobStatusReport(List.of(), null);
}
