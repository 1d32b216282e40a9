package dev.ridethrough.runtime.result;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.ResultSchema;
import dev.ridethrough.gateway.serving.QueryHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The columns of a query's results as a table: the window, the keys, the row columns, {@code
 * status}, with allowed lateness {@code revision} and {@code final}, {@code version}, and the two
 * bounds of each aggregate.
 *
 * @param aggregateIndexes the indexes, among the row columns, of those that have bounds
 */
public record RowLayout(
    List<Column> columns,
    int keyCount,
    int rowColumnCount,
    List<Integer> aggregateIndexes,
    boolean hasRevisions) {
  public static final int WINDOW_START_INDEX = 0;
  public static final int WINDOW_END_INDEX = 1;
  public static final int FIRST_KEY_INDEX = 2;

  /** A sum of integers may exceed 64 bits. */
  private static final ColumnType WIDE_INTEGER = new ColumnType(Kind.DECIMAL, 38, 0);

  public static RowLayout fromQuery(QueryHandle query) {
    return fromSchema(
        query.getQuery().resultSchema(),
        query.getQuery().listAggregatedRowColumns(),
        query.plan().source().allowsLateness());
  }

  public static RowLayout fromSchema(
      ResultSchema schema, List<Integer> aggregateIndexes, boolean hasRevisions) {
    List<ColumnType> rowTypes = new ArrayList<>();
    for (Column column : schema.rowColumns()) {
      boolean isWide =
          column.type().kind() == Kind.BIGINT && aggregateIndexes.contains(rowTypes.size());
      rowTypes.add(isWide ? WIDE_INTEGER : column.type());
    }
    List<ColumnType> types = new ArrayList<>();
    Stream.of(Kind.TIMESTAMP, Kind.TIMESTAMP).map(ColumnType::of).forEach(types::add);
    schema.keyColumns().forEach(column -> types.add(column.type()));
    types.addAll(rowTypes);
    types.add(ColumnType.of(Kind.VARCHAR));
    if (hasRevisions) {
      Stream.of(Kind.BIGINT, Kind.BOOLEAN).map(ColumnType::of).forEach(types::add);
    }
    types.add(ColumnType.of(Kind.BIGINT));
    aggregateIndexes.forEach(
        index -> types.addAll(List.of(rowTypes.get(index), rowTypes.get(index))));
    List<String> names =
        listColumnNames(
            Stream.concat(schema.keyColumns().stream(), schema.rowColumns().stream())
                .map(Column::name)
                .toList(),
            hasRevisions,
            listVersionColumnNames(
                aggregateIndexes.stream()
                    .map(index -> schema.rowColumns().get(index).name())
                    .toList()));
    return new RowLayout(
        IntStream.range(0, names.size())
            .mapToObj(index -> new Column(names.get(index), types.get(index)))
            .toList(),
        schema.keyColumns().size(),
        rowTypes.size(),
        aggregateIndexes,
        hasRevisions);
  }

  /** The query's columns keep their names. Any other gets underscores until its name is unique. */
  public static List<String> listColumnNames(
      List<String> queryColumnNames, boolean hasRevisions, List<String> trailingNames) {
    List<String> names = new ArrayList<>(List.of("window_start", "window_end", "status"));
    if (hasRevisions) {
      names.addAll(List.of("revision", "final"));
    }
    names.addAll(trailingNames);
    Set<String> usedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    usedNames.addAll(queryColumnNames);
    for (int index = 0; index < names.size(); index++) {
      while (!usedNames.add(names.get(index))) {
        names.set(index, "_" + names.get(index));
      }
    }
    names.addAll(FIRST_KEY_INDEX, queryColumnNames);
    return names;
  }

  /** Returns the names of {@code version} and of the columns after it. */
  public static List<String> listVersionColumnNames(List<String> aggregateNames) {
    return Stream.concat(
            Stream.of("version"),
            aggregateNames.stream().flatMap(name -> Stream.of(name + "_lower", name + "_upper")))
        .toList();
  }

  public int getStatusIndex() {
    return FIRST_KEY_INDEX + keyCount + rowColumnCount;
  }

  public int getVersionIndex() {
    return getStatusIndex() + (hasRevisions ? 3 : 1);
  }

  public boolean isKeyIndex(int columnIndex) {
    return columnIndex >= FIRST_KEY_INDEX && columnIndex < FIRST_KEY_INDEX + keyCount;
  }
}
