package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.time.ZoneSnapshot;
import dev.ridethrough.sql.ExpressionBinder.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSetOperator;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;

/**
 * Translates Calcite's syntax tree to a {@link LogicalQuery}. It accepts a list of constructs and
 * refuses every other by name; journal/sql-front-end.md says why it does not use Calcite's
 * validator.
 */
final class QueryBinder {
  private final SourcePlan source;
  private final List<TablePlan> tables;
  private final Supplier<QueryState> stateFactory;
  private final @Nullable ZoneSnapshot timeZone;
  private int depth;
  private int relationCount;

  QueryBinder(
      JobInputs inputs,
      @Nullable ZoneSnapshot timeZone,
      Consumer<FlinkDifference> differenceHandler) {
    source = inputs.source();
    tables = inputs.tables();
    this.timeZone = timeZone;
    stateFactory = () -> new QueryState(inputs, timeZone, differenceHandler);
  }

  /** {@code resultTypes} are the declared types of some result columns, by their name. */
  LogicalQuery bindQuery(String sql, Map<String, ColumnType> resultTypes) {
    SqlNode query = QueryParser.parseQuery(sql, source);
    Stage stage = bindRelation(query, List.of());
    return stage
        .state()
        .buildQuery(
            query,
            stage.listColumns().stream()
                .map(
                    column ->
                        resultTypes.get(column.name()) instanceof ColumnType type
                            ? applyScale(query, stage.state(), column, type)
                            : column)
                .toList());
  }

  /**
   * Rounds a number to its declared column. That would make two keys equal, so a key is refused.
   */
  private static NamedExpression applyScale(
      SqlNode query, QueryState state, NamedExpression column, ColumnType declaredType) {
    ColumnType type = column.expression().type();
    if (!type.equals(Expressions.DOUBLE)
        && !(type.holdsNumbers() && type.scale() > declaredType.scale())) {
      return column;
    }
    if (!state.isComputedAtClose(column.expression())) {
      throw refuseConstruct(
          query,
          "the key %s of type %s in a column of type %s"
              .formatted(column.name(), type, declaredType),
          "CAST it in GROUP BY, or declare its type");
    }
    return new NamedExpression(
        column.name(),
        Expressions.createCall(Expression.Operator.CAST, declaredType, column.expression()));
  }

  /** {@code views} are the visible WITH items, in order of definition. */
  private Stage bindRelation(SqlNode node, List<SqlWithItem> views) {
    if (++depth > Limits.MAX_NESTING_DEPTH || ++relationCount > Limits.MAX_RELATION_COUNT) {
      throw new QueryException(
          SqlErrorCode.LIMIT_EXCEEDED,
          node,
          "subqueries are nested more than %d deep, or there are more than %d"
              .formatted(Limits.MAX_NESTING_DEPTH, Limits.MAX_RELATION_COUNT));
    }
    Stage stage = bindRelationByKind(node, views);
    depth--;
    return stage;
  }

  private Stage bindRelationByKind(SqlNode node, List<SqlWithItem> views) {
    return switch (node.getKind()) {
      case UNION -> bindUnion((SqlCall) node, views);
      case IDENTIFIER -> bindTable((SqlIdentifier) node, views);
      case SELECT -> bindSelect((SqlSelect) node, views);
      case WITH -> bindWith((SqlWith) node, views);
      case AS -> bindAlias((SqlCall) node, views);
      case JOIN -> bindJoin((SqlJoin) node, views);
      case SNAPSHOT ->
          throw refuseConstruct(
              node,
              "FOR SYSTEM_TIME outside a join with a table",
              "declare the table in the section `tables`");
      case COLLECTION_TABLE -> bindWindow(((SqlCall) node).operand(0), views);
      case ORDER_BY ->
          throw refuseConstruct(
              node, "ORDER BY or LIMIT", "for a top-N, use QUALIFY ROW_NUMBER() OVER (...) <= N");
      default -> throw refuseConstruct(node, node.getKind().name());
    };
  }

  private Stage bindJoin(SqlJoin join, List<SqlWithItem> views) {
    Predicate<String> isView =
        name -> views.stream().anyMatch(view -> view.name.getSimple().equalsIgnoreCase(name));
    if (TableJoin.fromJoin(join, tables, isView) instanceof TableJoin tableJoin) {
      Stage input = bindRelation(tableJoin.input(), views);
      input.state().reportDifference(FlinkDifference.TABLE_TIME);
      return input.withRelation(tableJoin.bindJoin(input.state(), input.relation()));
    }
    return StageCombiner.joinStages(
        join, bindRelation(join.getLeft(), views), bindRelation(join.getRight(), views));
  }

