package dev.ridethrough.sql;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The statements of a script in Flink's dialect. journal/sql-scripts.md says why no library parses
 * them.
 *
 * @param tables by normalized name
 * @param views in the order of the script, with the materialized ones
 * @param queries the materialized views and the INSERT statements
 */
record SqlScript(
    List<ScriptOption> settings,
    Map<String, ScriptTable> tables,
    List<ScriptQuery> views,
    List<ScriptQuery> queries) {
  /** No key of a job file is among them, so the first word tells a script from YAML. */
  private static final List<String> STATEMENT_WORDS =
      List.of("SET CREATE INSERT EXECUTE BEGIN DROP SELECT WITH USE ADD ALTER LOAD".split(" ", -1));

  static boolean isScript(String text) {
    return STATEMENT_WORDS.stream().anyMatch(readTokens(text)::startsWith);
  }

  static SqlScript parseScript(String text) {
    SqlScript script =
        new SqlScript(
            new ArrayList<>(), new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>());
    ScriptTokens tokens = readTokens(text);
    tokens.checkClosed();
    do {
      script.readStatement(tokens.readUntil(";"));
    } while (tokens.tryConsume(";"));
    return script;
  }

  /** Returns the views that {@code query} reads, also through other views, in their order. */
  List<ScriptQuery> listReadViews(ScriptQuery query) {
    List<ScriptQuery> readViews = new ArrayList<>();
    for (ScriptQuery view : views.reversed()) {
      if (view.tokens().getFirst().start() < query.tokens().getFirst().start()
          && Stream.concat(Stream.of(query), readViews.stream())
              .anyMatch(reader -> reader.readsRelation(view.name()))) {
        readViews.addFirst(view);
      }
    }
    return readViews;
  }

  /** Removes a byte-order mark, and ends each line with LF. */
  static String normalizeText(String text) {
    return text.replaceFirst("^\uFEFF", "").replaceAll("\\r\\n?", "\n");
  }

  private static ScriptTokens readTokens(String text) {
    return ScriptTokens.fromScript(normalizeText(text));
  }

  private void readStatement(ScriptTokens statement) {
    boolean _ =
        statement.tryConsume("EXECUTE STATEMENT SET BEGIN")
            || statement.tryConsume("BEGIN STATEMENT SET")
            || statement.tryConsume("EXECUTE")
            || statement.tryConsume("END");
    if (statement.tryConsume("SET")) {
      settings.add(ScriptOption.readOption(statement));
    } else if (statement.tryConsume("CREATE")) {
      readCreate(statement);
    } else if (statement.tryConsume("INSERT INTO")) {
      readInsert(statement);
    } else if (statement.tryConsume("DROP")) {
      readDrop(statement);
    } else if (statement.startsWith("SELECT") || statement.startsWith("WITH")) {
      throw statement.createError("a query needs a name; write CREATE MATERIALIZED VIEW name AS");
    } else if (statement.hasNext()) {
      throw statement.createSyntaxError("SET, CREATE or INSERT INTO");
    }
  }

  private void readCreate(ScriptTokens statement) {
    statement.tryConsume("TEMPORARY");
    boolean isMaterialized = statement.tryConsume("MATERIALIZED");
    boolean isTable = !isMaterialized && statement.tryConsume("TABLE");
    if (!isTable && !statement.tryConsume("VIEW")) {
      throw statement.createSyntaxError("TABLE, VIEW or MATERIALIZED VIEW");
    }
    statement.tryConsume("IF NOT EXISTS");
    String name = statement.readName();
    if (isDeclared(name)) {
      throw statement.createError("a table or view named %s is already declared".formatted(name));
    }
    if (isTable) {
      tables.put(ScriptTokens.normalizeName(name), new ScriptTable(name, statement));
      return;
    }
    List<String> columnNames = statement.startsWith("(") ? statement.readNames() : List.of();
    ScriptTable.skipComment(statement);
    statement.consumeWords("AS");
    views.add(readQuery(name, columnNames, statement));
    if (isMaterialized) {
      queries.add(views.getLast());
    }
  }

  /** As in Flink, the columns of a declared table name those of the query by position. */
  private void readInsert(ScriptTokens statement) {
    String name = statement.readName();
    ScriptTable table = tables.get(ScriptTokens.normalizeName(name));
    List<String> columnNames = List.of();
    if (statement.startsWith("(")
        && Stream.of("( SELECT", "( WITH", "( (").noneMatch(statement::startsWith)) {
      columnNames = statement.readNames();
    } else if (table != null) {
      columnNames =
          table.getColumns().stream()
              .filter(column -> column.expression() == null && !column.isMetadata())
              .map(ScriptColumn::name)
              .toList();
    }
    queries.add(readQuery(table == null ? name : table.getName(), columnNames, statement));
  }

  /** A script starts with an empty catalog, so dropping what it has not declared does nothing. */
  private void readDrop(ScriptTokens statement) {
    statement.readUntil("IF EXISTS");
    if (!statement.tryConsume("IF EXISTS") || isDeclared(statement.readName())) {
      throw statement.createError("DROP is not supported; remove the declaration instead");
    }
    statement.checkEnd();
  }

  private boolean isDeclared(String name) {
    return tables.containsKey(ScriptTokens.normalizeName(name))
        || views.stream().anyMatch(view -> view.name().equalsIgnoreCase(name));
  }

  private static ScriptQuery readQuery(String name, List<String> columns, ScriptTokens statement) {
    if (!statement.hasNext()) {
      throw statement.createSyntaxError("SELECT");
    }
    return new ScriptQuery(
        name, columns, statement.listRemainingTokens(), statement.getLineNumber());
  }
}
