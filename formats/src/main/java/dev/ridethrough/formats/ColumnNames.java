package dev.ridethrough.formats;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.SourcePlan;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Matches the field names of the input to source columns, ignoring letter case and padding. */
final class ColumnNames {
  /** The column index of a field that the job does not declare. */
  static final int UNDECLARED = -1;

  private static final int SIMILAR_PREFIX_LENGTH = 4;

  /** Shorter words that differ by a letter are often different units, such as kw and kwh. */
  private static final Pattern LONG_WORD = Pattern.compile("\\p{L}\\p{Ll}{4}|\\p{Lu}{5}");

  private static final int MAX_LISTED_FIELDS = 20;
  private static final int MAX_CACHED_NAMES = 1024;
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}]+");
  private static final Pattern INDEX = Pattern.compile("\\.\\d+(\\.|$)");
  private static final Pattern CAMEL_CASE_BOUNDARY = Pattern.compile("(?<=\\p{Ll})(?=\\p{Lu})");

  private final List<String> names;
  private final Map<String, Integer> indexes = new HashMap<>();
  private final Map<String, Integer> cachedIndexes = new HashMap<>();
  private final Set<String> parentPaths = new HashSet<>();
  private final Set<String> arrayPaths = new HashSet<>();

  ColumnNames(SourcePlan source) {
    names = source.columns().stream().map(Column::name).toList();
    for (int index = 0; index < names.size(); index++) {
      String name = normalizeName(names.get(index));
      indexes.put(name, index);
      for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1)) {
        parentPaths.add(name.substring(0, dot));
        if (INDEX.matcher(name).region(dot, name.length()).lookingAt()) {
          arrayPaths.add(name.substring(0, dot));
        }
      }
    }
  }

  /** Returns the index of the field's column, or {@link #UNDECLARED}. */
  int findColumn(String fieldName) {
    Integer column = cachedIndexes.get(fieldName);
    if (column == null) {
      column = indexes.getOrDefault(normalizeName(fieldName), UNDECLARED);
      if (cachedIndexes.size() < MAX_CACHED_NAMES) {
        cachedIndexes.put(fieldName, column);
      }
    }
    return column;
  }

  /**
   * Returns the column of each field of a header or schema, in which each of the first {@code
   * requiredCount} columns must occur, and none twice.
   *
   * @param location names the header in an error message
   * @param correction ends the message about a missing column
   */
  int[] mapFields(List<String> fieldNames, int requiredCount, String location, String correction) {
    return mapFields(fieldNames, requiredCount, location, correction, UNDECLARED);
  }

  /** Maps no field to {@code computedColumn}, whose values the caller supplies. */
  int[] mapFields(
      List<String> fieldNames,
      int requiredCount,
      String location,
      String correction,
      int computedColumn) {
    int[] columns =
        fieldNames.stream()
            .mapToInt(this::findColumn)
            .map(column -> column == computedColumn ? UNDECLARED : column)
            .toArray();
    boolean[] present = new boolean[names.size()];
    for (int column : Arrays.stream(columns).filter(index -> index != UNDECLARED).toArray()) {
      if (present[column]) {
        throw new MalformedBatchException(
            "%s has the column %s twice; remove or rename one"
                .formatted(location, names.get(column)));
      }
      present[column] = true;
    }
    List<String> missingNames =
        IntStream.range(0, requiredCount)
            .filter(column -> !present[column] && column != computedColumn)
            .mapToObj(names::get)
            .toList();
    if (!missingNames.isEmpty()) {
      String foundNames =
          fieldNames.stream()
              .limit(MAX_LISTED_FIELDS)
              .map(Utf8::quoteText)
              .collect(Collectors.joining(", "));
      throw new MalformedBatchException(
          "%s is missing the column %s (it has %s); %s"
              .formatted(location, String.join(", ", missingNames), foundNames, correction));
    }
    return columns;
  }

  /** Returns whether a column's name is or continues {@code path} in the same letter case. */
  boolean hasSpelling(String path) {
    return names.stream().anyMatch(name -> name.equals(path) || name.startsWith(path + "."));
  }

  /** Returns whether an undeclared field may be a misspelling of {@code column}. */
  boolean resemblesColumn(String fieldName, int column) {
    String name = names.get(column);
    // Fields of one nested object share its path, which is no sign of a misspelling.
    int start = name.lastIndexOf('.') + 1;
    while (!name.regionMatches(true, 0, fieldName, 0, start)) {
      start = name.lastIndexOf('.', start - 2) + 1;
    }
    String fieldLetters = extractLetters(fieldName.substring(start));
    String columnLetters = extractLetters(name.substring(start));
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

  /**
   * Returns whether a column's name continues {@code path}, as {@code m.kw} continues {@code m}.
   */
  boolean isParentPath(String path) {
    return !parentPaths.isEmpty() && parentPaths.contains(normalizeName(path));
  }

  /** Returns whether a column's name continues {@code path} with an index, as {@code kw.0} does. */
  boolean isArrayPath(String path) {
    return arrayPaths.contains(normalizeName(path));
  }

  /** Returns the columns whose name continues {@code path}, which are all if it is empty. */
  IntStream listNestedColumns(String path) {
    String prefix = path.isEmpty() ? "" : normalizeName(path) + ".";
    return IntStream.range(0, names.size())
        .filter(column -> normalizeName(names.get(column)).startsWith(prefix));
  }

  /** Returns whether one name has every word of the other, as energy_kwh has those of kWh. */
  static boolean isWordSubset(String firstName, String secondName) {
    return containsWords(firstName, secondName) || containsWords(secondName, firstName);
  }

  private static boolean containsWords(String name, String part) {
    List<String> words =
        Stream.concat(
                splitWords(name),
                CAMEL_CASE_BOUNDARY.splitAsStream(name).flatMap(ColumnNames::splitWords))
            .toList();
    List<String> partWords = splitWords(part).toList();
    return !partWords.isEmpty() && words.containsAll(partWords);
  }

  private static Stream<String> splitWords(String name) {
    return WORD.matcher(normalizeName(name)).results().map(MatchResult::group);
  }

  private static String extractPrefix(String letters) {
    int length = Math.min(SIMILAR_PREFIX_LENGTH, letters.codePointCount(0, letters.length()));
    return letters.substring(0, letters.offsetByCodePoints(0, length));
  }

  private static String extractLetters(String name) {
    return normalizeName(name)
        .codePoints()
        .filter(Character::isLetterOrDigit)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  static String normalizeName(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFKC).strip().toLowerCase(Locale.ROOT);
  }
}
