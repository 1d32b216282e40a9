package dev.ridethrough.core.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.RevisionState;
import dev.ridethrough.core.plan.QueryLifetime;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;

/**
 * What the control topic asks of one operator's revisions, at one offset.
 *
 * @param tasks oldest first
 * @param minPosition no present or future task has a lower position
 * @param neededPanes the panes of the windows that are not final
 */
public record OperatorRevisions(List<Task> tasks, long minPosition, TimeRanges neededPanes) {
  /** The windows of the operator that one round still needs. */
  public record Task(long round, long position, TimeRanges ends) {}

  public static OperatorRevisions fromJob(JobState job, OperatorPlan operator) {
    RevisionState revisions = job.getRevisions();
    List<Task> tasks = listTasks(job, operator);
    TimeRanges finalEnds = operator.intersectEnds(revisions::findFinalEnds);
    WindowSpec window = operator.window();
    TimeRanges unfinalizedEnds =
        WindowEnds.findContainedEnds(
            window, TimeRanges.of(1, QueryLifetime.UNBOUNDED_MILLIS + 1).subtractRanges(finalEnds));
    return new OperatorRevisions(
        tasks,
        tasks.isEmpty() ? revisions.getPosition() : tasks.getFirst().position,
        WindowEnds.getPanes(window, unfinalizedEnds));
  }

  static List<Task> listTasks(JobState job, OperatorPlan operator) {
    return job.getRevisions().listRounds().stream()
        .map(round -> new Task(round.number(), round.position(), operator.findPendingEnds(round)))
        .filter(task -> task.ends.hasAny())
        .toList();
  }
}
