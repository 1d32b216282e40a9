package dev.ridethrough.postgres.engine;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.postgres.engine.QueryPlan.Scan;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.type.TextValues;
import dev.ridethrough.postgres.value.Timestamps;
import dev.ridethrough.runtime.result.RowCursor;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/**
 * The table function through which the engine reads every row. Its argument is the number of a scan
 * of the calling query, so no text can name the scan of another session.
 */
final class ScanFunction
    implements DuckDBTableFunction<QueryPlan.Scan, ScanFunction.State, Object> {
  /** One pass over a scan. */
  static final class State {
    private final int[] columnIndexes;
    private @Nullable RowCursor cursor;
    private boolean isAtEnd;

    private State(int[] columnIndexes) {
      this.columnIndexes = columnIndexes;
    }
  }

  void registerFunction(Connection connection) throws SQLException {
    try (var builder = DuckDBFunctions.tableFunction()) {
      builder
          .withName(Engine.SCAN_FUNCTION_NAME)
          .withParameter(DuckDBColumnType.BIGINT)
          .withProjectionPushdown()
          .withFunction(this)
          .register(connection);
    }
  }

  @Override
  public Scan bind(DuckDBTableFunctionBindInfo info) throws SQLException {
    Scan scan = EngineConnection.getCurrent().getScan(info.getParameter(0).getLong());
    for (Column column : scan.columns()) {
      try (DuckDBLogicalType type = createType(column.type())) {
        info.addResultColumn(column.name(), type);
      }
    }
    return scan;
  }

  @Override
  public State init(DuckDBTableFunctionInitInfo info) {
    return new State(
        LongStream.range(0, info.getColumnCount())
            .mapToInt(index -> (int) info.getColumnIndex(index))
            .toArray());
  }

  @Override
  public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter output) {
    Scan scan = info.getBindData();
    EngineConnection connection = EngineConnection.getCurrent();
    try {
      connection.yieldPermit();
      return fillChunk(scan, info.getInitData(), output);
    } catch (RuntimeException e) {
      connection.recordFailure(e);
      throw e;
    }
  }

  private static int fillChunk(Scan scan, State state, DuckDBDataChunkWriter output) {
    if (state.cursor == null) {
      BitSet columnIndexes = new BitSet();
      IntStream.of(state.columnIndexes).filter(index -> index >= 0).forEach(columnIndexes::set);
      state.cursor = scan.opener().apply(columnIndexes);
    }
    @Nullable Object[][] rows = new Object[(int) output.capacity()][];
    int rowCount = 0;
    while (rowCount < rows.length && !state.isAtEnd) {
      @Nullable Object[] row = state.cursor.readRow();
      if (row == null) {
        state.isAtEnd = true;
      } else {
        rows[rowCount++] = row;
      }
    }
    for (int vectorIndex = 0; vectorIndex < state.columnIndexes.length; vectorIndex++) {
      int columnIndex = state.columnIndexes[vectorIndex];
      // A negative index is the row ID that the engine requests if it needs no column.
      if (columnIndex >= 0) {
        fillVector(
            output.vector(vectorIndex),
            scan.columns().get(columnIndex),
            rows,
            rowCount,
            columnIndex);
      }
    }
    return rowCount;
  }

  private static void fillVector(
      DuckDBWritableVector vector,
      Column column,
      @Nullable Object[][] rows,
      int rowCount,
      int columnIndex) {
    if (column.type().kind() == ColumnType.Kind.VARCHAR) {
      @Nullable String[] texts = new String[rowCount];
      for (int index = 0; index < rowCount; index++) {
        texts[index] =
            rows[index][columnIndex] instanceof String text ? TextValues.escapeNul(text) : null;
      }
      vector.setStrings(0, texts);
      return;
    }
    VectorMemory memory = VectorMemory.fromWritable(vector);
    for (int index = 0; index < rowCount; index++) {
      Object value = rows[index][columnIndex];
      if (value instanceof Instant instant) {
        vector.setLong(index, Timestamps.convertToMicros(instant));
      } else if (value instanceof BigDecimal number
          && column.type().kind() == ColumnType.Kind.DECIMAL
          && number.scale() == column.type().scale()
          && number.precision() <= Engine.MAX_PRECISION) {
        memory.writeUnscaled(index, number);
      } else if (value instanceof Number number) {
        setNumber(vector, index, column, number);
      } else if (value instanceof Boolean flag) {
        vector.setBoolean(index, flag);
      } else {
        vector.setNull(index);
      }
    }
  }

  private static void setNumber(
      DuckDBWritableVector vector, int index, Column column, Number number) {
    try {
      switch (column.type().kind()) {
        case INT -> vector.setInt(index, Math.toIntExact(convertToLong(number)));
        case BIGINT -> vector.setLong(index, convertToLong(number));
        case DOUBLE -> vector.setDouble(index, number.doubleValue());
        default -> vector.setBigDecimal(index, (BigDecimal) number);
      }
    } catch (ArithmeticException | DuckDBFunctions.FunctionException _) {
      throw SqlState.NUMBER_OUT_OF_RANGE.createError(
          "%s=%s does not fit %s; read it over HTTP", column.name(), number, column.type());
    }
  }

  private static long convertToLong(Number number) {
    return number instanceof BigDecimal decimal ? decimal.longValueExact() : number.longValue();
  }

  private static DuckDBLogicalType createType(ColumnType type) throws SQLException {
    return switch (type.kind()) {
      case INT -> DuckDBLogicalType.of(DuckDBColumnType.INTEGER);
      case BIGINT, TIMESTAMP -> DuckDBLogicalType.of(DuckDBColumnType.BIGINT);
      case DECIMAL -> DuckDBLogicalType.decimal(Engine.MAX_PRECISION, type.scale());
      case DOUBLE -> DuckDBLogicalType.of(DuckDBColumnType.DOUBLE);
      case VARCHAR -> DuckDBLogicalType.of(DuckDBColumnType.VARCHAR);
      case BOOLEAN -> DuckDBLogicalType.of(DuckDBColumnType.BOOLEAN);
    };
  }
}
