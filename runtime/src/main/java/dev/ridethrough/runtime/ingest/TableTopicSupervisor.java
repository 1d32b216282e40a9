package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.gateway.table.TableIngest;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.KafkaErrors;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link TableTopicReader} thread for each Kafka table of the jobs that this gateway owns. A
 * table holds no window, so another gateway takes over only with the job.
 */
final class TableTopicSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableTopicSupervisor.class);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  /**
   * A shorter failure is no {@code table_error}. A longer one is described again at this interval.
   */
  private static final Duration ERROR_DELAY = Duration.ofSeconds(3);

  /** An update of {@code endpoint} needs another reader. */
  private record TableId(UUID jobId, int tableIndex, String name, KafkaEndpoint endpoint) {}

  private final IngestClient client;
  private final EndpointSettings settings;
  private final Supplier<MemoryPool.Reservation> reservations;
  private final Set<TableId> runningTables = ConcurrentHashMap.newKeySet();
  private volatile Set<TableId> ownedTables = Set.of();

  TableTopicSupervisor(
      IngestClient client,
      EndpointSettings settings,
      Supplier<MemoryPool.Reservation> reservations) {
    this.client = client;
    this.settings = settings;
    this.reservations = reservations;
  }

  /** Must be called a few times a second. */
  void updateReaders() {
    Map<TableId, JobState> jobsByTable = new HashMap<>();
    for (JobState job : client.readService(IngestService::listOwnedJobs)) {
      List<TablePlan> tables = job.getPlan().tables();
      for (int index = 0; index < tables.size(); index++) {
        if (tables.get(index).kafka() instanceof KafkaEndpoint endpoint
            && !tables.get(index).removed()) {
          jobsByTable.put(new TableId(job.getId(), index, tables.get(index).name(), endpoint), job);
        }
      }
    }
    ownedTables = jobsByTable.keySet();
    jobsByTable.forEach(
        (table, job) -> {
          if (runningTables.add(table)) {
            Thread.ofPlatform()
                .name("table-" + job.getPlan().name())
                .daemon()
                .start(() -> runReaders(job, table));
          }
        });
  }

  void stopReaders() {
    ownedTables = Set.of();
  }

  /** After a failure the next reader continues from the ledger's offsets. */
  private void runReaders(JobState job, TableId table) {
    try {
      while (ownedTables.contains(table)) {
        try (TableTopicReader reader = createReader(job, table)) {
          runCycles(reader, table);
        } catch (ProblemException cause) {
          LOGGER.warn(
              "job={} cannot read a table's state: {}", job.getPlan().name(), cause.getMessage());
          LockSupport.parkNanos(RESTART_DELAY.toNanos());
        } catch (RuntimeException | LinkageError cause) {
          Throwable failure =
              cause instanceof CompletionException && cause.getCause() != null
                  ? cause.getCause()
                  : cause;
          reportError(table, KafkaErrors.describeCauses(failure));
          LockSupport.parkNanos(RESTART_DELAY.toNanos());
        }
      }
    } finally {
      runningTables.remove(table);
    }
  }

  private TableTopicReader createReader(JobState job, TableId id) {
    JobPlan plan = client.readService(_ -> job.getPlan());
    TablePlan table = plan.tables().get(id.tableIndex);
    boolean isAddedByUpdate =
        callTables(
            id,
            (tables, callback) -> callback.handleSuccess(tables.isAddedByUpdate(id.tableIndex)));
    KafkaClientSettings endpointSettings =
        settings.chooseSettings(id.endpoint).raiseTimeouts(SourceFetchLimits.INITIAL_TIMEOUT);
    KafkaClientSettings clientSettings = endpointSettings.selectVerifiedServer();
    SchemaResolver valueRegistry =
        settings.findSchemaRegistry(table.createParserSource(false), (_, _) -> {});
    SchemaResolver keyRegistry =
        settings.findSchemaRegistry(
            table.createParserSource(true).withKafka(id.endpoint.selectKeySubject()), (_, _) -> {});
    var connection =
        new TopicConnection(
            clientSettings,
            new SourceClient<>(clientSettings, id.endpoint.topic(), reservations.get()));
    return new TableTopicReader(
        new TableResources(
            plan,
            id.tableIndex,
            isAddedByUpdate,
            connection,
            valueRegistry,
            keyRegistry,
            reservations),
        endpointSettings,
        batch -> callTables(id, (tables, callback) -> tables.commitMessages(batch, callback)));
  }

  private void runCycles(TableTopicReader reader, TableId table) {
    long reportNanos = System.nanoTime() + ERROR_DELAY.toNanos();
    while (ownedTables.contains(table)) {
      TableTopic committed =
          callTables(
              table,
              (tables, callback) -> callback.handleSuccess(tables.getTopic(table.tableIndex)));
      if (!reader.runCycle(committed)) {
        return;
      }
      if (reader.isHealthy()) {
        reportError(table, null);
      }
      boolean isReportDue = reader.hasFailure() && System.nanoTime() - reportNanos >= 0;
      if (isReportDue) {
        reportError(table, reader.describeFailure(committed));
      }
      if (isReportDue || !reader.hasFailure()) {
        reportNanos = System.nanoTime() + ERROR_DELAY.toNanos();
      }
    }
  }

  private <T> T callTables(TableId table, BiConsumer<TableIngest, Callback<T>> call) {
    return client.callService(
        (service, callback) ->
            service.callTables(table.jobId, callback, tables -> call.accept(tables, callback)));
  }

  /** The checks of a source name its settings, which a table has under its own path. */
  private void reportError(TableId table, @Nullable String cause) {
    String message =
        cause == null
            ? null
            : "%.1000s"
                .formatted(
                    cause.replace("source.kafka.", "tables.%s.kafka.".formatted(table.name)));
    client.submitAction(
        service ->
            service.callTables(
                table.jobId,
                Callback.ignoreOutcome(),
                tables -> tables.setError(table.tableIndex, message)));
  }
}
