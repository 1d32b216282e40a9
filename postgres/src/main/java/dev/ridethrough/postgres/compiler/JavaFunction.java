package dev.ridethrough.postgres.compiler;

import org.jspecify.annotations.Nullable;

/** A deterministic function that Java computes, for the compiler or for the engine. */
interface JavaFunction {
  @Nullable Object computeValue(Arguments arguments);
}
