package dev.ridethrough.core.plan;

/** One item of ORDER BY. */
public record SortKey(Expression expression, boolean descending, boolean nullsFirst) {}
