package dev.ridethrough.sql;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Constants, traversal and rewriting of expression trees. */
final class Expressions {
  static final ColumnType BOOLEAN = ColumnType.of(Kind.BOOLEAN);
  static final ColumnType BIGINT = ColumnType.of(Kind.BIGINT);
  static final ColumnType VARCHAR = ColumnType.of(Kind.VARCHAR);
  static final ColumnType TIMESTAMP = ColumnType.of(Kind.TIMESTAMP);
  static final ColumnType DOUBLE = ColumnType.of(Kind.DOUBLE);

  /** Holds every DOUBLE, and every sum of them. It is never stored or served. */
  static final ColumnType EXACT = new ColumnType(Kind.DECIMAL, Limits.MAX_COMPUTED_PRECISION, 1074);

  static final Expression TRUE = new Literal("true", BOOLEAN);
  static final Expression FALSE = new Literal("false", BOOLEAN);

  /** Type checks accept this literal in place of any type. */
  static final Expression NULL = new Literal(null, BOOLEAN);

  private Expressions() {}

  static Expression createInteger(long value) {
    return new Literal(Long.toString(value), BIGINT);
  }

  /** Creates a call without checking its operands. */
  static Expression createCall(Operator operator, ColumnType type, Expression... operands) {
    return new Call(operator, List.of(operands), type);
  }

  /**
   * Returns WINDOW_START or WINDOW_END of the tumbling {@code window} that contains {@code time}.
   */
  static Expression createWindowBound(Operator operator, Expression time, WindowSpec window) {
    ZoneSnapshot zone = window.getTimeZone();
    return createCall(
        operator,
        TIMESTAMP,
        time,
        createInteger(window.sizeMillis()),
        createInteger(window.getOffsetMillis()),
        new Literal(zone == null ? null : zone.encodeText(), VARCHAR));
  }

  /** Returns the operands of nested ANDs. */
  static List<Expression> listConjuncts(Expression condition) {
    return condition instanceof Call call && call.operator() == Operator.AND
        ? call.operands().stream().flatMap(operand -> listConjuncts(operand).stream()).toList()
        : List.of(condition);
  }

  static Expression replaceColumns(
      Expression expression, Function<ColumnReference, Expression> replacer) {
    return expression.replaceSubtrees(
        subtree -> subtree instanceof ColumnReference column ? replacer.apply(column) : null);
  }

  /** Returns a reference to each output column of {@code node}. */
  static List<Expression> referToColumns(PlanNode node) {
    List<ColumnType> types = node.listColumnTypes();
    return IntStream.range(0, types.size())
        .<Expression>mapToObj(index -> new ColumnReference(index, types.get(index)))
        .toList();
  }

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

  static boolean isConstant(Expression expression) {
    return expression.streamColumns().findAny().isEmpty();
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
