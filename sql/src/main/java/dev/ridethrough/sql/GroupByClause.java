package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Operator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/**
 * The items of a GROUP BY, with ROLLUP, CUBE and GROUPING SETS expanded.
 *
 * @param fixedItems the items outside those constructs
 * @param items all items, in their order
 * @param sets the items of each grouping set; empty without such a construct
 */
record GroupByClause(
    List<NamedExpression> fixedItems, List<NamedExpression> items, List<Set<Expression>> sets) {
  private static final Set<SqlKind> CONSTRUCTS =
      Set.of(SqlKind.ROLLUP, SqlKind.CUBE, SqlKind.GROUPING_SETS);

  static GroupByClause bindClause(
      SqlNodeList clause, Function<SqlNode, NamedExpression> itemBinder) {
    List<NamedExpression> items = new ArrayList<>();
    List<NamedExpression> fixedItems = new ArrayList<>();
    List<Set<Expression>> sets = List.of(Set.of());
    for (SqlNode node : clause) {
      int itemCount = items.size();
      sets =
          combineSets(
              node,
              sets,
              expandItem(
                  node,
                  item -> {
                    items.add(itemBinder.apply(item));
                    return items.getLast().expression();
                  }));
      if (!CONSTRUCTS.contains(node.getKind())) {
        fixedItems.addAll(items.subList(itemCount, items.size()));
      }
    }
    if (Set.copyOf(sets).size() < sets.size()) {
      throw refuseConstruct(clause, "a grouping set that occurs twice");
    }
    return new GroupByClause(fixedItems, items, hasSets(clause) ? sets : List.of());
  }

  static boolean hasSets(SqlNodeList clause) {
    return clause.stream().anyMatch(node -> CONSTRUCTS.contains(node.getKind()));
  }

  /**
   * Gives each computed or repeated column of a flattened subquery an expression that nothing else
   * equals, since a grouping set makes only the keys NULL that it names.
   */
  static Relation distinguishColumns(Relation input, WindowColumns windowColumns) {
    Set<Expression> expressions = new HashSet<>();
    List<NamedExpression> columns = new ArrayList<>();
    for (NamedExpression column : input.columns()) {
      Expression value = column.expression();
      if (!windowColumns.isWindowColumn(windowColumns.removePresence(value))
          && !(value instanceof Expression.ColumnReference && expressions.add(value))) {
        do {
          value = Expressions.createCall(Operator.COALESCE, value.type(), value);
        } while (!expressions.add(value));
      }
      columns.add(new NamedExpression(column.name(), value));
    }
    return new Relation(input.qualifiers(), columns);
  }

  /**
   * Returns GROUPING() of {@code keys}, given {@code groupingId}, which is that of all {@code
   * groupKeys}.
   */
  static Expression selectGroupingBits(
      SqlCall call, Expression groupingId, List<Expression> groupKeys, List<Expression> keys) {
    CallFactory factory = new CallFactory(call);
    Expression two = Expressions.createInteger(2);
    Expression value = null;
    for (Expression key : keys) {
      Expression weight = Expressions.createInteger(1L << groupKeys.reversed().indexOf(key));
      Expression bit =
          factory.createCall(
              Operator.MODULO, factory.createCall(Operator.DIVIDE, groupingId, weight), two);
      value =
          value == null
              ? bit
              : factory.createCall(
                  Operator.ADD, factory.createCall(Operator.MULTIPLY, value, two), bit);
    }
    return Objects.requireNonNull(value);
  }

  private static List<Set<Expression>> expandItem(
      SqlNode node, Function<SqlNode, Expression> binder) {
    List<Set<Expression>> sets =
        new ArrayList<>(node.getKind() == SqlKind.GROUPING_SETS ? List.of() : List.of(Set.of()));
    if (!(node instanceof SqlNodeList)
        && node.getKind() != SqlKind.ROW
        && !CONSTRUCTS.contains(node.getKind())) {
      return List.of(Set.of(binder.apply(node)));
    }
    for (SqlNode operand :
        node instanceof SqlNodeList list ? list : ((SqlCall) node).getOperandList()) {
      List<Set<Expression>> operandSets = expandItem(operand, binder);
      switch (node.getKind()) {
        case GROUPING_SETS -> sets.addAll(operandSets);
        case ROLLUP -> sets.addAll(combineSets(node, List.of(sets.getLast()), operandSets));
        case CUBE -> sets.addAll(combineSets(node, sets, operandSets));
        default -> sets = combineSets(node, sets, operandSets);
      }
    }
    return sets;
  }

  /** Returns the union of each of {@code firstSets} with each of {@code secondSets}. */
  private static List<Set<Expression>> combineSets(
      SqlNode node, List<Set<Expression>> firstSets, List<Set<Expression>> secondSets) {
    if (firstSets.size() * secondSets.size() > Limits.MAX_GROUPING_SET_COUNT) {
      throw new QueryException(
          SqlErrorCode.LIMIT_EXCEEDED,
          node,
          "GROUP BY has more than %d grouping sets".formatted(Limits.MAX_GROUPING_SET_COUNT));
    }
    List<Set<Expression>> sets = new ArrayList<>();
    for (Set<Expression> first : firstSets) {
      secondSets.forEach(
          second ->
              sets.add(Stream.concat(first.stream(), second.stream()).collect(Collectors.toSet())));
    }
    return sets;
  }
}
