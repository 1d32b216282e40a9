package dev.ridethrough.core.plan;

import dev.ridethrough.core.codec.JsonCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A proposed version of a job. The job's ledger accepts it if {@code plan} has the current version,
 * and chooses when it takes effect. See {@code journal/job-update.md}.
 *
 * @param plan the current plan with its history, new settings, and the additions appended
 * @param discardedQueryIndexes among the queries that this update or an earlier one removes
 * @param parserVersion the {@link InputEpoch#parserVersion} from the boundary on
 * @param splitRule for the panes from the boundary on. The planner chooses it, because a ledger
 *     must give the same plan when a later release applies the update again.
 * @param stopsDiscardedQueries whether they get a {@link QueryLifetime#stoppedMillis}
 */
public record JobUpdate(
    String sourceText,
    JobPlan plan,
    List<Integer> removedQueryIndexes,
    List<Integer> discardedQueryIndexes,
    List<JobChange> changes,
    Integer parserVersion,
    PaneSplitting.Rule splitRule,
    Boolean stopsDiscardedQueries) {
  private static final int FORMAT_VERSION = 4;
  private static final int DERIVED_SPLIT_RULE_VERSION = 3;
  private static final int MAX_LISTED_UPDATE_COUNT = 10;

  /**
   * The state of the ledger when it applies an update.
   *
   * @param boundaryMillis a pane boundary after every closing pane and every committed row
   * @param closingMillis the windows that end later have no manifest yet
   * @param releasedMillis the windows that end by then have their exact results
   */
  public record Position(
      long boundaryMillis, long closingMillis, long releasedMillis, long appendTimeMillis) {}

  /** An update before format version 3 has no parserVersion, and splits no pane. */
  public JobUpdate {
    parserVersion = Objects.requireNonNullElse(parserVersion, InputEpoch.RELEASED_PARSER_VERSION);
    splitRule = Objects.requireNonNullElse(splitRule, PaneSplitting.Rule.NONE);
    stopsDiscardedQueries = Objects.requireNonNullElse(stopsDiscardedQueries, false);
  }

  /** Creates an update with the splitRule for the log size of {@code plan}. */
  public JobUpdate(
      String sourceText,
      JobPlan plan,
      List<Integer> removedQueryIndexes,
      List<Integer> discardedQueryIndexes,
      List<JobChange> changes,
      Integer parserVersion) {
    this(
        sourceText,
        plan,
        removedQueryIndexes,
        discardedQueryIndexes,
        changes,
        parserVersion,
        PaneSplitting.chooseRule(plan.source().maxLogBytes()),
        true);
  }

  public static JobUpdate decodeUpdate(byte[] bytes) {
    JobUpdate update = JsonCodec.decodeValue(FORMAT_VERSION, bytes, JobUpdate.class);
    return bytes[0] == DERIVED_SPLIT_RULE_VERSION ? update.withDerivedSplitRule() : update;
  }

  /** Returns this update with the splitRule that the release of format version 3 applied to it. */
  public JobUpdate withDerivedSplitRule() {
    return new JobUpdate(
        sourceText,
        plan,
        removedQueryIndexes,
        discardedQueryIndexes,
        changes,
        parserVersion,
        PaneSplitting.chooseRule(plan.source().maxLogBytes()),
        false);
  }

  public byte[] encodeUpdate() {
    return JsonCodec.encodeValue(FORMAT_VERSION, this);
  }

  /** Returns the version that follows {@code current}. */
  public JobPlan createPlan(JobPlan current, Position position) {
    int version = current.getVersion() + 1;
    List<QueryLifetime> lifetimes = listLifetimes(version, position);
    List<PlanHistory.AppliedUpdate> updates = new ArrayList<>(current.history().updates());
    updates.add(
        new PlanHistory.AppliedUpdate(
            version,
            position.appendTimeMillis,
            changes.stream()
                .map(
                    each ->
                        each.withEffectiveMillis(findEffectiveMillis(each, lifetimes, position)))
                .toList()));
    if (updates.size() > MAX_LISTED_UPDATE_COUNT) {
      updates.removeFirst();
    }
    InputEpoch lastEpoch = current.history().epochs().getLast();
    boolean changesInput =
        !lifetimes.equals(current.history().lifetimes())
            || plan.source().columns().size() > current.source().columns().size()
            || !plan.layout().equals(current.layout())
            || !Objects.equals(plan.history().suspectTimes(), current.history().suspectTimes())
            || !parserVersion.equals(lastEpoch.parserVersion())
            || !Objects.equals(
                lastEpoch.splitPaneMillis(), chooseSplitMillis(lastEpoch.paneMillis()))
            || !plan.source().textFormat().equals(current.source().textFormat())
            || !plan.source().optionalColumns().equals(current.source().optionalColumns());
    LatenessPlan lateness =
        LatenessPlan.applyUpdate(
            current.source().lateness(), plan.source().lateness(), position.closingMillis);
    return plan.withSource(plan.source().withLateness(lateness))
        .withHistory(
            new PlanHistory(
                lifetimes,
                changesInput
                    ? listEpochs(current, version, lifetimes, position.boundaryMillis)
                    : current.history().epochs(),
                listPreviousBudgets(current, position),
                List.copyOf(updates),
                plan.history().suspectTimes(),
                current.history().submittedAtMillis()));
  }

  private List<QueryLifetime> listLifetimes(int version, Position position) {
    long boundaryMillis = position.boundaryMillis;
    List<QueryLifetime> lifetimes = new ArrayList<>(plan.history().lifetimes());
    for (int index : removedQueryIndexes) {
      lifetimes.set(
          index,
          lifetimes.get(index).endAt(getWindow(index), findHandoverMillis(index, boundaryMillis)));
    }
    for (int index : discardedQueryIndexes) {
      lifetimes.set(
          index,
          lifetimes
              .get(index)
              .discardAt(boundaryMillis, stopsDiscardedQueries ? position.closingMillis : null));
    }
    while (lifetimes.size() < plan.queries().size()) {
      int index = lifetimes.size();
      // Under one name, a window is identified by its end.
      long precedingEndMillis =
          streamEndedDefinitions(lifetimes, index)
              .mapToLong(ended -> lifetimes.get(ended).lastEndMillis())
              .max()
              .orElse(0);
      lifetimes.add(
          QueryLifetime.startAt(
                  version, getWindow(index), findMinStartMillis(index, boundaryMillis))
              .startAfter(getWindow(index), precedingEndMillis));
    }
    return List.copyOf(lifetimes);
  }

  /**
   * A query with new SQL continues until the first window of that starts, so that there is no gap.
   */
  private long findHandoverMillis(int queryIndex, long boundaryMillis) {
    String name = plan.queries().get(queryIndex).name();
    int lastIndex = plan.queries().stream().map(QueryPlan::name).toList().lastIndexOf(name);
    WindowSpec window = getWindow(lastIndex);
    long minStartMillis = findMinStartMillis(lastIndex, boundaryMillis);
    return minStartMillis == 0
            || lastIndex == queryIndex
            || discardedQueryIndexes.contains(queryIndex)
        ? boundaryMillis
        : window.getStart(window.getFirstEndStartingFrom(minStartMillis));
  }

  /**
   * An earlier update's handover may be beyond the boundary, and starts must ascend under a name.
   */
  private long findMinStartMillis(int queryIndex, long boundaryMillis) {
    List<QueryLifetime> lifetimes = plan.history().lifetimes();
    return streamEndedDefinitions(lifetimes, queryIndex)
        .filter(index -> !discardedQueryIndexes.contains(index))
        .mapToLong(index -> getWindow(index).getStart(lifetimes.get(index).lastEndMillis()) + 1)
        .reduce(boundaryMillis, Math::max);
  }

  /** Returns the removed queries that have the name of {@code queryIndex}, and any window. */
  private IntStream streamEndedDefinitions(List<QueryLifetime> lifetimes, int queryIndex) {
    String name = plan.queries().get(queryIndex).name();
    return IntStream.range(0, lifetimes.size())
        .filter(index -> plan.queries().get(index).name().equals(name))
        .filter(
            index ->
                lifetimes.get(index).isRemoved()
                    && !lifetimes.get(index).isDiscarded()
                    && !lifetimes.get(index).isEmpty());
  }

  /** Panes respect the removed queries until their last windows end, and are then larger again. */
  private List<InputEpoch> listEpochs(
      JobPlan current, int version, List<QueryLifetime> lifetimes, long boundaryMillis) {
    List<InputEpoch> epochs = new ArrayList<>(plan.history().listResolvedEpochs(current));
    if (plan.layout().version() > 0) {
      epochs.replaceAll(epoch -> epoch.withLayout(epoch.findLayout(current)));
    }
    while (epochs.size() > 1 && epochs.getLast().fromMillis() >= boundaryMillis) {
      epochs.removeLast();
    }
    epochs.add(createEpoch(version, lifetimes, boundaryMillis));
    lifetimes.stream()
        .filter(lifetime -> lifetime.isRemoved() && lifetime.findInputEndMillis() > boundaryMillis)
        .mapToLong(QueryLifetime::findInputEndMillis)
        .max()
        .ifPresent(endMillis -> epochs.add(createEpoch(version, lifetimes, endMillis)));
    return List.copyOf(epochs);
  }

  private InputEpoch createEpoch(int version, List<QueryLifetime> lifetimes, long fromMillis) {
    List<Integer> queryIndexes =
        IntStream.range(0, lifetimes.size())
            .filter(index -> lifetimes.get(index).findInputEndMillis() > fromMillis)
            .boxed()
            .toList();
    long paneMillis =
        PaneLayout.computePaneMillis(queryIndexes.stream().map(plan.queries()::get).toList());
    return new InputEpoch(
        version,
        fromMillis,
        paneMillis,
        queryIndexes,
        plan.source().columns().size(),
        plan.derivedColumns().size(),
        parserVersion,
        plan.source().optionalColumns(),
        plan.source().textFormat().roundedColumns(),
        chooseSplitMillis(paneMillis),
        plan.layout().version() == 0 ? null : plan.layout());
  }

  private @Nullable Long chooseSplitMillis(long paneMillis) {
    return splitRule.chooseSplitMillis(
        paneMillis, plan.history().epochs().getLast().splitPaneMillis());
  }

  private List<PlanHistory.PreviousBudget> listPreviousBudgets(JobPlan current, Position position) {
    List<PlanHistory.PreviousBudget> budgets = new ArrayList<>(current.history().previousBudgets());
    for (int index = 0; index < current.queries().size(); index++) {
      ErrorBudget budget = current.queries().get(index).errorBudget();
      int queryIndex = index;
      if (!budget.equals(plan.queries().get(index).errorBudget())
          && budgets.stream()
              .noneMatch(each -> each.appliesTo(queryIndex, position.closingMillis))) {
        budgets.add(new PlanHistory.PreviousBudget(index, position.closingMillis, budget));
      }
    }
    budgets.removeIf(previous -> previous.lastEndMillis() <= position.releasedMillis);
    return List.copyOf(budgets);
  }

  private long findEffectiveMillis(
      JobChange change, List<QueryLifetime> lifetimes, Position position) {
    int index = plan.queries().stream().map(QueryPlan::name).toList().lastIndexOf(change.subject());
    return switch (change.kind()) {
      case COLUMN_ADDED, INPUT_SETTING -> position.boundaryMillis;
      case QUERY_ADDED, QUERY_CHANGED ->
          getWindow(index)
              .getFirstPaneStart(
                  getWindow(index).getFirstEnd(lifetimes.get(index).afterEndMillis()));
      case QUERY_REMOVED -> lifetimes.get(index).lastEndMillis();
      case ERROR_BUDGET -> position.closingMillis;
      case QUERY_DISCARDED, DELAY_TARGET, RETENTION, SETTING -> position.appendTimeMillis;
    };
  }

  private WindowSpec getWindow(int queryIndex) {
    return plan.queries().get(queryIndex).window();
  }
}
