package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.RevisionRound;
import dev.ridethrough.core.control.RevisionState;
import dev.ridethrough.core.plan.QueryLifetime;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the control topic asks of one operator's revisions, at one offset.
 *
 * @param tasks those of the admitted rounds, oldest first
 * @param minPosition no present or future task has a lower position
 * @param neededPanes the panes of the windows that are not final
 */
public record OperatorRevisions(
    List<Task> tasks, LatePosition minPosition, TimeRanges neededPanes, TimeRanges finalEnds) {
  /**
   * The windows of the operator that one round still needs.
   *
   * @param unblockedEnds those that need no lost pane
   */
  public record Task(
      long round, LatePosition position, TimeRanges ends, TimeRanges unblockedEnds) {}

  /** {@code unblockedRounds} has each of {@code admittedRounds} without its blocked windows. */
  public static OperatorRevisions fromJob(
      JobState job,
      OperatorPlan operator,
      List<RevisionRound> admittedRounds,
      List<RevisionRound> unblockedRounds) {
    RevisionState revisions = job.getRevisions();
    List<Task> tasks =
        IntStream.range(0, admittedRounds.size())
            .mapToObj(
                index ->
                    new Task(
                        admittedRounds.get(index).number(),
                        admittedRounds.get(index).position(),
                        operator.findPendingEnds(admittedRounds.get(index)),
                        operator.findPendingEnds(unblockedRounds.get(index))))
            .filter(task -> task.ends.hasAny())
            .toList();
    // A later root builds the oversized windows, so their rounds still limit the position.
    RevisionRound oldestRound = operator.findOldestRound(job);
    TimeRanges finalEnds = operator.intersectEnds(revisions::findFinalEnds);
    WindowSpec window = operator.window();
    TimeRanges unfinalizedEnds =
        WindowEnds.findContainedEnds(
            window, TimeRanges.of(1, QueryLifetime.UNBOUNDED_MILLIS + 1).subtractRanges(finalEnds));
    return new OperatorRevisions(
        tasks,
        oldestRound == null ? revisions.getPosition() : oldestRound.position(),
        WindowEnds.getPanes(window, unfinalizedEnds),
        finalEnds);
  }
}
