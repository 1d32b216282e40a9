package dev.ridethrough.core.result;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Joins the reductions of a query, which all have the same keys. */
final class TableJoin {
  private TableJoin() {}

  /** Returns one row for each key. */
  static List<InputRow> joinTables(long windowEndMillis, List<ReducedTable> tables) {

    var otherTables = tables.stream().skip(1).map(TableJoin::indexRows).toList();
    List<InputRow> rows = new ArrayList<>(tables.getFirst().rows().size());
    for (ReducedTable.Row row : tables.getFirst().rows()) {

      List<ReducedTable.Row> reducedRows = new ArrayList<>(tables.size());
      reducedRows.add(row);
      for (var otherTable : otherTables) {
        ReducedTable.Row otherRow = otherTable.get(row.key());
        if (otherRow == null) {
          throw new IllegalArgumentException(
              "key=%s is missing from reduction %d".formatted(row.key(), reducedRows.size()));
        }
        reducedRows.add(otherRow);
      }
      rows.add(new InputRow(windowEndMillis, row.key(), reducedRows, null, 0));
    }

    return rows;
  }

  private static Map<List<@Nullable Object>, ReducedTable.Row> indexRows(ReducedTable table) {
    Map<List<@Nullable Object>, ReducedTable.Row> rows = HashMap.newHashMap(table.rows().size());
    table.rows().forEach(row -> rows.put(row.key(), row));
    return rows;
  }
}
