package dev.ridethrough.core.plan;

/** A column that the gateway computes from the source columns and stores in the log with them. */
public record DerivedColumn(Column column, Expression expression) {}
