package dev.ridethrough.core.plan;

/**
 * The settings of a temporary job.
 *
 * @param timeToLiveMillis the cluster's running time from the job's submission to its deletion
 * @param hidden whether job lists and record counters omit the job
 */
public record JobLifetime(long timeToLiveMillis, boolean hidden) {}
