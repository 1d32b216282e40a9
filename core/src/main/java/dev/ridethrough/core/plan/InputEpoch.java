package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How the rows from an event time on, up to the next epoch, are parsed and stored. It depends on a
 * row's event time alone, so attempts at a batch before and after an update store the same blocks.
 *
 * @param planVersion the version that added the epoch
 * @param queryIndexes the queries whose window boundaries the panes respect
 * @param sourceColumnCount the leading source columns that are parsed
 * @param derivedColumnCount the leading derived columns that a block stores
 * @param parserVersion the rules that decide whether a record is valid
 * @param optionalColumns see {@link SourcePlan#optionalColumns}
 * @param roundedColumns see {@link #listRoundedColumns}; null in a plan before format version 4
 * @param splitPaneMillis null unless the panes also end at its multiples; see {@link PaneSplitting}
 * @param layout that of the blocks in its panes; null until an update changes the layout
 */
public record InputEpoch(
    int planVersion,
    long fromMillis,
    long paneMillis,
    List<Integer> queryIndexes,
    int sourceColumnCount,
    int derivedColumnCount,
    Integer parserVersion,
    List<String> optionalColumns,
    @Nullable List<String> roundedColumns,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long splitPaneMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PartitionLayout layout) {
  /** That of the plans before format version 4, whose releases accepted ambiguous records. */
  public static final int RELEASED_PARSER_VERSION = 1;

  /** From version 3 on, a column that only an added query reads may be required. */
  public static final int CURRENT_PARSER_VERSION = 3;

  /** Applies the defaults of the fields that a plan before format version 4 lacks. */
  public InputEpoch {
    parserVersion = Objects.requireNonNullElse(parserVersion, RELEASED_PARSER_VERSION);
    optionalColumns = Objects.requireNonNullElse(optionalColumns, List.of());
  }

  /** Returns the {@link TextFormat#roundedColumns} of this epoch of {@code plan}. */
  public List<String> listRoundedColumns(JobPlan plan) {
    return Objects.requireNonNullElse(roundedColumns, plan.source().textFormat().roundedColumns());
  }

  InputEpoch withRoundedColumns(List<String> names) {
    return new InputEpoch(
        planVersion,
        fromMillis,
        paneMillis,
        queryIndexes,
        sourceColumnCount,
        derivedColumnCount,
        parserVersion,
        optionalColumns,
        names,
        splitPaneMillis,
        layout);
  }

  public InputEpoch withSplitPaneMillis(@Nullable Long millis) {
    return new InputEpoch(
        planVersion,
        fromMillis,
        paneMillis,
        queryIndexes,
        sourceColumnCount,
        derivedColumnCount,
        parserVersion,
        optionalColumns,
        roundedColumns,
        millis,
        layout);
  }

  public InputEpoch withFromMillis(long timeMillis) {
    return new InputEpoch(
        planVersion,
        timeMillis,
        paneMillis,
        queryIndexes,
        sourceColumnCount,
        derivedColumnCount,
        parserVersion,
        optionalColumns,
        roundedColumns,
        splitPaneMillis,
        layout);
  }

  InputEpoch withLayout(@Nullable PartitionLayout newLayout) {
    return new InputEpoch(
        planVersion,
        fromMillis,
        paneMillis,
        queryIndexes,
        sourceColumnCount,
        derivedColumnCount,
        parserVersion,
        optionalColumns,
        roundedColumns,
        splitPaneMillis,
        newLayout);
  }

  /** Returns the layout of this epoch's blocks in {@code plan}. */
  public PartitionLayout findLayout(JobPlan plan) {
    return layout == null ? plan.layout() : layout;
  }
}
