package dev.ridethrough.postgres.statement;

import dev.ridethrough.postgres.statement.Statement.Transaction;
import dev.ridethrough.postgres.statement.Statement.Transaction.Action;
import dev.ridethrough.postgres.statement.Token.Kind;
import dev.ridethrough.postgres.type.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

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
      Set.of("explain", "prepare", "execute", "listen", "notify", "call", "do");

  private static final String[] COMMAND_KEYWORDS =
      "begin start commit end rollback abort savepoint release set reset show discard deallocate declare fetch move close copy unlisten subscribe"
          .split(" ");

  private final TokenReader tokens;

  private StatementParser(List<Token> tokens) {
    this.tokens = new TokenReader(tokens);
  }

  /** Text without a statement gives one {@link Statement.Empty}. */
  public static List<Statement> parseStatements(String sql) {
    List<Statement> statements = new ArrayList<>();
    for (List<Token> tokens : Lexer.splitStatements(sql)) {
      StatementParser parser = new StatementParser(tokens);
      statements.add(parser.parseStatement());
      parser.tokens.expectEnd();
    }
    return statements.isEmpty() ? List.of(new Statement.Empty()) : statements;
  }

  /** Returns the parts of a name such as {@code grid."Load"}. */
  public static List<String> parseQualifiedName(String text) {
    TokenReader tokens =
        new TokenReader(Lexer.splitStatements(text).stream().flatMap(List::stream).toList());
    List<String> parts = new ArrayList<>();
    do {
      parts.add(tokens.readName());
    } while (tokens.acceptText("."));
    tokens.expectEnd();
    return parts;
  }

  private Statement parseStatement() {
    if (!tokens.hasText(COMMAND_KEYWORDS)) {
      return parseQuery();
    }
    String keyword = tokens.readToken().text();
    return switch (keyword) {
      case "begin", "start" -> parseTransaction(Action.BEGIN);
      case "commit", "end" -> parseTransaction(Action.COMMIT);
      case "rollback", "abort" -> parseTransaction(Action.ROLLBACK);
      case "savepoint" -> parseSavepoint(Action.SAVEPOINT);
      case "release" -> parseSavepoint(Action.RELEASE);
      case "set" -> parseSet();
      case "reset" ->
          new Statement.Set(tokens.acceptText("all") ? null : readSettingName(), null, false);
      case "show" -> new Statement.Show(readSettingName());
      case "discard" -> {
        tokens.expectText("all");
        yield new Statement.Discard();
      }
      case "deallocate" -> {
        tokens.acceptText("prepare");
        yield new Statement.Deallocate(tokens.acceptText("all") ? null : tokens.readName());
      }
      case "declare" -> parseDeclare();
      case "fetch", "move" -> parseFetch(keyword.equals("move"));
      case "close" -> new Statement.Close(tokens.acceptText("all") ? null : tokens.readName());
      case "copy" -> parseCopy();
      case "unlisten" -> {
        tokens.readToken();
        yield new Statement.Unlisten();
      }
      default ->
          throw SqlState.NOT_SUPPORTED.createError(
              "SUBSCRIBE never ends; use COPY (SUBSCRIBE ...) TO STDOUT, or DECLARE c CURSOR FOR"
                  + " SUBSCRIBE ... with FETCH");
    };
  }

  /** Consumes all tokens. */
  private Statement.Query parseQuery() {
    if (tokens.hasText("select", "with", "values", "table", "(")) {
      return new Statement.Select(tokens.readRest());
    }
    String keyword = tokens.peekToken(0).text();
    if (WRITE_KEYWORDS.contains(keyword)) {
      throw SqlState.READ_ONLY.createError(
          "cannot execute %s, because results are read-only", keyword.toUpperCase(Locale.ROOT));
    }
    if (UNSUPPORTED_KEYWORDS.contains(keyword)) {
      throw SqlState.NOT_SUPPORTED.createError(
          "%s is not supported", keyword.toUpperCase(Locale.ROOT));
    }
    tokens.expectText("subscribe");
    tokens.acceptText("to");
    String name = tokens.readName();
    Statement.Query query =
        tokens.acceptText(".")
            ? new Statement.Subscribe(name, tokens.readName())
            : new Statement.Subscribe(null, name);
    tokens.expectEnd();
    return query;
  }

  private Statement parseTransaction(Action action) {
    tokens.acceptText("work", "transaction");
    if (action == Action.ROLLBACK && tokens.acceptText("to")) {
      return parseSavepoint(Action.ROLLBACK_TO_SAVEPOINT);
    }
    if (action == Action.BEGIN) {
      parseTransactionModes();
    }
    return new Transaction(action);
  }

  private Statement parseSavepoint(Action action) {
    tokens.acceptText("savepoint");
    tokens.readName();
    return new Transaction(action);
  }

  private void parseTransactionModes() {
    while (tokens.hasMore()) {
      if (tokens.acceptText("repeatable", "serializable")) {
        throw SqlState.NOT_SUPPORTED.createError(
            "each statement reads the current results, so the isolation level is READ COMMITTED");
      }
      tokens.expectText(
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
    boolean isLocal = tokens.acceptText("local");
    tokens.acceptText("session");
    if (tokens.acceptText("characteristics")) {
      tokens.expectText("as");
    }
    if (tokens.acceptText("transaction")) {
      parseTransactionModes();
      return new Statement.Set("transaction_isolation", null, isLocal);
    }
    String name = readSettingName();
    tokens.acceptText("to", "=");
    if (tokens.acceptText("default", "local")) {
      return new Statement.Set(name, null, isLocal);
    }
    List<String> values = new ArrayList<>();
    do {
      values.add((tokens.acceptText("-") ? "-" : "") + tokens.readToken().text());
    } while (tokens.acceptText(","));
    return new Statement.Set(name, String.join(", ", values), isLocal);
  }

  private String readSettingName() {
    if (tokens.acceptText("time")) {
      tokens.expectText("zone");
      return "timezone";
    }
    if (tokens.acceptText("transaction")) {
      tokens.expectText("isolation");
      tokens.expectText("level");
      return "transaction_isolation";
    }
    String name = tokens.readName().toLowerCase(Locale.ROOT);
    return switch (name) {
      case "names" -> "client_encoding";
      case "schema" -> "search_path";
      default -> name;
    };
  }

  private Statement parseDeclare() {
    String name = tokens.readName();
    tokens.acceptText("asensitive", "insensitive");
    if (tokens.acceptText("no")) {
      tokens.expectText("scroll");
    }
    if (tokens.acceptText("scroll", "binary")) {
      throw SqlState.NOT_SUPPORTED.createError("a cursor cannot be SCROLL or BINARY");
    }
    tokens.expectText("cursor");
    boolean isHeld = tokens.acceptText("with");
    if (isHeld || tokens.acceptText("without")) {
      tokens.expectText("hold");
    }
    tokens.expectText("for");
    return new Statement.Declare(name, parseQuery(), isHeld);
  }

  private Statement parseFetch(boolean isMove) {
    if (tokens.acceptText("prior", "first", "last", "absolute", "relative", "backward", "-")) {
      throw SqlState.NOT_SUPPORTED.createError("a cursor can only move forward");
    }
    tokens.acceptText("forward", "next");
    long maxRowCount = 1;
    if (tokens.acceptText("all")) {
      maxRowCount = Long.MAX_VALUE;
    } else if (tokens.peekToken(0).text().matches("\\d{1,18}")) {
      maxRowCount = Long.parseLong(tokens.readToken().text());
    }
    tokens.acceptText("from", "in");
    String name = tokens.readName();
    Duration timeout = null;
    if (tokens.acceptText("with")) {
      tokens.expectText("(");
      tokens.expectText("timeout");
      tokens.acceptText("=");
      timeout = Durations.parseDuration("timeout", tokens.readToken().text());
      tokens.expectText(")");
    }
    return new Statement.Fetch(name, maxRowCount, timeout, isMove);
  }

  private Statement parseCopy() {
    List<Token> source = new ArrayList<>();
    int depth = 0;
    while (depth > 0 || !tokens.acceptText("to")) {
      if (depth == 0 && tokens.acceptText("from")) {
        throw SqlState.READ_ONLY.createError(
            "cannot execute COPY FROM, because results are read-only");
      }
      Token token = tokens.readToken();
      source.add(token);
      depth += token.matchesText("(") ? 1 : token.matchesText(")") ? -1 : 0;
    }

    Statement.Query query =
        source.size() > 1 && source.getFirst().matchesText("(")
            ? new StatementParser(source.subList(1, source.size() - 1)).parseQuery()
            : new Statement.Select(
                Stream.concat(Stream.of(new Token(Kind.WORD, "table")), source.stream()).toList());
    if (!tokens.acceptText("stdout")) {
      throw SqlState.PERMISSION_DENIED.createError(
          "COPY writes only to STDOUT; psql's \\copy saves that in a file");
    }
    boolean isCsv = false;
    boolean hasHeader = false;
    while (tokens.hasMore()) {
      String option = tokens.readToken().text().toLowerCase(Locale.ROOT);
      switch (option) {
        case "with", "(", ")", ",", "format", "text" -> {}
        case "csv" -> isCsv = true;
        case "header" -> {
          hasHeader = !tokens.acceptText("false", "off");
          tokens.acceptText("true", "on");
        }
        default ->
            throw SqlState.NOT_SUPPORTED.createError(
                "COPY has the options FORMAT text, FORMAT csv and HEADER, not %s", option);
      }
    }
    return new Statement.Copy(query, isCsv, hasHeader);
  }
}
