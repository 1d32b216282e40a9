package dev.ridethrough.simulation.client;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.simulation.check.RunReport;
import dev.ridethrough.simulation.fault.Fleet;
import dev.ridethrough.simulation.fault.Machine;
import dev.ridethrough.simulator.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** What the clients of one submission of a job share. */
final class ClientContext {
  private static final long MAX_RETRY_DELAY_MILLIS = 500;

  final Scheduler scheduler;
  final RunReport report;
  private final Fleet fleet;
  private final Map<UUID, Integer> committedVersions = new HashMap<>();
  private boolean cancelled;

  ClientContext(Scheduler scheduler, Fleet fleet, RunReport report) {
    this.scheduler = scheduler;
    this.fleet = fleet;
    this.report = report;
  }

  /** Stops the clients. Responses to their requests in flight are still checked. */
  void cancelClients() {
    cancelled = true;
  }

  /** Returns the final window ends, as far as the first gateway has applied the control topic. */
  TimeRanges getFinalEnds(UUID jobId, int queryIndex) {
    JobState job = fleet.getClusterState().findJob(jobId);
    return job == null || queryIndex >= job.getPlan().queries().size()
        ? TimeRanges.EMPTY
        : job.getRevisions().findFinalEnds(queryIndex);
  }

  /**
   * Returns whether a gateway has ever applied the plan of {@code query}. The checks learn of an
   * update at its append, which may be before its commit.
   */
  boolean isPlanCommitted(QueryHandle query) {
    for (Machine<?> gateway : fleet.listGateways()) {
      JobState job = gateway.getMember().getControlClient().getState().findJob(query.jobId());
      committedVersions.merge(
          query.jobId(), job == null ? 0 : job.getPlan().getVersion(), Math::max);
    }
    return query.plan().getVersion() <= committedVersions.getOrDefault(query.jobId(), 0);
  }

  boolean isCancelled() {
    return cancelled;
  }

  GatewayConnection openConnection() {
    return GatewayConnection.connectToAnyGateway(scheduler, fleet);
  }

  /** Runs {@code action} after a random delay, unless the clients are cancelled by then. */
  void scheduleWithin(long maxDelayMillis, Runnable action) {
    scheduler.scheduleMillis(
        1 + scheduler.getRandom().nextLong(maxDelayMillis),
        () -> {
          if (!cancelled) {
            action.run();
          }
        });
  }

  void scheduleRetry(Runnable action) {
    scheduleWithin(MAX_RETRY_DELAY_MILLIS, action);
  }

  /** Sends {@code request} to random gateways until it succeeds. */
  <T> void repeatRequest(BiConsumer<GatewayNode, Callback<T>> request, Consumer<T> successHandler) {
    openConnection()
        .sendRequest(
            request,
            Callback.of(
                successHandler, _ -> scheduleRetry(() -> repeatRequest(request, successHandler))));
  }
}
