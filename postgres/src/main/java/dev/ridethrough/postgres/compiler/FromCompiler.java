package dev.ridethrough.postgres.compiler;

import dev.ridethrough.postgres.compiler.Scope.Entry;
import dev.ridethrough.postgres.compiler.Scope.Range;
import dev.ridethrough.postgres.compiler.Scope.Source;
import dev.ridethrough.postgres.engine.Catalog;
import dev.ridethrough.postgres.engine.Engine;
import dev.ridethrough.postgres.syntax.Expression;
import dev.ridethrough.postgres.syntax.Table;
import dev.ridethrough.postgres.type.Interval;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.value.Timestamps;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles the items of a FROM clause. {@code outer} has the names of enclosing queries. */
record FromCompiler(Compilation compilation, Scope outer) {
  private static final int MAX_SERIES_LENGTH = 100_000;

  /** {@code lateral} also has the items to the left. */
  Source compileTable(Table table, Scope lateral) {
    return switch (table) {
      case Table.Named named -> compileNamed(named);
      case Table.Derived derived -> {
        compilation.mayHideStatus = true;
        Relation relation =
            new QueryCompiler(compilation)
                .compileQuery(derived.query(), derived.isLateral() ? lateral : outer);
        yield createSource("(" + relation.sql() + ")", null, "", relation.outputs());
      }
      case Table.FunctionCall function -> compileFunction(function, lateral);
      case Table.Aliased aliased ->
          renameSource(compileTable(aliased.table(), lateral), aliased.alias());
      case Table.Join join -> compileJoin(join, lateral);
    };
  }

  static List<String> checkNames(Table.Alias alias, int columnCount) {
    if (alias.columnNames().size() > columnCount) {
      throw SqlState.INVALID_QUERY.createError(
          "table \"%s\" has %d columns available but %d columns specified",
          alias.name(), columnCount, alias.columnNames().size());
    }
    return alias.columnNames();
  }

  private Source compileNamed(Table.Named named) {
    String schema = named.schema();
    String name = named.name();
    if (schema == null && outer.findCommonTable(name) instanceof Scope.CommonTable table) {
      compilation.mayHideStatus = true;
      return createSource(table.alias(), null, name, table.outputs());
    }
    String catalogName = "information_schema".equals(schema) ? schema + "_" + name : name;
    if ((schema == null || schema.equals("pg_catalog") || schema.equals("information_schema"))
        && compilation.context.catalogTables().get(catalogName)
            instanceof List<Engine.CatalogColumn> columns) {
      return createSource(
          Engine.NAME_PREFIX + catalogName + "(" + compilation.getCatalogScanNumber() + ")",
          Objects.requireNonNullElse(schema, "pg_catalog"),
          name,
          columns.stream()
              .map(
                  column ->
                      createOutput(column.name(), new DataType(column.type(), 0, column.isArray())))
              .toList());
    }
    Catalog.Table table = compilation.context.catalog().findTable(schema, name);
    ResultScan scan = new ResultScan(compilation, table);
    List<Entry> columns = scan.listColumns();
    return new Source(
        scan.formatSql(),
        columns,
        List.of(new Range(table.schema(), name, columns)),
        List.of(scan));
  }

  private Source compileFunction(Table.FunctionCall function, Scope lateral) {
    Expression.Call call = function.call();
    if (call.name().equals("pg_get_keywords")) {
      return createSource(
          "(SELECT 'subscribe')", null, "", List.of(createOutput("word", DataType.TEXT)));
    }
    ExpressionCompiler expressions = new ExpressionCompiler(compilation, lateral, Map.of());
    Term term;
    if (call.name().equals("generate_series")) {
      term = compileSeries(expressions.compileList(call.arguments()));
    } else {
      Term value = expressions.compileExpression(call);
      term = Term.formatTerm(value.type(), "SELECT %s", value);
    }
    return createSource(
        term.sql(), null, "", List.of(createOutput(function.columnName(), term.type())));
  }

