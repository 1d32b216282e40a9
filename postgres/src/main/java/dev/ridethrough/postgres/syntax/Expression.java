package dev.ridethrough.postgres.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression as the client has written it. */
public sealed interface Expression {
  Literal NULL = new Literal(Literal.Kind.NULL, "");

  /** A constant. */
  record Literal(Kind kind, String text) implements Expression {
    /** How the constant is written. */
    public enum Kind {
      STRING,
      NUMERIC,
      BOOLEAN,
      NULL
    }
  }

  /** {@code $number}. */
  record Parameter(int number) implements Expression {}

  /** A column, after its table and that table's schema if the client names them. */
  record ColumnName(List<String> qualifier, String name) implements Expression {}

  /** All columns, or those of one table. */
  record Star(List<String> qualifier) implements Expression {}

  /** {@code name} is a symbol, keywords such as {@code is null}, or {@code []} for a subscript. */
  record Operator(String name, List<Expression> operands) implements Expression {
    Operator(String name, Expression... operands) {
      this(name, List.of(operands));
    }
  }

  /** A call of a function, an aggregate or a window function. */
  record Call(
      String name,
      List<Expression> arguments,
      boolean isDistinct,
      List<Query.SortKey> order,
      boolean isWithinGroup,
      @Nullable Expression filter,
      Query.@Nullable Window window)
      implements Expression {
    Call(String name, List<Expression> arguments) {
      this(name, arguments, false, List.of(), false, null, null);
    }

    public boolean hasAggregateClause() {
      return isDistinct || !order.isEmpty() || filter != null || window != null;
    }
  }

  /** {@code typeName} is PostgreSQL's internal name, such as {@code int4}. */
  record Cast(Expression operand, String typeName, List<Integer> modifiers, boolean isArray)
      implements Expression {}

  /** A searched CASE. */
  record Case(List<Expression> conditions, List<Expression> results, Expression defaultResult)
      implements Expression {}

  /** A query inside an expression. */
  record Subquery(Kind kind, Query query) implements Expression {
    /** What the expression makes of the rows. */
    public enum Kind {
      SCALAR,
      EXISTS,
      ARRAY
    }
  }

  /** {@code operand IN (elements)}. */
  record InList(Expression operand, List<Expression> elements) implements Expression {}

  /** {@code operand operator ANY (array)}, or ALL. */
  record ArrayComparison(Expression operand, String operator, boolean isAll, Expression array)
      implements Expression {}

  /** {@code operand operator ANY (query)}, or ALL. */
  record QueryComparison(Expression operand, String operator, boolean isAll, Query query)
      implements Expression {}

  /** A list in parentheses. */
  record Row(List<Expression> elements) implements Expression {}

  /** {@code ARRAY[elements]}. */
  record ArrayConstructor(List<Expression> elements) implements Expression {}

  /** {@code (operand).name}. */
  record FieldSelection(Expression operand, String name) implements Expression {}
}
