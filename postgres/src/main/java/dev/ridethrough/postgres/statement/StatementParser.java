package dev.ridethrough.postgres.statement;

import dev.ridethrough.postgres.statement.Statement.Transaction;
import dev.ridethrough.postgres.statement.Statement.Transaction.Action;
import dev.ridethrough.postgres.statement.Token.Kind;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the statements around queries: transactions, settings, cursors, COPY and SUBSCRIBE. */
public final class StatementParser {
  private static final Set<String> WRITE_KEYWORDS =
      Set.of(
          "insert",
          "update",
          "delete",
          "merge",
          "truncate",
          "create",
          "alter",
          "drop",
          "grant",
          "revoke",
          "comment",
          "refresh",
          "vacuum",
          "analyze",
          "lock");
  private static final Set<String> UNSUPPORTED_KEYWORDS =
      Set.of("explain", "prepare", "execute", "listen", "unlisten", "notify", "call", "do");

  private final List<Token> tokens;
  private int index;

  private StatementParser(List<Token> tokens) {
    this.tokens = tokens;
  }

  /** Text without a statement gives one {@link Statement.Empty}. */
  public static List<Statement> parseStatements(String sql) {
    List<Statement> statements = new ArrayList<>();
    for (List<Token> tokens : Lexer.splitStatements(sql)) {
      StatementParser parser = new StatementParser(tokens);
      statements.add(parser.parseStatement());
      parser.expectEnd();
    }
    return statements.isEmpty() ? List.of(new Statement.Empty()) : statements;
  }

  private Statement parseStatement() {
    String keyword = readToken().text();
    return switch (keyword) {
      case "begin", "start" -> parseTransaction(Action.BEGIN);
      case "commit", "end" -> parseTransaction(Action.COMMIT);
      case "rollback", "abort" -> parseTransaction(Action.ROLLBACK);
      case "savepoint" -> parseSavepoint(Action.SAVEPOINT);
      case "release" -> parseSavepoint(Action.RELEASE);
      case "set" -> parseSet();
      case "reset" -> new Statement.Set(acceptText("all") ? null : readSettingName(), null, false);
      case "show" -> new Statement.Show(readSettingName());
      case "discard" -> {
        expectText("all");
        yield new Statement.Discard();
      }
      case "deallocate" -> {
        acceptText("prepare");
        yield new Statement.Deallocate(acceptText("all") ? null : readName());
      }
      case "declare" -> parseDeclare();
      case "fetch", "move" -> parseFetch(keyword.equals("move"));
      case "close" -> new Statement.Close(acceptText("all") ? null : readName());
      case "copy" -> parseCopy();
      case "subscribe" ->
          throw SqlState.NOT_SUPPORTED.createError(
              "SUBSCRIBE never ends; use COPY (SUBSCRIBE ...) TO STDOUT, or DECLARE c CURSOR FOR"
                  + " SUBSCRIBE ... with FETCH");
      default -> parseQuery(tokens);
    };
  }

  /** Parses {@code queryTokens}, and consumes the rest of the statement if they end it. */
  private Statement.Query parseQuery(List<Token> queryTokens) {
    if (!queryTokens.isEmpty() && queryTokens.getLast() == tokens.getLast()) {
      index = tokens.size();
    }
    StatementParser parser = new StatementParser(queryTokens);
    if (parser.acceptText("select", "with", "values", "table", "(")) {
      return new Statement.Select(List.copyOf(queryTokens));
    }
    String keyword = parser.readToken().text();
    if (WRITE_KEYWORDS.contains(keyword)) {
      throw SqlState.READ_ONLY.createError(
          "cannot execute %s, because results are read-only", keyword.toUpperCase(Locale.ROOT));
    }
    if (UNSUPPORTED_KEYWORDS.contains(keyword)) {
      throw SqlState.NOT_SUPPORTED.createError(
          "%s is not supported", keyword.toUpperCase(Locale.ROOT));
    }
    parser.index = 0;
    parser.expectText("subscribe");
    parser.acceptText("to");
    String name = parser.readName();
    Statement.Query query =
        parser.acceptText(".")
            ? new Statement.Subscribe(name, parser.readName())
            : new Statement.Subscribe(null, name);
    parser.expectEnd();
    return query;
  }

  private Statement parseTransaction(Action action) {
    acceptText("work", "transaction");
    if (action == Action.ROLLBACK && acceptText("to")) {
      return parseSavepoint(Action.ROLLBACK_TO_SAVEPOINT);
    }
    if (action == Action.BEGIN) {
      parseTransactionModes();
    }
    return new Transaction(action);
  }

  private Statement parseSavepoint(Action action) {
    acceptText("savepoint");
    readName();
    return new Transaction(action);
  }

  private void parseTransactionModes() {
    while (index < tokens.size()) {
      if (acceptText("repeatable", "serializable")) {
        throw SqlState.NOT_SUPPORTED.createError(
            "each statement reads the current results, so the isolation level is READ COMMITTED");
      }
      expectText(
          "isolation",
          "level",
          "read",
          "committed",
          "uncommitted",
          "only",
          "write",
          "not",
          "deferrable",
          ",");
    }
  }

