package dev.ridethrough.postgres.compiler;

import dev.ridethrough.postgres.engine.ScalarFunction;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.SqlState;
import java.util.List;

/**
 * The type of an expression.
 *
 * @param base the type of the value, or of an array's elements
 * @param scale of a {@code numeric}: that of all its values, or {@link #VARIABLE_SCALE}
 */
public record DataType(PostgresType base, int scale, boolean isArray) {
  static final int VARIABLE_SCALE = -1;

  /** A larger scale would leave the engine's decimals too few digits before the point. */
  static final int MAX_FIXED_SCALE = ScalarFunction.MAX_RESULT_SCALE;

  static final DataType BOOL = fromBase(PostgresType.BOOL);
  static final DataType INT2 = fromBase(PostgresType.INT2);
  static final DataType INT4 = fromBase(PostgresType.INT4);
  static final DataType INT8 = fromBase(PostgresType.INT8);
  static final DataType FLOAT4 = fromBase(PostgresType.FLOAT4);
  static final DataType FLOAT8 = fromBase(PostgresType.FLOAT8);
  static final DataType NUMERIC = fromBase(PostgresType.NUMERIC);
  static final DataType TEXT = fromBase(PostgresType.TEXT);
  static final DataType DATE = fromBase(PostgresType.DATE);
  static final DataType TIMESTAMP = fromBase(PostgresType.TIMESTAMP);
  static final DataType TIMESTAMPTZ = fromBase(PostgresType.TIMESTAMPTZ);
  static final DataType INTERVAL = fromBase(PostgresType.INTERVAL);

  /** The types that a value converts to without a cast, each to the later ones. */
  private static final List<List<PostgresType>> IMPLICIT_ORDERS =
      List.of(
          List.of(INT2.base, INT4.base, INT8.base, NUMERIC.base, FLOAT4.base, FLOAT8.base),
          List.of(DATE.base, TIMESTAMP.base, TIMESTAMPTZ.base));

  static DataType fromBase(PostgresType base) {
    return new DataType(base, base == PostgresType.NUMERIC ? VARIABLE_SCALE : 0, false);
  }

  static DataType createNumeric(long scale) {
    return scale >= 0 && scale <= MAX_FIXED_SCALE
        ? new DataType(PostgresType.NUMERIC, (int) scale, false)
        : NUMERIC;
  }

  /** Arrays arrive as text. */
  public PostgresType getWireType() {
    return isArray ? PostgresType.TEXT : base;
  }

  DataType getElementType() {
    return new DataType(base, scale, false);
  }

  DataType createArrayType() {
    if (isArray) {
      throw SqlState.NOT_SUPPORTED.createError("an array of arrays is not supported");
    }
    return new DataType(base, scale, true);
  }

  /** Returns whether PostgreSQL has one name for both types. */
  boolean matchesType(DataType other) {
    return base == other.base && isArray == other.isArray;
  }

  boolean isInteger() {
    return equals(INT2) || equals(INT4) || equals(INT8);
  }

  boolean isFloat() {
    return equals(FLOAT4) || equals(FLOAT8);
  }

  boolean isFixedNumeric() {
    return matchesType(NUMERIC) && scale != VARIABLE_SCALE;
  }

  /**
   * Returns whether the engine holds a value as a sort key and a suffix; see {@link EngineValues}.
   */
  boolean hasSortKey() {
    return base == PostgresType.INTERVAL || scale == VARIABLE_SCALE;
  }

  /** Returns whether PostgreSQL prefers the type when it chooses among overloads. */
  boolean isPreferred() {
    return List.of(FLOAT8, TEXT, TIMESTAMPTZ).contains(this);
  }

  boolean convertsImplicitly(DataType target) {
    return isArray == target.isArray
        && (base == target.base
            || (base.isText() && target.base.isText())
            || IMPLICIT_ORDERS.stream()
                .anyMatch(
                    order ->
                        order.contains(base) && order.indexOf(base) < order.indexOf(target.base)));
  }

  /** Returns whether PostgreSQL has a cast. */
  boolean convertsExplicitly(DataType target) {
    boolean isViaText = (base.isText() && !isArray) || (target.base.isText() && !target.isArray);
    return isViaText
        || convertsImplicitly(target)
        || target.convertsImplicitly(this)
        || (isArray && target.isArray && (base.isText() || target.base.isText()))
        || (equals(BOOL) && target.equals(INT4))
        || (equals(INT4) && target.equals(BOOL));
  }

  public String formatName() {
    return base.getSqlName() + (isArray ? "[]" : "");
  }
}
