package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.entry.EndpointRole;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.http.AgentCaller;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.kafka.KafkaErrors;
import dev.ridethrough.runtime.node.NodeRuntime;
import io.prometheus.metrics.core.metrics.Counter;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the Kafka result sinks that belong to this gateway, and restarts those that fail. Ownership
 * follows the membership and only avoids duplicate work: {@link SinkSession} is safe without it.
 *
 * <p>A job's standby gateway also runs a session while the sink's error says that the owner failed
 * before its fence, so the two do not keep fencing each other. Only the owner sets or clears that
 * error.
 */
public final class ResultSinks {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultSinks.class);
  private static final long CHECK_INTERVAL_MILLIS = 1_000;
  private static final int MIN_MESSAGE_BYTES = 2 << 10;
  private static final double POOL_SHARE = 0.4;

  /** Ends the error of an owner that has not fenced the other writers. */
  private static final String STANDBY_REQUEST =
      "cannot open the topic, so a second gateway tries to write it";

  /** After a standby's failure, this lets an owner that has fenced it clear the error. */
  private static final Duration STANDBY_RETRY_DELAY = Duration.ofSeconds(5);

  /** Kafka's default {@code transaction.max.timeout.ms}. */
  private static final Duration MAX_TRANSACTION_TIMEOUT = Duration.ofMinutes(15);

  /** The producer's buffer, and as much for the fragments and the message that are in progress. */
  private static final long SESSION_BYTES = 2L * SinkTopic.BUFFER_BYTES;

  /** A change of the job's topic gives another value, and so another session. */
  private record Sink(UUID jobId, String jobName, KafkaEndpoint endpoint) {}

  private final EndpointSettings settings;
  private final NodeRuntime runtime;
  private final GatewayNode gateway;
  private final AgentCaller caller;
  private final Map<Sink, Thread> threads = new HashMap<>();
  private final Map<Sink, Integer> maxMessageBytesBySink = new ConcurrentHashMap<>();
  private final Map<Sink, Duration> transactionTimeouts = new ConcurrentHashMap<>();
  private final Map<String, Set<UUID>> fencedJobIdsByServers = new ConcurrentHashMap<>();
  private final Counter failures =
      Counter.builder()
          .name("ridethrough_sink_failures_total")
          .help("Failed attempts to write results to a job's Kafka topic")
          .labelNames("job_name")
          .register();

  /** As of the latest {@link #findAssignedSinks}. */
  private volatile Set<UUID> ownedJobIds = Set.of();

  public ResultSinks(EndpointSettings settings, NodeRuntime runtime, GatewayNode gateway) {
    this.settings = settings;
    this.runtime = runtime;
    this.gateway = gateway;
    this.caller = new AgentCaller(runtime);
  }

  public void startSinks() {
    Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("sinks").factory())
        .scheduleWithFixedDelay(
            this::updateSessions, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void updateSessions() {
    try {
      Set<Sink> assignedSinks =
          caller.readState(
              () -> findAssignedSinks(gateway.getMember().getControlClient().getState()));
      maxMessageBytesBySink.keySet().retainAll(assignedSinks);
      transactionTimeouts.keySet().retainAll(assignedSinks);
      threads.values().removeIf(thread -> !thread.isAlive());
      threads.forEach(
          (sink, thread) -> {
            if (!assignedSinks.contains(sink)) {
              thread.interrupt();
            }
          });
      if (!threads.keySet().containsAll(assignedSinks)) {
        // A new session fences the running one, so a gateway with a stale view must not start it.
        caller
            .callAndRead(gateway::readClusterState, this::findAssignedSinks)
            .forEach(this::startSession);
      }
    } catch (ServingException e) {
      LOGGER.debug("Cannot determine the owners of the result sinks: {}", e.getMessage());
    }
  }

  private Set<Sink> findAssignedSinks(ClusterState state) {
    ownedJobIds =
        state.listOwnedJobs(runtime.getEnvironment().identity()).stream()
            .map(JobState::getId)
            .collect(Collectors.toUnmodifiableSet());
    return state.listJobs().stream()
        .filter(job -> job.getPlan().resultSink() != null)
        .filter(job -> ownedJobIds.contains(job.getId()) || isRequestedStandby(state, job))
        .map(
            job ->
                new Sink(
                    job.getId(),
                    job.getPlan().name(),
                    Objects.requireNonNull(job.getPlan().resultSink())))
        .collect(Collectors.toSet());
  }

  private boolean isRequestedStandby(ClusterState state, JobState job) {
    return gateway
            .getIngestService()
            .findEndpointError(job.getId(), EndpointRole.SINK)
            .filter(error -> error.endsWith(STANDBY_REQUEST))
            .isPresent()
        && runtime.getEnvironment().identity().equals(state.findStandbyGateway(job));
  }

  private void startSession(Sink sink) {
    threads.computeIfAbsent(
        sink,
        _ ->
            Thread.ofPlatform()
                .name("sink-" + sink.jobName)
                .daemon()
                .start(() -> runSession(sink)));
  }

  private void runSession(Sink sink) {
    try (MemoryPool.Reservation memory =
        runtime.getEnvironment().memory().createReservation("Kafka sinks", POOL_SHARE)) {
      if (!memory.tryResize(SESSION_BYTES)) {
        reportFailure(
            sink,
            "the gateway cannot reserve %d bytes for the sink; increase its heap"
                .formatted(SESSION_BYTES),
            /* hasFencedWriters= */ false);
        return;
      }
      SinkSession session =
          new SinkSession(caller, gateway.getResultService(), sink.jobId, sink.endpoint.topic());
      writeTopic(sink, session, session.registerTopic());
    } catch (ServingException e) {
      LOGGER.debug("Cannot start the sink of job={}: {}", sink.jobName, e.getMessage());
    }
  }

  private void writeTopic(Sink sink, SinkSession session, long scanFromMillis) {
    int maxMessageBytes = maxMessageBytesBySink.getOrDefault(sink, SinkTopic.MAX_MESSAGE_BYTES);
    Duration timeout = transactionTimeouts.getOrDefault(sink, SinkTopic.MIN_TRANSACTION_TIMEOUT);
    Set<UUID> fencedJobIds =
        fencedJobIdsByServers.computeIfAbsent(
            Objects.requireNonNullElse(sink.endpoint.bootstrapServers(), ""),
            _ -> ConcurrentHashMap.newKeySet());
    boolean hasFencedWriters = false;
    try (SinkTopic topic =
        new SinkTopic(
            settings.chooseSettings(sink.endpoint),
            sink.endpoint.topic(),
            sink.jobId,
            maxMessageBytes,
            timeout)) {
      try {
        session.copyResults(
            topic,
            scanFromMillis,
            () -> readJobContext(sink),
            fencedJobIds,
            () -> reportError(sink.jobId, null));
      } catch (ServingException e) {
        throw Thread.currentThread().isInterrupted()
            ? new InterruptException("the session has ended")
            : e;
      } finally {
        hasFencedWriters = topic.hasFencedWriters();
        if (topic.getTransactionAge().compareTo(timeout.dividedBy(2)) > 0) {
          transactionTimeouts.put(
              sink, Collections.min(List.of(timeout.multipliedBy(4), MAX_TRANSACTION_TIMEOUT)));
        }
      }
    } catch (InterruptedException | InterruptException e) {
      LOGGER.info("Stopped writing job={} to topic={}", sink.jobName, sink.endpoint.topic());
    } catch (ExecutionException | RuntimeException e) {
      if (!hasFencedWriters) {
        // The brokers have refused the timeout, or an outage and no slow result has raised it.
        transactionTimeouts.remove(sink);
      }
      // Halving needs no permission to describe the topic's configuration.
      if (isMessageTooLarge(e)) {
        maxMessageBytesBySink.put(sink, Math.max(MIN_MESSAGE_BYTES, maxMessageBytes / 2));
      }
      reportFailure(sink, KafkaErrors.describeCauses(e), hasFencedWriters);
    }
  }

  private Optional<SinkSession.JobContext> readJobContext(Sink sink) {
    return caller.callAndRead(
        gateway::readClusterState,
        (ClusterState state) ->
            Optional.ofNullable(state.findJob(sink.jobId))
                .map(JobState::getPlan)
                .filter(plan -> sink.endpoint.equals(plan.resultSink()))
                .map(
                    plan ->
                        new SinkSession.JobContext(
                            plan.queries().size(), state.listRetiredJobIds())));
  }

  private static boolean isMessageTooLarge(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof RecordTooLargeException
        || (cause != null && isMessageTooLarge(cause));
  }

  private void reportFailure(Sink sink, @Nullable String cause, boolean hasFencedWriters) {
    failures.labelValues(sink.jobName).inc();
    UUID jobId = sink.jobId;
    String topic = sink.endpoint.topic();
    if (!ownedJobIds.contains(jobId)) {
      LOGGER.warn(
          "job={}: this standby gateway cannot write topic={}: {}", sink.jobName, topic, cause);
      try {
        Thread.sleep(STANDBY_RETRY_DELAY);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      return;
    }
    String request =
        hasFencedWriters
            ? ""
            : "; gateway=%s %s"
                .formatted(runtime.getEnvironment().identity().id(), STANDBY_REQUEST);
    reportError(
        jobId,
        ("cannot write topic=%s: %.500s; unwritten results do not expire, so repair the sink before"
                + " they fill the gateways' heap or the brokers' disks%s")
            .formatted(topic, cause, request));
  }

  private void reportError(UUID jobId, @Nullable String message) {
    if (!ownedJobIds.contains(jobId)) {
      return;
    }
    var _ =
        runtime.callAsync(
            _ -> gateway.getIngestService().setEndpointError(jobId, EndpointRole.SINK, message));
  }
}
