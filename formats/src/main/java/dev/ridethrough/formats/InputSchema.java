package dev.ridethrough.formats;

import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TablePlan;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The parts of a job that decide how its input is parsed.
 *
 * @param requiredColumnCount a header may omit the later columns, which updates have added
 */
public record InputSchema(SourcePlan source, int requiredColumnCount, List<EpochRules> epochs) {
  public static InputSchema fromPlan(JobPlan plan) {
    return new InputSchema(
        plan.source(), plan.getSubmittedColumnCount(), EpochRules.listFromPlan(plan));
  }

  /** Returns the schema of a table's rows or, if {@code isKeyOnly}, of their keys. */
  public static InputSchema fromTable(TablePlan table, boolean isKeyOnly) {
    return fromTableSource(table.createParserSource(isKeyOnly));
  }

  /** {@code source} is from a {@link TablePlan}. */
  public static InputSchema fromTableSource(SourcePlan source) {
    int columnCount = source.columns().size();
    EpochRules rules =
        new EpochRules(
            0,
            InputEpoch.CURRENT_PARSER_VERSION,
            IntStream.range(0, columnCount).boxed().collect(Collectors.toSet()),
            source.optionalColumns(),
            source.textFormat().roundedColumns(),
            PaneLayout.createUniform(1),
            true);
    return new InputSchema(source, columnCount, List.of(rules));
  }

  /** {@code updatedSource} has further columns, which are optional. */
  public InputSchema withSource(SourcePlan updatedSource) {
    return new InputSchema(updatedSource, requiredColumnCount, epochs);
  }

  EpochRules findRules(long timeMillis) {
    int index = epochs.size() - 1;
    while (index > 0 && epochs.get(index).fromMillis() > timeMillis) {
      index--;
    }
    return epochs.get(index);
  }

  /** Returns whether the job's release accepted ambiguous records, and no update has followed. */
  boolean hasUnconfirmedRules() {
    return epochs.getFirst().parserVersion() == InputEpoch.RELEASED_PARSER_VERSION
        && epochs.getLast().parserVersion() < InputEpoch.CURRENT_PARSER_VERSION;
  }

  /** Returns whether every result is the same with either of two event times. */
  boolean areTimesEquivalent(long earlierMillis, long laterMillis) {
    return earlierMillis >= 0
        && epochs.stream()
            .filter(epoch -> epoch.fromMillis() <= laterMillis)
            .allMatch(
                epoch ->
                    !epoch.readsEventTime()
                        && epoch.panes().getPaneStart(laterMillis) <= earlierMillis);
  }

  String getColumnName(int column) {
    return source.columns().get(column).name();
  }
}
