package dev.ridethrough.postgres.compiler;

import dev.ridethrough.postgres.engine.Engine;
import dev.ridethrough.postgres.type.SqlState;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An expression in the engine's SQL. {@code constant} is null unless its value is known. */
record Term(String sql, DataType type, @Nullable Constant constant) {
  /** BETWEEN and other constructs repeat an operand, so nesting them multiplies the length. */
  private static final int MAX_SQL_LENGTH = 4 << 20;

  /**
   * A known value.
   *
   * @param isUntyped whether it is a string or NULL that takes its type from its context
   * @param parameterNumber 0 unless it is a parameter
   */
  record Constant(@Nullable Object value, boolean isUntyped, int parameterNumber) {}

  Term {
    if (sql.length() > MAX_SQL_LENGTH) {
      throw SqlState.LIMIT_EXCEEDED.createError("an expression of the statement is too large");
    }
  }

  Term(String sql, DataType type) {
    this(sql, type, null);
  }

  /** A {@code numeric} takes its scale from {@code value}. */
  static Term createConstant(@Nullable Object value, DataType type) {
    DataType exactType =
        value instanceof BigDecimal number
            ? DataType.createNumeric(
                number.precision() > Engine.MAX_PRECISION ? -1 : number.scale())
            : type;
    return new Term(
        EngineValues.formatLiteral(value, exactType), exactType, new Constant(value, false, 0));
  }

  static Term createUntyped(@Nullable String text, int parameterNumber) {
    return new Term(
        EngineValues.formatLiteral(text, DataType.TEXT),
        DataType.TEXT,
        new Constant(text, true, parameterNumber));
  }

  /** Replaces each {@code %s} in {@code template} with the SQL of an operand. */
  @SuppressWarnings("AnnotateFormatMethod")
  static Term formatTerm(DataType type, String template, Term... operands) {
    return new Term(
        "(" + template.formatted(Stream.of(operands).map(Term::sql).toArray()) + ")", type);
  }

  static String joinSql(List<Term> terms) {
    return terms.stream().map(Term::sql).collect(Collectors.joining(", "));
  }

  boolean isUntyped() {
    return constant != null && constant.isUntyped;
  }

  boolean isColumn() {
    return sql.startsWith(Engine.NAME_PREFIX) && sql.indexOf('(') < 0;
  }

  boolean isNull() {
    return constant != null && constant.value == null;
  }

  /** Returns null unless it is a constant other than NULL. */
  @Nullable Object findValue() {
    return constant == null ? null : constant.value;
  }

  String formatTypeName() {
    return isUntyped() ? "unknown" : type.formatName();
  }

  /** Returns SQL whose values compare, sort and group as this term's do in PostgreSQL. */
  String formatSortKey() {
    if (!type.hasSortKey()) {
      return sql;
    }
    if (type.isArray()) {
      throw SqlState.NOT_SUPPORTED.createError(
          "comparing values of type %s is not supported", type.formatName());
    }
    return "split_part(" + sql + ", ' ', 1)";
  }
}
