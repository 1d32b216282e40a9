package dev.ridethrough.postgres.syntax;

import dev.ridethrough.postgres.statement.Token;
import dev.ridethrough.postgres.statement.TokenReader;
import dev.ridethrough.postgres.syntax.Expression.Call;
import dev.ridethrough.postgres.syntax.Expression.Literal;
import dev.ridethrough.postgres.syntax.Expression.Operator;
import dev.ridethrough.postgres.syntax.Expression.Subquery;
import dev.ridethrough.postgres.type.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Parses expressions by PostgreSQL's precedence of operators, from the weakest to the strongest.
 */
final class ExpressionParser {
  private static final String[] COMPARISONS = {"=", "<>", "!=", "<", "<=", ">", ">="};
  private static final String[] OTHER_OPERATORS = {
    "||", "&", "|", "~", "~*", "!~", "!~*", "~~", "~~*", "!~~", "!~~*", "@"
  };

  /** Functions that are written without parentheses. */
  private static final String[] KEYWORD_FUNCTIONS = {
    "current_timestamp",
    "current_date",
    "current_time",
    "localtimestamp",
    "localtime",
    "current_user",
    "session_user",
    "current_role",
    "user",
    "current_catalog",
    "current_schema"
  };

  private static final int MAX_REPEATED_TOKEN_COUNT = 30_000;
  private static final Set<String> SYSTEM_SCHEMAS = Set.of("pg_catalog", "information_schema");

  private final TokenReader tokens;
  private final QueryParser queries;
  private final TypeParser types;
  private long repeatedTokenCount;

  ExpressionParser(TokenReader tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    this.types = new TypeParser(tokens);
  }

  List<Expression> parseList() {
    return tokens.readList(this::parseExpression);
  }

  Expression parseExpression() {
    return parseConnective("or", () -> parseConnective("and", this::parseNegation));
  }

  /** Parses the rest of a call, from its opening parenthesis. */
  Call parseCall(List<String> qualifier, String name) {
    if (!SYSTEM_SCHEMAS.containsAll(qualifier)) {
      throw SqlState.FUNCTION_NOT_FOUND.createError(
          "function %s.%s does not exist", String.join(".", qualifier), name);
    }
    tokens.expectText("(");
    boolean isDistinct = !tokens.acceptText("all") && tokens.acceptText("distinct");
    List<Expression> arguments =
        (name.equals("count") && tokens.acceptText("*")) || tokens.hasText(")")
            ? List.of()
            : parseList();
    List<Query.SortKey> order = queries.parseOrder();
    tokens.expectText(")");
    boolean isWithinGroup = order.isEmpty() && tokens.acceptSequence("within", "group");
    if (isWithinGroup) {
      order = tokens.readParenthesized(queries::parseOrder);
    }
    Expression filter = null;
    if (tokens.acceptSequence("filter", "(", "where")) {
      filter = parseExpression();
      tokens.expectText(")");
    }
    Query.Window window = tokens.acceptText("over") ? queries.parseWindow() : null;
    return new Call(name, arguments, isDistinct, order, isWithinGroup, filter, window);
  }

  private Expression parseConnective(String keyword, Supplier<Expression> operandParser) {
    List<Expression> operands = new ArrayList<>();
    do {
      operands.add(operandParser.get());
    } while (tokens.acceptText(keyword));
    return operands.size() == 1 ? operands.getFirst() : new Operator(keyword, operands);
  }

  private Expression parseNegation() {
    if (tokens.acceptText("not")) {
      return new Operator("not", parseNegation());
    }
    Expression operand = parseComparison();
    while (tokens.hasText("is", "isnull", "notnull")) {
      String keyword = tokens.readToken().text();
      boolean isNegated =
          keyword.equals("is") ? tokens.acceptText("not") : keyword.equals("notnull");
      Operator test;
      if (!keyword.equals("is")) {
        test = new Operator("is null", operand);
      } else if (tokens.acceptSequence("distinct", "from")) {
        test = new Operator("is distinct from", operand, parseComparison());
      } else {
        test = new Operator("is " + tokens.expectText("null", "true", "false", "unknown"), operand);
      }
      operand = negateIf(isNegated, test);
    }
    return operand;
  }

