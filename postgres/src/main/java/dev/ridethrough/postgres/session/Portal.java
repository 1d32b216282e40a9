package dev.ridethrough.postgres.session;

import dev.ridethrough.postgres.engine.EngineQuery;
import dev.ridethrough.postgres.engine.RowFeed;
import dev.ridethrough.postgres.statement.Statement;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.runtime.result.RowCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters, and a query's position in its rows. A cursor is a portal. */
final class Portal {
  final Statement statement;
  final List<String> parameters;

  /** Null if the statement returns no rows. */
  @Nullable List<Field> fields;

  /** None for text, one for all columns, or one for each column. */
  List<Boolean> binaryFlags = List.of();

  /** Whether it outlives its transaction. */
  boolean isHeld;

  private @Nullable RowCursor rows;
  private boolean hasPendingWarning;
  private boolean hasWarned;

  Portal(Statement statement, List<String> parameters) {
    this.statement = statement;
    this.parameters = parameters;
  }

  void setRows(List<Field> rowFields, RowCursor cursor) {
    fields = rowFields;
    rows = cursor;
  }

  boolean isBinaryColumn(int index) {
    return !binaryFlags.isEmpty() && binaryFlags.get(binaryFlags.size() == 1 ? 0 : index);
  }

  boolean holdsRows() {
    return rows != null;
  }

  @Nullable RowFeed findFeed() {
    return rows instanceof RowFeed feed ? feed : null;
  }

  /** Frees the query's memory after its last row. */
  @Nullable Object @Nullable [] readRow() {
    @Nullable Object[] row = rows == null ? null : rows.readRow();
    if (row == null && findFeed() == null) {
      closeRows();
    }
    return row;
  }

  /** Returns true once, if the rows so far may hide that their input is inexact. */
  boolean takeWarning() {
    updateWarning();
    boolean isNew = hasPendingWarning && !hasWarned;
    hasWarned |= isNew;
    return isNew;
  }

  void closeRows() {
    if (rows instanceof RowCursor cursor) {
      updateWarning();
      rows = null;
      cursor.close();
    }
  }

  private void updateWarning() {
    hasPendingWarning |= rows instanceof EngineQuery query && query.hasHiddenInexactRows();
  }
}
