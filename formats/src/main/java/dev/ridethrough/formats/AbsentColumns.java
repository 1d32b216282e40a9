package dev.ridethrough.formats;

import static java.util.stream.Collectors.joining;

import dev.ridethrough.core.block.RowBatch;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Reports the columns that no JSON record of a batch has. An absent key is NULL, so a record is
 * rejected only on evidence that the value is under another key. See journal/silent-misreads.md.
 */
final class AbsentColumns {
  private static final int MIN_LARGE_BATCH_RECORDS = 100;
  private static final int MAX_TRACKED_KEYS = 32;
  private static final int MAX_LISTED_KEYS = 8;

  private final InputSchema schema;
  private final int[] absentCounts;

  /** The undeclared keys of the records that lack a column, and the rows of those records. */
  private final Map<String, BitSet> rowsByKey = new LinkedHashMap<>();

  private int recordCount;

  AbsentColumns(InputSchema schema) {
    this.schema = schema;
    absentCounts = new int[schema.source().columns().size()];
  }

  void countRecord() {
    recordCount++;
  }

  void countAbsentColumn(int column) {
    absentCounts[column]++;
  }

  void addUndeclaredKeys(int row, List<String> keys) {
    for (String key : keys) {
      if (rowsByKey.size() < MAX_TRACKED_KEYS || rowsByKey.containsKey(key)) {
        rowsByKey.computeIfAbsent(key, _ -> new BitSet()).set(row);
      }
    }
  }

  /** Rejects rows of {@code batch}, or adds a warning, for each such column. */
  void checkBatch(RowBatch batch) {
    List<Integer> absentColumns =
        IntStream.range(0, schema.requiredColumnCount())
            .filter(column -> recordCount > 0 && absentCounts[column] == recordCount)
            .boxed()
            .toList();
    boolean isLarge = recordCount >= MIN_LARGE_BATCH_RECORDS;
    boolean lacksAll =
        isLarge && schema.lacksAllAggregatedColumns(column -> absentCounts[column] < recordCount);
    for (int column : absentColumns) {
      String name = schema.getColumnName(column);
      boolean mayBeRenamed = schema.aggregatedColumns().contains(column) && !rowsByKey.isEmpty();
      if (mayBeRenamed) {
        rejectRows(
            batch,
            name,
            key ->
                lacksAll
                    || (schema.isAlwaysAggregated(column) && ColumnNames.isWordSubset(key, name)));
      }
      if ((isLarge || mayBeRenamed) && batch.getRejectedCount() < batch.getRowCount()) {
        batch.addWarning(describeAbsence(name) + ", so that column is NULL");
      }
    }
  }

  private void rejectRows(RowBatch batch, String columnName, Predicate<String> keyFilter) {
    String message =
        "%s; rename a key or the column, or if it is optional, add \"%s\": null or use COALESCE"
            .formatted(describeAbsence(columnName), columnName);
    rowsByKey.entrySet().stream()
        .filter(entry -> keyFilter.test(entry.getKey()))
        .flatMapToInt(entry -> entry.getValue().stream())
        .forEach(row -> batch.rejectRowByPlan(row, message));
  }

  private String describeAbsence(String columnName) {
    String keys =
        rowsByKey.keySet().stream()
            .limit(MAX_LISTED_KEYS)
            .map(Utf8::quoteText)
            .collect(joining(", "));
    return "no record of the batch has the key "
        + columnName
        + (keys.isEmpty() ? "" : " (undeclared keys: " + keys + ")");
  }
}
