package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.PlanNode.Join.JoinType;
import dev.ridethrough.core.plan.WindowSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;

/**
 * Ends stages, and starts one that reads their rows. The window columns of an ended stage become
 * those of the new one, so that a later GROUP BY or ON recognizes them.
 */
final class StageCombiner {
  /** The window columns that one side of an outer join provides are NULL where it has no row. */
  private enum WindowRole {
    SHARED,
    NULLABLE,
    /** The new stage has a window of its own. */
    ORDINARY
  }

  /**
   * An ended stage, with its columns as the new stage sees them.
   *
   * @param coverageTest whether each of its rows has one of some presence columns of the new stage
   */
  private record Subquery(
      LogicalQuery query, Relation relation, Predicate<Set<Expression>> coverageTest) {}

  private StageCombiner() {}

  /** Returns a stage with the same rows and columns, to which every clause can be added again. */
  static Stage nestStage(SqlNode node, Stage stage) {
    return nestStage(node, stage, WindowRole.SHARED);
  }

  private static Stage nestStage(SqlNode node, Stage stage, WindowRole role) {
    QueryState state = stage.state().createSuccessor();
    Subquery subquery = endStage(node, stage, state, 0, role);
    state.setInput(new QueryInput.Subqueries(List.of(subquery.query)), subquery.query.window());
    state.getWindowColumns().setCoverageTest(subquery.coverageTest);
    return new Stage(state, subquery.relation);
  }

