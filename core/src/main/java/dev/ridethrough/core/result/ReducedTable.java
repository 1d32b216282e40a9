package dev.ridethrough.core.result;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One reduction of one window, merged over all partitions. It lists every key of the exact table,
 * except that a ranking lists each group's first members by their pessimistic bound. Key values are
 * Long, String or null.
 *
 * @param unlistedBounds for an approximate ranking, by group key: the most favorable value that an
 *     unlisted member can have (an upper bound if descending, else a lower bound)
 */
public record ReducedTable(List<Row> rows, Map<List<@Nullable Object>, BigInteger> unlistedBounds) {
  /** A key and its measures, or its distinct count. A null value is a certain SQL NULL. */
  public record Row(List<@Nullable Object> key, List<@Nullable Interval> values) {}
}
