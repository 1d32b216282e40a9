package dev.ridethrough.postgres.engine;

import dev.ridethrough.postgres.type.SqlState;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBScalarFunction;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/**
 * The functions through which the engine calls Java. The first argument is the number of an
 * implementation in the calling query's plan.
 */
public sealed class ScalarFunction implements DuckDBScalarFunction permits PartFunction {
  /** The name of {@link PartFunction}. */
  public static final String PART_NAME = Engine.NAME_PREFIX + "part";

  /** The largest scale of a decimal result. */
  public static final int MAX_RESULT_SCALE = 18;

  /** Reading the clock takes longer than most functions do. */
  private static final int ROWS_PER_CANCELLATION_CHECK = 32;

  private static final int MAX_CACHED_TEXT_LENGTH = 128;
  private static final int MAX_CACHED_TEXT_COUNT = 256;

  /** The engine's types that arguments and results can have. */
  public enum ValueType {
    BIGINT,
    DOUBLE,
    DECIMAL,
    VARCHAR
  }

  /**
   * The arguments are values of {@link VectorReader}, in an array that is reused. A decimal result
   * has the scale of its type. It is deterministic.
   */
  public interface Implementation {
    @Nullable Object computeValue(@Nullable Object[] arguments);
  }

  private final ValueType resultType;

  ScalarFunction(ValueType resultType) {
    this.resultType = resultType;
  }

  /** {@code scale} is 0 unless the result is a decimal. */
  public static String formatName(ValueType resultType, int scale) {
    return Engine.NAME_PREFIX + "to_" + resultType + "_" + scale;
  }

  static void registerFunctions(Connection connection) throws SQLException {
    for (ValueType resultType : ValueType.values()) {
      boolean isDecimal = resultType == ValueType.DECIMAL;
      for (int scale = 0; scale <= (isDecimal ? MAX_RESULT_SCALE : 0); scale++) {
        new ScalarFunction(resultType)
            .registerFunction(connection, formatName(resultType, scale), scale, 1);
      }
    }
    new PartFunction().registerFunction(connection, PART_NAME, 0, 2);
  }

  /** The first {@code numberCount} arguments are integers. */
  void registerFunction(Connection connection, String name, int scale, int numberCount)
      throws SQLException {
    try (var builder = DuckDBFunctions.scalarFunction();
        var arguments = createAnyType();
        var result =
            resultType == ValueType.DECIMAL
                ? DuckDBLogicalType.decimal(Engine.MAX_PRECISION, scale)
                : DuckDBLogicalType.of(DuckDBColumnType.valueOf(resultType.name()))) {
      for (int index = 0; index < numberCount; index++) {
        builder.withParameter(DuckDBColumnType.BIGINT);
      }
      builder
          .withName(name)
          .withVarArgs(arguments)
          .withReturnType(result)
          .withVectorizedFunction(this)
          .register(connection);
    }
  }

  /** The driver has no public name for the C API's type that accepts every argument. */
  private static DuckDBLogicalType createAnyType() {
    try {
      Class<?> typeClass = Class.forName("org.duckdb.DuckDBBindings$CAPIType");
      Field anyType = typeClass.getDeclaredField("DUCKDB_TYPE_ANY");
      Method factory = DuckDBLogicalType.class.getDeclaredMethod("createPrimitive", typeClass);
      anyType.setAccessible(true);
      factory.setAccessible(true);
      return (DuckDBLogicalType) factory.invoke(null, anyType.get(null));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the internals of DuckDB's driver have changed", e);
    }
  }

  @Override
  public void apply(DuckDBDataChunkReader input, DuckDBWritableVector output) {
    EngineConnection connection = EngineConnection.getCurrent();
    try {
      if (input.rowCount() > 0) {
        computeChunk(input, output, connection);
      }
    } catch (RuntimeException e) {
      throw connection.recordFunctionFailure(e);
    } catch (StackOverflowError _) {
      throw connection.recordFunctionFailure(
          SqlState.LIMIT_EXCEEDED.createError("an argument is nested too deeply"));
    }
  }

  void computeChunk(
      DuckDBDataChunkReader input, DuckDBWritableVector output, EngineConnection connection) {
    writeResults(computeResults(input, 1, connection), output);
  }

  /** Successive rows often have equal arguments, such as their window. */
  static @Nullable Object[] computeResults(
      DuckDBDataChunkReader input, int firstArgumentIndex, EngineConnection connection) {
    long number = input.vector(0).getLong(0);
    Implementation implementation = connection.getFunction(number);
    VectorReader[] vectors = new VectorReader[(int) input.columnCount() - firstArgumentIndex];
    Arrays.setAll(
        vectors, index -> new VectorReader(input.vector((long) firstArgumentIndex + index)));
    @Nullable Object[] results = new Object[(int) input.rowCount()];
    @Nullable Object[] arguments = new Object[vectors.length];
    Map<String, Object> resultsByText = new HashMap<>();
    int computedCount = 0;
    long textLength = 0;
    long maxTextLength = connection.releaseText(number);
    for (int rowIndex = 0; rowIndex < results.length; rowIndex++) {
      boolean hasChanged = rowIndex == 0;
      for (int index = 0; index < vectors.length; index++) {
        hasChanged |= vectors[index].advanceRow();
        arguments[index] = vectors[index].getValue();
      }
      if (hasChanged && computedCount++ % ROWS_PER_CANCELLATION_CHECK == 0) {
        connection.checkFailure();
      }
      results[rowIndex] =
          hasChanged
              ? computeResult(implementation, arguments, resultsByText)
              : results[rowIndex - 1];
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

  /** A text is usually a key with few values, and its functions are slower than a lookup. */
  private static @Nullable Object computeResult(
      Implementation implementation,
      @Nullable Object[] arguments,
      Map<String, Object> resultsByText) {
    if (arguments.length != 1
        || !(arguments[0] instanceof String text)
        || text.length() > MAX_CACHED_TEXT_LENGTH) {
      return implementation.computeValue(arguments);
    }
    Object result = resultsByText.get(text);
    if (result == null) {
      result = implementation.computeValue(arguments);
      if (result != null && resultsByText.size() < MAX_CACHED_TEXT_COUNT) {
        resultsByText.put(text, result);
      }
    }
    return result;
  }

  private void writeResults(@Nullable Object[] results, DuckDBWritableVector output) {
    if (resultType == ValueType.VARCHAR) {
      output.setStrings(0, Arrays.copyOf(results, results.length, String[].class));
      return;
    }
    VectorMemory memory = VectorMemory.fromWritable(output);
    for (int rowIndex = 0; rowIndex < results.length; rowIndex++) {
      switch (results[rowIndex]) {
        case Long number -> output.setLong(rowIndex, number);
        case Double number -> output.setDouble(rowIndex, number);
        case BigDecimal number -> memory.writeUnscaled(rowIndex, number);
        case null, default -> output.setNull(rowIndex);
      }
    }
  }
}
