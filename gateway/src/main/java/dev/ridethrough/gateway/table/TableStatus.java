package dev.ridethrough.gateway.table;

import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.ledger.LedgerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One table in a job's status.
 *
 * @param kafka null for a table that is written over HTTP
 */
public record TableStatus(
    String name, String primaryKey, boolean partitioned, @Nullable Topic kafka) {
  /**
   * The table's Kafka topic.
   *
   * @param loaded whether it has been read up to its end at the start
   * @param unreadOffsetCount the distance to that end
   * @param error why it cannot be read, if it cannot
   */
  public record Topic(
      String topic,
      boolean loaded,
      long unreadOffsetCount,
      long invalidMessageCount,
      @Nullable String lastInvalidMessage,
      @Nullable String error) {}

  /** Omits the removed tables. */
  public static List<TableStatus> listTables(LedgerState state) {
    List<TableStatus> statuses = new ArrayList<>();
    List<TablePlan> tables = state.getPlan().tables();
    for (int index = 0; index < tables.size(); index++) {
      TablePlan table = tables.get(index);
      TableTopic topic = state.getTableTopics().getTopic(index);
      if (!table.removed()) {
        statuses.add(
            new TableStatus(
                table.name(),
                table.getKeyColumn().name(),
                table.partitioned(),
                table.kafka() == null
                    ? null
                    : new Topic(
                        table.kafka().topic(),
                        topic.isLoaded(),
                        topic.countUnreadOffsets(),
                        topic.invalidCount(),
                        topic.lastInvalidMessage(),
                        state.getTableTopics().findError(index))));
      }
    }
    return statuses;
  }

  /** Returns why the table lacks messages of its topic, if it does. */
  public Optional<JobProblem> findProblem() {
    if (kafka != null && kafka.error != null) {
      return Optional.of(
          new JobProblem(
              JobProblem.Code.TABLE_ERROR,
              "table=%s cannot read topic=%s: %s".formatted(name, kafka.topic, kafka.error),
              "correct the cause, and the table resumes by itself; or replace the table with `job"
                  + " update`"));
    }
    return kafka == null || kafka.loaded
        ? Optional.empty()
        : Optional.of(
            new JobProblem(
                JobProblem.Code.TABLE_LOADING,
                "table=%s is loading topic=%s".formatted(name, kafka.topic),
                "wait; a new job takes no record until its tables have read their topics up to the"
                    + " end"));
  }
}
