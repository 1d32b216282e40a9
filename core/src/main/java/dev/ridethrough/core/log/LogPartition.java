package dev.ridethrough.core.log;

/** One partition of a topic in the replicated log. */
public record LogPartition(String topic, int index) {}