  private Expression parseComparison() {
    Expression left = parsePredicate();
    return tokens.hasText(COMPARISONS)
        ? parseRightOperand(left, tokens.readToken().text(), this::parsePredicate)
        : left;
  }

  private Expression parseRightOperand(
      Expression left, String symbol, Supplier<Expression> operandParser) {
    String operator = symbol.equals("!=") ? "<>" : symbol;
    if (!tokens.hasText("any", "some", "all")) {
      return new Operator(operator, left, operandParser.get());
    }
    boolean isAll = tokens.readToken().text().equals("all");
    return queries.hasParenthesizedQuery()
        ? new Expression.QueryComparison(left, operator, isAll, queries.parseParenthesizedQuery())
        : new Expression.ArrayComparison(
            left, operator, isAll, tokens.readParenthesized(this::parseExpression));
  }

  private Expression parsePredicate() {
    long startCount = countTokens();
    Expression left = parseOtherOperators();
    boolean isNegated = tokens.acceptText("not");
    if (!isNegated && !tokens.hasText("between", "in", "like", "ilike", "similar", "overlaps")) {
      return left;
    }
    String keyword = tokens.expectText("between", "in", "like", "ilike", "similar", "overlaps");
    return switch (keyword) {
      case "between" -> {
        Expression test = parseBetween(left);
        addRepetitions(countTokens() - startCount);
        yield negateIf(isNegated, test);
      }
      case "in" ->
          negateIf(
              isNegated,
              queries.hasParenthesizedQuery()
                  ? new Expression.QueryComparison(
                      left, "=", false, queries.parseParenthesizedQuery())
                  : new Expression.InList(left, tokens.readParenthesized(this::parseList)));
      case "like", "ilike" ->
          parseRightOperand(
              left,
              (isNegated ? "!~~" : "~~") + (keyword.equals("ilike") ? "*" : ""),
              this::parsePattern);
      case "similar" ->
          throw SqlState.NOT_SUPPORTED.createError("SIMILAR TO is not supported; use LIKE or ~");
      default -> throw SqlState.NOT_SUPPORTED.createError("OVERLAPS is not supported");
    };
  }

  private Expression parsePattern() {
    Expression pattern = parseOtherOperators();
    return tokens.acceptText("escape")
        ? new Call("like_escape", List.of(pattern, parseOtherOperators()))
        : pattern;
  }

  private Expression parseBetween(Expression operand) {
    boolean isSymmetric = !tokens.acceptText("asymmetric") && tokens.acceptText("symmetric");
    Expression lower = parseOtherOperators();
    tokens.expectText("and");
    Expression upper = parseOtherOperators();
    Expression test = createRangeTest(operand, lower, upper);
    return isSymmetric ? new Operator("or", test, createRangeTest(operand, upper, lower)) : test;
  }

  private static Expression createRangeTest(Expression operand, Expression from, Expression to) {
    return new Operator("and", new Operator(">=", operand, from), new Operator("<=", operand, to));
  }

  private Expression parseOtherOperators() {
    Expression left = parseSum();
    while (true) {
      String symbol;
      if (tokens.acceptSequence("operator", "(")) {
        tokens.acceptSequence("pg_catalog", ".");
        if (tokens.peekToken(0).kind() != Token.Kind.SYMBOL) {
          throw tokens.createSyntaxError();
        }
        symbol = tokens.readToken().text();
        tokens.expectText(")");
      } else if (tokens.hasText(OTHER_OPERATORS)) {
        symbol = tokens.readToken().text();
      } else {
        return left;
      }
      left = parseRightOperand(left, symbol, this::parseSum);
    }
  }

