package dev.ridethrough.sql;

import dev.ridethrough.core.plan.ColumnType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A mapping, list or text of a {@link JobDefinition}. Each syntax has its own implementation. A
 * method that reads one of these throws {@link JobFileException} if the value is another.
 */
public interface DefinitionValue {
  /**
   * A query whose first line is line {@code firstLineNumber} of the source text.
   *
   * @param ambiguity null if the syntax allows only one reading of the text
   * @param resultTypes the declared types of fixed-point result columns, by their name
   */
  record SqlText(
      String text,
      int firstLineNumber,
      @Nullable Ambiguity ambiguity,
      Map<String, ColumnType> resultTypes) {
    public SqlText(String text, int firstLineNumber, @Nullable Ambiguity ambiguity) {
      this(text, firstLineNumber, ambiguity, Map.of());
    }
  }

  /** A second reading of a query, and the error to report if it is a different valid query. */
  record Ambiguity(String text, String message) {}

  SourceLocation getLocation();

  boolean isMapping();

  boolean isList();

  boolean isEmptyText();

  /** Returns the entries of a mapping in the order of the source text. */
  Map<String, DefinitionValue> readEntries();

  List<DefinitionValue> readElements();

  /** Returns a text that is not empty. */
  String readText();

  SqlText readSql();

  default Optional<DefinitionValue> findChild(String key) {
    return Optional.ofNullable(readEntries().get(key));
  }

  default DefinitionValue getChild(String key) {
    return findChild(key).orElseThrow(() -> createError("the key '" + key + "' is missing"));
  }

  /** Refuses a mapping that has any other key. */
  default DefinitionValue checkKeys(String... allowedKeys) {
    readEntries()
        .forEach(
            (key, child) -> {
              if (!List.of(allowedKeys).contains(key)) {
                throw child.createError(
                    "unknown key; the keys here are " + String.join(", ", allowedKeys));
              }
            });
    return this;
  }

  default JobFileException createError(String cause) {
    String path = getLocation().path();
    return new JobFileException(
        SqlErrorCode.INVALID_SETTING,
        getLocation().lineNumber(),
        path.isEmpty() ? cause : path + ": " + cause);
  }
}
