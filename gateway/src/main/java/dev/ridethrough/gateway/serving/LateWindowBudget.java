package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.LateArrival;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.ledger.LateInputTable;
import dev.ridethrough.gateway.ledger.LedgerState;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses late rows whose closed windows would overfill the result index. Revisions cannot wait as
 * seals do: a window that is not final never expires, so a paused revision would never get room.
 *
 * <p>The ledger knows only a coarse superset of the late panes, so each gateway counts the windows
 * of the rows that it has admitted. All lists are by query index.
 */
final class LateWindowBudget {
  private final JobResults results;
  private final IndexAdmission admission;
  private final Collection<LateWindowBudget> allBudgets;

  /** The windows of the rows at {@code position}, which may still be in flight. */
  private List<TimeRanges> currentEnds = List.of();

  /** The windows of earlier rows, until their revisions have finished. */
  private List<TimeRanges> earlierEnds = List.of();

  private LatePosition position = LatePosition.ZERO;

  /** {@code allBudgets} is a view of those of the gateway's open jobs. */
  LateWindowBudget(
      JobResults results, IndexAdmission admission, Collection<LateWindowBudget> allBudgets) {
    this.allBudgets = allBudgets;
    this.results = results;
    this.admission = admission;
  }

  @Nullable IngestRefusedException admitPanes(
      JobState job, LedgerState state, LatePosition rowPosition, TimeRanges panes) {
    if (position.isBefore(rowPosition)) {
      position = rowPosition;
      earlierEnds = selectUnrevisedEnds(job, state, addEnds(earlierEnds, currentEnds));
      currentEnds = List.of();
    }
    List<TimeRanges> batchEnds = findClosedEnds(panes, rowPosition);
    List<TimeRanges> admittedEnds = addEnds(currentEnds, batchEnds);
    if (!hasRoom(addEnds(earlierEnds, admittedEnds))) {
      if (!hasRoom(batchEnds)) {
        return new IngestRefusedException(
            IngestRefusedException.Reason.TOO_MANY_WINDOWS,
            ("the batch's late records would create %d result windows, and the gateways' memory has"
                    + " room for %d at once; split it, or give all gateways a larger heap")
                .formatted(countNewWindows(batchEnds), computeRoomCount()));
      }
      earlierEnds = selectUnrevisedEnds(job, state, earlierEnds);
      if (!hasRoom(addEnds(earlierEnds, admittedEnds))) {
        return new IngestRefusedException(
            IngestRefusedException.Reason.OVERLOADED,
            "the result windows of this batch's late records and of earlier ones would fill the"
                + " gateways' memory; it continues after the next revision");
      }
    }
    currentEnds = admittedEnds;
    return null;
  }

  private long computeRoomCount() {
    long otherCount =
        allBudgets.stream()
            .filter(each -> !each.equals(this))
            .mapToLong(each -> each.countNewWindows(addEnds(each.earlierEnds, each.currentEnds)))
            .sum();
    return admission.computeLateRoomBytes(results, otherCount * JobResults.WINDOW_INDEX_BYTES)
        / JobResults.WINDOW_INDEX_BYTES;
  }

  /** Looks the windows up in the index only if they would not fit as new ones. */
  private boolean hasRoom(List<TimeRanges> endsByQuery) {
    long windowCount = countWindows(endsByQuery);
    if (!admission.isBacklog(windowCount * JobResults.WINDOW_INDEX_BYTES)) {
      return true;
    }
    long roomCount = computeRoomCount();
    return windowCount <= roomCount || countNewWindows(endsByQuery) <= roomCount;
  }

  private long countWindows(List<TimeRanges> endsByQuery) {
    return IntStream.range(0, endsByQuery.size())
        .mapToLong(index -> WindowEnds.countWindows(getWindow(index), endsByQuery.get(index)))
        .sum();
  }

  private long countNewWindows(List<TimeRanges> endsByQuery) {
    return countWindows(endsByQuery)
        - IntStream.range(0, endsByQuery.size())
            .mapToLong(index -> countIndexedWindows(index, endsByQuery.get(index)))
            .sum();
  }

  private long countIndexedWindows(int queryIndex, TimeRanges ends) {
    QueryIndex query = results.getQuery(queryIndex);
    return ends.ranges().stream()
        .mapToLong(range -> query.selectWindows(range.startMillis(), range.endMillis()).size())
        .sum();
  }

  private List<TimeRanges> findClosedEnds(TimeRanges panes, LatePosition rowPosition) {
    JobPlan plan = results.getPlan();
    TimeRanges closedTimes = TimeRanges.of(1, rowPosition.timeMillis() + 1);
    return IntStream.range(0, plan.queries().size())
        .mapToObj(
            index ->
                WindowEnds.findOverlappingEnds(getWindow(index), panes)
                    .intersectRanges(closedTimes)
                    .intersectRanges(plan.getActiveEnds(index)))
        .toList();
  }

  /** The rows of {@code endsByQuery} must be at sealed positions, so that none is in flight. */
  private List<TimeRanges> selectUnrevisedEnds(
      JobState job, LedgerState state, List<TimeRanges> endsByQuery) {
    LateInputTable lateInput = Objects.requireNonNull(state.findLateInput());
    TimeRanges unreportedPanes =
        TimeRanges.computeUnion(
            lateInput.listSealedArrivals(job.getRevisions().getPosition()).stream()
                .map(LateArrival::panes));
    return IntStream.range(0, endsByQuery.size())
        .mapToObj(
            index ->
                WindowEnds.findOverlappingEnds(getWindow(index), unreportedPanes)
                    .addRanges(job.getRevisions().findUnrevisedEnds(index))
                    .intersectRanges(endsByQuery.get(index)))
        .toList();
  }

  /** An update may have added queries, so the lists can differ in size. */
  private static List<TimeRanges> addEnds(List<TimeRanges> first, List<TimeRanges> second) {
    return IntStream.range(0, Math.max(first.size(), second.size()))
        .mapToObj(index -> getEnds(first, index).addRanges(getEnds(second, index)))
        .toList();
  }

  private static TimeRanges getEnds(List<TimeRanges> endsByQuery, int queryIndex) {
    return queryIndex < endsByQuery.size() ? endsByQuery.get(queryIndex) : TimeRanges.EMPTY;
  }

  private WindowSpec getWindow(int queryIndex) {
    return results.getPlan().queries().get(queryIndex).window();
  }
}
