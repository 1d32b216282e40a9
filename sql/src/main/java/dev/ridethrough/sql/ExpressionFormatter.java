package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes expressions in SQL syntax, for people to read. */
final class ExpressionFormatter {
  private ExpressionFormatter() {}

  /** Writes a lookup as {@code table[key].column}. */
  static String formatExpression(
      Expression expression, IntFunction<String> columnNames, List<TablePlan> tables) {
    return formatExpression(
        expression.replaceSubtrees(
            subtree -> {
              if (!(Lookup.fromExpression(subtree) instanceof Lookup lookup)) {
                return null;
              }
              TablePlan table = tables.get(lookup.tableIndex());
              String row =
                  "%s[%s]"
                      .formatted(table.name(), formatExpression(lookup.key(), columnNames, tables));
              // A literal of this type is written verbatim.
              return new Literal(
                  lookup.columnIndex() == Lookup.ROW_EXISTS
                      ? "EXISTS " + row
                      : row + "." + table.columns().get(lookup.columnIndex()).name(),
                  Expressions.BIGINT);
            }),
        columnNames);
  }

  static String formatExpression(Expression expression, IntFunction<String> columnNames) {
    return switch (expression) {
      case Expression.ColumnReference column -> columnNames.apply(column.index());
      case Literal literal -> formatLiteral(literal);
      case Call call ->
          formatCall(
              call,
              call.operands().stream()
                  .map(operand -> formatOperand(call, operand, columnNames))
                  .toList());
    };
  }

  private static String formatOperand(
      Call parent, Expression operand, IntFunction<String> columnNames) {
    String text = formatExpression(operand, columnNames);
    boolean nestedInfix =
        findSymbol(parent.operator()) != null
            && operand instanceof Call call
            && findSymbol(call.operator()) != null;
    return nestedInfix ? "(" + text + ")" : text;
  }

  private static String formatLiteral(Literal literal) {
    String text = literal.text();
    if (text == null) {
      return "NULL";
    }
    return switch (literal.type().kind()) {
      case VARCHAR -> "'" + text.replace("'", "''") + "'";
      case TIMESTAMP -> "TIMESTAMP '" + Instant.ofEpochMilli(Long.parseLong(text)) + "'";
      default -> text;
    };
  }

  private static String formatCall(Call call, List<String> operands) {
    String symbol = findSymbol(call.operator());
    if (symbol != null) {
      return String.join(" " + symbol + " ", operands);
    }
    return switch (call.operator()) {
      case AT_TIME_ZONE ->
          "%s AT TIME ZONE '%s'"
              .formatted(
                  operands.getFirst(),
                  ZoneSnapshot.decodeText(
                      Objects.requireNonNull(((Literal) call.operands().getLast()).text())));
      case CASE -> formatCase(operands);
      case CAST -> "CAST(%s AS %s)".formatted(operands.getFirst(), call.type());
      case ROUND ->
          "ROUND(%s, %s)"
              .formatted(
                  operands.getFirst(),
                  operands.size() > 1 ? operands.getLast() : call.type().scale());
      case WINDOW_START, WINDOW_END, FROM_TIME_ZONE ->
          call.operator()
              + "("
              + operands.getFirst()
              + (operands.size() > 2 ? ", " + operands.get(1) + "ms)" : ")");
      default -> call.operator() + "(" + String.join(", ", operands) + ")";
    };
  }

  private static String formatCase(List<String> operands) {
    StringBuilder text = new StringBuilder("CASE");
    for (int index = 0; index + 1 < operands.size(); index += 2) {
      text.append(" WHEN %s THEN %s".formatted(operands.get(index), operands.get(index + 1)));
    }
    return text + (operands.getLast().equals("NULL") ? "" : " ELSE " + operands.getLast()) + " END";
  }

  private static @Nullable String findSymbol(Operator operator) {
    return switch (operator) {
      case ADD -> "+";
      case SUBTRACT -> "-";
      case MULTIPLY -> "*";
      case DIVIDE -> "/";
      case MODULO -> "%";
      case EQUAL -> "=";
      case NOT_EQUAL -> "<>";
      case LESS_THAN -> "<";
      case LESS_OR_EQUAL -> "<=";
      case GREATER_THAN -> ">";
      case GREATER_OR_EQUAL -> ">=";
      case CONCAT -> "||";
      case AND, OR, LIKE -> operator.name();
      default -> null;
    };
  }
}
