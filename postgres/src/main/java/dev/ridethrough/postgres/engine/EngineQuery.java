package dev.ridethrough.postgres.engine;

import dev.ridethrough.postgres.statement.Token;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.runtime.result.RowCursor;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** A SELECT that is planned in the {@link Engine}. It starts to run when its first row is read. */
public final class EngineQuery implements RowCursor {
  private static final int MAX_BATCH_VALUE_COUNT = 8 << 10;

  private final EngineConnection connection;
  private final QueryRewriter rewriter;
  private final String sql;
  private final PreparedStatement statement;
  private final List<Field> fields;
  private final Queue<@Nullable Object[]> batch = new ArrayDeque<>();
  private @Nullable ChunkRows rows;
  private boolean isAtEnd;

  /** {@code parameters} has the SQL that replaces each parameter. */
  public EngineQuery(
      Engine engine, StatementContext context, List<Token> tokens, List<String> parameters) {
    connection = new EngineConnection(engine, context.cancellation());
    try {
      connection.setTimeZone(context.settings().getValue("TimeZone"));
      ObjectNode query = connection.parseQuery(QueryText.formatQuery(tokens, parameters));
      rewriter = new QueryRewriter(connection, context);
      rewriter.rewriteQuery(query);
      sql = connection.formatQuery(query);
      statement = connection.prepareQuery(sql);
      fields =
          NumericColumns.correctTypes(
              describeStatement(statement),
              query,
              tree -> describeStatement(connection.prepareQuery(connection.formatQuery(tree))));
    } catch (RuntimeException | StackOverflowError e) {
      connection.close();
      throw e;
    }
  }

  public List<Field> getFields() {
    return fields;
  }

  /** Returns the types that the context implies for the parameters left in the text; else text. */
  public List<PostgresType> inferParameterTypes() {
    return connection.callEngine(
        () -> {
          var metadata = statement.getParameterMetaData();
          List<PostgresType> types = new ArrayList<>();
          for (int number = 1; number <= metadata.getParameterCount(); number++) {
            types.add(PostgresType.fromEngineName(metadata.getParameterTypeName(number)));
          }
          return types;
        });
  }

  /** Returns whether the output so far may depend on inexact rows without showing their status. */
  public boolean hasHiddenInexactRows() {
    return rewriter.hasHiddenInexactRows();
  }

  @Override
  public @Nullable Object @Nullable [] readRow() {
    if (batch.isEmpty() && !isAtEnd) {
      isAtEnd = connection.callEngine(this::readBatch);
    }
    return batch.poll();
  }

  @Override
  public void close() {
    connection.close();
  }

  /** Returns whether it has reached the end. */
  private boolean readBatch() throws SQLException {
    if (rows == null) {
      rows = new ChunkRows(statement, sql);
    }
    while (batch.size() * fields.size() < MAX_BATCH_VALUE_COUNT) {
      @Nullable Object[] row = rows.readRow();
      if (row == null) {
        return true;
      }
      for (int index = 0; index < row.length; index++) {
        if (row[index] instanceof Double number
            && fields.get(index).type() == PostgresType.NUMERIC) {
          row[index] = NumericColumns.convertDouble(number);
        }
      }
      batch.add(row);
    }
    return false;
  }

  private List<Field> describeStatement(PreparedStatement prepared) {
    return connection.callEngine(() -> listFields(prepared.getMetaData()));
  }

  private static List<Field> listFields(ResultSetMetaData metadata) throws SQLException {
    List<Field> fields = new ArrayList<>();
    for (int number = 1; number <= metadata.getColumnCount(); number++) {
      fields.add(
          new Field(
              metadata.getColumnLabel(number),
              PostgresType.fromEngineName(metadata.getColumnTypeName(number))));
    }
    return fields;
  }
}
