package dev.ridethrough.sql;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Expression.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Constants, traversal and rewriting of expression trees. */
final class Expressions {
  static final ColumnType BOOLEAN = ColumnType.of(Kind.BOOLEAN);
  static final ColumnType BIGINT = ColumnType.of(Kind.BIGINT);
  static final ColumnType VARCHAR = ColumnType.of(Kind.VARCHAR);
  static final ColumnType TIMESTAMP = ColumnType.of(Kind.TIMESTAMP);
  static final Expression TRUE = new Literal("true", BOOLEAN);
  static final Expression FALSE = new Literal("false", BOOLEAN);

  /** Type checks accept this literal in place of any type. */
  static final Expression NULL = new Literal(null, BOOLEAN);

  private Expressions() {}

  /** Returns {@code CASE WHEN condition THEN value END}. */
  static Expression createGuard(Expression condition, Expression value) {
    return new Call(Operator.CASE, List.of(condition, value, NULL), value.type());
  }

  /** Returns {@code value} of an expression made by {@link #createGuard}, else the expression. */
  static Expression removeGuard(Expression expression) {
    return expression instanceof Call(Operator operator, List<Expression> operands, _)
            && operator == Operator.CASE
            && operands.size() == 3
            && operands.getLast().equals(NULL)
        ? operands.get(1)
        : expression;
  }

  /** Returns the AND of the conditions, or null if there are none. */
  static @Nullable Expression combineConditions(List<Expression> conditions) {
    return switch (conditions.size()) {
      case 0 -> null;
      case 1 -> conditions.getFirst();
      default -> new Call(Operator.AND, List.copyOf(conditions), BOOLEAN);
    };
  }

  static int countNodes(Expression expression) {
    return expression instanceof Call call
        ? 1 + call.operands().stream().mapToInt(Expressions::countNodes).sum()
        : 1;
  }

  static int measureDepth(Expression expression) {
    return expression instanceof Call call
        ? 1 + call.operands().stream().mapToInt(Expressions::measureDepth).max().orElse(0)
        : 1;
  }

  /** Returns the index of {@code element}, after appending it if the list lacks it. */
  static <T> int internElement(List<T> elements, T element) {
    if (!elements.contains(element)) {
      elements.add(element);
    }
    return elements.indexOf(element);
  }
}
