package dev.ridethrough.cli.job;

import dev.ridethrough.client.QueryResult;
import dev.ridethrough.runtime.result.CsvFormat;
import dev.ridethrough.runtime.result.RowLayout;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Prints one line for each row of a result, as a table or as CSV. An unavailable group or window
 * takes one line without values, so that it cannot be mistaken for one without records. So does a
 * version without groups that may replace earlier lines. A table also shows the first window
 * without groups after one with groups, so that its last lines are never a cleared alert.
 */
final class RowResultPrinter implements ResultPrinter {
  private static final JsonNode ABSENT = MissingNode.getInstance();

  /** Text that a table would show like NULL, like no value, or like other text. */
  private static final Pattern AMBIGUOUS_TEXT = Pattern.compile("(?s)|NULL|[\" ].*|.* ");

  private final Set<Instant> printedOpenWindowEnds = new HashSet<>();
  private final PrintWriter output;
  private final List<String> keyColumns;
  private final List<String> rowColumns;
  private final List<String> valueColumns;
  private final boolean hasRevisions;

  /** Null for CSV. */
  private final @Nullable TextTable table;

  private boolean previousResultHasGroups;

  RowResultPrinter(PrintWriter output, JsonNode query, boolean asCsv, boolean hasRevisions) {
    this.hasRevisions = hasRevisions;
    this.output = output;
    keyColumns = query.path("key_columns").findValuesAsString("name");
    rowColumns = query.path("row_columns").findValuesAsString("name");
    valueColumns = query.path("value_columns").valueStream().map(JsonNode::asString).toList();
    List<String> header = createHeader(asCsv);
    table = asCsv ? null : new TextTable(output, header);
    if (asCsv) {
      output.println(CsvFormat.formatLine(header));
    }
  }

  @Override
  public void printResult(QueryResult result) {
    if (result.status() == QueryResult.Status.UNAVAILABLE
        || (result.groups().isEmpty()
            && ((table != null && previousResultHasGroups)
                || result.getRevision() > 0
                || printedOpenWindowEnds.contains(result.windowEnd())))) {
      printRow(result, result.status(), ABSENT, ABSENT);
    }
    for (QueryResult.Group group : result.groups()) {
      if (group.status() == QueryResult.Status.UNAVAILABLE) {
        printRow(result, group.status(), group.key(), ABSENT);
      }
      group.rows().forEach(row -> printRow(result, group.status(), group.key(), row));
    }
    previousResultHasGroups = !result.groups().isEmpty();
    if (result.isFinal()) {
      printedOpenWindowEnds.remove(result.windowEnd());
    }
  }

  @Override
  public void flushOutput() {
    if (table != null) {
      table.flushRows();
    }
    output.flush();
  }

  private List<String> createHeader(boolean asCsv) {
    return RowLayout.listColumnNames(
        Stream.concat(keyColumns.stream(), rowColumns.stream()).toList(),
        hasRevisions,
        asCsv ? RowLayout.listVersionColumnNames(valueColumns) : List.of("bounds"));
  }

  private void printRow(QueryResult result, QueryResult.Status status, JsonNode key, JsonNode row) {
    printedOpenWindowEnds.add(result.windowEnd());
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
    output.println(String.join(",", cells));
  }

  private String formatValue(JsonNode value) {
    if (value.isNull()) {
      return table == null ? "" : "NULL";
    }
    if (value.isString()) {
      String text = value.asString();
      if (table == null) {
        return CsvFormat.formatValue(text);
      }
      return AMBIGUOUS_TEXT.matcher(text).matches() ? '"' + text + '"' : text;
    }
    return value.isBigDecimal() ? value.decimalValue().toPlainString() : value.asString("");
  }
}
