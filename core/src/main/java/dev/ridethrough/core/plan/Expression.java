package dev.ridethrough.core.plan;

/** A scalar expression over the columns of one row. */
public sealed interface Expression {
  /** The value of the input column at {@code index}. */
  record ColumnReference(int index) implements Expression {}
}
