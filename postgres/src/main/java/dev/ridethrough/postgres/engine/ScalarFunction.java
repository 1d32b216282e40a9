package dev.ridethrough.postgres.engine;

import dev.ridethrough.postgres.type.SqlState;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBScalarFunction;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/**
 * The functions through which the engine calls Java. The first argument is the number of an
 * implementation in the calling query's plan.
 */
public final class ScalarFunction implements DuckDBScalarFunction {
  /** The engine's types that arguments and results can have. */
  public enum ValueType {
    BIGINT,
    DOUBLE,
    HUGEINT,
    VARCHAR
  }

  /**
   * Each value is a {@code Long}, a {@code Double}, a {@code BigInteger} or a {@code String}. It is
   * deterministic.
   */
  public interface Implementation {
    @Nullable Object computeValue(@Nullable Object[] arguments);
  }

  private final ValueType argumentType;
  private final ValueType resultType;

  private ScalarFunction(ValueType argumentType, ValueType resultType) {
    this.argumentType = argumentType;
    this.resultType = resultType;
  }

  public static String formatName(ValueType argumentType, ValueType resultType) {
    return Engine.NAME_PREFIX + argumentType + "_to_" + resultType;
  }

  static void registerFunctions(Connection connection) throws SQLException {
    for (ValueType argumentType : ValueType.values()) {
      for (ValueType resultType : ValueType.values()) {
        try (var builder = DuckDBFunctions.scalarFunction();
            var arguments = DuckDBLogicalType.of(DuckDBColumnType.valueOf(argumentType.name()))) {
          builder
              .withName(formatName(argumentType, resultType))
              .withParameter(DuckDBColumnType.BIGINT)
              .withVarArgs(arguments)
              .withReturnType(DuckDBColumnType.valueOf(resultType.name()))
              .withVectorizedFunction(new ScalarFunction(argumentType, resultType))
              .register(connection);
        }
      }
    }
  }

  @Override
  public void apply(DuckDBDataChunkReader input, DuckDBWritableVector output) {
    EngineConnection connection = EngineConnection.getCurrent();
    try {
      if (input.rowCount() > 0) {
        writeResults(computeResults(input, connection), output);
      }
    } catch (RuntimeException e) {
      throw connection.recordFunctionFailure(e);
    } catch (StackOverflowError _) {
      throw connection.recordFunctionFailure(
          SqlState.LIMIT_EXCEEDED.createError("an argument is nested too deeply"));
    }
  }

  /** Successive rows often have equal arguments, such as their window. */
  private @Nullable Object[] computeResults(
      DuckDBDataChunkReader input, EngineConnection connection) {
    long number = input.vector(0).getLong(0);
    Implementation implementation = connection.getFunction(number);
    DuckDBReadableVector[] vectors = new DuckDBReadableVector[(int) input.columnCount() - 1];
    Arrays.setAll(vectors, index -> input.vector(index + 1L));
    @Nullable Object[] results = new Object[(int) input.rowCount()];
    @Nullable Object[] previous = null;
    long textLength = 0;
    long maxTextLength = connection.releaseText(number);
    for (int rowIndex = 0; rowIndex < results.length; rowIndex++) {
      @Nullable Object[] arguments = new Object[vectors.length];
      for (int index = 0; index < vectors.length; index++) {
        arguments[index] = readValue(vectors[index], rowIndex);
      }
      if (Arrays.equals(arguments, previous)) {
        results[rowIndex] = results[rowIndex - 1];
      } else {
        connection.checkFailure();
        results[rowIndex] = implementation.computeValue(arguments);
      }
      previous = arguments;
      textLength += results[rowIndex] instanceof String text ? text.length() : 0;
      if (textLength > maxTextLength) {
        throw SqlState.OUT_OF_MEMORY.createError(
            "the statement's functions build over %d characters of text at once",
            connection.getMaxTextLength());
      }
    }
    connection.holdText(number, textLength);
    return results;
  }

  private @Nullable Object readValue(DuckDBReadableVector vector, int rowIndex) {
    if (vector.isNull(rowIndex)) {
      return null;
    }
    return switch (argumentType) {
      case BIGINT -> vector.getLong(rowIndex);
      case DOUBLE -> vector.getDouble(rowIndex);
      case HUGEINT -> vector.getHugeInt(rowIndex);
      case VARCHAR -> vector.getString(rowIndex);
    };
  }

  private void writeResults(@Nullable Object[] results, DuckDBWritableVector output) {
    if (resultType == ValueType.VARCHAR) {
      output.setStrings(0, Arrays.copyOf(results, results.length, String[].class));
      return;
    }
    for (int rowIndex = 0; rowIndex < results.length; rowIndex++) {
      switch (results[rowIndex]) {
        case Long number -> output.setLong(rowIndex, number);
        case Double number -> output.setDouble(rowIndex, number);
        case BigInteger number -> output.setHugeInt(rowIndex, number);
        case null, default -> output.setNull(rowIndex);
      }
    }
  }
}
