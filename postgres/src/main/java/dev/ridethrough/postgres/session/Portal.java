package dev.ridethrough.postgres.session;

import dev.ridethrough.postgres.engine.RowFeed;
import dev.ridethrough.postgres.remote.RemoteQuery;
import dev.ridethrough.postgres.statement.Statement;
import dev.ridethrough.postgres.transport.RowFormat;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.Parameter;
import dev.ridethrough.runtime.result.RowCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters, and a query's position in its rows. A cursor is a portal. */
final class Portal {
  final Statement statement;
  final List<Parameter> parameters;

  /** Null if the statement returns no rows. */
  @Nullable List<Field> fields;

  /** None for text, one for all columns, or one for each column. */
  List<Boolean> binaryFlags = List.of();

  /** Whether it outlives its transaction. */
  boolean isHeld;

  /** The rows of SHOW or SUBSCRIBE. */
  private @Nullable RowCursor rows;

  private @Nullable RemoteQuery query;
  private @Nullable String warning;
  private boolean hasWarned;

  Portal(Statement statement, List<Parameter> parameters) {
    this.statement = statement;
    this.parameters = parameters;
  }

  void setRows(List<Field> rowFields, RowCursor cursor) {
    fields = rowFields;
    rows = cursor;
  }

  void setQuery(RemoteQuery openQuery) {
    fields = openQuery.getFields();
    query = openQuery;
  }

  boolean isBinaryColumn(int index) {
    return RowFormat.isBinaryColumn(binaryFlags, index);
  }

  boolean holdsRows() {
    return rows != null || query != null;
  }

  @Nullable RemoteQuery findQuery() {
    return query;
  }

  @Nullable RowFeed findFeed() {
    return rows instanceof RowFeed feed ? feed : null;
  }

  @Nullable Object @Nullable [] readRow() {
    @Nullable Object[] row = rows == null ? null : rows.readRow();
    if (row == null && findFeed() == null) {
      closeRows();
    }
    return row;
  }

  /** Returns at most once why the rows so far may be inexact without showing it. */
  @Nullable String takeWarning() {
    updateWarning();
    String newWarning = hasWarned ? null : warning;
    hasWarned = warning != null;
    return newWarning;
  }

  void closeRows() {
    if (rows instanceof RowCursor cursor) {
      rows = null;
      cursor.close();
    }
    if (query instanceof RemoteQuery openQuery) {
      updateWarning();
      query = null;
      openQuery.close();
    }
  }

  private void updateWarning() {
    if (warning == null && query != null) {
      warning = query.findWarning();
    }
  }
}
