package dev.ridethrough.core.control;

/** A node of the {@link MergeTree}. The inputs of level 0 are partitions. */
public record MergerId(int level, int index) {}