  private Statement parseSet() {
    boolean isLocal = acceptText("local");
    acceptText("session");
    if (acceptText("characteristics")) {
      expectText("as");
    }
    if (acceptText("transaction")) {
      parseTransactionModes();
      return new Statement.Set("transaction_isolation", null, isLocal);
    }
    String name = readSettingName();
    acceptText("to", "=");
    if (acceptText("default", "local")) {
      return new Statement.Set(name, null, isLocal);
    }
    List<String> values = new ArrayList<>();
    do {
      values.add((acceptText("-") ? "-" : "") + readToken().text());
    } while (acceptText(","));
    return new Statement.Set(name, String.join(", ", values), isLocal);
  }

  private String readSettingName() {
    if (acceptText("time")) {
      expectText("zone");
      return "timezone";
    }
    if (acceptText("transaction")) {
      expectText("isolation");
      expectText("level");
      return "transaction_isolation";
    }
    String name = readName().toLowerCase(Locale.ROOT);
    return switch (name) {
      case "names" -> "client_encoding";
      case "schema" -> "search_path";
      default -> name;
    };
  }

  private Statement parseDeclare() {
    String name = readName();
    acceptText("asensitive", "insensitive");
    if (acceptText("no")) {
      expectText("scroll");
    }
    if (acceptText("scroll", "binary")) {
      throw SqlState.NOT_SUPPORTED.createError("a cursor cannot be SCROLL or BINARY");
    }
    expectText("cursor");
    boolean isHeld = acceptText("with");
    if (isHeld || acceptText("without")) {
      expectText("hold");
    }
    expectText("for");
    return new Statement.Declare(name, parseQuery(tokens.subList(index, tokens.size())), isHeld);
  }

  private Statement parseFetch(boolean isMove) {
    if (acceptText("prior", "first", "last", "absolute", "relative", "backward", "-")) {
      throw SqlState.NOT_SUPPORTED.createError("a cursor can only move forward");
    }
    acceptText("forward", "next");
    long maxRowCount = 1;
    if (acceptText("all")) {
      maxRowCount = Long.MAX_VALUE;
    } else if (index < tokens.size() && tokens.get(index).text().matches("\\d{1,18}")) {
      maxRowCount = Long.parseLong(readToken().text());
    }
    acceptText("from", "in");
    String name = readName();
    Duration timeout = null;
    if (acceptText("with")) {
      expectText("(");
      expectText("timeout");
      acceptText("=");
      timeout = Durations.parseDuration("timeout", readToken().text());
      expectText(")");
    }
    return new Statement.Fetch(name, maxRowCount, timeout, isMove);
  }

  private Statement parseCopy() {
    int startIndex = index;
    int depth = 0;
    while (depth > 0 || !acceptText("to")) {
      if (depth == 0 && acceptText("from")) {
        throw SqlState.READ_ONLY.createError(
            "cannot execute COPY FROM, because results are read-only");
      }
      Token token = readToken();
      depth += token.matchesText("(") ? 1 : token.matchesText(")") ? -1 : 0;
    }
    List<Token> source = tokens.subList(startIndex, index - 1);
    Statement.Query query =
        source.size() > 1 && source.getFirst().matchesText("(")
            ? parseQuery(source.subList(1, source.size() - 1))
            : new Statement.Select(
                Stream.concat(Stream.of(new Token(Kind.WORD, "table")), source.stream()).toList());
    if (!acceptText("stdout")) {
      throw SqlState.PERMISSION_DENIED.createError(
          "COPY writes only to STDOUT; psql's \\copy saves that in a file");
    }
    boolean isCsv = false;
    boolean hasHeader = false;
    while (index < tokens.size()) {
      String option = readToken().text().toLowerCase(Locale.ROOT);
      switch (option) {
        case "with", "(", ")", ",", "format", "text" -> {}
        case "csv" -> isCsv = true;
        case "header" -> {
          hasHeader = !acceptText("false", "off");
          acceptText("true", "on");
        }
        default ->
            throw SqlState.NOT_SUPPORTED.createError(
                "COPY has the options FORMAT text, FORMAT csv and HEADER, not %s", option);
      }
    }
    return new Statement.Copy(query, isCsv, hasHeader);
  }

  private String readName() {
    @Nullable Kind kind = index < tokens.size() ? tokens.get(index).kind() : null;
    if (kind != Kind.WORD && kind != Kind.QUOTED_IDENTIFIER) {
      throw createSyntaxError();
    }
    return readToken().text();
  }

  private Token readToken() {
    if (index == tokens.size()) {
      throw createSyntaxError();
    }
    return tokens.get(index++);
  }

  /** Consumes the next token if it is one of {@code alternatives}. */
  private boolean acceptText(String... alternatives) {
    if (index < tokens.size() && Stream.of(alternatives).anyMatch(tokens.get(index)::matchesText)) {
      index++;
      return true;
    }
    return false;
  }

  private void expectText(String... alternatives) {
    if (!acceptText(alternatives)) {
      throw createSyntaxError();
    }
  }

  private void expectEnd() {
    if (index < tokens.size()) {
      throw createSyntaxError();
    }
  }

  private PostgresException createSyntaxError() {
    return index == tokens.size()
        ? SqlState.SYNTAX_ERROR.createError("syntax error at end of input")
        : SqlState.SYNTAX_ERROR.createError(
            "syntax error at or near \"%s\"", tokens.get(index).formatSql());
  }
}
