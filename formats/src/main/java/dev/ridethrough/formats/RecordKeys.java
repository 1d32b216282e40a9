package dev.ridethrough.formats;

import dev.ridethrough.core.plan.SourcePlan;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How the keys of one JSON record, or the fields of one writer schema, differ from a job's columns.
 * An absent key is NULL, but beside an undeclared key it cannot be told from a renamed one.
 *
 * @param absentColumns have no key, not even a null one or a null parent
 * @param undeclaredKeys the paths of the undeclared keys whose value is not null
 * @param enclosingPaths for each column whose name is a nested key, the path around that key
 */
record RecordKeys(
    BitSet absentColumns, List<String> undeclaredKeys, Map<Integer, String> enclosingPaths) {

  /** Returns null if every absent column is NULL. */
  @Nullable String findError(SourcePlan source, EpochRules rules) {
    if (undeclaredKeys.isEmpty() && enclosingPaths.isEmpty()) {
      return null;
    }
    for (int column = -1; (column = absentColumns.nextSetBit(column + 1)) >= 0; ) {
      String name = source.columns().get(column).name();
      if (rules.optionalColumns().contains(name)) {
        continue;
      }
      boolean mayBeNull =
          (column != source.partitionKeyIndex() || source.allowsNullKey())
              && column != source.eventTimeIndex();
      String candidates =
          describeCandidates(
              column, name, !mayBeNull || rules.alwaysReadColumns().contains(column));
      if (candidates != null) {
        return "the record is missing the key %s but has %s; make the names match%s"
            .formatted(
                name,
                candidates,
                mayBeNull
                    ? ", send null, or list the column in "
                        + source.formatSetting("optional_columns")
                    : "");
      }
    }
    return null;
  }

  /** Unless the column is required, only a key with its own name may have its value. */
  private @Nullable String describeCandidates(int column, String name, boolean isRequired) {
    String enclosingPath = enclosingPaths.get(column);
    if (enclosingPath != null) {
      return "it only inside %s, which a column reads by its path"
          .formatted(Utf8.quoteText(enclosingPath));
    }
    String letters = ColumnNames.extractLetters(name);
    List<String> keys =
        undeclaredKeys.stream()
            .filter(key -> isRequired || ColumnNames.extractLetters(key).equals(letters))
            .toList();
    return keys.isEmpty() ? null : "the undeclared " + ColumnNames.formatKeys(keys);
  }
}
