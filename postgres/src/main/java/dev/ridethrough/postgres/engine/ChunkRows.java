package dev.ridethrough.postgres.engine;

import dev.ridethrough.postgres.type.PostgresType;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.DuckDBReadableVector;
import org.jspecify.annotations.Nullable;

/**
 * Reads a result from the engine's vectors. The driver's {@code ResultSet} takes an error in a
 * stream for its end, and makes several calls from native code into the JVM for each text.
 */
final class ChunkRows {
  /** The types that a vector can return. A query's other columns are cast. */
  private static final Pattern READABLE_TYPE =
      Pattern.compile(
          "BOOLEAN|INTEGER|BIGINT|HUGEINT|FLOAT|DOUBLE|VARCHAR|DATE|TIMESTAMP( WITH TIME"
              + " ZONE)?|DECIMAL\\([\\d, ]+\\)");

  private static final Pattern ARRAY_TYPE = Pattern.compile("(?s)(.*?)((?:\\[\\d*])+)");

  /** A failed stream ends like a complete one, and the driver checks only its start. */
  private static final Method CHECK_ERROR;

  static {
    try {
      CHECK_ERROR = DuckDBChunkedResult.class.getDeclaredMethod("checkError");
      CHECK_ERROR.setAccessible(true);
    } catch (NoSuchMethodException e) {
      throw new LinkageError("the internals of DuckDB's driver have changed", e);
    }
  }

  private final DuckDBChunkedResult result;
  private final DuckDBReadableVector[] vectors;
  private final BitSet arrayColumns = new BitSet();
  private long rowCount;
  private long nextRowIndex;

  /**
   * Starts {@code statement}, whose text is {@code sql}. The result is closed with its connection.
   */
  ChunkRows(PreparedStatement statement, String sql) throws SQLException {
    ResultSetMetaData metadata = statement.getMetaData();
    vectors = new DuckDBReadableVector[metadata.getColumnCount()];
    StringJoiner columns = new StringJoiner(", ");
    boolean needsCast = false;
    for (int index = 0; index < vectors.length; index++) {
      String typeName = metadata.getColumnTypeName(index + 1);
      String column = "#" + (index + 1);
      boolean isReadable = READABLE_TYPE.matcher(typeName).matches();
      arrayColumns.set(index, ARRAY_TYPE.matcher(typeName).matches());
      needsCast |= !isReadable;
      columns.add(isReadable ? column : formatCast(column, typeName));
    }
    PreparedStatement readable =
        needsCast
            ? statement
                .getConnection()
                .prepareStatement("SELECT %s FROM (%s)".formatted(columns, sql))
            : statement;
    result = readable.unwrap(DuckDBPreparedStatement.class).query();
  }

  /** Returns null after the last row. */
  @Nullable Object @Nullable [] readRow() throws SQLException {
    while (nextRowIndex == rowCount) {
      if (!result.nextChunk()) {
        checkError();
        return null;
      }
      DuckDBDataChunkReader chunk = result.chunk();
      Arrays.setAll(vectors, chunk::vector);
      rowCount = chunk.rowCount();
      nextRowIndex = 0;
    }
    @Nullable Object[] row = new Object[vectors.length];
    for (int index = 0; index < row.length; index++) {
      row[index] = vectors[index].isNull(nextRowIndex) ? null : readValue(vectors[index]);
      if (arrayColumns.get(index) && row[index] instanceof String json) {
        row[index] = SyntaxNodes.MAPPER.readValue(json, List.class);
      }
    }
    nextRowIndex++;
    return row;
  }

  /** An array becomes JSON, with its elements as text, so that a decimal keeps its digits. */
  private static String formatCast(String column, String typeName) {
    Matcher array = ARRAY_TYPE.matcher(typeName);
    if (array.matches()) {
      String elementType = array.group(1).equals("BOOLEAN") ? "BOOLEAN" : "VARCHAR";
      return "to_json(%s::%s%s)::VARCHAR".formatted(column, elementType, array.group(2));
    }
    return column
        + "::"
        + switch (PostgresType.fromEngineName(typeName)) {
          case INT2, INT4 -> "INTEGER";
          case INT8 -> "BIGINT";
          case NUMERIC -> "HUGEINT";
          case TIMESTAMP -> "TIMESTAMP";
          default -> "VARCHAR";
        };
  }

  private Object readValue(DuckDBReadableVector vector) {
    return switch (vector.getType()) {
      case BOOLEAN -> vector.getBoolean(nextRowIndex);
      case INTEGER -> vector.getInt(nextRowIndex);
      case BIGINT -> vector.getLong(nextRowIndex);
      case HUGEINT -> vector.getHugeInt(nextRowIndex);
      case FLOAT -> vector.getFloat(nextRowIndex);
      case DATE -> vector.getLocalDate(nextRowIndex);
      case TIMESTAMP -> vector.getLocalDateTime(nextRowIndex);
      case DOUBLE -> vector.getDouble(nextRowIndex);
      case DECIMAL -> vector.getBigDecimal(nextRowIndex);
      case TIMESTAMP_WITH_TIME_ZONE -> vector.getOffsetDateTime(nextRowIndex).toInstant();
      default -> vector.getString(nextRowIndex);
    };
  }

  private void checkError() throws SQLException {
    try {
      CHECK_ERROR.invoke(result);
    } catch (InvocationTargetException e) {
      throw e.getCause() instanceof SQLException cause ? cause : new SQLException(e);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot check the end of a result", e);
    }
  }
}
