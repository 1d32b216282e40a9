package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.gateway.ingest.UpdateOutcome;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.KafkaErrors;
import dev.ridethrough.runtime.kafka.SourceClient;
import dev.ridethrough.sql.UpdatePlanner;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link SourceReader} thread for each job that has a Kafka source. */
final class SourceSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceSupervisor.class);
  private static final long CHECK_INTERVAL_MILLIS = 200;
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
  private static final double MEMORY_SHARE = 0.25;
  private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);

  private final IngestClient client;
  private final IngestCounters counters;
  private final EndpointSettings settings;
  private final MemoryPool memoryPool;
  private final TableTopicSupervisor tables;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("source-supervisor").daemon().factory());

  /** The jobs whose readers should continue. A reader finishes its step, then sees the change. */
  private volatile Set<UUID> sourceJobIds = Set.of();

  private final Set<UUID> runningJobIds = ConcurrentHashMap.newKeySet();
  private final Map<UUID, Long> warningTimesNanos = new ConcurrentHashMap<>();

  SourceSupervisor(
      IngestClient client,
      IngestCounters counters,
      EndpointSettings settings,
      MemoryPool memoryPool) {
    this.client = client;
    this.counters = counters;
    this.settings = settings;
    this.memoryPool = memoryPool;
    tables =
        new TableTopicSupervisor(
            client, settings, () -> memoryPool.createReservation("Kafka tables", MEMORY_SHARE));
  }

  void startReaders() {
    executor.scheduleWithFixedDelay(
        this::updateReaders, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  void stopReaders() {
    executor.shutdownNow();
    tables.stopReaders();
    sourceJobIds = Set.of();
  }

  private void updateReaders() {
    try {
      tables.updateReaders();
      List<JobState> jobs = client.readService(IngestService::listSourceJobs);
      sourceJobIds = jobs.stream().map(JobState::getId).collect(Collectors.toSet());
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

  /** After a failure the next reader continues from the ledger's committed offsets. */
  private void runReaders(JobState job) {
    KafkaEndpoint endpoint = Objects.requireNonNull(job.getPlan().source().kafka());
    try {
      while (sourceJobIds.contains(job.getId())) {
        try {
          applyDefaultLateness(job);
          try (SourceReader reader = createReader(job, endpoint)) {
            runCycles(job, reader);
          }
        } catch (RuntimeException | LinkageError e) {
          // A compression codec whose native library cannot be loaded throws a LinkageError.
          Throwable cause =
              e instanceof CompletionException && e.getCause() != null ? e.getCause() : e;
          String failure = KafkaErrors.describeCauses(cause);
          logFailure(job, failure);
          SourceReader.startCycle(client, job.getId(), endpoint, failure);
          LockSupport.parkNanos(RESTART_DELAY.toNanos());
        }
      }
    } finally {
      runningJobIds.remove(job.getId());
    }
  }

  /**
   * Updates a job of an earlier release before this gateway reads a message for it. Of the
   * gateways' concurrent updates, one applies.
   */
  private void applyDefaultLateness(JobState job) {
    Map.Entry<String, JobPlan> version =
        client.readService(_ -> Map.entry(job.getSourceText(), job.getPlan()));
    UpdatePlanner.planDefaultLateness(version.getKey(), version.getValue())
        .ifPresent(
            update -> {
              client.<UpdateOutcome>callService(
                  (service, callback) -> service.updatePlan(job.getId(), update, 0, 0, callback));
            });
  }

  private void runCycles(JobState job, SourceReader reader) {
    while (sourceJobIds.contains(job.getId()) && reader.runCycle()) {
      if (reader.findFailure() != null) {
        logFailure(job, reader.findFailure());
      }
    }
  }

  private SourceReader createReader(JobState job, KafkaEndpoint endpoint) {
    UUID jobId = job.getId();
    Supplier<MemoryPool.Reservation> reservations =
        () -> memoryPool.createReservation("Kafka sources", MEMORY_SHARE);
    KafkaClientSettings endpointSettings =
        settings.chooseSettings(endpoint).raiseTimeouts(SourceFetchLimits.INITIAL_TIMEOUT);
    KafkaClientSettings clientSettings = endpointSettings;
    if (clientSettings.usesSasl()) {
      // The SASL handshake allocates whatever size a server's reply claims.
      clientSettings = clientSettings.selectVerifiedServer();
    }

    return new SourceReader(
        client,
        endpoint,
        endpointSettings,
        new SourceResources(
            jobId,
            clientSettings,
            new SourceClient<>(clientSettings, endpoint.topic(), reservations.get()),
            new SourceCommitter(jobId, client, counters),
            settings::findSchemaRegistry,
            reservations));
  }

  /** The job's status shows a failure only if no other gateway reads instead. */
  private void logFailure(JobState job, String failure) {
    long nowNanos = System.nanoTime();
    warningTimesNanos.values().removeIf(nanos -> nowNanos - nanos > WARNING_INTERVAL.toNanos());
    if (warningTimesNanos.putIfAbsent(job.getId(), nowNanos) == null) {
      LOGGER.warn(
          "job={}: this gateway cannot read the Kafka source: {}", job.getPlan().name(), failure);
    }
  }
}