  private Stage bindUnion(SqlCall union, List<SqlWithItem> views) {
    List<SqlNode> reversedInputs = new ArrayList<>();
    SqlNode left = union;
    while (left instanceof SqlCall call && call.getKind() == SqlKind.UNION) {
      if (!((SqlSetOperator) call.getOperator()).isAll()) {
        throw refuseConstruct(call, "UNION", "write UNION ALL");
      }
      reversedInputs.add(call.operand(1));
      left = call.operand(0);
    }
    reversedInputs.add(left);
    return StageCombiner.uniteStages(
        union,
        reversedInputs.reversed().stream().map(input -> bindRelation(input, views)).toList());
  }

  private Stage bindTable(SqlIdentifier identifier, List<SqlWithItem> views) {
    String name = identifier.toString();
    for (int index = views.size() - 1; index >= 0; index--) {
      if (views.get(index).name.getSimple().equalsIgnoreCase(name)) {
        SqlWithItem view = views.get(index);
        return renameStage(
            bindRelation(view.query, views.subList(0, index)),
            view.name,
            view.columnList == null ? List.of() : view.columnList);
      }
    }
    if (TablePlan.findIndex(tables, name) >= 0) {
      throw refuseConstruct(
          identifier,
          "the table %s outside a join".formatted(name),
          "write JOIN %s ON ...".formatted(name));
    }
    if (!source.name().equalsIgnoreCase(name)) {
      throw new QueryException(
          SqlErrorCode.TABLE_NOT_FOUND,
          identifier,
          "the table %s does not exist; the source is %s".formatted(name, source.name()));
    }
    QueryState state = stateFactory.get();
    return new Stage(state, new Relation(name, state.listSourceColumns()));
  }

  private Stage bindWith(SqlWith with, List<SqlWithItem> outerViews) {
    List<SqlWithItem> views = new ArrayList<>(outerViews);
    for (SqlNode node : with.withList) {
      SqlWithItem view = (SqlWithItem) node;
      if (view.recursive.booleanValue()) {
        throw refuseConstruct(view, "WITH RECURSIVE");
      }
      views.add(view);
    }
    return bindRelation(with.body, views);
  }

  private Stage bindAlias(SqlCall call, List<SqlWithItem> views) {
    return renameStage(
        bindRelation(call.operand(0), views),
        call.operand(1),
        call.getOperandList().subList(2, call.operandCount()));
  }

  private static Stage renameStage(Stage stage, SqlNode name, List<SqlNode> columnNames) {
    return stage.withRelation(stage.relation().applyAlias(name, columnNames));
  }

