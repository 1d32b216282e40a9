package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.gateway.ingest.EndpointRole;
import dev.ridethrough.core.gateway.ingest.IngestService;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link SourceReader} thread for each Kafka source that is assigned to this gateway. */
final class SourceSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceSupervisor.class);
  private static final long CHECK_INTERVAL_MILLIS = 200;
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  private final IngestClient client;
  private final IngestCounters counters;
  private final EndpointSettings settings;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("source-supervisor").daemon().factory());

  /** The jobs whose readers should continue. A reader finishes its step, then sees the change. */
  private volatile Set<UUID> assignedJobIds = Set.of();

  private final Set<UUID> runningJobIds = ConcurrentHashMap.newKeySet();

  SourceSupervisor(IngestClient client, IngestCounters counters, EndpointSettings settings) {
    this.client = client;
    this.counters = counters;
    this.settings = settings;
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
          Thread.ofPlatform().name(threadName).daemon().start(() -> runReader(job));
        }
      }
    } catch (ProblemException e) {
      LOGGER.warn("cannot list the Kafka sources: {}", e.getMessage());
    }
  }

  /** After a failure the next reader continues from the ledger's checkpoint. */
  private void runReader(JobState job) {
    KafkaEndpoint endpoint = Objects.requireNonNull(job.getPlan().source().kafka());
    try (SourceConsumer consumer =
        new SourceConsumer(settings.chooseSettings(endpoint), endpoint.topic())) {
      SourceReader reader = new SourceReader(client, counters, job, consumer);
      while (assignedJobIds.contains(job.getId())) {
        reader.runCycle();
        reportError(job, reader.findLastGap());
      }
    } catch (RuntimeException e) {
      reportError(job, "cannot read topic=%s: %.500s".formatted(endpoint.topic(), e.getMessage()));
      LockSupport.parkNanos(RESTART_DELAY.toNanos());
    } finally {
      runningJobIds.remove(job.getId());
    }
  }

  private void reportError(JobState job, @Nullable String message) {
    client.runService(
        service -> service.setEndpointError(job.getId(), EndpointRole.SOURCE, message));
  }
}