  /** Returns a subquery, with the type of its one column. */
  private Term compileSeries(List<Term> arguments) {
    Casts casts = new Casts(compilation);
    DataType type =
        arguments.size() < 2
            ? DataType.BOOL
            : Casts.findCommonType(arguments.subList(0, 2), "generate_series");
    if (arguments.size() == 3
        && (type.convertsImplicitly(DataType.TIMESTAMPTZ)
            || arguments.getLast().type().equals(DataType.INTERVAL))) {
      DataType timeType =
          arguments.subList(0, 2).stream().anyMatch(each -> each.type().equals(DataType.TIMESTAMP))
                  && type.equals(DataType.TIMESTAMP)
              ? type
              : DataType.TIMESTAMPTZ;
      Term start = casts.coerceTerm(arguments.getFirst(), timeType, "generate_series");
      Term stop = casts.coerceTerm(arguments.get(1), timeType, "generate_series");
      Term step = casts.coerceTerm(arguments.getLast(), DataType.INTERVAL, "generate_series");
      if (step.findValue() instanceof Interval span && span.months() == 0 && span.days() == 0) {
        return formatSeries(
            timeType, List.of(start, stop, Term.createConstant(span.micros(), DataType.INT8)));
      }
      ZoneId zone = timeType.equals(DataType.TIMESTAMP) ? ZoneOffset.UTC : compilation.zone;
      Term times =
          compilation.callJava(
              "generate_series",
              timeType.createArrayType(),
              List.of(start, stop, step),
              each -> listTimes(each.getLong(0), each.getLong(1), each.getInterval(2), zone));
      return Term.formatTerm(timeType, "SELECT unnest(%s)", times);
    }
    DataType common = Casts.findCommonType(arguments, "generate_series");
    if (!type.isInteger() || !common.isInteger() || arguments.size() > 3) {
      throw FunctionTable.createLookupError("generate_series", arguments);
    }
    DataType integerType = common.equals(DataType.INT8) ? common : DataType.INT4;
    return formatSeries(
        integerType, arguments.stream().map(each -> casts.convertTerm(each, integerType)).toList());
  }

  private Term formatSeries(DataType type, List<Term> arguments) {
    String column = compilation.createAlias("generate_series");
    return new Term(
        "(SELECT %s FROM generate_series(%s) AS %s(%s))"
            .formatted(
                EngineValues.formatCast(column, type),
                Term.joinSql(arguments),
                compilation.createAlias(""),
                column),
        type);
  }

  private static List<Long> listTimes(
      long startMicros, long stopMicros, Interval step, ZoneId zone) {
    boolean isAscending = step.computeTotalMicros().signum() >= 0;
    List<Long> times = new ArrayList<>();
    for (long micros = startMicros;
        isAscending ? micros <= stopMicros : micros >= stopMicros;
        micros = Timestamps.addInterval(micros, step, zone)) {
      times.add(micros);
      if (times.size() > MAX_SERIES_LENGTH) {
        throw SqlState.LIMIT_EXCEEDED.createError(
            "generate_series has over %d rows with step=%s", MAX_SERIES_LENGTH, step);
      }
    }
    return times;
  }

