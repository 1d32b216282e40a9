package dev.ridethrough.runtime.api;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.commit.UnreleasedInput;
import dev.ridethrough.gateway.ledger.RejectionTable;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.result.RecordLoader;
import dev.ridethrough.runtime.security.AccessRight;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** The results of this gateway. */
record LocalResultSource(
    Principal principal, AgentCaller caller, GatewayNode gateway, MemoryPool pool)
    implements ResultSource {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  /** Ends the wait for a poll. The subscription keeps its position, so no version is skipped. */
  private static final class PollTimeoutException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @Override
  public void checkToken() {
    principal.checkRight(AccessRight.READ);
  }

  @Override
  public List<QueryHandle> listQueries() {
    principal.checkRight(AccessRight.READ);
    principal.confirmToken();
    return caller.callAndRead(
        gateway::readClusterState,
        state ->
            state.listUserJobs().stream()
                .filter(job -> principal.mayUseJob(job.getPlan().name()))
                .flatMap(LocalResultSource::streamQueries)
                .toList());
  }

  @Override
  public Page readPage(QueryHandle query, long fromEndMillis, long toEndMillis) {
    principal.confirmToken();
    ResultPage page =
        new ResultRead(createContext(query))
            .readPageByEnd(fromEndMillis, toEndMillis, WindowSelection.MAX_LIMIT);
    return new Page(page.results(), page.nextEndMillis() == null);
  }

  @Override
  public boolean hasPendingWindows(QueryHandle query, long fromEndMillis, long toEndMillis) {
    principal.checkJobRight(AccessRight.READ, query.plan().name());
    // This read passes the ledger's barrier, so the input includes every close before the call.
    Optional<UnreleasedInput> input =
        caller.<RejectionTable, Optional<UnreleasedInput>>callAndRead(
            callback -> gateway.getIngestService().readRejections(query.jobId(), callback),
            _ -> gateway.getIngestService().findUnreleasedInput(query.jobId()));
    return input.isPresent()
        && caller.<Boolean>callAgent(
            callback ->
                gateway
                    .getResultService()
                    .checkPendingWindows(
                        query,
                        input.get(),
                        TimeRanges.of(Math.max(0, fromEndMillis), toEndMillis),
                        callback));
  }

  @Override
  public Page readLatest(QueryHandle query) {
    principal.confirmToken();
    return new Page(new ResultRead(createContext(query)).readLatest().stream().toList(), true);
  }

  @Override
  public Subscription openSubscription(QueryHandle query) {
    principal.confirmToken();
    return new ResultStream(createContext(query)).openSubscription(null, null);
  }

  @Override
  public Subscription.Batch pollBatch(Subscription subscription) {
    try {
      return new ResultStream(createContext(subscription.query()))
          .pollBatch(
              subscription,
              POLL_TIMEOUT,
              () -> {
                throw new PollTimeoutException();
              });
    } catch (PollTimeoutException _) {
      return new Subscription.Batch(List.of(), subscription);
    }
  }

  @Override
  public IntFunction<byte[]> createRecordSource(ServedResult result) {
    return new RecordLoader(caller, gateway.getResultService(), result);
  }

  private QueryContext createContext(QueryHandle query) {
    principal.checkJobRight(AccessRight.READ, query.plan().name());
    return new QueryContext(
        principal,
        caller,
        gateway.getResultService(),
        pool,
        query,
        ResultService.BARRIER_TIMEOUT_MILLIS);
  }

  private static Stream<QueryHandle> streamQueries(JobState job) {
    JobPlan plan = job.getPlan();
    return Stream.concat(
            plan.listCurrentQueryIndexes().stream(), plan.listRemovedQueryIndexes().stream())
        .map(queryIndex -> new QueryHandle(job.getId(), plan, queryIndex));
  }
}
