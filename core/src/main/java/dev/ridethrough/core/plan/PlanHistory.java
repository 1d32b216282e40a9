package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ridethrough.core.time.TimeRanges;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What updates have done to a plan. An update only appends columns, aggregations and queries, and a
 * removed query stays in the plan, so an index means the same in every version.
 *
 * @param lifetimes by query index
 * @param epochs in order of event time; the first is the submission's, and may be empty
 * @param previousBudgets oldest first; only those that a window may still need
 * @param updates the latest ones, oldest first
 * @param suspectTimes the event times of which an earlier release may have lost acknowledged rows;
 *     null unless an update has repaired the plan
 * @param submittedAtMillis null unless the job was submitted with a Kafka sink, after commit
 *     00fc8218
 */
public record PlanHistory(
    List<QueryLifetime> lifetimes,
    List<InputEpoch> epochs,
    List<PreviousBudget> previousBudgets,
    List<AppliedUpdate> updates,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TimeRanges suspectTimes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long submittedAtMillis) {
  /** The budget of a query's windows that end by {@code lastEndMillis}. */
  public record PreviousBudget(int queryIndex, long lastEndMillis, ErrorBudget budget) {
    boolean appliesTo(int index, long endMillis) {
      return queryIndex == index && endMillis <= lastEndMillis;
    }
  }

  /** An update, with the ledger's append time. */
  public record AppliedUpdate(int version, long appliedAtMillis, List<JobChange> changes) {}

  static PlanHistory createInitial(
      SourcePlan source,
      int derivedColumnCount,
      long paneMillis,
      int queryCount,
      int parserVersion) {
    List<Integer> queryIndexes = IntStream.range(0, queryCount).boxed().toList();
    return new PlanHistory(
        Collections.nCopies(queryCount, QueryLifetime.SUBMITTED),
        List.of(
            new InputEpoch(
                0,
                0,
                paneMillis,
                queryIndexes,
                source.columns().size(),
                derivedColumnCount,
                parserVersion,
                source.optionalColumns(),
                source.textFormat().roundedColumns(),
                parserVersion == InputEpoch.RELEASED_PARSER_VERSION
                    ? null
                    : PaneSplitting.chooseRule(source.maxLogBytes())
                        .chooseSplitMillis(paneMillis, null),
                null)),
        List.of(),
        List.of(),
        null,
        null);
  }

  public PlanHistory withEpochs(List<InputEpoch> newEpochs) {
    return new PlanHistory(
        lifetimes, newEpochs, previousBudgets, updates, suspectTimes, submittedAtMillis);
  }

  /** Returns the epochs, with the roundedColumns that those of an earlier format lack. */
  List<InputEpoch> listResolvedEpochs(JobPlan plan) {
    return epochs.stream()
        .map(epoch -> epoch.withRoundedColumns(epoch.listRoundedColumns(plan)))
        .toList();
  }

  public PlanHistory withSuspectTimes(TimeRanges times) {
    return new PlanHistory(lifetimes, epochs, previousBudgets, updates, times, submittedAtMillis);
  }

  public PlanHistory withSubmissionTime(long timeMillis) {
    return new PlanHistory(lifetimes, epochs, previousBudgets, updates, suspectTimes, timeMillis);
  }

  /**
   * Returns whether a version after {@code planVersion} has changed how rows up to {@code
   * timeMillis} are parsed or stored.
   */
  public boolean hasNewerEpoch(int planVersion, long timeMillis) {
    return epochs.getLast().planVersion() > planVersion
        && epochs.stream()
            .anyMatch(
                epoch -> epoch.planVersion() > planVersion && epoch.fromMillis() <= timeMillis);
  }
}
