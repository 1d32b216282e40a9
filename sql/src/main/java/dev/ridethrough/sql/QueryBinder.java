package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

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
import java.util.function.Predicate;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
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
  private final QueryState state;
  private int depth;

  private QueryBinder(JobInputs inputs, @Nullable ZoneSnapshot timeZone) {
    source = inputs.source();
    tables = inputs.tables();
    state = new QueryState(inputs, timeZone);
  }

  static LogicalQuery bindQuery(String sql, JobInputs inputs, @Nullable ZoneSnapshot timeZone) {
    SqlNode query = QueryParser.parseQuery(sql, inputs.source());
    QueryBinder binder = new QueryBinder(inputs, timeZone);
    return binder.state.buildQuery(query, binder.bindRelation(query, List.of()).columns());
  }

  /** {@code views} are the visible WITH items, in order of definition. */
  private Relation bindRelation(SqlNode node, List<SqlWithItem> views) {
    if (++depth > Limits.MAX_NESTING_DEPTH) {
      throw new QueryException(
          SqlErrorCode.LIMIT_EXCEEDED,
          node,
          "subqueries are nested more than %d deep".formatted(Limits.MAX_NESTING_DEPTH));
    }
    return switch (node.getKind()) {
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

  private Relation bindJoin(SqlJoin join, List<SqlWithItem> views) {
    Predicate<String> isView =
        name -> views.stream().anyMatch(view -> view.name.getSimple().equalsIgnoreCase(name));
    if (TableJoin.fromJoin(join, tables, isView) instanceof TableJoin tableJoin) {
      return tableJoin.bindJoin(state, bindRelation(tableJoin.input(), views));
    }
    throw refuseConstruct(join, "JOIN", "one side must be a table of the section `tables`");
  }

  private Relation bindTable(SqlIdentifier identifier, List<SqlWithItem> views) {
    String name = identifier.toString();
    for (int index = views.size() - 1; index >= 0; index--) {
      if (views.get(index).name.getSimple().equalsIgnoreCase(name)) {
        return new Relation(
            name, bindRelation(views.get(index).query, views.subList(0, index)).columns());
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
    return new Relation(name, state.listSourceColumns());
  }

  private Relation bindWith(SqlWith with, List<SqlWithItem> outerViews) {
    List<SqlWithItem> views = new ArrayList<>(outerViews);
    for (SqlNode node : with.withList) {
      SqlWithItem view = (SqlWithItem) node;
      if (view.recursive.booleanValue() || view.columnList != null) {
        throw refuseConstruct(view, "WITH RECURSIVE, or WITH with a column list,");
      }
      views.add(view);
    }
    return bindRelation(with.body, views);
  }

  private Relation bindAlias(SqlCall call, List<SqlWithItem> views) {
    return bindRelation(call.operand(0), views).applyAlias(call);
  }

  private Relation bindWindow(SqlCall call, List<SqlWithItem> views) {
    WindowFunction function = WindowFunction.parseCall(call, state.getTimeZone());
    Relation input = bindRelation(function.table(), views);
    NamedExpression eventTime = state.listSourceColumns().get(source.eventTimeIndex());
    List<NamedExpression> windowColumns = state.setWindow(call, function.window());
    if (!(function.timeColumn() instanceof SqlIdentifier identifier)
        || !input.getColumn(identifier).expression().equals(eventTime.expression())) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW,
          function.timeColumn(),
          "DESCRIPTOR must name the event time, " + eventTime.name());
    }
    return input.appendColumns(new Relation(input.qualifiers().getFirst(), windowColumns));
  }

  private Relation bindSelect(SqlSelect select, List<SqlWithItem> views) {
    checkClauses(select);
    if (select.getFrom() == null) {
      throw refuseConstruct(select, "SELECT without FROM");
    }
    Relation input = bindRelation(select.getFrom(), views);
    SqlNodeList groupItems = select.getGroup();
    ExpressionBinder binder =
        new ExpressionBinder(state, input, collectAliases(select), groupItems != null);
    if (select.getWhere() != null) {
      state.addCondition(select.getWhere(), binder.bindCondition(select.getWhere(), Scope.ROW));
    }
    if (groupItems != null) {
      state.setGroupKeys(
          groupItems, groupItems.stream().map(item -> bindGroupItem(item, input, binder)).toList());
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
    return new Relation("", columns);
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
    Expression expression = binder.bindExpression(item, Scope.GROUP_BY);
    String name =
        item instanceof SqlIdentifier identifier
            ? input.findColumn(identifier).map(NamedExpression::name).orElse(identifier.toString())
            : "";
    return new NamedExpression(name, expression);
  }

  private List<NamedExpression> bindSelectList(
      SqlSelect select, Relation input, ExpressionBinder binder) {
    List<NamedExpression> columns = new ArrayList<>();
    for (SqlNode item : select.getSelectList()) {
      if (item instanceof SqlIdentifier star && star.isStar()) {
        for (NamedExpression column : input.selectColumns(star)) {
          columns.add(
              select.getGroup() == null
                  ? column
                  : new NamedExpression(
                      column.name(), state.substituteGroupKeys(star, column.expression())));
        }
      } else if (item.getKind() == SqlKind.AS) {
        SqlCall alias = (SqlCall) item;
        columns.add(
            new NamedExpression(
                alias.operand(1).toString(),
                binder.bindExpression(alias.operand(0), Scope.SELECT)));
      } else {
        String name =
            item instanceof SqlIdentifier identifier
                ? input.getColumn(identifier).name()
                : "EXPR$" + columns.size();
        columns.add(new NamedExpression(name, binder.bindExpression(item, Scope.SELECT)));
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