  private Expression parseSum() {
    return parseLeftAssociative(
        () -> parseLeftAssociative(() -> parseLeftAssociative(this::parseZone, "^"), "*", "/", "%"),
        "+",
        "-");
  }

  private Expression parseLeftAssociative(Supplier<Expression> operandParser, String... symbols) {
    Expression left = operandParser.get();
    while (tokens.hasText(symbols)) {
      left = new Operator(tokens.readToken().text(), left, operandParser.get());
    }
    return left;
  }

  private Expression parseZone() {
    Expression operand = parseSign();
    while (tokens.acceptSequence("at", "time", "zone")) {
      operand = new Call("timezone", List.of(parseSign(), operand));
    }
    return operand;
  }

  private Expression parseSign() {
    if (tokens.acceptText("@")) {
      return new Operator("@", parseSum());
    }
    if (!tokens.hasText("-", "+")) {
      return parsePostfix();
    }
    String sign = tokens.readToken().text();
    Expression operand = parseSign();
    // The sign is part of a constant, so that -2147483648 is an integer.
    return sign.equals("-")
            && operand instanceof Literal(Literal.Kind kind, String text)
            && kind == Literal.Kind.NUMERIC
        ? new Literal(kind, text.startsWith("-") ? text.substring(1) : "-" + text)
        : new Operator(sign, operand);
  }

  private Expression parsePostfix() {
    Expression operand = parsePrimary();
    while (true) {
      if (tokens.acceptText("::")) {
        operand = types.parseType(operand);
      } else if (tokens.acceptText("[")) {
        operand = new Operator("[]", operand, parseExpression());
        tokens.expectText("]");
      } else if (tokens.acceptText(".")) {
        operand = new Expression.FieldSelection(operand, tokens.readName());
      } else if (tokens.acceptText("collate")) {
        tokens.acceptSequence("pg_catalog", ".");
        String name = tokens.readName();
        if (!name.equals("default") && !name.equals("C") && !name.equals("POSIX")) {
          throw SqlState.NOT_SUPPORTED.createError("collation \"%s\" is not supported", name);
        }
      } else {
        return operand;
      }
    }
  }

  private Expression parsePrimary() {
    if (queries.hasParenthesizedQuery()) {
      return new Subquery(Subquery.Kind.SCALAR, queries.parseParenthesizedQuery());
    }
    if (tokens.hasText("(")) {
      List<Expression> elements = tokens.readParenthesized(this::parseList);
      return elements.size() == 1 ? elements.getFirst() : new Expression.Row(elements);
    }
    if (types.hasTypedLiteral()) {
      return types.parseTypedLiteral();
    }
    return switch (tokens.peekToken(0).kind()) {
      case STRING -> new Literal(Literal.Kind.STRING, tokens.readToken().text());
      case NUMBER -> new Literal(Literal.Kind.NUMERIC, tokens.readToken().text());
      case PARAMETER -> new Expression.Parameter(Integer.parseInt(tokens.readToken().text()));
      case QUOTED_IDENTIFIER -> parseName();
      case WORD -> parseKeyword();
      case SYMBOL -> throw tokens.createSyntaxError();
    };
  }

