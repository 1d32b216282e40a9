package dev.ridethrough.postgres.differential;

import dev.ridethrough.postgres.value.TimeLiterals;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** What a server has returned for a statement: its columns and rows, or an error. */
record Answer(
    List<String> names, List<String> typeNames, List<List<String>> rows, SQLException error) {
  static Answer fetchAnswer(Connection connection, String sql) {
    List<String> names = new ArrayList<>();
    List<String> typeNames = new ArrayList<>();
    List<List<String>> rows = new ArrayList<>();
    try (var statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet results = statement.executeQuery(sql);
      ResultSetMetaData metadata = results.getMetaData();
      for (int column = 1; column <= metadata.getColumnCount(); column++) {
        names.add(metadata.getColumnLabel(column));
        // Arrays arrive as text.
        typeNames.add(metadata.getColumnTypeName(column).replaceFirst("^_.*", "text"));
      }
      while (results.next()) {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= names.size(); column++) {
          row.add(results.getString(column));
        }
        rows.add(row);
      }
      return new Answer(names, typeNames, rows, null);
    } catch (SQLException e) {
      return new Answer(names, typeNames, rows, e);
    }
  }

  /**
   * Returns null if the answers agree.
   *
   * @param mayPickTies whether a server may return any of several equal values, such as 1.0 and
   *     1.00
   */
  String findDifference(Answer expected, boolean isOrdered, boolean mayPickTies) {
    if (!names.equals(expected.names) || !typeNames.equals(expected.typeNames)) {
      return "columns=%s %s, expected %s %s"
          .formatted(names, typeNames, expected.names, expected.typeNames);
    }
    if (rows.size() != expected.rows.size()) {
      return "rowCount=%d, expected %d".formatted(rows.size(), expected.rows.size());
    }
    List<List<String>> remainingRows = new ArrayList<>(expected.rows);
    for (List<String> row : rows) {
      OptionalInt match =
          IntStream.range(0, isOrdered ? 1 : remainingRows.size())
              .filter(index -> areEqualRows(row, remainingRows.get(index), mayPickTies))
              .findFirst();
      if (match.isEmpty()) {
        return "row=%s, expected one like %s".formatted(row, remainingRows.getFirst());
      }
      remainingRows.remove(match.getAsInt());
    }
    return null;
  }

  private boolean areEqualRows(List<String> actual, List<String> expected, boolean mayPickTies) {
    return IntStream.range(0, actual.size())
        .allMatch(
            index ->
                areEqualValues(
                    typeNames.get(index), actual.get(index), expected.get(index), mayPickTies));
  }

  /** A float depends on the C library, and in a sum on the order of the rows. */
  private static boolean areEqualValues(
      String typeName, String actual, String expected, boolean mayPickTies) {
    if (actual == null || expected == null || actual.equals(expected)) {
      return Objects.equals(actual, expected);
    }
    return switch (typeName) {
      case "float8", "float4" -> {
        double value = Double.parseDouble(expected);
        double tolerance =
            mayPickTies ? 1e-9 * Math.max(1, Math.abs(value)) : 1e-14 * Math.abs(value);
        yield Double.isFinite(value) && Math.abs(Double.parseDouble(actual) - value) <= tolerance;
      }
      case "numeric" ->
          mayPickTies && new BigDecimal(actual).compareTo(new BigDecimal(expected)) == 0;
      case "interval" ->
          mayPickTies
              && TimeLiterals.parseInterval(actual)
                  .computeTotalMicros()
                  .equals(TimeLiterals.parseInterval(expected).computeTotalMicros());
      default -> false;
    };
  }
}
