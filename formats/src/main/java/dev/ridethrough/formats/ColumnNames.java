package dev.ridethrough.formats;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.SourcePlan;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Matches the field names of the input to source columns, ignoring letter case and padding. */
final class ColumnNames {
  /** The column index of a field that the job does not declare. */
  static final int UNDECLARED = -1;

  private static final int SIMILAR_PREFIX_LENGTH = 4;
  private static final int MAX_LISTED_FIELDS = 20;
  private static final int MAX_CACHED_NAMES = 1024;

  private final List<String> names;
  private final Map<String, Integer> indexes = new HashMap<>();
  private final Map<String, Integer> cachedIndexes = new HashMap<>();

  ColumnNames(SourcePlan source) {
    names = source.columns().stream().map(Column::name).toList();
    for (int index = 0; index < names.size(); index++) {
      indexes.put(normalizeName(names.get(index)), index);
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
   * Returns the column of each field of a header or schema, in which every column must occur once.
   *
   * @param location names the header in an error message
   * @param correction ends the message about a missing column
   */
  int[] mapFields(List<String> fieldNames, String location, String correction) {
    int[] columns = fieldNames.stream().mapToInt(this::findColumn).toArray();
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
        IntStream.range(0, names.size())
            .filter(column -> !present[column])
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

  /** Returns whether an undeclared field may be a misspelling of {@code column}. */
  boolean resemblesColumn(String fieldName, int column) {
    return extractPrefix(fieldName).equals(extractPrefix(names.get(column)));
  }

  private static String extractPrefix(String name) {
    return normalizeName(name)
        .codePoints()
        .filter(Character::isLetterOrDigit)
        .limit(SIMILAR_PREFIX_LENGTH)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  private static String normalizeName(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFKC).strip().toLowerCase(Locale.ROOT);
  }
}
