package dev.ridethrough.runtime.api;

import dev.ridethrough.runtime.result.RowCursor;
import java.util.function.BooleanSupplier;

/** An endless cursor. {@link #readRow} returns null after the whole versions that have arrived. */
public interface RowFeed extends RowCursor {
  /** Blocks until a further version has arrived, or {@code shouldStop} returns true or throws. */
  void awaitRows(BooleanSupplier shouldStop);
}
