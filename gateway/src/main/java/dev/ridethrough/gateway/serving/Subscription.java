package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.plan.JobPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber's state. The subscriber holds it, and the gateway buffers nothing.
 *
 * @param minWindowEndMillis windows that end earlier are not delivered
 * @param minWindowStartMillis neither are those that start earlier, unless it is null
 */
public record Subscription(
    QueryHandle query,
    long minWindowEndMillis,
    @Nullable Long minWindowStartMillis,
    StreamPosition position) {
  /** The next versions, which may be none, and the subscription with which to poll again. */
  public record Batch(List<ServedResult> results, Subscription next) {
    /** See {@link ServedResult#dropRecords}. */
    public Batch dropRecords() {
      return new Batch(ServedResult.dropRecords(results), next);
    }
  }

  public Subscription(QueryHandle query, long minWindowEndMillis, StreamPosition position) {
    this(query, minWindowEndMillis, null, position);
  }

  public Subscription withMinWindowStart(@Nullable Long startMillis) {
    return new Subscription(query, minWindowEndMillis, startMillis, position);
  }

  /** An update can change the end of the first window that starts at a given time. */
  long findMinWindowEnd(JobPlan currentPlan) {
    QueryHandle current =
        currentPlan.getVersion() > query.plan().getVersion()
            ? new QueryHandle(query.jobId(), currentPlan, query.queryIndex())
            : query;
    return minWindowStartMillis == null
        ? minWindowEndMillis
        : Math.max(minWindowEndMillis, current.getWindowEnd(minWindowStartMillis));
  }

  Subscription moveTo(StreamPosition newPosition) {
    return new Subscription(query, minWindowEndMillis, minWindowStartMillis, newPosition);
  }
}