  /** Applies a window function to aggregated rows. Their columns of the same names are hidden. */
  static Stage cascadeWindow(SqlCall call, WindowFunction function, Stage input) {
    QueryState inner = input.state();
    if (!(function.timeColumn() instanceof SqlIdentifier identifier)
        || !input
            .relation()
            .getColumn(identifier)
            .expression()
            .equals(inner.getWindowColumns().listColumns().getLast().expression())) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW,
          function.timeColumn(),
          "DESCRIPTOR must name the window_time of the inner aggregation");
    }
    Stage outer = nestStage(call, input, WindowRole.ORDINARY);
    WindowSpec innerWindow = outer.state().getWindow();
    if (innerWindow.getSliceCount() > 1 || !innerWindow.containsEndsOf(function.window())) {
      throw refuseConstruct(
          call,
          "a window over these windows",
          "the inner function must be TUMBLE, and each outer window must consist of whole inner"
              + " ones");
    }
    outer
        .state()
        .replaceWindow(function.window(), outer.relation().getColumn(identifier).expression());
    List<NamedExpression> columns = new ArrayList<>(outer.listColumns());
    columns.removeIf(
        column -> WindowFunction.COLUMN_NAMES.contains(column.name().toLowerCase(Locale.ROOT)));
    columns.addAll(outer.state().getWindowColumns().listColumns());
    return outer.withRelation(new Relation(outer.relation().qualifiers().getFirst(), columns));
  }

  static Stage joinStages(SqlJoin join, Stage first, Stage second) {
    if (!first.state().hasAggregatedRows() || !second.state().hasAggregatedRows()) {
      throw refuseConstruct(
          join,
          "JOIN",
          "one side must be a table of the section `tables`, or both must be aggregations");
    }
    JoinType type =
        switch (join.getJoinType()) {
          case LEFT, RIGHT -> JoinType.LEFT;
          case FULL -> JoinType.FULL;
          case INNER -> JoinType.INNER;
          default ->
              throw refuseConstruct(
                  join, "this kind of join", "write [LEFT | RIGHT | FULL] JOIN ... ON");
        };
    if (join.getConditionType() != JoinConditionType.ON) {
      throw refuseConstruct(join, "a join without ON");
    }
    boolean swapsSides = join.getJoinType() == org.apache.calcite.sql.JoinType.RIGHT;
    QueryState state = first.state().createSuccessor();
    Subquery left =
        endStage(
            join,
            swapsSides ? second : first,
            state,
            0,
            type == JoinType.FULL ? WindowRole.NULLABLE : WindowRole.SHARED);
    Subquery right =
        endStage(
            join,
            swapsSides ? first : second,
            state,
            left.query.rowColumns().size(),
            type == JoinType.INNER ? WindowRole.SHARED : WindowRole.NULLABLE);
    WindowSpec window = checkSameWindow(join, "JOIN", List.of(left.query, right.query));
    Relation relation =
        swapsSides
            ? right.relation.appendColumns(left.relation)
            : left.relation.appendColumns(right.relation);
    SqlNode on = Objects.requireNonNull(join.getCondition());
    // ON compares two existing rows, as in an inner join.
    state.getWindowColumns().setCoverageTest(left.coverageTest.or(right.coverageTest));
    Expression condition =
        new ExpressionBinder(state, relation, Map.of(), false)
            .bindCondition(on, ExpressionBinder.Scope.ROW);
    if (type != JoinType.INNER) {
      state
          .getWindowColumns()
          .setCoverageTest(
              type == JoinType.FULL
                  ? left.coverageTest.and(right.coverageTest)
                  : left.coverageTest);
    }
    state.setInput(
        new QueryInput.Join(
            left.query, right.query, type, removeWindowEqualities(on, condition, state, window)),
        window);
    return new Stage(state, relation);
  }

  static Stage uniteStages(SqlCall union, List<Stage> stages) {
    Stage first = stages.getFirst();
    if (!stages.stream().allMatch(stage -> stage.state().hasAggregatedRows())) {
      throw refuseConstruct(union, "UNION ALL of records", "each input must be an aggregation");
    }
    if (stages.stream()
        .anyMatch(stage -> stage.listColumns().size() != first.listColumns().size())) {
      throw new QueryException(
          SqlErrorCode.TYPE_MISMATCH,
          union,
          "the inputs of UNION ALL have different numbers of columns");
    }
    QueryState state = first.state().createSuccessor();
    CallFactory factory = new CallFactory(union);
    List<List<Expression>> outputs =
        stages.stream().map(stage -> listLeadingOutputs(stage.state())).toList();
    List<NamedExpression> columns = new ArrayList<>();
    for (NamedExpression column : first.listColumns()) {
      List<Expression> values =
          stages.stream()
              .map(stage -> stage.listColumns().get(columns.size()).expression())
              .toList();
      Set<Integer> boundIndexes = new HashSet<>();
      boolean isAggregated = false;
      int nodeCount = 0;
      for (int index = 0; index < stages.size(); index++) {
        boundIndexes.add(stages.get(index).state().getWindowColumns().findIndex(values.get(index)));
        isAggregated |= stages.get(index).state().isComputedAtClose(values.get(index));
        nodeCount =
            Math.max(nodeCount, stages.get(index).state().checkSize(union, values.get(index)));
      }
      if (boundIndexes.size() == 1 && !boundIndexes.contains(-1)) {
        columns.add(
            new NamedExpression(
                column.name(),
                state
                    .getWindowColumns()
                    .listColumns()
                    .get(boundIndexes.iterator().next())
                    .expression()));
        continue;
      }
      ColumnType type = factory.findCommonType(values);
      columns.add(
          new NamedExpression(
              column.name(),
              state.referTo(
                  new Variable.InputColumn(
                      outputs.getFirst().size(), column.name(), isAggregated, nodeCount),
                  type)));
      for (int index = 0; index < stages.size(); index++) {
        outputs.get(index).add(factory.widenValue(values.get(index), type));
      }
    }
    List<LogicalQuery> queries =
        IntStream.range(0, stages.size())
            .mapToObj(index -> stages.get(index).state().buildSubquery(union, outputs.get(index)))
            .toList();
    state.setInput(
        new QueryInput.Subqueries(queries), checkSameWindow(union, "UNION ALL", queries));
    return new Stage(state, new Relation("", columns));
  }

  /** {@code firstIndex} is where the stage's outputs start in the input of {@code successor}. */
  private static Subquery endStage(
      SqlNode node, Stage stage, QueryState successor, int firstIndex, WindowRole role) {
    QueryState state = stage.state();
    List<Expression> outputs = listLeadingOutputs(state);
    List<NamedExpression> columns = new ArrayList<>();
    // TRUE stands for the presence of the whole stage.
    Map<Expression, Expression> innerPresences = new HashMap<>();
    for (NamedExpression column : stage.listColumns()) {
      Expression value = column.expression();
      Expression presence = state.getWindowColumns().findPresence(value);
      int boundIndex =
          state
              .getWindowColumns()
              .findIndex(presence == null ? value : Expressions.removeGuard(value));
      Expression reference;
      if (boundIndex < 0 || role == WindowRole.ORDINARY) {
        reference =
            successor.referTo(
                new Variable.InputColumn(
                    firstIndex + outputs.size(),
                    column.name(),
                    state.isComputedAtClose(value),
                    state.checkSize(node, value)),
                value.type());
        outputs.add(value);
      } else {
        reference = successor.getWindowColumns().listColumns().get(boundIndex).expression();
        if (presence != null || role == WindowRole.NULLABLE) {
          Expression innerPresence = Objects.requireNonNullElse(presence, Expressions.TRUE);
          int index = Expressions.internElement(outputs, innerPresence);
          Expression guard =
              successor.referTo(new Variable.Presence(firstIndex + index), Expressions.BOOLEAN);
          innerPresences.put(guard, innerPresence);
          reference = Expressions.createGuard(guard, reference);
        }
      }
      columns.add(new NamedExpression(column.name(), reference));
    }
    return new Subquery(
        state.buildSubquery(node, outputs),
        new Relation(stage.relation().qualifiers(), columns),
        guards -> {
          List<Expression> presences =
              guards.stream()
                  .flatMap(guard -> Stream.ofNullable(innerPresences.get(guard)))
                  .toList();
          return presences.contains(Expressions.TRUE)
              || state.getWindowColumns().coversAllRows(presences);
        });
  }

  private static List<Expression> listLeadingOutputs(QueryState state) {
    List<NamedExpression> bounds = state.getWindowColumns().listColumns();
    return new ArrayList<>(
        List.of(bounds.get(0).expression(), bounds.get(1).expression(), Expressions.TRUE));
  }

  /** A join runs in one window, so it needs only the other conditions. */
  private static Expression removeWindowEqualities(
      SqlNode on, Expression condition, QueryState state, WindowSpec window) {
    List<Expression> conditions = new ArrayList<>();
    boolean identifiesWindow = false;
    for (Expression conjunct : Expressions.listConjuncts(condition)) {
      List<Expression> operands =
          conjunct instanceof Call call && call.operator() == Operator.EQUAL
              ? call.operands()
              : List.of();
      List<Integer> boundIndexes =
          operands.stream()
              .map(
                  operand ->
                      state
                          .getWindowColumns()
                          .findIndex(state.getWindowColumns().removePresence(operand)))
              .distinct()
              .toList();
      boolean equatesBound = boundIndexes.size() == 1 && boundIndexes.getFirst() >= 0;
      identifiesWindow |= equatesBound && (boundIndexes.getFirst() > 0 || !window.isCumulative());
      if (!equatesBound
          || operands.stream()
              .anyMatch(operand -> state.getWindowColumns().findPresence(operand) != null)) {
        conditions.add(conjunct);
      }
    }
    if (!identifiesWindow) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW,
          on,
          "ON must equate the window_start and the window_end of both sides");
    }
    return Objects.requireNonNullElse(Expressions.combineConditions(conditions), Expressions.TRUE);
  }

  private static WindowSpec checkSameWindow(
      SqlNode node, String construct, List<LogicalQuery> queries) {
    if (queries.stream().map(LogicalQuery::window).distinct().count() > 1) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW,
          node,
          "the inputs of %s must have the same window function, with the same intervals"
              .formatted(construct));
    }
    return queries.getFirst().window();
  }
}
