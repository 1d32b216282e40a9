package dev.ridethrough.core.expression;

import org.jspecify.annotations.Nullable;

/** An expression that is ready to be evaluated on rows of type {@code R}. It holds no state. */
@FunctionalInterface
public interface CompiledExpression<R> {
  /** Returns one of the {@link Values}. */
  @Nullable Object evaluateRow(R row);
}
