package dev.ridethrough.postgres.compiler;

import dev.ridethrough.postgres.engine.QueryPlan;
import dev.ridethrough.postgres.engine.StatementContext;
import dev.ridethrough.postgres.statement.Token;
import dev.ridethrough.postgres.syntax.Expression;
import dev.ridethrough.postgres.syntax.Query;
import dev.ridethrough.postgres.syntax.QueryBody;
import dev.ridethrough.postgres.syntax.QueryParser;
import dev.ridethrough.postgres.type.Parameter;
import dev.ridethrough.postgres.type.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a client's query to the engine's SQL. It resolves every name and type as PostgreSQL
 * does, and writes only generated names, fixed keywords and typed literals. So the engine runs
 * nothing but what was checked, and none of its own rules for types apply.
 */
public final class QueryCompiler {
  private final Compilation compilation;

  QueryCompiler(Compilation compilation) {
    this.compilation = compilation;
  }

  public static QueryPlan compileStatement(
      StatementContext context, List<Token> tokens, List<Parameter> parameters) {
    Compilation compilation = new Compilation(context, parameters);
    return compilation.createPlan(compileTokens(compilation, tokens));
  }

  /** Returns the OID of the type that the context implies for each parameter; else that of text. */
  public static List<Integer> inferParameterTypes(
      StatementContext context, List<Token> tokens, List<Parameter> parameters) {
    Compilation compilation = new Compilation(context, parameters);
    compileTokens(compilation, tokens);
    return IntStream.rangeClosed(1, parameters.size())
        .mapToObj(number -> compilation.inferredTypesByNumber.getOrDefault(number, DataType.TEXT))
        .map(type -> type.isArray() ? type.base().getArrayOid() : type.base().getOid())
        .toList();
  }

  Relation compileQuery(Query query, @Nullable Scope outer) {
    Scope scope = new Scope(outer, Scope.Source.EMPTY);
    StringJoiner with = new StringJoiner(", ", "WITH ", " ").setEmptyValue("");
    for (Query.CommonTable table : query.commonTables()) {
      Relation relation = compileQuery(table.query(), scope);
      String name = table.alias().name();
      String alias = compilation.createAlias(name);
      with.add(alias + " AS (" + relation.sql() + ")");
      List<Relation.Output> outputs = new ArrayList<>(relation.outputs());
      List<String> names = FromCompiler.checkNames(table.alias(), outputs.size());
      for (int index = 0; index < names.size(); index++) {
        outputs.set(index, new Relation.Output(names.get(index), outputs.get(index).term()));
      }
      if (scope.commonTablesByName.put(name, new Scope.CommonTable(alias, outputs)) != null) {
        throw SqlState.INVALID_QUERY.createError(
            "WITH query name \"%s\" specified more than once", name);
      }
    }
    SelectCompiler selects = new SelectCompiler(compilation);
    Relation body =
        query.body() instanceof QueryBody.Select select
            ? selects.compileSelect(select, query.order(), scope)
            : selects.compileSort(compileBody(query.body(), scope), query.order());
    return new Relation(
        with
            + body.sql()
            + compileCount("LIMIT", query.limit(), scope)
            + compileCount("OFFSET", query.offset(), scope),
        body.outputs());
  }

  private static Relation compileTokens(Compilation compilation, List<Token> tokens) {
    return new QueryCompiler(compilation).compileQuery(QueryParser.parseStatement(tokens), null);
  }

  private Relation compileBody(QueryBody body, Scope scope) {
    return switch (body) {
      case Query query -> compileQuery(query, scope);
      case QueryBody.Select select ->
          new SelectCompiler(compilation).compileSelect(select, List.of(), scope);
      case QueryBody.Values values -> compileValues(values, scope);
      case QueryBody.SetOperation operation -> compileSetOperation(operation, scope);
    };
  }

