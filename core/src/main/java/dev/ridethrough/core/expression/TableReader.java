package dev.ridethrough.core.expression;

import dev.ridethrough.core.plan.Lookup;
import org.jspecify.annotations.Nullable;

/** The tables that a {@link Lookup} in a compiled expression reads. */
@FunctionalInterface
public interface TableReader {
  /** Tables without rows. */
  TableReader EMPTY = (lookup, _, _) -> lookup.columnIndex() == Lookup.ROW_EXISTS ? false : null;

  /**
   * Returns the lookup's value, as one of the {@link Values}. {@code key} is exact, and not NULL.
   */
  @Nullable Object readValue(Lookup lookup, Object key, long timeMillis);
}
