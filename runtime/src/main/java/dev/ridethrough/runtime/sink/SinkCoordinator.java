package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.result.codec.ResultRecord.SinkAssignment;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.entry.EndpointRole;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.node.NodeRuntime;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the sinks of one gateway read from the cluster and report to it. Its calls block. */
final class SinkCoordinator {
  private final AgentCaller caller;
  private final GatewayNode gateway;
  private final NodeIdentity identity;

  /** The jobs that existed when this gateway started. A restore of the log ends every gateway. */
  private volatile @Nullable Map<UUID, JobPlan> initialPlansByJobId;

  SinkCoordinator(NodeRuntime runtime, GatewayNode gateway) {
    this.caller = new AgentCaller(runtime);
    this.gateway = gateway;
    this.identity = runtime.getEnvironment().identity();
  }

  SinkSession createSession(Sink sink, Supplier<MemoryPool.Reservation> memoryFactory) {
    return new SinkSession(caller, gateway.getResultService(), sink, memoryFactory);
  }

  /** Must have returned once before the first session starts. */
  void recordInitialJobs() {
    if (initialPlansByJobId == null) {
      initialPlansByJobId =
          caller.callAndRead(
              gateway::readClusterState,
              (ClusterState state) ->
                  state.listJobs().stream()
                      .collect(Collectors.toMap(JobState::getId, JobState::getPlan)));
    }
  }

  SinkAssignment readAssignment(Sink sink) {
    return caller.readState(() -> gateway.getResultService().getSinkAssignment(sink.jobId()));
  }

  Set<Sink> listAllSinks() {
    return caller.readState(
        () -> findSinks(gateway.getMember().getControlClient().getState(), _ -> true));
  }

  /** Returns the sinks that this gateway should run. It passes no barrier. */
  Set<Sink> listAssignedSinks() {
    return caller.readState(
        () -> findAssignedSinks(gateway.getMember().getControlClient().getState()));
  }

  /**
   * Passes both barriers, and returns nothing unless this gateway should still run {@code sink}.
   */
  Optional<SinkSession.JobContext> readJobContext(Sink sink) {
    return readIfAssigned(
        sink,
        state ->
            new SinkSession.JobContext(
                Objects.requireNonNull(state.findJob(sink.jobId())).getPlan(),
                state.listRetiredJobIds(),
                Objects.requireNonNull(initialPlansByJobId).get(sink.jobId())));
  }

  void clearError(Sink sink) {
    setError(sink, null);
  }

  /** Does nothing if another gateway has the sink by now, since its fence may be the cause. */
  void reportFailure(Sink sink, String cause, boolean reassignsSink, Duration transactionTimeout) {
    SinkRotation rotation =
        readIfAssigned(sink, state -> createRotation(state, sink.jobId())).orElse(null);
    if (rotation == null) {
      return;
    }
    setError(
        sink,
        ("cannot write topic=%s from gateway=%s: %.500s; unwritten results do not expire, so repair"
                + " the sink before they fill the gateways' heap or the brokers' disks")
            .formatted(sink.formatTopics(), identity.id(), cause));
    if (reassignsSink && rotation.gateways().size() > 1) {
      caller.<Long>callAgent(
          callback ->
              gateway
                  .getResultService()
                  .callSinkFeed(
                      sink.jobId(),
                      callback,
                      feed ->
                          feed.assignSink(
                              rotation.createNextAssignment(identity, transactionTimeout),
                              callback)));
    }
  }

  private void setError(Sink sink, @Nullable String message) {
    caller.<Sink>callAgent(
        callback -> {
          gateway.getIngestService().setEndpointError(sink.jobId(), EndpointRole.SINK, message);
          callback.handleSuccess(sink);
        });
  }

  private <T> Optional<T> readIfAssigned(Sink sink, Function<ClusterState, T> reader) {
    caller.<Long>callAgent(
        callback -> gateway.getResultService().awaitBarrier(sink.jobId(), callback));
    return caller.callAndRead(
        gateway::readClusterState,
        (ClusterState state) ->
            Optional.of(state).filter(_ -> findAssignedSinks(state).contains(sink)).map(reader));
  }

  private Set<Sink> findAssignedSinks(ClusterState state) {
    Set<JobState> ownedJobs = Set.copyOf(state.listOwnedJobs(identity));
    return findSinks(
        state,
        job -> createRotation(state, job.getId()).isWriter(identity, ownedJobs.contains(job)));
  }

  private static Set<Sink> findSinks(ClusterState state, Predicate<JobState> filter) {
    Set<Sink> sinks = new HashSet<>();
    for (JobState job : state.listJobs()) {
      if (job.getPlan().resultSink() instanceof KafkaEndpoint endpoint && filter.test(job)) {
        sinks.add(
            new Sink(job.getId(), job.getPlan().name(), endpoint, job.getPlan().sinkFormat()));
      }
    }
    return sinks;
  }

  private SinkRotation createRotation(ClusterState state, UUID jobId) {
    return new SinkRotation(
        state.listMembers(NodeIdentity.Role.GATEWAY),
        gateway.getResultService().getSinkAssignment(jobId));
  }
}
