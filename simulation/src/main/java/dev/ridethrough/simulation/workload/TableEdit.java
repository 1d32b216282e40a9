package dev.ridethrough.simulation.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request that changes a table of {@link TableJoins}.
 *
 * @param rows the values of all columns, also in a deletion
 */
public record TableEdit(int tableIndex, boolean deletes, List<List<@Nullable Object>> rows) {
  public static final int ITEMS = 0;
  public static final int ZONES = 1;

  public int getKeyIndex() {
    return tableIndex == ITEMS ? 1 : 0;
  }
}
