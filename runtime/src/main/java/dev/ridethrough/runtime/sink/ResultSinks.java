package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.node.NodeRuntime;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the Kafka result sinks that are assigned to this gateway, and restarts those that fail. */
public final class ResultSinks {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultSinks.class);
  private static final long CHECK_INTERVAL_MILLIS = 1_000;

  private final EndpointSettings settings;
  private final MemoryPool pool;
  private final SinkCoordinator coordinator;
  private final Map<Sink, Thread> threads = new HashMap<>();
  private final Map<String, Set<UUID>> fencedJobIdsByServers = new HashMap<>();

  /** A runner keeps its adapted message size while other gateways have its sink. */
  private final Map<Sink, SinkRunner> runners = new HashMap<>();

  public ResultSinks(EndpointSettings settings, NodeRuntime runtime, GatewayNode gateway) {
    this.settings = settings;
    this.pool = runtime.getEnvironment().memory();
    this.coordinator = new SinkCoordinator(runtime, gateway);
  }

  public void startSinks() {
    Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("sinks").factory())
        .scheduleWithFixedDelay(
            this::updateSessions, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void updateSessions() {
    try {
      coordinator.recordInitialJobs();
      Set<Sink> assignedSinks = coordinator.listAssignedSinks();
      runners.keySet().retainAll(coordinator.listAllSinks());
      threads.values().removeIf(thread -> !thread.isAlive());
      threads.forEach(
          (sink, thread) -> {
            if (!assignedSinks.contains(sink)) {
              thread.interrupt();
            }
          });
      assignedSinks.forEach(sink -> threads.computeIfAbsent(sink, this::startSession));
    } catch (ServingException e) {
      LOGGER.debug("Cannot determine the owners of the result sinks: {}", e.getMessage());
    }
  }

  private Thread startSession(Sink sink) {
    SinkRunner runner = runners.computeIfAbsent(sink, this::createRunner);
    return Thread.ofPlatform().name("sink-" + sink.jobName()).daemon().start(runner::runSession);
  }

  private SinkRunner createRunner(Sink sink) {
    String servers = Objects.requireNonNullElse(sink.endpoint().bootstrapServers(), "");
    Set<UUID> fencedJobIds =
        fencedJobIdsByServers.computeIfAbsent(servers, _ -> ConcurrentHashMap.newKeySet());
    return new SinkRunner(sink, coordinator, settings, pool, fencedJobIds);
  }
}
