package dev.ridethrough.sql;

import dev.ridethrough.core.plan.ColumnType;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A value of the job file that a SQL script stands for. A text is also a list: either in YAML's
 * brackets, or separated by commas.
 */
final class ScriptValue implements DefinitionValue {
  private final SourceLocation location;
  private final Map<String, ScriptValue> entries = new LinkedHashMap<>();

  /** Null for a mapping. */
  private final @Nullable String text;

  private Map<String, ColumnType> resultTypes = Map.of();

  private ScriptValue(SourceLocation location, @Nullable String text) {
    this.location = location;
    this.text = text;
  }

  static ScriptValue createRoot() {
    return new ScriptValue(new SourceLocation("", 1), null);
  }

  /** Returns the mapping under {@code key}, which is added if it is missing. */
  ScriptValue openSection(String key, int lineNumber) {
    return putChild(key, null, lineNumber);
  }

  /** Adds a text under keys that are joined by dots. */
  void putPath(String path, String value, int lineNumber) {
    List<String> keys = List.of(path.split("\\.", -1));
    if (keys.size() > Limits.MAX_NESTING_DEPTH) {
      throw new JobFileException(SqlErrorCode.LIMIT_EXCEEDED, lineNumber, "the key is too long");
    }
    ScriptValue section = this;
    for (String key : keys.subList(0, keys.size() - 1)) {
      section = section.openSection(key, lineNumber);
    }
    section.putText(keys.getLast(), value, lineNumber);
  }

  void putText(String key, String value, int lineNumber) {
    putChild(key, value, lineNumber);
  }

  void putSql(String key, SqlText sql, Map<String, ColumnType> declaredTypes) {
    putChild(key, sql.text(), sql.firstLineNumber()).resultTypes = declaredTypes;
  }

  /** Adds {@code names} as a list, unless they are none or the script has set {@code key}. */
  void putDefaultList(String key, List<String> names, int lineNumber) {
    if (!names.isEmpty()) {
      putDefault(
          key,
          names.stream()
              .map(name -> "'" + name.replace("'", "''") + "'")
              .collect(Collectors.joining(", ", "[", "]")),
          lineNumber);
    }
  }

  void putDefault(String key, String value, int lineNumber) {
    if (!entries.containsKey(key)) {
      putText(key, value, lineNumber);
    }
  }

  @Override
  public DefinitionValue getChild(String key) {
    if (key.equals("name") && location.path().isEmpty() && findChild(key).isEmpty()) {
      throw createError("the job has no name; add SET 'pipeline.name' = 'NAME';");
    }
    return DefinitionValue.super.getChild(key);
  }

  @Override
  public SourceLocation getLocation() {
    return location;
  }

  @Override
  public boolean isMapping() {
    return text == null;
  }

  @Override
  public boolean isList() {
    return false;
  }

  @Override
  public boolean isEmptyText() {
    return "".equals(text);
  }

  @Override
  public Map<String, DefinitionValue> readEntries() {
    if (text != null) {
      throw createError(
          "this is a section; set its keys, as in '%s.KEY'".formatted(location.path()));
    }
    return new LinkedHashMap<>(entries);
  }

  @Override
  public List<DefinitionValue> readElements() {
    if (readText().startsWith("[")) {
      // The blank lines give the elements this value's line number.
      return YamlValue.parseDocument("\n".repeat(location.lineNumber() - 1) + text).readElements();
    }
    return Arrays.stream(readText().split(",", -1))
        .<DefinitionValue>map(element -> new ScriptValue(location, element.strip()))
        .toList();
  }

  @Override
  public String readText() {
    if (text == null || text.isEmpty()) {
      throw createError("expected a single value");
    }
    return text;
  }

  @Override
  public SqlText readSql() {
    return new SqlText(readText(), location.lineNumber(), null, resultTypes);
  }

  private ScriptValue putChild(String key, @Nullable String value, int lineNumber) {
    String path = location.path().isEmpty() ? key : location.path() + "." + key;
    ScriptValue child = new ScriptValue(new SourceLocation(path, lineNumber), value);
    ScriptValue earlier = entries.putIfAbsent(key, child);
    if (earlier != null && (earlier.text != null || value != null)) {
      throw child.createError("it is already set at line " + earlier.location.lineNumber());
    }
    return earlier == null ? child : earlier;
  }
}
