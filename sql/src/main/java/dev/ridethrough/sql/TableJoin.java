package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.plan.TablePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * A join with a table. It binds each of the table's columns to a {@link Lookup}, and an inner join
 * also to a filter.
 *
 * @param input the other side
 * @param period the operand of FOR SYSTEM_TIME AS OF, if there is one
 */
record TableJoin(
    SqlJoin join,
    SqlNode input,
    int tableIndex,
    TablePlan table,
    String alias,
    @Nullable SqlNode period) {
  /** Returns null unless one side of {@code join} names a table that no view hides. */
  static @Nullable TableJoin fromJoin(
      SqlJoin join, List<TablePlan> tables, Predicate<String> isView) {
    TableJoin right = fromSide(join, join.getRight(), join.getLeft(), tables, isView);
    return right != null ? right : fromSide(join, join.getLeft(), join.getRight(), tables, isView);
  }

  private static @Nullable TableJoin fromSide(
      SqlJoin join, SqlNode side, SqlNode input, List<TablePlan> tables, Predicate<String> isView) {
    boolean hasAlias = side.getKind() == SqlKind.AS && ((SqlCall) side).operandCount() == 2;
    SqlNode reference = hasAlias ? ((SqlCall) side).operand(0) : side;
    SqlNode name = reference instanceof SqlSnapshot snapshot ? snapshot.getTableRef() : reference;
    int index =
        name instanceof SqlIdentifier && !isView.test(name.toString())
            ? TablePlan.findIndex(tables, name.toString())
            : -1;
    return index < 0
        ? null
        : new TableJoin(
            join,
            input,
            index,
            tables.get(index),
            (hasAlias ? ((SqlCall) side).<SqlNode>operand(1) : name).toString(),
            reference instanceof SqlSnapshot snapshot ? snapshot.getPeriod() : null);
  }

  /** {@code rows} are the columns of {@link #input}. */
  Relation bindJoin(QueryState state, Relation rows) {
    checkJoinType();
    if (rows.qualifiers().stream().anyMatch(alias::equalsIgnoreCase)) {
      throw new QueryException(
          SqlErrorCode.AMBIGUOUS_COLUMN,
          join,
          "the name %s is twice in FROM; give one table another alias".formatted(alias));
    }
    Expression time = state.getJoinTime();
    if (period != null
        && !createBinder(state, rows)
            .bindExpression(period, ExpressionBinder.Scope.ROW)
            .equals(time)) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW,
          period,
          "FOR SYSTEM_TIME AS OF must name "
              + (state.hasAggregatedRows()
                  ? "window_time after an aggregation"
                  : "the event time"));
    }
    SqlNode on = Objects.requireNonNull(join.getCondition());
    // Stands for the value that ON equates with the primary key.
    Expression placeholder =
        state.referTo(
            new Variable.SourceColumn("the key of " + table.name()), table.getKeyColumn().type());
    Relation unresolved =
        rows.appendColumns(createColumns(placeholder, time, UnaryOperator.identity()));
    List<Expression> conditions =
        new ArrayList<>(
            Expressions.listConjuncts(
                createBinder(state, unresolved).bindCondition(on, ExpressionBinder.Scope.ROW)));
    Expression key = takeKey(on, conditions, placeholder);
    if (!state.isGrouped()) {
      state.checkRowExpression(on, key, "ON");
    }
    conditions.replaceAll(
        condition ->
            condition.replaceSubtrees(subtree -> subtree.equals(placeholder) ? key : null));
    conditions.addFirst(
        new Lookup(tableIndex, Lookup.ROW_EXISTS, key, time).createExpression(Expressions.BOOLEAN));
    Expression matches = Objects.requireNonNull(Expressions.combineConditions(conditions));
    UnaryOperator<Expression> guard = UnaryOperator.identity();
    if (join.getJoinType() == JoinType.INNER) {
      state.addJoinCondition(on, matches);
    } else {
      guard =
          value ->
              conditions.size() == 1 && !value.equals(key)
                  ? value
                  : Expressions.createGuard(matches, value);
    }
    Relation columns = createColumns(key, time, guard);
    return input.equals(join.getLeft()) ? rows.appendColumns(columns) : columns.appendColumns(rows);
  }

  private void checkJoinType() {
    JoinType preservingType = input.equals(join.getLeft()) ? JoinType.LEFT : JoinType.RIGHT;
    if (join.getJoinType() != JoinType.INNER && join.getJoinType() != preservingType) {
      throw refuseConstruct(
          join,
          "this kind of join with the table " + table.name(),
          "write [LEFT] JOIN %s ON ...".formatted(table.name()));
    }
    if (join.getConditionType() != JoinConditionType.ON) {
      throw refuseConstruct(
          join,
          "a join without ON",
          "write ON ... = %s.%s".formatted(alias, table.getKeyColumn().name()));
    }
  }

  private Relation createColumns(Expression key, Expression time, UnaryOperator<Expression> guard) {
    List<NamedExpression> columns = new ArrayList<>();
    for (Column column : table.columns()) {
      Expression value =
          columns.size() == table.primaryKeyIndex()
              ? key
              : new Lookup(tableIndex, columns.size(), key, time).createExpression(column.type());
      columns.add(new NamedExpression(column.name(), guard.apply(value)));
    }
    return new Relation(alias, columns);
  }

  /** Removes the condition that equates the primary key, and returns its other operand. */
  private Expression takeKey(SqlNode on, List<Expression> conditions, Expression placeholder) {
    for (Expression condition : conditions) {
      if (condition instanceof Expression.Call call
          && call.operator() == Operator.EQUAL
          && call.operands().contains(placeholder)) {
        Expression key = call.operands().get(1 - call.operands().indexOf(placeholder));
        if (key.streamColumns().noneMatch(placeholder::equals)) {
          conditions.remove(condition);
          return checkKeyType(on, key);
        }
      }
    }
    throw refuseConstruct(
        on,
        "a join with a table that is not on its primary key",
        "ON must equate %s.%s with a value of the other side"
            .formatted(alias, table.getKeyColumn().name()));
  }

  private Expression checkKeyType(SqlNode on, Expression key) {
    ColumnType type = table.getKeyColumn().type();
    if (!TableSection.haveEqualEncoding(key.type(), type)) {
      throw new QueryException(
          SqlErrorCode.TYPE_MISMATCH,
          on,
          "the primary key of %s is %s, and is compared with %s; CAST that value to %2$s"
              .formatted(table.name(), type, key.type()));
    }
    return key;
  }

  private static ExpressionBinder createBinder(QueryState state, Relation input) {
    return new ExpressionBinder(state, input, Map.of(), false);
  }
}
