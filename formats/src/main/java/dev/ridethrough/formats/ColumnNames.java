package dev.ridethrough.formats;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.SourcePlan;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Matches the field names of the input to source columns, ignoring letter case and padding. */
final class ColumnNames {
  /** The column index of a field that the job does not declare. */
  static final int UNDECLARED = -1;

  private static final int MAX_LISTED_KEYS = 8;
  private static final int MAX_LISTED_FIELDS = 20;
  private static final int MAX_CACHED_NAMES = 1024;
  private static final Pattern INDEX = Pattern.compile("\\.\\d+(\\.|$)");

  private final List<String> names;
  private final Map<String, Integer> indexes = new HashMap<>();
  private final Map<String, Integer> cachedIndexes = new HashMap<>();
  private final Map<String, BitSet> columnsByParentPath = new HashMap<>();
  private final Set<String> arrayPaths = new HashSet<>();

  ColumnNames(SourcePlan source) {
    names = source.columns().stream().map(Column::name).toList();
    for (int index = 0; index < names.size(); index++) {
      String name = normalizeName(names.get(index));
      indexes.put(name, index);
      for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1)) {
        columnsByParentPath.computeIfAbsent(name.substring(0, dot), _ -> new BitSet()).set(index);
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

  /**
   * Returns whether a column's name continues {@code path}, as {@code m.kw} continues {@code m}.
   */
  boolean isParentPath(String path) {
    return !columnsByParentPath.isEmpty() && columnsByParentPath.containsKey(normalizeName(path));
  }

  /** Returns whether a column's name continues {@code path} with an index, as {@code kw.0} does. */
  boolean isArrayPath(String path) {
    return arrayPaths.contains(normalizeName(path));
  }

  /** Returns the columns whose name continues {@code path}, which are all if it is empty. */
  IntStream listNestedColumns(String path) {
    if (path.isEmpty()) {
      return IntStream.range(0, names.size());
    }
    BitSet columns = columnsByParentPath.get(normalizeName(path));
    return columns == null ? IntStream.empty() : columns.stream();
  }

  /** Returns the paths below {@code path} that are or contain a column, in its spelling. */
  List<String> listNestedPaths(String path) {
    int depth = splitPath(path).size();
    return listNestedColumns(path)
        .mapToObj(column -> splitPath(names.get(column)))
        .flatMap(
            segments ->
                IntStream.rangeClosed(depth + 1, segments.size())
                    .mapToObj(length -> String.join(".", segments.subList(0, length))))
        .distinct()
        .toList();
  }

  static List<String> splitPath(String path) {
    return path.isEmpty() ? List.of() : List.of(path.split("\\.", -1));
  }

  static String formatKeys(Collection<String> keys) {
    return keys.stream()
        .limit(MAX_LISTED_KEYS)
        .map(Utf8::quoteText)
        .collect(Collectors.joining(", "));
  }

  /** Returns the normalized letters and digits of {@code name}. */
  static String extractLetters(String name) {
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
