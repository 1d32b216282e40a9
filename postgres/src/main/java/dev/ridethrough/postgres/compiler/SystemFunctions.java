package dev.ridethrough.postgres.compiler;

import static dev.ridethrough.postgres.compiler.DataType.BOOL;
import static dev.ridethrough.postgres.compiler.DataType.INT8;
import static dev.ridethrough.postgres.compiler.DataType.TEXT;
import static dev.ridethrough.postgres.compiler.DataType.TIMESTAMPTZ;

import dev.ridethrough.postgres.engine.Engine;
import dev.ridethrough.postgres.engine.Settings;
import dev.ridethrough.postgres.engine.StatementContext;
import dev.ridethrough.postgres.statement.StatementParser;
import dev.ridethrough.postgres.statement.Token;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.value.Timestamps;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that describe the session and the catalog. */
record SystemFunctions(Compilation compilation) {
  /** The result of {@code _pg_expandarray}, whose fields are NULL because no table has an index. */
  static final DataType INDEX_ENTRY = new DataType(PostgresType.INT4, 1, false);

  /** Returns null if there is no such function. */
  @Nullable Term findCall(String name, List<Term> arguments) {
    return arguments.isEmpty() ? findSessionValue(name) : findCatalogCall(name, arguments);
  }

  private @Nullable Term findSessionValue(String name) {
    StatementContext context = compilation.context;
    Casts casts = new Casts(compilation);
    return switch (name) {
      case "now", "current_timestamp", "transaction_timestamp" -> createTime(context.time());
      case "statement_timestamp", "clock_timestamp" -> createTime(Instant.now());
      case "current_date" -> casts.convertTerm(createTime(context.time()), DataType.DATE);
      case "localtimestamp" -> casts.convertTerm(createTime(context.time()), DataType.TIMESTAMP);
      case "user", "current_user", "session_user", "current_role" ->
          createText(context.settings().getValue("session_authorization"));
      case "current_database", "current_catalog" -> createText("ridethrough");
      case "current_schema" ->
          createText(context.catalog().listSearchedSchemas().stream().findFirst().orElse(null));
      case "version" ->
          createText(
              "PostgreSQL %s (Ridethrough)"
                  .formatted(context.settings().getValue("server_version")));
      case "pg_is_in_recovery" -> Term.createConstant(false, BOOL);
      // No session can take a lock.
      case "pg_advisory_unlock_all" -> createText("");
      default -> null;
    };
  }

  private @Nullable Term findCatalogCall(String name, List<Term> arguments) {
    Casts casts = new Casts(compilation);
    Term first = arguments.getFirst();
    return switch (name) {
      case "current_schemas" ->
          Term.createConstant(
              compilation.context.catalog().listSearchedSchemas(), TEXT.createArrayType());
      case "current_setting" -> callJava(name, TEXT, arguments, TEXT, this::readSetting);
      case "set_config" -> compileSetConfig(arguments);
      case "pg_table_is_visible" ->
          Term.formatTerm(
              BOOL,
              "%%s IN (SELECT table_oid FROM %s(%d) WHERE is_visible)"
                  .formatted(Engine.SCAN_FUNCTION_NAME, compilation.getCatalogScanNumber()),
              casts.coerceTerm(first, INT8, name));
      case "format_type" ->
          compilation.callJavaWithNulls(
              name,
              TEXT,
              List.of(
                  casts.coerceTerm(first, INT8, name),
                  casts.coerceTerm(arguments.getLast(), INT8, name)),
              SystemFunctions::formatType);
      case "to_regtype" ->
          callJava(name, INT8, arguments, TEXT, each -> findTypeOid(each.getText(0)));
      case "quote_ident" ->
          callJava(name, TEXT, arguments, TEXT, each -> Token.quoteIfNeeded(each.getText(0)));
      case "parse_ident" ->
          callJava(
              name,
              TEXT.createArrayType(),
              arguments,
              TEXT,
              each -> StatementParser.parseQualifiedName(each.getText(0)));
      case "has_table_privilege" ->
          callJava(
              name,
              BOOL,
              List.of(arguments.getLast()),
              TEXT,
              each -> each.getText(0).toUpperCase(Locale.ROOT).contains("SELECT"));
      case "pg_type_is_visible", "pg_function_is_visible", "has_schema_privilege" ->
          Term.createConstant(true, BOOL);
      case "pg_relation_is_publishable", "pg_is_other_temp_schema" ->
          Term.createConstant(false, BOOL);
      case "pg_get_userbyid" -> createText("ridethrough");
      case "pg_encoding_to_char" -> createText("UTF8");
      case "pg_get_expr",
          "pg_get_indexdef",
          "pg_get_partkeydef",
          "pg_get_statisticsobjdef_columns",
          "obj_description",
          "col_description" ->
          createText(null);
      case "pg_table_size" -> Term.createConstant(null, INT8);
      case "pg_size_pretty" -> first.isNull() ? createText(null) : null;
      case "_pg_expandarray" -> Term.createConstant(null, INDEX_ENTRY);
      default -> null;
    };
  }

  /** A query cannot change a setting. asyncpg only switches off {@code jit}, which is off. */
  private Term compileSetConfig(List<Term> arguments) {
    String value = compilation.context.settings().getValue("jit");
    if (arguments.size() != 3
        || !isConstant(arguments.get(0), "jit")
        || !isConstant(arguments.get(1), value)) {
      throw SqlState.NOT_SUPPORTED.createError("set_config is not supported; use SET");
    }
    return createText(value);
  }

  private static boolean isConstant(Term term, String expectedText) {
    return term.constant() instanceof Term.Constant constant
        && expectedText.equals(constant.value());
  }

  /** The first argument has {@code parameterType}. */
  private Term callJava(
      String name,
      DataType result,
      List<Term> arguments,
      DataType parameterType,
      JavaFunction function) {
    List<Term> converted = new ArrayList<>(arguments);
    converted.set(0, new Casts(compilation).coerceTerm(arguments.getFirst(), parameterType, name));
    return compilation.callJava(name, result, converted, function);
  }

  private @Nullable String readSetting(Arguments arguments) {
    Settings settings = compilation.context.settings();
    return arguments.countValues() > 1 && arguments.getValue(1).equals(true)
        ? settings.values().get(arguments.getText(0))
        : settings.getValue(arguments.getText(0));
  }

  private static @Nullable String formatType(Arguments arguments) {
    PostgresType type =
        arguments.findValue(0) instanceof Long oid ? PostgresType.findByOid(oid.intValue()) : null;
    if (type == PostgresType.NUMERIC
        && arguments.findValue(1) instanceof Long modifier
        && modifier > 4) {
      return "numeric(" + ((modifier - 4) >> 16) + "," + ((modifier - 4) & 0xffff) + ")";
    }
    return type == null ? null : type.getSqlName();
  }

  private static @Nullable Long findTypeOid(String name) {
    return Stream.of(PostgresType.values())
        .filter(type -> type.name().equalsIgnoreCase(name) || type.getSqlName().equals(name))
        .map(type -> (long) type.getOid())
        .findFirst()
        .orElse(null);
  }

  private static Term createText(@Nullable String text) {
    return Term.createConstant(text, TEXT);
  }

  private static Term createTime(Instant time) {
    return Term.createConstant(Timestamps.convertToMicros(time), TIMESTAMPTZ);
  }
}
