package dev.ridethrough.core.status;

import java.util.List;

/** What a job's workers last reported. A partition without a recent report is absent. */
public record JobStatusReport(List<PartitionStatus> partitions) {}