  private String compileCount(String keyword, @Nullable Expression count, Scope scope) {
    if (count == null) {
      return "";
    }
    compilation.mayHideStatus = true;
    Term term = new ExpressionCompiler(compilation, scope, Map.of()).compileExpression(count);
    Casts casts = new Casts(compilation);
    term =
        term.type().isInteger() || term.isUntyped()
            ? term
            : casts.coerceTerm(term, DataType.FLOAT8, keyword);
    return " " + keyword + " " + casts.convertTerm(term, DataType.INT8).sql();
  }

  private Relation compileValues(QueryBody.Values values, Scope scope) {
    ExpressionCompiler expressions = new ExpressionCompiler(compilation, scope, Map.of());
    List<List<Term>> rows = values.rows().stream().map(expressions::compileList).toList();
    List<List<Term>> columns = unifyColumns(rows, "VALUES");
    List<Relation.Output> outputs = new ArrayList<>();
    for (List<Term> column : columns) {
      outputs.add(createOutput("column" + (outputs.size() + 1), column.getFirst().type()));
    }
    String rowSql =
        IntStream.range(0, rows.size())
            .mapToObj(index -> "(" + formatRow(columns, index) + ")")
            .collect(Collectors.joining(", "));
    return createRelation("VALUES " + rowSql, "", outputs);
  }

  private Relation compileSetOperation(QueryBody.SetOperation operation, Scope scope) {
    compilation.mayHideStatus = true;
    String keyword = operation.operator().toUpperCase(Locale.ROOT);
    Relation left = compileBody(operation.left(), scope);
    Relation right = compileBody(operation.right(), scope);
    List<List<Term>> columns = unifyColumns(List.of(left.listTerms(), right.listTerms()), keyword);
    List<Relation.Output> outputs =
        IntStream.range(0, columns.size())
            .mapToObj(
                index ->
                    createOutput(
                        left.outputs().get(index).name(), columns.get(index).getFirst().type()))
            .toList();
    boolean hasSortKeys = outputs.stream().anyMatch(output -> output.term().type().hasSortKey());
    if (hasSortKeys && !keyword.equals("UNION")) {
      throw SqlState.NOT_SUPPORTED.createError(
          "%s of intervals or of numbers with different scales is not supported; cast them",
          keyword);
    }
    String sql =
        "(SELECT %s FROM (%s)) %s%s (SELECT %s FROM (%s))"
            .formatted(
                formatRow(columns, 0),
                left.sql(),
                keyword,
                operation.isAll() || hasSortKeys ? " ALL" : "",
                formatRow(columns, 1),
                right.sql());
    List<Term> terms = outputs.stream().map(Relation.Output::term).toList();
    return createRelation(
        sql,
        hasSortKeys && !operation.isAll() ? SelectCompiler.formatDistinctOn(terms) : "",
        outputs);
  }

  private List<List<Term>> unifyColumns(List<List<Term>> rows, String construct) {
    int width = rows.getFirst().size();
    if (rows.stream().anyMatch(row -> row.size() != width)) {
      throw SqlState.SYNTAX_ERROR.createError(
          "each part of %s must have the same number of columns", construct);
    }
    return IntStream.range(0, width)
        .mapToObj(
            index ->
                new Casts(compilation)
                    .unifyTerms(rows.stream().map(row -> row.get(index)).toList(), construct))
        .toList();
  }

  private Relation.Output createOutput(String name, DataType type) {
    return new Relation.Output(name, new Term(compilation.createAlias(name), type));
  }

  private Relation createRelation(
      String sql, String distinctClause, List<Relation.Output> outputs) {
    String aliases = Term.joinSql(outputs.stream().map(Relation.Output::term).toList());
    return new Relation(
        "SELECT %s* FROM (%s) AS %s(%s)"
            .formatted(distinctClause, sql, compilation.createAlias(""), aliases),
        outputs);
  }

  private static String formatRow(List<List<Term>> columns, int rowIndex) {
    return Term.joinSql(columns.stream().map(column -> column.get(rowIndex)).toList());
  }
}
