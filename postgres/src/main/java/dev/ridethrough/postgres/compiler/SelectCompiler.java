package dev.ridethrough.postgres.compiler;

import dev.ridethrough.postgres.syntax.Expression;
import dev.ridethrough.postgres.syntax.Query;
import dev.ridethrough.postgres.syntax.QueryBody;
import dev.ridethrough.postgres.type.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compiles one SELECT with its ORDER BY. */
final class SelectCompiler {
  private static final int MAX_COLUMN_COUNT = 1_664;
  private static final Set<String> GROUPING_CONSTRUCTS = Set.of("rollup", "cube", "grouping sets");

  /** An output column. A column of {@code *} has no expression, and another at first no term. */
  private static final class Target {
    final String name;
    final @Nullable Expression expression;
    @Nullable Term term;

    Target(String name, @Nullable Expression expression, @Nullable Term term) {
      this.name = name;
      this.expression = expression;
      this.term = term;
    }
  }

  private final Compilation compilation;
  private final List<Target> targets = new ArrayList<>();

  /** A key that several clauses have is compiled once, so that its subqueries are equal. */
  private final Map<Expression, Target> hiddenTargetsByKey = new HashMap<>();

  SelectCompiler(Compilation compilation) {
    this.compilation = compilation;
  }

  static String formatDistinctOn(List<Term> keys) {
    return keys.stream()
        .map(Term::formatSortKey)
        .collect(Collectors.joining(", ", "DISTINCT ON (", ") "));
  }

  /** Sorts the rows of a set operation or of VALUES, by their columns alone. */
  Relation compileSort(Relation relation, List<Query.SortKey> order) {
    relation
        .outputs()
        .forEach(output -> targets.add(new Target(output.name(), null, output.term())));
    List<Term> keys = new ArrayList<>();
    for (Query.SortKey key : order) {
      Target target = findTarget(key.expression(), each -> Objects.requireNonNull(each.term));
      if (target == null) {
        throw SqlState.NOT_SUPPORTED.createError(
            "this ORDER BY takes only the names and numbers of output columns");
      }
      keys.add(Objects.requireNonNull(target.term));
    }
    return new Relation(
        "SELECT * FROM (" + relation.sql() + ")" + WindowCompiler.formatOrder(order, keys),
        relation.outputs());
  }

  Relation compileSelect(QueryBody.Select select, List<Query.SortKey> order, Scope outer) {
    Scope scope =
        new Scope(
            outer,
            select.from() == null
                ? Scope.Source.EMPTY
                : new FromCompiler(compilation, outer).compileTable(select.from(), outer));
    ExpressionCompiler expressions =
        new ExpressionCompiler(compilation, scope, select.windowsByName());
    select.items().forEach(item -> addTargets(item, scope));
    StringBuilder clauses =
        new StringBuilder(select.from() == null ? "" : " FROM " + scope.source.sql());
    if (select.where() != null) {
      clauses.append(" WHERE ").append(compileWhere(select.where(), scope, expressions).sql());
    }
    if (!select.groupKeys().isEmpty()) {
      List<Term> keys = new ArrayList<>();
      clauses
          .append(" GROUP BY ")
          .append(compileGroupKeys(select.groupKeys(), scope, expressions, keys, false));
      expressions.setGroupKeys(keys);
    }
    if (select.having() != null) {
      clauses
          .append(" HAVING ")
          .append(expressions.compileCondition(select.having(), "HAVING").sql());
    }
    compilation.mayHideStatus |=
        !select.groupKeys().isEmpty() || select.having() != null || select.distinctKeys() != null;
    List<Term> terms = targets.stream().map(target -> compileTarget(target, expressions)).toList();
    List<Term> sortKeys =
        order.stream().map(key -> compileKey(key.expression(), expressions)).toList();
    String distinct = compileDistinct(select.distinctKeys(), terms, sortKeys, expressions);
    StringJoiner sql =
        new StringJoiner(
            ", ", "SELECT " + distinct, clauses + WindowCompiler.formatOrder(order, sortKeys));
    List<Relation.Output> outputs = new ArrayList<>();
    for (int index = 0; index < terms.size(); index++) {
      Term term = terms.get(index);
      String alias = compilation.createAlias(targets.get(index).name);
      sql.add(term.sql() + " AS " + alias);
      outputs.add(
          new Relation.Output(
              targets.get(index).name,
              new Term(
                  alias, term.type(), term.isUntyped() || term.isNull() ? term.constant() : null)));
    }
    return new Relation(sql.toString(), outputs);
  }

  private void addTargets(QueryBody.Item item, Scope scope) {
    if (item.expression() instanceof Expression.Star(List<String> qualifier)) {
      List<Scope.Entry> columns = scope.listColumns(qualifier);
      if (columns.isEmpty()) {
        throw SqlState.SYNTAX_ERROR.createError("SELECT * with no tables specified is not valid");
      }
      columns.forEach(column -> targets.add(new Target(column.name(), null, column.term())));
    } else {
      targets.add(
          new Target(
              item.alias() == null ? ColumnNames.deriveName(item.expression()) : item.alias(),
              item.expression(),
              null));
    }
    if (targets.size() > MAX_COLUMN_COUNT) {
      throw SqlState.LIMIT_EXCEEDED.createError(
          "a select list has over %d entries", MAX_COLUMN_COUNT);
    }
  }

