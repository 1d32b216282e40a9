package dev.ridethrough.postgres.engine;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.runtime.api.ResultSource;
import dev.ridethrough.runtime.api.RowScan;
import dev.ridethrough.runtime.api.RowSelection;
import dev.ridethrough.runtime.result.RowCursor;
import dev.ridethrough.runtime.result.RowDecoder;
import dev.ridethrough.runtime.result.RowLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables that one statement sees. A job is a schema, with two tables for each query. They are
 * listed on first use, so a statement without a table does not wait for the log.
 */
public final class Catalog {
  /** The columns of {@link #describeColumns}, from which catalog.sql derives its tables. */
  public static final List<Column> DESCRIPTION_COLUMNS =
      Stream.of(
              "schema_oid BIGINT",
              "schema_name VARCHAR",
              "table_oid BIGINT",
              "table_name VARCHAR",
              "is_visible BOOLEAN",
              "ordinal INT",
              "column_name VARCHAR",
              "type_oid BIGINT",
              "numeric_precision INT",
              "numeric_scale INT")
          .map(definition -> definition.split(" ", 2))
          .map(parts -> new Column(parts[0], ColumnType.of(Kind.valueOf(parts[1]))))
          .toList();

  private static final String LATEST_SUFFIX = "_latest";
  private static final long FIRST_USER_OID = 16_384;

  /** The results of a query, or those of its newest window. */
  public record Table(String schema, String name, QueryHandle query, boolean isLatestOnly) {
    public RowLayout createLayout() {
      return RowLayout.fromQuery(query);
    }
  }

  private final ResultSource source;
  private final RowDecoder decoder;
  private final Settings settings;
  private @Nullable List<Table> tables;

  public Catalog(ResultSource source, RowDecoder decoder, Settings settings) {
    this.source = source;
    this.decoder = decoder;
    this.settings = settings;
  }

  /** Prefers names in the same case. A name without a schema must not be in several jobs. */
  public Table findTable(@Nullable String schema, String name) {
    List<String> schemas = schema == null ? listSearchedSchemas() : List.of(schema);
    for (BiPredicate<String, String> equality :
        List.<BiPredicate<String, String>>of(String::equals, String::equalsIgnoreCase)) {
      List<Table> matches =
          listTables().stream()
              .filter(table -> equality.test(table.name, name))
              .filter(table -> schemas.stream().anyMatch(each -> equality.test(table.schema, each)))
              .toList();
      if (matches.size() == 1) {
        return matches.getFirst();
      }
      if (matches.size() > 1) {
        throw SqlState.TABLE_NOT_FOUND.createError(
            "relation \"%s\" is ambiguous; use one of %s",
            name, matches.stream().map(table -> table.schema + "." + table.name).toList());
      }
    }
    throw SqlState.TABLE_NOT_FOUND.createError(
        "relation \"%s\" does not exist", schema == null ? name : schema + "." + name);
  }

  public RowFeed openFeed(Table table) {
    if (table.isLatestOnly) {
      throw SqlState.NOT_SUPPORTED.createError(
          "SUBSCRIBE takes %s, not %s", table.query.getQuery().name(), table.name);
    }
    return new RowFeed(source, table.query);
  }

  /** Returns whether {@code selection} has a closed window whose result is still being computed. */
  public boolean hasPendingWindows(Table table, RowSelection selection) {
    return !selection.isLatestOnly()
        && source.hasPendingWindows(
            table.query, selection.fromEndMillis(), selection.toEndMillis());
  }

  public RowCursor openScan(Table table, RowSelection selection, Runnable cancellationCheck) {
    return new RowScan(source, decoder, table.query, selection, cancellationCheck);
  }

  public List<String> listSearchedSchemas() {
    return settings.listSearchedSchemas(
        listTables().stream().map(Table::schema).distinct().toList());
  }

  /** Returns a row for each column of each table. */
  public RowCursor describeColumns() {
    List<String> searchedSchemas = listSearchedSchemas();
    Map<Long, String> namesByOid = new HashMap<>();
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (Table table : listTables()) {
      long schemaOid = assignOid(table.schema, namesByOid);
      long tableOid = assignOid(table.schema + "." + table.name, namesByOid);
      int ordinal = 0;
      for (Column column : table.createLayout().columns()) {
        ordinal++;
        boolean isDecimal = column.type().kind() == Kind.DECIMAL;
        rows.add(
            new @Nullable Object[] {
              schemaOid,
              table.schema,
              tableOid,
              table.name,
              searchedSchemas.contains(table.schema),
              ordinal,
              column.name(),
              PostgresType.fromColumnType(column.type()).getOid(),
              isDecimal ? column.type().precision() : null,
              isDecimal ? column.type().scale() : null
            });
      }
    }
    return RowCursor.fromRows(rows);
  }

  private List<Table> listTables() {
    if (tables == null) {
      List<Table> all = new ArrayList<>();
      for (QueryHandle query : source.listQueries()) {
        all.add(new Table(query.plan().name(), query.getQuery().name(), query, false));
      }
      Set<List<String>> queryNames =
          all.stream().map(table -> List.of(table.schema, table.name)).collect(Collectors.toSet());
      for (Table table : List.copyOf(all)) {
        if (!queryNames.contains(List.of(table.schema, table.name + LATEST_SUFFIX))) {
          all.add(new Table(table.schema, table.name + LATEST_SUFFIX, table.query, true));
        }
      }
      all.sort(Comparator.comparing(Table::schema).thenComparing(Table::name));
      tables = all;
    }
    return tables;
  }

  /** An OID follows from the name, so it is the same in the next statement and on any gateway. */
  private static long assignOid(String name, Map<Long, String> namesByOid) {
    long oid = FIRST_USER_OID + (name.hashCode() & 0x3fff_ffff);
    while (!namesByOid.computeIfAbsent(oid, _ -> name).equals(name)) {
      oid++;
    }
    return oid;
  }
}
