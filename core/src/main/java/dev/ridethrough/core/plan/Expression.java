package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A type-checked scalar expression over the columns of one row. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "node")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Expression.ColumnReference.class, name = "column"),
  @JsonSubTypes.Type(value = Expression.Literal.class, name = "literal"),
  @JsonSubTypes.Type(value = Expression.Call.class, name = "call")
})
public sealed interface Expression {
  ColumnType type();

  /** Returns the column references, from left to right. */
  default Stream<ColumnReference> streamColumns() {
    return switch (this) {
      case ColumnReference column -> Stream.of(column);
      case Literal _ -> Stream.empty();
      case Call call -> call.operands().stream().flatMap(Expression::streamColumns);
    };
  }

  /** Replaces, from the root down, each subtree for which {@code replacer} returns non-null. */
  default Expression replaceSubtrees(Function<Expression, @Nullable Expression> replacer) {
    Expression replacement = replacer.apply(this);
    if (replacement != null) {
      return replacement;
    }
    if (!(this instanceof Call call)) {
      return this;
    }
    List<Expression> operands =
        call.operands().stream().map(operand -> operand.replaceSubtrees(replacer)).toList();
    return new Call(call.operator(), operands, call.type());
  }

  /** The value of the input column at {@code index}. */
  record ColumnReference(int index, ColumnType type) implements Expression {}

  /**
   * A constant.
   *
   * @param text a decimal number, epoch milliseconds, {@code true}, {@code false} or the string
   *     itself, depending on {@code type}; null for SQL NULL
   */
  record Literal(@Nullable String text, ColumnType type) implements Expression {}

  /** An operator applied to operands. A numeric result is rounded to the scale of {@code type}. */
  record Call(Operator operator, List<Expression> operands, ColumnType type)
      implements Expression {}

  /** Unless stated otherwise, an operator returns NULL if any operand is NULL. */
  enum Operator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    /** Truncates an integer result, and rounds a DECIMAL result half away from zero. */
    DIVIDE,
    /** The square root of a quotient, rounded once like DIVIDE. A negative quotient counts as 0. */
    SQRT_OF_QUOTIENT,
    /** The result has the sign of the dividend. */
    MODULO,
    ABS,
    FLOOR,
    CEIL,
    /** Rounds half away from zero. */
    ROUND,
    /** Rounds like DIVIDE, and fails if the result is outside the range of the type. */
    CAST,
    EQUAL,
    NOT_EQUAL,
    LESS_THAN,
    LESS_OR_EQUAL,
    GREATER_THAN,
    GREATER_OR_EQUAL,
    NOT,
    LIKE,
    UPPER,
    LOWER,
    CONCAT,
    /** The text from a 1-based code point index to its end. */
    SUBSTRING,
    /** A prefix of the text with at most the given number of code points. */
    LEFT,
    /** The operands are the name of a ChronoField, and a timestamp, which is read in UTC. */
    EXTRACT,
    /** Adds to a timestamp the offset of a zone, which is a literal with a ZoneSnapshot's text. */
    AT_TIME_ZONE,
    /**
     * Three-valued. Operands after the first false one are not evaluated. One that fails after a
     * NULL one is NULL.
     */
    AND,
    /** Three-valued. Operands after the first true one are not evaluated. */
    OR,
    IS_NULL,
    /** The operands are pairs of a condition and a result, followed by the ELSE result. */
    CASE,
    /** The first operand that is not NULL. */
    COALESCE,
    /** One column of a table's row, or NULL without a row. {@link Lookup} has the operands. */
    LOOKUP,
    SQRT,
    POWER,
    GREATEST,
    LEAST,
    /** The operands are the text, the characters to remove, and BOTH, LEADING or TRAILING. */
    TRIM,
    /** The operands are the text, a separator that is not empty, and an index from 0. */
    SPLIT_INDEX,
    /** The operands are the text, a literal pattern, and a literal group number. */
    REGEXP_EXTRACT,
    /** The operands are a timestamp, which is read in UTC, and a literal pattern. */
    DATE_FORMAT,
    /** The inverse of AT_TIME_ZONE. A repeated local time means its first occurrence. */
    FROM_TIME_ZONE,
    /**
     * The start of the tumbling window that contains a timestamp. The further operands are literals
     * with the size, the offset, and a ZoneSnapshot's text or NULL.
     */
    WINDOW_START,
    /** The end of that window. The operands are those of WINDOW_START. */
    WINDOW_END,
    /** The bin of a DOUBLE in an exact sum; see {@code DoubleBins}. */
    DOUBLE_BIN,
    /** The exact value of an integer sum of terms, and of their DOUBLE_BIN. */
    BIN_VALUE,
    /** All digits of a DOUBLE. */
    EXACT_VALUE
  }
}
