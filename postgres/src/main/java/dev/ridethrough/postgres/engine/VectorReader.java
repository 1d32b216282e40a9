package dev.ridethrough.postgres.engine;

import java.nio.ByteBuffer;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBReadableVector;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of a vector in order, as a {@code Long}, a {@code Double}, a {@code String}, or
 * the unscaled {@code BigDecimal} of a decimal. Successive rows are often equal, such as in their
 * window, and then share one object.
 */
final class VectorReader {
  private final DuckDBReadableVector vector;
  private final DuckDBColumnType type;
  private final VectorMemory memory;
  private int rowIndex = -1;
  private @Nullable Object value;

  VectorReader(DuckDBReadableVector vector) {
    this.vector = vector;
    type = vector.getType();
    memory = VectorMemory.fromReadable(vector);
  }

  /** Moves to the next row, and returns false only if it equals the previous one. */
  boolean advanceRow() {
    rowIndex++;
    if (vector.isNull(rowIndex)) {
      boolean hasChanged = value != null || rowIndex == 0;
      value = null;
      return hasChanged;
    }
    if (value != null && repeatsValue()) {
      return false;
    }
    ByteBuffer data = memory.data();
    Object previous = value;
    value =
        switch (type) {
          case BIGINT -> data.getLong(rowIndex * Long.BYTES);
          case DOUBLE -> data.getDouble(rowIndex * Double.BYTES);
          case DECIMAL -> memory.readUnscaled(rowIndex);
          case VARCHAR -> memory.readText(rowIndex);
          default -> throw new IllegalStateException("a vector has the unexpected type=" + type);
        };
    // Equal long texts may have different addresses.
    return type != DuckDBColumnType.VARCHAR || !value.equals(previous);
  }

  @Nullable Object getValue() {
    return value;
  }

  private boolean repeatsValue() {
    if (type == DuckDBColumnType.DECIMAL || type == DuckDBColumnType.VARCHAR) {
      return memory.repeatsWideValue(rowIndex);
    }
    int offset = rowIndex * Long.BYTES;
    return memory.data().getLong(offset) == memory.data().getLong(offset - Long.BYTES);
  }
}
