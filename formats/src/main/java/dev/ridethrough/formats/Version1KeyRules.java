package dev.ridethrough.formats;

import dev.ridethrough.core.block.RowBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules for absent keys in parser version 1, which guess a misspelling from similar names and
 * from the rest of the batch. They must not change, because a retry must store the same rows.
 */
final class Version1KeyRules {
  private static final int MAX_TRACKED_KEYS = 32;
  private static final int SIMILAR_PREFIX_LENGTH = 4;

  /** Shorter words that differ by a letter are often different units, such as kw and kwh. */
  private static final Pattern LONG_WORD = Pattern.compile("\\p{L}\\p{Ll}{4}|\\p{Lu}{5}");

  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}]+");
  private static final Pattern CAMEL_CASE_BOUNDARY = Pattern.compile("(?<=\\p{Ll})(?=\\p{Lu})");

  private final InputSchema schema;
  private final List<Integer> aggregatedColumns;

  /** The undeclared keys of the records that lack a column, and the rows of those records. */
  private final Map<String, BitSet> rowsByKey = new LinkedHashMap<>();

  Version1KeyRules(InputSchema schema) {
    this.schema = schema;
    aggregatedColumns = schema.aggregatedColumnLists().getFirst();
  }

  /** Returns the error of a JSON record, or null after keeping its keys for {@link #checkBatch}. */
  @Nullable String checkRecord(int row, RecordKeys keys) {
    for (int column : keys.absentColumns().stream().toArray()) {
      String name = schema.getColumnName(column);
      String enclosingPath = keys.enclosingPaths().get(column);
      if (enclosingPath != null) {
        return ("the record has the key %s only inside %s; move it to the top level, name the"
                + " column by its path (parent.%1$s), or add \"%1$s\": null")
            .formatted(name, Utf8.quoteText(enclosingPath));
      }
      for (String key : keys.undeclaredKeys()) {
        if (resemblesColumn(key, name)) {
          return "the record is missing the key %s but has %s; rename that key, or add \"%1$s\": null"
              .formatted(name, Utf8.quoteText(key));
        }
      }
    }
    for (String key : keys.undeclaredKeys()) {
      if (rowsByKey.size() < MAX_TRACKED_KEYS || rowsByKey.containsKey(key)) {
        rowsByKey.computeIfAbsent(key, _ -> new BitSet()).set(row);
      }
    }
    return null;
  }

  /** Returns the error of every message of an Avro or Protobuf schema, or null. */
  @Nullable String checkWriterSchema(RecordKeys fields) {
    if (lacksAllAggregatedColumns(column -> !fields.absentColumns().get(column))) {
      return ("the message's schema has no field %s (undeclared fields: %s); name the column by its"
              + " field's path, or use COALESCE if it is optional")
          .formatted(
              schema.getColumnName(aggregatedColumns.getFirst()),
              ColumnNames.formatKeys(fields.undeclaredKeys()));
    }
    for (int column : fields.absentColumns().stream().filter(this::isAlwaysAggregated).toArray()) {
      String name = schema.getColumnName(column);
      for (String path : fields.undeclaredKeys()) {
        if (path.replace("_", "").equalsIgnoreCase(name.replace("_", ""))) {
          return "the message's schema has no field %s, but has %s; rename the field or the column, or use COALESCE if it is optional"
              .formatted(name, Utf8.quoteText(path));
        }
      }
    }
    return null;
  }

  boolean mayBeRenamed(int column) {
    return aggregatedColumns.contains(column) && !rowsByKey.isEmpty();
  }

  /** Rejects the rows that seem to have, under another key, a column that no record has. */
  void checkBatch(RowBatch batch, AbsentColumns absence) {
    boolean lacksAll =
        absence.isLargeBatch() && lacksAllAggregatedColumns(column -> !absence.isAbsent(column));
    for (int column = 0; column < schema.requiredColumnCount(); column++) {
      if (!absence.isAbsent(column) || !mayBeRenamed(column)) {
        continue;
      }
      String name = schema.getColumnName(column);
      boolean comparesWords = isAlwaysAggregated(column);
      String message =
          ("no record of the batch has the key %s (undeclared keys: %s); rename a key or the"
                  + " column, or if it is optional, add \"%1$s\": null or use COALESCE")
              .formatted(name, ColumnNames.formatKeys(rowsByKey.keySet()));
      rowsByKey.entrySet().stream()
          .filter(entry -> lacksAll || (comparesWords && isWordSubset(entry.getKey(), name)))
          .flatMapToInt(entry -> entry.getValue().stream())
          .filter(row -> schema.findRules(batch.getEventTimeMillis(row)).isVersion1())
          .forEach(row -> batch.rejectRowByPlan(row, message));
    }
  }

  /** Returns whether no update has stopped aggregating {@code column}. */
  private boolean isAlwaysAggregated(int column) {
    return schema.aggregatedColumnLists().stream().allMatch(columns -> columns.contains(column));
  }

  /** Must hold before and after every update, so that no update makes a valid record invalid. */
  private boolean lacksAllAggregatedColumns(IntPredicate isPresent) {
    return schema.aggregatedColumnLists().stream()
        .allMatch(
            columns ->
                !columns.isEmpty()
                    && columns.stream()
                        .noneMatch(
                            column ->
                                column < schema.source().columns().size()
                                    && isPresent.test(column)));
  }

  /** Returns whether an undeclared field may be a misspelling of the column {@code name}. */
  private static boolean resemblesColumn(String fieldName, String name) {
    // Fields of one nested object share its path, which is no sign of a misspelling.
    int start = name.lastIndexOf('.') + 1;
    while (!name.regionMatches(true, 0, fieldName, 0, start)) {
      start = name.lastIndexOf('.', start - 2) + 1;
    }
    String fieldLetters = ColumnNames.extractLetters(fieldName.substring(start));
    String columnLetters = ColumnNames.extractLetters(name.substring(start));
    return extractPrefix(fieldLetters).equals(extractPrefix(columnLetters))
        || (differsByOneTypo(fieldLetters, columnLetters)
            && LONG_WORD.matcher(name.substring(start)).lookingAt());
  }

  /**
   * Returns whether one letter is omitted, added or exchanged with the next. A replaced letter does
   * not count, nor does an added or omitted first one, since those separate names such as rx_bytes
   * and tx_bytes, or voltage and a_voltage.
   */
  private static boolean differsByOneTypo(String field, String column) {
    int index = Arrays.mismatch(field.toCharArray(), column.toCharArray());
    if (index < 0
        || index >= Math.min(field.length(), column.length())
        || !Character.isLetter(field.charAt(index))
        || !Character.isLetter(column.charAt(index))) {
      return false;
    }
    String fieldSuffix = field.substring(index);
    String columnSuffix = column.substring(index);
    if (field.length() == column.length()) {
      return columnSuffix.length() >= 2
          && fieldSuffix.equals(
              columnSuffix.substring(1, 2) + columnSuffix.charAt(0) + columnSuffix.substring(2));
    }
    return index > 0
        && (fieldSuffix.equals(columnSuffix.substring(1))
            || columnSuffix.equals(fieldSuffix.substring(1)));
  }

  /** Returns whether one name has every word of the other, as energy_kwh has those of kWh. */
  private static boolean isWordSubset(String firstName, String secondName) {
    return containsWords(firstName, secondName) || containsWords(secondName, firstName);
  }

  private static boolean containsWords(String name, String part) {
    List<String> words =
        Stream.concat(
                splitWords(name),
                CAMEL_CASE_BOUNDARY.splitAsStream(name).flatMap(Version1KeyRules::splitWords))
            .toList();
    List<String> partWords = splitWords(part).toList();
    return !partWords.isEmpty() && words.containsAll(partWords);
  }

  private static Stream<String> splitWords(String name) {
    return WORD.matcher(ColumnNames.normalizeName(name)).results().map(MatchResult::group);
  }

  private static String extractPrefix(String letters) {
    int length = Math.min(SIMILAR_PREFIX_LENGTH, letters.codePointCount(0, letters.length()));
    return letters.substring(0, letters.offsetByCodePoints(0, length));
  }
}
