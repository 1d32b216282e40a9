package dev.ridethrough.cli.job;

import dev.ridethrough.client.QueryResult;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Prints one line for each row of a result, as a table or as CSV. An unavailable group or window
 * takes one line without values, so that it cannot be mistaken for one without records. So does a
 * revision without groups, which replaces earlier lines.
 */
final class RowResultPrinter implements ResultPrinter {
  private static final JsonNode ABSENT = MissingNode.getInstance();

  private final PrintWriter output;
  private final List<String> keyColumns;
  private final List<String> rowColumns;
  private final List<String> valueColumns;
  private final boolean hasRevisions;

  /** Null for CSV. */
  private final @Nullable TextTable table;

  RowResultPrinter(PrintWriter output, JsonNode query, boolean asCsv, boolean hasRevisions) {
    this.hasRevisions = hasRevisions;
    this.output = output;
    keyColumns = query.path("key_columns").findValuesAsString("name");
    rowColumns = query.path("row_columns").findValuesAsString("name");
    valueColumns = query.path("value_columns").valueStream().map(JsonNode::asString).toList();
    List<String> header = new ArrayList<>(List.of("window_start", "window_end"));
    header.addAll(keyColumns);
    header.addAll(rowColumns);
    header.add("status");
    if (hasRevisions) {
      header.addAll(List.of("revision", "final"));
    }
    if (asCsv) {
      header.add("version");
      valueColumns.forEach(name -> header.addAll(List.of(name + "_lower", name + "_upper")));
      printCsvLine(output, header);
    } else {
      header.add("bounds");
    }
    table = asCsv ? null : new TextTable(output, header);
  }

  @Override
  public void printResult(QueryResult result) {
    if (result.status() == QueryResult.Status.UNAVAILABLE
        || (result.getRevision() > 0 && result.groups().isEmpty())) {
      printRow(result, result.status(), ABSENT, ABSENT);
    }
    for (QueryResult.Group group : result.groups()) {
      if (group.status() == QueryResult.Status.UNAVAILABLE) {
        printRow(result, group.status(), group.key(), ABSENT);
      }
      group.rows().forEach(row -> printRow(result, group.status(), group.key(), row));
    }
  }

  @Override
  public void flushOutput() {
    if (table != null) {
      table.flushRows();
    }
    output.flush();
  }

  private void printRow(QueryResult result, QueryResult.Status status, JsonNode key, JsonNode row) {
    List<String> cells = new ArrayList<>();
    cells.add(result.windowStart().toString());
    cells.add(result.windowEnd().toString());
    keyColumns.forEach(column -> cells.add(formatValue(key.path(column))));
    rowColumns.forEach(column -> cells.add(formatValue(row.path(column))));
    cells.add(status.name().toLowerCase(Locale.ROOT));
    if (hasRevisions) {
      cells.add(Long.toString(result.getRevision()));
      cells.add(Boolean.toString(result.isFinal()));
    }
    JsonNode bounds = row.path("bounds");
    if (table != null) {
      cells.add(
          valueColumns.stream()
              .filter(bounds::has)
              .map(
                  column ->
                      "%s %s..%s"
                          .formatted(
                              column,
                              formatValue(bounds.path(column).path(0)),
                              formatValue(bounds.path(column).path(1))))
              .collect(Collectors.joining(", ")));
      table.addRow(cells);
      return;
    }
    cells.add(Long.toString(result.version()));
    for (String column : valueColumns) {
      cells.add(formatValue(bounds.path(column).path(0)));
      cells.add(formatValue(bounds.path(column).path(1)));
    }
    printCsvLine(output, cells);
  }

  private String formatValue(JsonNode value) {
    if (value.isNull()) {
      return table == null ? "" : "NULL";
    }
    return value.isBigDecimal() ? value.decimalValue().toPlainString() : value.asString("");
  }

  private static void printCsvLine(PrintWriter output, List<String> cells) {
    output.println(
        cells.stream().map(RowResultPrinter::quoteField).collect(Collectors.joining(",")));
  }

  private static String quoteField(String field) {
    boolean needsQuotes =
        !field.equals(field.strip())
            || field.chars().anyMatch(character -> ",\"\r\n".indexOf(character) >= 0);
    return needsQuotes ? '"' + field.replace("\"", "\"\"") + '"' : field;
  }
}
