package dev.ridethrough.postgres.engine;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBPreparedStatement;
import org.jspecify.annotations.Nullable;

/**
 * Reads a result from the engine's vectors. The driver's {@code ResultSet} takes an error in a
 * stream for its end, and makes several calls from native code into the JVM for each text.
 */
final class ChunkRows {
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
  private final VectorReader[] vectors;
  private long rowCount;
  private long nextRowIndex;

  /** Starts {@code statement}. The result is closed with its connection. */
  ChunkRows(PreparedStatement statement, int columnCount) throws SQLException {
    vectors = new VectorReader[columnCount];
    result = statement.unwrap(DuckDBPreparedStatement.class).query();
  }

  /** Returns null after the last row. */
  @Nullable Object @Nullable [] readRow() throws SQLException {
    while (nextRowIndex == rowCount) {
      if (!result.nextChunk()) {
        checkError();
        return null;
      }
      DuckDBDataChunkReader chunk = result.chunk();
      Arrays.setAll(vectors, index -> new VectorReader(chunk.vector(index)));
      rowCount = chunk.rowCount();
      nextRowIndex = 0;
    }
    @Nullable Object[] row = new Object[vectors.length];
    for (int index = 0; index < row.length; index++) {
      vectors[index].advanceRow();
      row[index] = vectors[index].getValue();
    }
    nextRowIndex++;
    return row;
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
