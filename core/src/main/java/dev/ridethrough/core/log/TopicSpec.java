package dev.ridethrough.core.log;

/**
 * A topic to create. Every topic is replicated across racks, synced before the acknowledgement, and
 * trimmed only by {@link Log#trimBefore}.
 *
 * @param usesAppendTime whether the broker replaces each record's timestamp with its own clock
 */
public record TopicSpec(String name, int partitionCount, boolean usesAppendTime) {}
