package dev.ridethrough.core.plan;

/** A named, typed column. */
public record Column(String name, ColumnType type) {}
