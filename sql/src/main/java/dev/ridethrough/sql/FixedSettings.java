package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.SourcePlan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses an update of the parts of a job file that a running job cannot change. */
record FixedSettings(DefinitionValue currentFile, DefinitionValue file) {
  private static final String SOURCE_KEYS =
      "source\\.(?!columns\\.|(log_)?partitions$|optional_columns$"
          + "|allowed_lateness$|revision_interval$|watermark_delay$|producer_timeout$|rounded_columns$"
          + "|max_log_size$|kafka\\.(compacted|subject|unknown_schema)$).*";

  /** Runs before the file is planned, whose queries might fail for lack of the column. */
  void checkColumns(List<Column> currentColumns, List<Column> columns) {
    DefinitionValue section = file.getChild("source").getChild("columns");
    for (Column column : currentColumns) {
      Optional<DefinitionValue> entry = section.findChild(column.name());
      if (entry.isEmpty()) {
        throw section.createError(
            "the column %s cannot be removed or renamed; keep it, and send NULL for it"
                .formatted(column.name()));
      }
      if (!columns.contains(column)) {
        throw entry
            .get()
            .createError(
                ("the type cannot change from %s, in which the stored records have it; add a column"
                        + " with another name")
                    .formatted(column.type()));
      }
    }
  }

  /**
   * The running producers lack an added column, and a misspelled key looks the same. So the file
   * states that it is optional, and a later update makes it required.
   */
  private void checkAddedColumns(JobPlan current, SourcePlan source) {
    boolean hasListedEarlierColumns =
        current.history().epochs().getLast().parserVersion() == InputEpoch.CURRENT_PARSER_VERSION;
    List<String> names =
        source.columns().stream()
            .skip(
                hasListedEarlierColumns
                    ? current.source().columns().size()
                    : current.getSubmittedColumnCount())
            .map(Column::name)
            .filter(name -> !source.optionalColumns().contains(name))
            .filter(name -> !current.source().optionalColumns().contains(name))
            .toList();
    if (!names.isEmpty()) {
      throw file.getChild("source")
          .getChild("columns")
          .getChild(names.getFirst())
          .createError(
              ("list the added columns %s in source.optional_columns; once every producer sends"
                      + " them, an update that removes them from that list makes them required")
                  .formatted(names));
    }
  }

  /** Both plans come from the same planner, so equal settings in other words are equal. */
  void checkSettings(JobPlan current, JobPlan plan) {
    int columnCount = current.source().columns().size();
    checkEqual(current.name(), plan.name(), "name");
    checkEqual(
        current.source().withUpdatableSettings(plan.source()).selectColumns(columnCount),
        plan.source().selectColumns(columnCount),
        SOURCE_KEYS);
    checkEqual(current.layout().mergeFanIn(), plan.layout().mergeFanIn(), "merge\\..*");
    checkEqual(
        current.recovery().withDelayTarget(null),
        plan.recovery().withDelayTarget(null),
        "(backup|replay)\\..*");
    checkEqual(current.lifetime(), plan.lifetime(), "time_to_live|hidden");
    checkAddedColumns(current, plan.source());
  }

  /** The error names the keys that match {@code keyPattern} and differ between the files. */
  private void checkEqual(
      @Nullable Object currentValue, @Nullable Object value, String keyPattern) {
    if (Objects.equals(currentValue, value)) {
      return;
    }
    Map<String, DefinitionValue> currentLeaves = collectLeaves(currentFile, new TreeMap<>());
    Map<String, DefinitionValue> leaves = collectLeaves(file, new TreeMap<>());
    List<String> keys =
        Stream.concat(leaves.keySet().stream(), currentLeaves.keySet().stream())
            .distinct()
            .filter(key -> key.matches(keyPattern))
            .filter(key -> !formatLeaf(leaves.get(key)).equals(formatLeaf(currentLeaves.get(key))))
            .toList();
    String differences =
        keys.stream()
            .map(
                key ->
                    "%s from %s to %s"
                        .formatted(
                            key, formatLeaf(currentLeaves.get(key)), formatLeaf(leaves.get(key))))
            .collect(Collectors.joining(", or "));
    throw new JobFileException(
        SqlErrorCode.NOT_SUPPORTED,
        keys.stream()
            .map(leaves::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(file)
            .getLocation()
            .lineNumber(),
        ("an update cannot change %s; it can change the queries, the list of tables, error_budget,"
             + " recovery.delay_target and results, add columns, and change these keys of source:"
             + " watermark_delay, allowed_lateness, revision_interval, producer_timeout,"
             + " partitions, log_partitions, max_log_size, optional_columns, rounded_columns,"
             + " kafka.compacted, .subject and .unknown_schema. It can also add timestamp_format"
             + " and time_zone. Otherwise, submit the file as a new job under another name")
            .formatted(differences));
  }

  private static Map<String, DefinitionValue> collectLeaves(
      DefinitionValue value, Map<String, DefinitionValue> leaves) {
    if (value.isMapping()) {
      value.readEntries().values().forEach(child -> collectLeaves(child, leaves));
    } else {
      leaves.put(value.getLocation().path(), value);
    }
    return leaves;
  }

  private static String formatLeaf(@Nullable DefinitionValue leaf) {
    if (leaf == null) {
      return "its default";
    }
    if (leaf.isList()) {
      return leaf.readElements().stream().map(FixedSettings::formatLeaf).toList().toString();
    }
    return "'" + (leaf.isEmptyText() ? "" : leaf.readText()) + "'";
  }
}
