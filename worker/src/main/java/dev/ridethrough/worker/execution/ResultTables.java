package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.TableReader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes a job's tables to the expressions of the result that a thread builds. */
public final class ResultTables {
  private static final ScopedValue<TableReader> READER = ScopedValue.newInstance();

  private ResultTables() {}

  /** Runs {@code builder}, whose lookups read {@code reader}. */
  public static <T extends @Nullable Object> T buildWithTables(
      TableReader reader, Supplier<T> builder) {
    return ScopedValue.where(READER, reader).call(builder::get);
  }

  /** Throws NoSuchElementException outside {@link #buildWithTables}. */
  static TableReader getReader() {
    return READER.get();
  }
}
