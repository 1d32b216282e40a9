package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.kafka.KafkaErrors;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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

  private record TableId(UUID jobId, int tableIndex) {}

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
      IntStream.range(0, tables.size())
          .filter(index -> tables.get(index).kafka() != null && !tables.get(index).removed())
          .forEach(index -> jobsByTable.put(new TableId(job.getId(), index), job));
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
        try (TableTopicReader reader =
            new TableTopicReader(client, job, table.tableIndex, settings, reservations)) {
          while (ownedTables.contains(table)) {
            TableTopic committed =
                client.callService(
                    (service, callback) ->
                        service.callTables(
                            table.jobId,
                            callback,
                            tables -> callback.handleSuccess(tables.getTopic(table.tableIndex))));
            if (reader.runCycle(committed)) {
              reportError(table, reader.findPartitionError());
            }
          }
        } catch (ProblemException cause) {
          LOGGER.warn(
              "job={} cannot commit a table's messages: {}",
              job.getPlan().name(),
              cause.getMessage());
          LockSupport.parkNanos(RESTART_DELAY.toNanos());
        } catch (RuntimeException | LinkageError cause) {
          reportError(table, "%.1000s".formatted(KafkaErrors.describeCauses(cause)));
          LockSupport.parkNanos(RESTART_DELAY.toNanos());
        }
      }
    } finally {
      runningTables.remove(table);
    }
  }

  private void reportError(TableId table, @Nullable String message) {
    client.submitAction(
        service ->
            service.callTables(
                table.jobId,
                Callback.ignoreOutcome(),
                tables -> tables.setError(table.tableIndex, message)));
  }
}