  /** Each condition of the outermost AND may limit the scans of this SELECT. */
  private Term compileWhere(Expression condition, Scope scope, ExpressionCompiler expressions) {
    if (condition instanceof Expression.Operator(String name, List<Expression> operands)
        && name.equals("and")) {
      return compilation.connectives.compileOperands(
          "AND", operands, each -> compileWhere(each, scope, expressions));
    }
    scope.references.clear();
    Term term = expressions.compileCondition(condition, "WHERE");
    List<Term> alternatives = new ArrayList<>(List.of(term));
    for (ResultScan scan : scope.source.scans()) {
      if (scan.applyCondition(scope.references, expressions.comparisons.findRestriction(term))) {
        alternatives.add(scan.createUnavailableWindowTest());
      }
    }
    return Comparisons.joinTerms("OR", alternatives);
  }

  /** Adds the term of each key to {@code terms}. A column of FROM goes before an output's name. */
  private String compileGroupKeys(
      List<Expression> keys,
      Scope scope,
      ExpressionCompiler expressions,
      List<Term> terms,
      boolean isInSet) {
    StringJoiner sql = new StringJoiner(", ");
    for (Expression key : keys) {
      if (key instanceof Expression.Row(List<Expression> elements)) {
        String list = compileGroupKeys(elements, scope, expressions, terms, isInSet);
        sql.add(isInSet || elements.isEmpty() ? "(" + list + ")" : list);
      } else if (key instanceof Expression.Call call && GROUPING_CONSTRUCTS.contains(call.name())) {
        sql.add(
            call.name()
                + " ("
                + compileGroupKeys(call.arguments(), scope, expressions, terms, true)
                + ")");
      } else {
        boolean isInputColumn =
            key instanceof Expression.ColumnName column
                && scope.source.columns().stream()
                    .anyMatch(each -> each.name().equals(column.name()));
        Term term =
            isInputColumn ? expressions.compileExpression(key) : compileKey(key, expressions);
        if (isInSet && (term.type().hasSortKey() || term.constant() != null)) {
          throw SqlState.NOT_SUPPORTED.createError(
              "a grouping set of constants, intervals or numbers with different scales is not"
                  + " supported");
        }
        terms.add(term);
        sql.add(term.formatSortKey());
      }
    }
    return sql.toString();
  }

  private String compileDistinct(
      @Nullable List<Expression> distinctKeys,
      List<Term> terms,
      List<Term> sortKeys,
      ExpressionCompiler expressions) {
    if (distinctKeys == null) {
      return "";
    }
    List<Term> keys =
        distinctKeys.isEmpty()
            ? terms
            : distinctKeys.stream().map(key -> compileKey(key, expressions)).toList();
    Set<String> keySql = keys.stream().map(Term::sql).collect(Collectors.toSet());
    Set<String> missingSql = new HashSet<>(keySql);
    for (Term sortKey : sortKeys) {
      missingSql.remove(sortKey.sql());
      if (!keySql.contains(sortKey.sql()) && (distinctKeys.isEmpty() || !missingSql.isEmpty())) {
        throw SqlState.INVALID_QUERY.createError(
            "the expressions of DISTINCT must match those of ORDER BY");
      }
    }
    return distinctKeys.isEmpty() && keys.stream().noneMatch(key -> key.type().hasSortKey())
        ? "DISTINCT "
        : formatDistinctOn(keys);
  }

  private Term compileKey(Expression key, ExpressionCompiler expressions) {
    Target target = findTarget(key, each -> compileTarget(each, expressions));
    return compileTarget(
        target == null
            ? hiddenTargetsByKey.computeIfAbsent(key, _ -> new Target("", key, null))
            : target,
        expressions);
  }

  private Term compileTarget(Target target, ExpressionCompiler expressions) {
    if (target.term == null) {
      target.term = expressions.compileExpression(Objects.requireNonNull(target.expression));
    }
    compilation.recordTerm(target.term);
    return expressions.resolveGroupKey(target.term);
  }

  /** Finds an output column by its number, its name or its expression. */
  private @Nullable Target findTarget(Expression key, Function<Target, Term> compiler) {
    if (key instanceof Expression.Literal literal) {
      int position =
          literal.kind() == Expression.Literal.Kind.NUMERIC && literal.text().matches("\\d{1,5}")
              ? Integer.parseInt(literal.text())
              : 0;
      if (position < 1 || position > targets.size()) {
        throw SqlState.INVALID_QUERY.createError(
            "position %s is not in select list", literal.text());
      }
      return targets.get(position - 1);
    }
    if (key instanceof Expression.ColumnName(List<String> qualifier, String name)
        && qualifier.isEmpty()) {
      List<Target> named = targets.stream().filter(target -> target.name.equals(name)).toList();
      if (named.size() > 1 && named.stream().map(compiler).distinct().count() > 1) {
        throw SqlState.AMBIGUOUS_COLUMN.createError("output column \"%s\" is ambiguous", name);
      }
      if (!named.isEmpty()) {
        return named.getFirst();
      }
    }
    return targets.stream()
        .filter(target -> key.equals(target.expression))
        .findFirst()
        .orElse(null);
  }
}
