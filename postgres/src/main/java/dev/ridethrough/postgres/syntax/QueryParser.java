package dev.ridethrough.postgres.syntax;

import dev.ridethrough.postgres.statement.Token;
import dev.ridethrough.postgres.statement.TokenReader;
import dev.ridethrough.postgres.syntax.QueryBody.Item;
import dev.ridethrough.postgres.syntax.QueryBody.Select;
import dev.ridethrough.postgres.syntax.QueryBody.SetOperation;
import dev.ridethrough.postgres.type.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the supported part of PostgreSQL's grammar of queries. */
public final class QueryParser {
  private static final List<String> UNSUPPORTED_CLAUSES = List.of("for", "into", "tablesample");

  private final TokenReader tokens;
  private final ExpressionParser expressions;

  private QueryParser(TokenReader tokens) {
    this.tokens = tokens;
    this.expressions = new ExpressionParser(tokens, this);
  }

  public static Query parseStatement(List<Token> tokens) {
    QueryParser parser = new QueryParser(new TokenReader(tokens));
    Query query = parser.parseQuery();
    parser.tokens.expectEnd();
    return query;
  }

  /** Returns whether the next tokens are a query in parentheses, and no expression or join. */
  boolean hasParenthesizedQuery() {
    int openCount = 0;
    while (tokens.peekToken(openCount).matchesText("(")) {
      openCount++;
    }
    if (openCount == 0
        || Stream.of("select", "with", "values", "table")
            .noneMatch(tokens.peekToken(openCount)::matchesText)) {
      return false;
    }
    // Each inner query must be followed by the rest of an outer one.
    int depth = openCount;
    for (int distance = openCount; openCount > 1; distance++) {
      Token token = tokens.peekToken(distance);
      depth += token.matchesText("(") ? 1 : token.matchesText(")") ? -1 : 0;
      if (depth < openCount || token.matchesText("")) {
        openCount--;
        if (Stream.of(")", "union", "intersect", "except", "order", "limit", "offset", "fetch")
            .noneMatch(tokens.peekToken(distance + 1)::matchesText)) {
          return false;
        }
      }
    }
    return true;
  }

  Query parseParenthesizedQuery() {
    return tokens.readParenthesized(this::parseQuery);
  }

  List<Query.SortKey> parseOrder() {
    return tokens.acceptSequence("order", "by") ? tokens.readList(this::parseSortKey) : List.of();
  }

  /** Parses what follows OVER, or the AS of an entry of WINDOW. */
  Query.Window parseWindow() {
    if (!tokens.acceptText("(")) {
      return new Query.Window(tokens.readIdentifier(), List.of(), List.of(), null);
    }
    String baseName =
        tokens.hasIdentifier() && !tokens.hasText("partition", "rows", "range", "groups")
            ? tokens.readIdentifier()
            : null;
    List<Expression> partition =
        tokens.acceptSequence("partition", "by") ? expressions.parseList() : List.of();
    List<Query.SortKey> order = parseOrder();
    Query.Frame frame = tokens.hasText(")") ? null : parseFrame();
    tokens.expectText(")");
    return new Query.Window(baseName, partition, order, frame);
  }

  private Query.Frame parseFrame() {
    String unit = tokens.expectText("rows", "range", "groups");
    boolean hasEnd = tokens.acceptText("between");
    Query.Bound start = parseBound();
    Query.Bound end = new Query.Bound(null, "current row");
    if (hasEnd) {
      tokens.expectText("and");
      end = parseBound();
    }
    String exclusion = "";
    if (tokens.acceptText("exclude") && !tokens.acceptSequence("no", "others")) {
      exclusion =
          tokens.acceptSequence("current", "row")
              ? "exclude current row"
              : "exclude " + tokens.expectText("group", "ties");
    }
    return new Query.Frame(unit, start, end, exclusion);
  }

  private Query.Bound parseBound() {
    if (tokens.acceptSequence("current", "row")) {
      return new Query.Bound(null, "current row");
    }
    Expression offset = tokens.acceptText("unbounded") ? null : expressions.parseExpression();
    return new Query.Bound(
        offset, (offset == null ? "unbounded " : "") + tokens.expectText("preceding", "following"));
  }

