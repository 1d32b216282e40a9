package dev.ridethrough.simulation.workload;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One input record. No query reads {@code rowId}; it lets the checks find the row in the log.
 *
 * @param item the partition key, a Long or a String; null makes the row invalid
 * @param amount unscaled, if the column is a DECIMAL
 */
public record Row(
    long rowId,
    @Nullable Object item,
    @Nullable Long area,
    @Nullable String tag,
    long timeMillis,
    @Nullable Long amount) {
  /** A column by which queries group or rank. */
  public enum Field {
    ITEM,
    AREA,
    TAG,
    /** A column that only an update adds. */
    EXTRA
  }

  public @Nullable Object getField(Field field) {
    return switch (field) {
      case ITEM -> item;
      case AREA -> area;
      case TAG -> tag;
      case EXTRA -> rowId % 5 == 0 ? null : rowId % 3;
    };
  }

  /** Returns the values in the order of the job's columns, with the one that may be added. */
  public List<@Nullable Object> listValues() {
    return Arrays.asList(rowId, item, area, tag, timeMillis, amount, getField(Field.EXTRA));
  }
}