  private Source compileJoin(Table.Join join, Scope lateral) {
    compilation.mayHideStatus = true;
    Source left = compileTable(join.left(), lateral);
    Source right = compileTable(join.right(), new Scope(lateral, left));
    for (Range range : right.ranges()) {
      if (left.ranges().stream()
          .anyMatch(
              other ->
                  other.name().equals(range.name())
                      && (other.schema() == null
                          || range.schema() == null
                          || other.schema().equals(range.schema())))) {
        throw SqlState.INVALID_QUERY.createError(
            "table name \"%s\" specified more than once", range.name());
      }
    }
    List<Entry> columns = new ArrayList<>(concatLists(left.columns(), right.columns()));
    List<Range> ranges = concatLists(left.ranges(), right.ranges());
    List<Term> conditions = new ArrayList<>();
    if (join.condition() != null) {
      Scope scope = new Scope(outer, new Source("", columns, ranges, List.of()));
      conditions.add(
          new ExpressionCompiler(compilation, scope, Map.of())
              .compileCondition(join.condition(), "JOIN/ON"));
    }
    List<String> names = join.usingNames();
    if (join.isNatural()) {
      names =
          left.columns().stream()
              .map(Entry::name)
              .filter(name -> right.columns().stream().anyMatch(each -> each.name().equals(name)))
              .toList();
    }
    for (String name : names) {
      Entry leftColumn = new Scope(null, left).resolveColumn(List.of(), name);
      Entry rightColumn = new Scope(null, right).resolveColumn(List.of(), name);
      if (!columns.remove(leftColumn) || !columns.remove(rightColumn)) {
        throw SqlState.INVALID_QUERY.createError(
            "column name \"%s\" appears more than once in USING clause", name);
      }
      columns.add(conditions.size(), mergeColumns(join.kind(), leftColumn, rightColumn));
      conditions.add(
          new Comparisons(compilation).compareTerms("=", leftColumn.term(), rightColumn.term()));
    }
    String sql =
        conditions.isEmpty() && join.kind().equals("inner")
            ? "(%s CROSS JOIN %s)".formatted(left.sql(), right.sql())
            : "(%s %s JOIN %s ON %s)"
                .formatted(
                    left.sql(),
                    join.kind(),
                    right.sql(),
                    conditions.isEmpty() ? "true" : Comparisons.joinTerms("AND", conditions).sql());
    return new Source(sql, columns, ranges, concatLists(left.scans(), right.scans()));
  }

  private Entry mergeColumns(String joinKind, Entry left, Entry right) {
    Casts casts = new Casts(compilation);
    List<Term> terms = List.of(left.term(), right.term());
    DataType common = Casts.findCommonType(terms, "JOIN/USING");
    Term term;
    if (joinKind.equals("full")) {
      List<Term> unified = casts.unifyTerms(terms, "JOIN/USING");
      term = new Term("coalesce(" + Term.joinSql(unified) + ")", unified.getFirst().type());
    } else {
      // An inner join prefers the side that needs no conversion.
      boolean isRight =
          joinKind.equals("right")
              || (joinKind.equals("inner") && !left.term().type().matchesType(common));
      term = casts.convertTerm(isRight ? right.term() : left.term(), common);
    }
    return new Entry(
        left.name(),
        term,
        left.term().type().equals(right.term().type())
            ? concatLists(left.origins(), right.origins())
            : List.of());
  }

  private static Source renameSource(Source source, Table.Alias alias) {
    List<Entry> columns = new ArrayList<>(source.columns());
    List<String> names = checkNames(alias, columns.size());
    for (int index = 0; index < names.size(); index++) {
      columns.set(
          index,
          new Entry(names.get(index), columns.get(index).term(), columns.get(index).origins()));
    }
    return new Source(
        source.sql(), columns, List.of(new Range(null, alias.name(), columns)), source.scans());
  }

  /** Takes only the names and types of {@code outputs}. */
  private Source createSource(
      String sql, @Nullable String schema, String name, List<Relation.Output> outputs) {
    List<Entry> columns =
        outputs.stream()
            .map(
                each ->
                    new Entry(
                        each.name(),
                        new Term(compilation.createAlias(each.name()), each.term().type()),
                        List.of()))
            .toList();
    return new Source(
        "%s AS %s(%s)"
            .formatted(
                sql,
                compilation.createAlias(name),
                Term.joinSql(columns.stream().map(Entry::term).toList())),
        columns,
        name.isEmpty() ? List.of() : List.of(new Range(schema, name, columns)),
        List.of());
  }

  private static Relation.Output createOutput(String name, DataType type) {
    return new Relation.Output(name, new Term("", type));
  }

  private static <T> List<T> concatLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
