package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.log.LogProblem;
import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.gateway.source.SourcePause;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Derives the problems that make a job's state {@code degraded} from its ingest status. */
public final class IngestProblems {
  private IngestProblems() {}

  /** A backfill is meant to saturate the log. */
  static Optional<JobProblem> convertProblem(LogProblem problem, boolean isLive) {
    return (switch (problem.kind()) {
          case STORES_DOWN -> Optional.of(JobProblem.Code.BROKERS_DOWN);
          case APPEND_BACKLOG -> Optional.of(JobProblem.Code.LOG_SLOW).filter(_ -> isLive);
        })
        .map(code -> new JobProblem(code, problem.cause(), problem.remedy()));
  }

  public static List<JobProblem> listProblems(IngestStatus status) {
    List<JobProblem> problems = new ArrayList<>();
    if (status.capacityProblem() instanceof JobProblem problem) {
      problems.add(problem);
    }
    if (status.sourceError() instanceof String cause) {
      SourcePause pause = SourcePause.parseError(cause);
      problems.add(
          pause != null
              ? new JobProblem(JobProblem.Code.SOURCE_PAUSED, pause.cause(), pause.remedy())
              : new JobProblem(
                  JobProblem.Code.SOURCE_ERROR,
                  cause,
                  "correct the cause; the source then resumes by itself"));
    }
    if (status.sinkError() instanceof String cause) {
      problems.add(
          new JobProblem(
              JobProblem.Code.SINK_ERROR,
              cause,
              "correct the cause, or change results.kafka.topic with `job update`; the sink then"
                  + " resumes by itself"));
    }
    status.tables().forEach(table -> table.findProblem().ifPresent(problems::add));
    return problems;
  }
}
