package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.gateway.ingest.EndpointRole;
import dev.ridethrough.core.gateway.ingest.IngestService;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.KafkaErrors;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link SourceReader} thread for each Kafka source that is assigned to this gateway. */
final class SourceSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceSupervisor.class);
  private static final long CHECK_INTERVAL_MILLIS = 200;
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
  private static final double MEMORY_SHARE = 0.25;
  private static final int MAX_CAUSE_COUNT = 5;

  /** A timeout after this long is a new fault, so that separate outages do not add up. */
  private static final Duration STABLE_DURATION = Duration.ofMinutes(5);

  private final IngestClient client;
  private final IngestCounters counters;
  private final EndpointSettings settings;
  private final MemoryPool memoryPool;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("source-supervisor").daemon().factory());

  /** The jobs whose readers should continue. A reader finishes its step, then sees the change. */
  private volatile Set<UUID> assignedJobIds = Set.of();

  private final Set<UUID> runningJobIds = ConcurrentHashMap.newKeySet();

  SourceSupervisor(
      IngestClient client,
      IngestCounters counters,
      EndpointSettings settings,
      MemoryPool memoryPool) {
    this.client = client;
    this.counters = counters;
    this.settings = settings;
    this.memoryPool = memoryPool;
  }

  void startReaders() {
    executor.scheduleWithFixedDelay(
        this::updateReaders, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  void stopReaders() {
    executor.shutdownNow();
    assignedJobIds = Set.of();
  }

  private void updateReaders() {
    try {
      List<JobState> jobs = client.readService(IngestService::listAssignedSources);
      assignedJobIds = jobs.stream().map(JobState::getId).collect(Collectors.toSet());
      for (JobState job : jobs) {
        if (runningJobIds.add(job.getId())) {
          String threadName = "source-" + job.getPlan().name();
          Thread.ofPlatform().name(threadName).daemon().start(() -> runReaders(job));
        }
      }
    } catch (ProblemException e) {
      LOGGER.warn("cannot list the Kafka sources: {}", e.getMessage());
    }
  }

  /** After a failure the next reader continues from the ledger's checkpoint. */
  private void runReaders(JobState job) {
    try {
      SourceFetchLimits limits = SourceFetchLimits.INITIAL;
      while (assignedJobIds.contains(job.getId())) {
        limits = runReader(job, limits);
      }
    } finally {
      runningJobIds.remove(job.getId());
    }
  }

  /** Reads until a failure or the end of the assignment, and returns the next reader's limits. */
  private SourceFetchLimits runReader(JobState job, SourceFetchLimits limits) {
    KafkaEndpoint endpoint = Objects.requireNonNull(job.getPlan().source().kafka());
    long startNanos = System.nanoTime();
    boolean wasConnected = false;
    try (MemoryPool.Reservation reservation =
        memoryPool.createReservation("Kafka sources", MEMORY_SHARE)) {
      SourceBatchMemory memory =
          new SourceBatchMemory(reservation, job.getPlan().listLogColumns().size());
      KafkaClientSettings clientSettings =
          settings.chooseSettings(endpoint).raiseTimeouts(limits.requestTimeout());
      try (SourceTopic topic = new SourceTopic(clientSettings, endpoint.topic());
          SourceConsumer consumer =
              new SourceConsumer(clientSettings, topic, limits.fetchBytes(), memory)) {
        wasConnected = true;
        SourceReader reader = new SourceReader(client, counters, job, consumer);
        while (assignedJobIds.contains(job.getId())) {
          reader.runCycle(error -> reportError(job, error));
          memory.releaseBatch();
        }
      }
    } catch (RuntimeException | LinkageError e) {
      // A compression codec whose native library cannot be loaded throws a LinkageError.
      Throwable failure =
          e instanceof CompletionException && e.getCause() != null ? e.getCause() : e;
      reportError(job, describeFailure(endpoint, failure));
      LockSupport.parkNanos(RESTART_DELAY.toNanos());
      if (wasConnected && failure instanceof TimeoutException) {
        boolean wasStable = System.nanoTime() - startNanos > STABLE_DURATION.toNanos();
        return (wasStable ? SourceFetchLimits.INITIAL : limits).reduceBandwidth();
      }
    }
    return limits;
  }

  private static String describeFailure(KafkaEndpoint endpoint, Throwable failure) {
    return "cannot read topic=%s from %s: %.500s"
        .formatted(
            endpoint.topic(),
            Objects.requireNonNullElse(endpoint.bootstrapServers(), "the log's cluster"),
            KafkaErrors.describeCauses(failure));
  }

  private void reportError(JobState job, @Nullable String message) {
    client.runService(
        service -> service.setEndpointError(job.getId(), EndpointRole.SOURCE, message));
  }
}