  private Stage bindWindow(SqlCall call, List<SqlWithItem> views) {
    WindowFunction function = WindowFunction.parseCall(call, timeZone);
    Stage stage = bindRelation(function.table(), views);
    FlinkDifferenceCheck.checkWindow(function.window(), stage.state());
    if (stage.state().hasAggregatedRows()) {
      return StageCombiner.cascadeWindow(call, function, stage);
    }
    QueryState state = stage.state();
    Relation input = stage.relation();
    NamedExpression eventTime = state.listSourceColumns().get(source.eventTimeIndex());
    List<NamedExpression> windowColumns = state.setWindow(call, function.window());
    if (!(function.timeColumn() instanceof SqlIdentifier identifier)
        || !input.getColumn(identifier).expression().equals(eventTime.expression())) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW,
          function.timeColumn(),
          "DESCRIPTOR must name the event time, " + eventTime.name());
    }
    return stage.withRelation(
        input.appendColumns(new Relation(input.qualifiers().getFirst(), windowColumns)));
  }

  private Stage bindSelect(SqlSelect select, List<SqlWithItem> views) {
    checkClauses(select);
    if (select.getFrom() == null) {
      throw refuseConstruct(select, "SELECT without FROM");
    }
    Stage stage = bindRelation(select.getFrom(), views);
    if (select.getWhere() != null) {
      stage = bindWhere(select.getWhere(), stage);
    }
    SqlNodeList groupItems = select.getGroup();
    boolean ranksAgain =
        stage.state().isRanked()
            && (containsOver(select.getSelectList()) || containsOver(select.getQualify()));
    if (ranksAgain
        || (groupItems != null && (stage.state().isGrouped() || stage.state().isRanked()))) {
      stage = StageCombiner.nestStage(select, stage);
    }
    QueryState state = stage.state();
    Relation input =
        groupItems != null && GroupByClause.hasSets(groupItems)
            ? GroupByClause.distinguishColumns(stage.relation(), state.getWindowColumns())
            : stage.relation();
    ExpressionBinder binder =
        new ExpressionBinder(state, input, collectAliases(select), groupItems != null);
    if (groupItems != null) {
      state.setGroupKeys(
          groupItems,
          GroupByClause.bindClause(groupItems, item -> bindGroupItem(item, input, binder)));
    }
    if (select.getHaving() != null) {
      if (groupItems == null) {
        throw refuseConstruct(select.getHaving(), "HAVING without GROUP BY");
      }
      state.addHaving(select.getHaving(), binder.bindCondition(select.getHaving(), Scope.HAVING));
    }
    List<NamedExpression> columns = bindSelectList(select, input, binder);
    SqlNode qualify = select.getQualify();
    if (qualify != null) {
      state.addCondition(qualify, binder.bindCondition(qualify, Scope.QUALIFY));
    }
    return stage.withRelation(new Relation("", columns));
  }

  /** A condition on the first rows of a ranking starts a new stage. */
  private static Stage bindWhere(SqlNode where, Stage stage) {
    Expression condition =
        new ExpressionBinder(stage.state(), stage.relation(), Map.of(), false)
            .bindCondition(where, Scope.ROW);
    if (stage.state().followsRanking(condition)) {
      return bindWhere(where, StageCombiner.nestStage(where, stage));
    }
    stage.state().addCondition(where, condition);
    return stage;
  }

  private static boolean containsOver(@Nullable SqlNode root) {
    // The syntax tree may be deeper than the stack allows.
    List<@Nullable SqlNode> nodes = new ArrayList<>();
    nodes.add(root);
    while (!nodes.isEmpty()) {
      SqlNode node = nodes.removeLast();
      if (node != null && node.getKind() == SqlKind.OVER) {
        return true;
      }
      nodes.addAll(
          node instanceof SqlNodeList list
              ? list
              : node instanceof SqlCall call ? call.getOperandList() : List.of());
    }
    return false;
  }

  private static void checkClauses(SqlSelect select) {
    if (select.isDistinct()) {
      throw refuseConstruct(select, "SELECT DISTINCT", "use GROUP BY");
    }
    if (!select.getWindowList().isEmpty()) {
      throw refuseConstruct(select.getWindowList(), "the WINDOW clause");
    }
    if (select.hasOrderBy() || select.getFetch() != null || select.getOffset() != null) {
      throw refuseConstruct(select, "ORDER BY or LIMIT");
    }
  }

  private static Map<String, SqlNode> collectAliases(SqlSelect select) {
    Map<String, SqlNode> aliases = new HashMap<>();
    for (SqlNode item : select.getSelectList()) {
      if (item.getKind() == SqlKind.AS) {
        String name = ((SqlCall) item).operand(1).toString();
        if (aliases.put(name.toLowerCase(Locale.ROOT), ((SqlCall) item).operand(0)) != null) {
          throw new QueryException(
              SqlErrorCode.DUPLICATE_COLUMN, item, "two output columns have the name " + name);
        }
      }
    }
    return aliases;
  }

  private static NamedExpression bindGroupItem(
      SqlNode item, Relation input, ExpressionBinder binder) {
    if (item instanceof SqlNumericLiteral) {
      throw refuseConstruct(item, "GROUP BY a column number", "name the column");
    }
    Expression expression = binder.bindGroupItem(item);
    String name =
        item instanceof SqlIdentifier identifier
            ? input.findColumn(identifier).map(NamedExpression::name).orElse(identifier.toString())
            : "";
    return new NamedExpression(name, expression);
  }

  private static List<NamedExpression> bindSelectList(
      SqlSelect select, Relation input, ExpressionBinder binder) {
    List<NamedExpression> columns = new ArrayList<>();
    for (SqlNode item : select.getSelectList()) {
      if (item instanceof SqlIdentifier star && star.isStar()) {
        for (NamedExpression column : input.selectColumns(star)) {
          columns.add(new NamedExpression(column.name(), binder.bindStarColumn(star, column)));
        }
      } else if (item.getKind() == SqlKind.AS) {
        SqlCall alias = (SqlCall) item;
        String name = alias.operand(1).toString();
        columns.add(new NamedExpression(name, binder.bindSelectItem(name, alias.operand(0))));
      } else {
        String name =
            item instanceof SqlIdentifier identifier
                ? input.getColumn(identifier).name()
                : "EXPR$" + columns.size();
        columns.add(new NamedExpression(name, binder.bindSelectItem(name, item)));
      }
      if (columns.size() > 2 * Limits.MAX_COLUMN_COUNT) {
        throw new QueryException(
            SqlErrorCode.LIMIT_EXCEEDED,
            item,
            "SELECT has more than %d columns".formatted(2 * Limits.MAX_COLUMN_COUNT));
      }
    }
    return columns;
  }
}