  private Expression parseKeyword() {
    boolean hasParenthesis = tokens.peekToken(1).matchesText("(");
    if (tokens.acceptText("null")) {
      return Expression.NULL;
    } else if (tokens.hasText("true", "false")) {
      return new Literal(Literal.Kind.BOOLEAN, tokens.readToken().text());
    } else if (tokens.acceptText("case")) {
      return parseCase();
    } else if (tokens.acceptSequence("array", "[")) {
      List<Expression> elements = tokens.hasText("]") ? List.of() : parseList();
      tokens.expectText("]");
      return new Expression.ArrayConstructor(elements);
    } else if (!hasParenthesis) {
      return tokens.hasText(KEYWORD_FUNCTIONS)
          ? new Call(tokens.readToken().text(), List.of())
          : parseName();
    }
    String name = tokens.readToken().text();
    return switch (name) {
      case "exists" -> new Subquery(Subquery.Kind.EXISTS, queries.parseParenthesizedQuery());
      case "array" -> new Subquery(Subquery.Kind.ARRAY, queries.parseParenthesizedQuery());
      case "row" -> new Expression.Row(tokens.readParenthesized(this::parseList));
      case "cast" -> tokens.readParenthesized(() -> types.parseType(parseBefore("as")));
      case "extract" -> tokens.readParenthesized(this::parseExtract);
      case "position" -> tokens.readParenthesized(this::parsePosition);
      case "substring" -> tokens.readParenthesized(this::parseSubstring);
      case "trim" -> tokens.readParenthesized(this::parseTrim);
      default -> parseCall(List.of(), name);
    };
  }

  private Expression parseName() {
    List<String> qualifier = new ArrayList<>();
    String name = tokens.readIdentifier();
    while (tokens.acceptText(".")) {
      qualifier.add(name);
      if (tokens.acceptText("*")) {
        return new Expression.Star(qualifier);
      }
      name = tokens.readName();
    }
    return tokens.hasText("(")
        ? parseCall(qualifier, name)
        : new Expression.ColumnName(qualifier, name);
  }

  private Expression parseCase() {
    long startCount = countTokens();
    Expression operand = tokens.hasText("when") ? null : parseExpression();
    long operandCount = countTokens() - startCount;
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    do {
      tokens.expectText("when");
      addRepetitions(operandCount);
      Expression test = parseBefore("then");
      conditions.add(operand == null ? test : new Operator("=", operand, test));
      results.add(parseExpression());
    } while (tokens.hasText("when"));
    Expression defaultResult = tokens.acceptText("else") ? parseExpression() : Expression.NULL;
    tokens.expectText("end");
    return new Expression.Case(conditions, results, defaultResult);
  }

  private Expression parseBefore(String keyword) {
    Expression expression = parseExpression();
    tokens.expectText(keyword);
    return expression;
  }

  private Expression parseExtract() {
    Expression unit = new Literal(Literal.Kind.STRING, tokens.readToken().text());
    tokens.expectText("from");
    return new Call("extract", List.of(unit, parseExpression()));
  }

  private Expression parsePosition() {
    Expression part = parseOtherOperators();
    tokens.expectText("in");
    return new Call("position", List.of(parseOtherOperators(), part));
  }

  private Expression parseSubstring() {
    List<Expression> arguments = parseList();
    if (arguments.size() == 1) {
      arguments.add(
          tokens.acceptText("from") ? parseExpression() : new Literal(Literal.Kind.NUMERIC, "1"));
      if (tokens.acceptText("for")) {
        arguments.add(parseExpression());
      }
    }
    return new Call("substring", arguments);
  }

  private Expression parseTrim() {
    String name =
        tokens.acceptText("leading") ? "ltrim" : tokens.acceptText("trailing") ? "rtrim" : "btrim";
    tokens.acceptText("both");
    List<Expression> arguments = tokens.hasText("from") ? new ArrayList<>() : parseList();
    if (tokens.acceptText("from")) {
      arguments.addAll(0, parseList());
    }
    return new Call(name, arguments);
  }

  private long countTokens() {
    return tokens.getIndex() + repeatedTokenCount;
  }

  /** BETWEEN and CASE repeat an operand in the tree, so nesting them multiplies its size. */
  private void addRepetitions(long tokenCount) {
    repeatedTokenCount += tokenCount;
    if (repeatedTokenCount > MAX_REPEATED_TOKEN_COUNT) {
      throw SqlState.LIMIT_EXCEEDED.createError("BETWEEN or CASE is nested too deeply");
    }
  }

  private static Expression negateIf(boolean isNegated, Expression test) {
    return isNegated ? new Operator("not", test) : test;
  }
}
