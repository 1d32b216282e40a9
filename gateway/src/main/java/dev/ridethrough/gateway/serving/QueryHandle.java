package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.QueryPlan;
import java.util.UUID;

/** One query of one submission of a job. A later job of the same name has another ID. */
public record QueryHandle(UUID jobId, JobPlan plan, int queryIndex) {
  /**
   * Throws a {@link ServingException} if the job has no query named {@code queryName}. A removed
   * query is found until it is discarded.
   */
  public static QueryHandle findQuery(UUID jobId, JobPlan plan, String queryName) {
    int queryIndex = plan.findQueryIndex(queryName);
    if (queryIndex < 0) {

      throw new ServingException(
          ErrorCode.QUERY_NOT_FOUND,
          "job=%s has no query=%s; its queries are %s"
              .formatted(plan.name(), queryName, plan.listCurrentQueryNames()));
    }
    return new QueryHandle(jobId, plan, queryIndex);
  }

  /** Returns an ID that changes when the job is submitted again or the query is discarded. */
  public String formatId() {
    return jobId + "/" + plan.listDefinitionIndexes(queryIndex).getFirst();
  }

  public QueryPlan getQuery() {
    return plan.queries().get(queryIndex);
  }

  /** Returns the end of the earliest window that starts at or after {@code startMillis}. */
  long getWindowEnd(long startMillis) {
    return getQuery().window().getFirstEndStartingFrom(startMillis);
  }
}