  private Query.SortKey parseSortKey() {
    Expression expression = expressions.parseExpression();
    boolean isDescending = !tokens.acceptText("asc") && tokens.acceptText("desc");
    return new Query.SortKey(
        expression,
        isDescending,
        tokens.acceptText("nulls")
            ? tokens.expectText("first", "last").equals("first")
            : isDescending);
  }

  private Query parseQuery() {
    if (tokens.acceptSequence("with", "recursive")) {
      throw SqlState.NOT_SUPPORTED.createError("WITH RECURSIVE is not supported");
    }
    List<Query.CommonTable> commonTables =
        tokens.acceptText("with") ? tokens.readList(this::parseCommonTable) : List.of();
    QueryBody body = parseIntersection();
    while (tokens.hasText("union", "except")) {
      body = new SetOperation(tokens.readToken().text(), parseAll(), body, parseIntersection());
    }
    List<Query.SortKey> order = parseOrder();
    Expression offset = parseOffset();
    Expression limit = parseLimit();
    offset = offset == null ? parseOffset() : offset;
    if (UNSUPPORTED_CLAUSES.stream().anyMatch(tokens::hasText)) {
      throw SqlState.NOT_SUPPORTED.createError(
          "the clause %s is not supported", tokens.readToken().text().toUpperCase(Locale.ROOT));
    }
    return new Query(commonTables, body, order, limit, offset);
  }

  private @Nullable Expression parseOffset() {
    if (!tokens.acceptText("offset")) {
      return null;
    }
    Expression offset = expressions.parseExpression();
    tokens.acceptText("row", "rows");
    return offset;
  }

  private @Nullable Expression parseLimit() {
    if (tokens.acceptText("limit")) {
      return tokens.acceptText("all") ? null : expressions.parseExpression();
    }
    if (!tokens.acceptText("fetch")) {
      return null;
    }
    tokens.expectText("first", "next");
    Expression limit =
        tokens.hasText("row", "rows")
            ? new Expression.Literal(Expression.Literal.Kind.NUMERIC, "1")
            : expressions.parseExpression();
    tokens.expectText("row", "rows");
    if (tokens.hasText("with")) {
      throw SqlState.NOT_SUPPORTED.createError("WITH TIES is not supported; use rank()");
    }
    tokens.expectText("only");
    return limit;
  }

  private Query.CommonTable parseCommonTable() {
    Table.Alias alias = parseAlias();
    tokens.expectText("as");
    if (!tokens.acceptSequence("not", "materialized")) {
      tokens.acceptText("materialized");
    }
    return new Query.CommonTable(alias, parseParenthesizedQuery());
  }

  private QueryBody parseIntersection() {
    QueryBody body = parseBody();
    while (tokens.acceptText("intersect")) {
      body = new SetOperation("intersect", parseAll(), body, parseBody());
    }
    return body;
  }

  private boolean parseAll() {
    return !tokens.acceptText("distinct") && tokens.acceptText("all");
  }

  private QueryBody parseBody() {
    if (tokens.hasText("(")) {
      return parseParenthesizedQuery();
    }
    if (tokens.hasText("insert", "update", "delete", "merge")) {
      throw SqlState.READ_ONLY.createError("results are read-only, so only SELECT is supported");
    }
    return switch (tokens.expectText("select", "values", "table")) {
      case "select" -> parseSelect();
      case "values" ->
          new QueryBody.Values(
              tokens.readList(() -> tokens.readParenthesized(expressions::parseList)));
      default ->
          new Select(
              null,
              List.of(new Item(new Expression.Star(List.of()), null)),
              parseTable(),
              null,
              List.of(),
              null,
              Map.of());
    };
  }

