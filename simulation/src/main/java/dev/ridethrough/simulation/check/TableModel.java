package dev.ridethrough.simulation.check;

import static dev.ridethrough.simulation.check.ViolationException.checkPromise;

import dev.ridethrough.simulation.workload.QuerySpec;
import dev.ridethrough.simulation.workload.Row;
import dev.ridethrough.simulation.workload.TableEdit;
import dev.ridethrough.simulation.workload.TableJoins;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every write to a job's tables, and the join by the documented rules, with no code of the product.
 */
public final class TableModel {
  private static final int SINCE_INDEX = 4;

  /** {@code values} is null for a deletion. */
  private record Write(
      long startMillis, long validFromMillis, @Nullable List<@Nullable Object> values) {}

  private record Key(int tableIndex, @Nullable Object value) {}

  private final Map<Key, List<Write>> writesByKey = new HashMap<>();
  private final List<Long> effectiveTimes = new ArrayList<>();

  /** Returns the number of changes. */
  public int getVersion() {
    return effectiveTimes.size();
  }

  /** Adds the change with {@code version}, or checks its time if it is known. */
  public void addChange(long version, TableEdit edit, long effectiveMillis) {
    if (version <= getVersion()) {
      long knownMillis = effectiveTimes.get((int) version - 1);
      checkPromise(
          knownMillis == effectiveMillis,
          "table: version=%d takes effect at %d and at %d",
          version,
          knownMillis,
          effectiveMillis);
      return;
    }
    checkPromise(
        effectiveTimes.isEmpty() || effectiveTimes.getLast() <= effectiveMillis,
        "table: effective_at=%d has decreased",
        effectiveMillis);
    effectiveTimes.add(effectiveMillis);
    for (List<@Nullable Object> row : edit.rows()) {
      List<Write> writes =
          writesByKey.computeIfAbsent(
              new Key(edit.tableIndex(), row.get(edit.getKeyIndex())), _ -> new ArrayList<>());
      if (edit.deletes()) {
        writes.removeIf(write -> write.startMillis >= effectiveMillis);
        writes.add(new Write(effectiveMillis, Long.MIN_VALUE, null));
      } else {
        long validFromMillis =
            edit.tableIndex() == TableEdit.ITEMS && row.get(SINCE_INDEX) instanceof Long since
                ? since
                : Long.MIN_VALUE;
        writes.add(new Write(Math.max(validFromMillis, effectiveMillis), validFromMillis, row));
      }
    }
  }

  /** Returns the rows, null for none, that a key has at any time from the latest change on. */
  public List<@Nullable List<@Nullable Object>> listCurrentRows(int tableIndex, Object key) {
    long lastMillis = effectiveTimes.isEmpty() ? 0 : effectiveTimes.getLast();
    return Stream.concat(
            Stream.of(lastMillis),
            writesByKey.getOrDefault(new Key(tableIndex, key), List.of()).stream()
                .map(Write::startMillis))
        .<@Nullable List<@Nullable Object>>map(
            timeMillis -> findRow(tableIndex, key, Math.max(lastMillis, timeMillis)))
        .toList();
  }

  /** Returns the rows whose group passes the join after the aggregation of {@code query}. */
  private List<Row> filterGroups(QuerySpec query, long endMillis, List<Row> rows) {
    return !query.joinsAfterAggregation()
        ? rows
        : rows.stream()
            .filter(
                row ->
                    findRow(TableEdit.ZONES, row.area(), endMillis - 1) instanceof List<?> zone
                        && zone.get(1) instanceof Long region
                        && region >= 0)
            .toList();
  }

  /**
   * Returns the rows that {@code query} aggregates in the window that ends at {@code endMillis}.
   */
  List<Row> joinRows(QuerySpec query, long endMillis, List<Row> rows) {
    TableJoins.Kind kind = query.join();
    if (kind == TableJoins.Kind.NONE || kind == TableJoins.Kind.AFTER) {
      return filterGroups(query, endMillis, rows);
    }
    List<Row> joined = new ArrayList<>();
    for (Row row : rows) {
      List<@Nullable Object> item = findRow(TableEdit.ITEMS, row.item(), row.timeMillis());
      if (item != null) {
        List<@Nullable Object> zone = findRow(TableEdit.ZONES, item.get(0), row.timeMillis());
        Long amount =
            row.amount() != null && item.get(3) instanceof Long sign
                ? Long.valueOf(row.amount() * sign)
                : null;
        joined.add(
            new Row(
                row.rowId(),
                row.item(),
                zone == null ? null : (Long) zone.get(1),
                (String) item.get(2),
                row.timeMillis(),
                amount));
      } else if (kind == TableJoins.Kind.LEFT) {
        joined.add(new Row(row.rowId(), row.item(), null, null, row.timeMillis(), null));
      }
    }
    return joined;
  }

  private @Nullable List<@Nullable Object> findRow(
      int tableIndex, @Nullable Object key, long timeMillis) {
    Comparator<Write> order =
        Comparator.comparingLong(Write::startMillis).thenComparingLong(Write::validFromMillis);
    return writesByKey.getOrDefault(new Key(tableIndex, key), List.of()).stream()
        .filter(write -> write.startMillis <= timeMillis)
        .reduce((earlier, later) -> order.compare(later, earlier) >= 0 ? later : earlier)
        .map(Write::values)
        .orElse(null);
  }
}
