package dev.ridethrough.postgres.engine;

import dev.ridethrough.postgres.statement.Durations;
import dev.ridethrough.postgres.type.SqlState;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A session's settings, by their case-insensitive names. Immutable. */
public record Settings(SortedMap<String, String> values) {
  /** The settings of which a client is told at the start and after each change. */
  public static final List<String> REPORTED_NAMES =
      List.of(
          "application_name",
          "client_encoding",
          "DateStyle",
          "integer_datetimes",
          "IntervalStyle",
          "is_superuser",
          "server_encoding",
          "server_version",
          "session_authorization",
          "standard_conforming_strings",
          "TimeZone",
          "default_transaction_read_only",
          "in_hot_standby");

  private static final Duration MAX_STATEMENT_TIMEOUT = Duration.ofMinutes(10);

  /** These accept any value, and do not change a result. */
  private static final Map<String, String> INERT_DEFAULTS =
      Map.of(
          "application_name", "",
          "extra_float_digits", "1",
          "client_min_messages", "notice",
          "bytea_output", "hex",
          "lock_timeout", "0",
          "idle_in_transaction_session_timeout", "0",
          "default_transaction_read_only", "off",
          "transaction_read_only", "on",
          "jit", "off");

  /** Clients choose their catalog queries by the version. */
  private static final Map<String, String> CONSTANTS =
      Map.of(
          "server_version", "14.0",
          "server_version_num", "140000",
          "server_encoding", "UTF8",
          "integer_datetimes", "on",
          "is_superuser", "off",
          "in_hot_standby", "off",
          "standard_conforming_strings", "on",
          "max_identifier_length", "63",
          "max_index_keys", "32",
          "transaction_isolation", "read committed");

  private static final Map<String, String> CHECKED_DEFAULTS =
      Map.of(
          "client_encoding", "UTF8",
          "DateStyle", "ISO, MDY",
          "IntervalStyle", "postgres",
          "default_transaction_isolation", "read committed",
          "TimeZone", "UTC",
          "statement_timeout", "30s");

  private static final Set<String> UTF8_NAMES = Set.of("utf8", "unicode", "sqlascii");
  private static final String ALL_SCHEMAS = "*";

  /** By default the search path has every job, so that psql's {@code \dt} lists all tables. */
  public static Settings createDefaults(String user) {
    SortedMap<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Stream.of(INERT_DEFAULTS, CONSTANTS, CHECKED_DEFAULTS).forEach(values::putAll);
    values.put("search_path", ALL_SCHEMAS);
    values.put("session_authorization", user);
    return new Settings(Collections.unmodifiableSortedMap(values));
  }

  public String getValue(String name) {
    String value = values.get(name);
    if (value == null) {
      throw SqlState.OBJECT_NOT_FOUND.createError(
          "unrecognized configuration parameter \"%s\"", name);
    }
    return value;
  }

  public Settings withValue(String name, String value) {
    String lowerCaseValue = value.toLowerCase(Locale.ROOT);
    String currentValue = getValue(name);
    String newValue =
        switch (name.toLowerCase(Locale.ROOT)) {
          case "timezone" -> resolveZoneName(value);
          case "statement_timeout" -> {
            Durations.parseDuration(name, value);
            yield value;
          }
          case "search_path" -> value;
          case String inertName when INERT_DEFAULTS.containsKey(inertName) -> value;
          case "client_encoding" ->
              UTF8_NAMES.contains(lowerCaseValue.replaceAll("[^a-z0-9]", "")) ? currentValue : null;
          case "datestyle" -> lowerCaseValue.startsWith("iso") ? currentValue : null;
          default -> value.equalsIgnoreCase(currentValue) ? currentValue : null;
        };
    if (newValue == null) {
      throw SqlState.NOT_SUPPORTED.createError(
          "%s=%s is not supported; it must be %s", name, value, currentValue);
    }
    SortedMap<String, String> newValues = new TreeMap<>(values);
    newValues.put(name, newValue);
    return new Settings(Collections.unmodifiableSortedMap(newValues));
  }

  public ZoneId getZone() {
    return ZoneId.of(getValue("TimeZone"));
  }

  /** 0 stands for the maximum. */
  public Duration getStatementTimeout() {
    Duration timeout = Durations.parseDuration("statement_timeout", getValue("statement_timeout"));
    return timeout.isZero() || timeout.compareTo(MAX_STATEMENT_TIMEOUT) > 0
        ? MAX_STATEMENT_TIMEOUT
        : timeout;
  }

  /** Returns those of {@code schemaNames} that are in the search path, in its order. */
  List<String> listSearchedSchemas(List<String> schemaNames) {
    return Stream.of(getValue("search_path").split(",", -1))
        .map(name -> name.strip().replace("\"", ""))
        .flatMap(name -> name.equals(ALL_SCHEMAS) ? schemaNames.stream() : Stream.of(name))
        .filter(schemaNames::contains)
        .distinct()
        .toList();
  }

  /** GMT+2 is west of Greenwich, as in POSIX and in the names under Etc/. */
  private static String resolveZoneName(String value) {
    String name = value.replaceFirst("(?i)^(?:GMT|UTC)([-+])0?(\\d+)(?::00)?$", "Etc/GMT$1$2");
    return ZoneId.getAvailableZoneIds().stream()
        .filter(name::equalsIgnoreCase)
        .findFirst()
        .orElseThrow(
            () ->
                SqlState.INVALID_ARGUMENT.createError(
                    "TimeZone=%s is not a zone name such as UTC or Europe/Berlin", value));
  }
}