  private Select parseSelect() {
    List<Expression> distinctKeys = null;
    if (!tokens.acceptText("all") && tokens.acceptText("distinct")) {
      distinctKeys =
          tokens.acceptText("on") ? tokens.readParenthesized(expressions::parseList) : List.of();
    }
    List<Item> items = tokens.readList(this::parseItem);
    Table from =
        tokens.acceptText("from")
            ? tokens.readList(this::parseJoins).stream()
                .reduce(
                    (left, right) -> new Table.Join("inner", left, right, null, List.of(), false))
                .orElseThrow()
            : null;
    Expression where = tokens.acceptText("where") ? expressions.parseExpression() : null;
    List<Expression> groupKeys =
        tokens.acceptSequence("group", "by") ? tokens.readList(this::parseGroupKey) : List.of();
    Expression having = tokens.acceptText("having") ? expressions.parseExpression() : null;
    Map<String, Query.Window> windowsByName = new LinkedHashMap<>();
    if (tokens.acceptText("window")) {
      do {
        String name = tokens.readIdentifier();
        tokens.expectText("as");
        if (windowsByName.put(name, parseWindow()) != null) {
          throw SqlState.SYNTAX_ERROR.createError("window \"%s\" is already defined", name);
        }
      } while (tokens.acceptText(","));
    }
    return new Select(distinctKeys, items, from, where, groupKeys, having, windowsByName);
  }

  /** ROLLUP, CUBE and GROUPING SETS become calls. */
  private Expression parseGroupKey() {
    if (tokens.acceptSequence("(", ")")) {
      return new Expression.Row(List.of());
    }
    return tokens.acceptSequence("grouping", "sets")
        ? new Expression.Call(
            "grouping sets", tokens.readParenthesized(() -> tokens.readList(this::parseGroupKey)))
        : expressions.parseExpression();
  }

  private Item parseItem() {
    if (tokens.acceptText("*")) {
      return new Item(new Expression.Star(List.of()), null);
    }
    Expression expression = expressions.parseExpression();
    return new Item(
        expression, tokens.acceptText("as") || tokens.hasIdentifier() ? tokens.readName() : null);
  }

  private Table parseJoins() {
    Table left = parseTable();
    while (tokens.hasText("cross", "natural", "inner", "left", "right", "full", "join")) {
      if (tokens.acceptSequence("cross", "join")) {
        left = new Table.Join("inner", left, parseTable(), null, List.of(), false);
        continue;
      }
      boolean isNatural = tokens.acceptText("natural");
      String kind =
          tokens.hasText("join") ? "inner" : tokens.expectText("inner", "left", "right", "full");
      tokens.acceptText("outer");
      tokens.expectText("join");
      if (isNatural) {
        left = new Table.Join(kind, left, parseTable(), null, List.of(), true);
        continue;
      }
      Table right = parseJoins();
      left =
          tokens.expectText("on", "using").equals("on")
              ? new Table.Join(kind, left, right, expressions.parseExpression(), List.of(), false)
              : new Table.Join(kind, left, right, null, parseNames(), false);
    }
    return left;
  }

  private Table parseTable() {
    boolean isLateral = tokens.acceptText("lateral");
    if (tokens.hasText("(")) {
      return parseOptionalAlias(
          hasParenthesizedQuery()
              ? new Table.Derived(parseParenthesizedQuery(), isLateral)
              : tokens.readParenthesized(this::parseJoins));
    }
    String schema = null;
    String name = tokens.hasText("current_schema") ? tokens.readName() : tokens.readIdentifier();
    if (tokens.acceptText(".")) {
      schema = name;
      name = tokens.readName();
    }
    if (schema != null && schema.equals("ridethrough") && tokens.acceptText(".")) {
      schema = name;
      name = tokens.readName();
    }
    if (!tokens.hasText("(")) {
      return parseOptionalAlias(new Table.Named(schema, name));
    }
    Expression.Call call =
        expressions.parseCall(schema == null ? List.of() : List.of(schema), name);
    if (tokens.hasText("with")) {
      throw SqlState.NOT_SUPPORTED.createError(
          "WITH ORDINALITY is not supported; use row_number()");
    }
    Table.Alias alias = hasAlias() ? parseAlias() : new Table.Alias(name, List.of());
    return new Table.Aliased(new Table.FunctionCall(call, alias.name()), alias);
  }

  private Table parseOptionalAlias(Table table) {
    return hasAlias() ? new Table.Aliased(table, parseAlias()) : table;
  }

  private boolean hasAlias() {
    return tokens.acceptText("as") || tokens.hasIdentifier();
  }

  private Table.Alias parseAlias() {
    return new Table.Alias(tokens.readIdentifier(), tokens.hasText("(") ? parseNames() : List.of());
  }

  private List<String> parseNames() {
    return tokens.readParenthesized(() -> tokens.readList(tokens::readIdentifier));
  }
}
