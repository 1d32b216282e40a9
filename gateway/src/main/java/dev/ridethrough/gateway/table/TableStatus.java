package dev.ridethrough.gateway.table;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.gateway.entry.TableFailure;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.ledger.LedgerState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One table in a job's status.
 *
 * @param kafka null for a table that is written over HTTP
 * @param problem why the table lacks rows or changes, if it does
 */
public record TableStatus(
    String name,
    String primaryKey,
    boolean partitioned,
    @Nullable Topic kafka,
    @JsonIgnore @Nullable JobProblem problem) {
  /** Starts a reader's error that only explains a load, as a healthy producer may cause it. */
  public static final String LOAD_HOLD_PREFIX = "the load waits for an open transaction";

  /**
   * The table's Kafka topic.
   *
   * @param loaded whether its first load is complete
   * @param unreadOffsetCount the distance to its end, as of the last commit
   * @param error the message of the table's {@code table_error}, if it has one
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
      if (!tables.get(index).removed()) {
        statuses.add(describeTable(state, index));
      }
    }
    return statuses;
  }

  public Optional<JobProblem> findProblem() {
    return Optional.ofNullable(problem);
  }

  private static TableStatus describeTable(LedgerState state, int index) {
    TablePlan table = state.getPlan().tables().get(index);
    Topic kafka = null;
    JobProblem problem = null;
    if (table.kafka() instanceof KafkaEndpoint endpoint) {
      TableTopic topic = state.getTableTopics().getTopic(index);
      problem =
          findTopicProblem(
              table.name(), endpoint.topic(), topic, state.getTableTopics().findError(index));
      kafka =
          new Topic(
              endpoint.topic(),
              topic.isLoaded(),
              topic.countOffsetsBefore(topic.endOffsets()),
              topic.invalidMessages().count(),
              topic.invalidMessages().lastDescription(),
              problem != null && problem.code() == JobProblem.Code.TABLE_ERROR
                  ? problem.cause()
                  : null);
    } else if (state.getTableTopics().holdsSource(state.getPlan(), index, state.getSource())) {
      problem =
          new JobProblem(
              JobProblem.Code.TABLE_LOADING,
              "the Kafka source waits until table=%s is loaded".formatted(table.name()),
              "run `table load`; to start with an empty table, POST an empty body to its rows");
    }
    return new TableStatus(
        table.name(), table.getKeyColumn().name(), table.partitioned(), kafka, problem);
  }

  static @Nullable JobProblem findTopicProblem(
      String name, String topicName, TableTopic topic, @Nullable String error) {
    List<TableFailure> failures = topic.failures().listed();
    boolean isHeld = error != null && error.startsWith(LOAD_HOLD_PREFIX);
    if (isHeld && (topic.stage() == TableTopic.Stage.LOADING || topic.reloadCause() != null)) {
      return new JobProblem(
          JobProblem.Code.TABLE_LOADING,
          "table=%s is loading topic=%s, but %s".formatted(name, topicName, error),
          "wait until its producer ends it, or Kafka does after transaction.timeout.ms");
    }
    if (error != null && !isHeld) {
      return new JobProblem(
          JobProblem.Code.TABLE_ERROR,
          "table=%s cannot read topic=%s: %s%s"
              .formatted(
                  name,
                  topicName,
                  error,
                  failures.isEmpty() ? "" : "; it also " + describeFailures(topicName, topic)),
          "correct the cause, and the table resumes by itself; or replace the table with `job"
              + " update`");
    }
    if (topic.reloadCause() != null) {
      return new JobProblem(
          JobProblem.Code.TABLE_LOADING,
          "table=%s is loading topic=%s again, because %s"
              .formatted(name, topicName, topic.reloadCause()),
          "wait; the table then gets all rows as one change");
    }
    if (!failures.isEmpty()) {
      TableFailure.Kind kind = failures.getFirst().kind();
      String repair = describeRepair(failures.getFirst().version());
      return new JobProblem(
          kind == TableFailure.Kind.INVALID && !topic.isLoaded()
              ? JobProblem.Code.TABLE_LOADING
              : JobProblem.Code.TABLE_ERROR,
          "table=%s %s".formatted(name, describeFailures(topicName, topic)),
          switch (kind) {
            case INVALID ->
                "%saccept the loss by setting tables.%s.kafka.skip_invalid with `job update`"
                    .formatted(repair, name);
            case AMBIGUOUS -> repair + "replace the table with `job update`";
            case KEY_LIMIT ->
                "delete its key, or delete other keys and write it again; or replace the table with"
                    + " `job update`";
          });
    }
    return topic.isLoaded()
        ? null
        : new JobProblem(
            JobProblem.Code.TABLE_LOADING,
            "table=%s is loading topic=%s".formatted(name, topicName),
            "wait; a new job takes no record until its tables have read their topics up to the"
                + " end");
  }

  /** Returns the start of a remedy. A later change outranks the versions of earlier ones. */
  private static String describeRepair(long version) {
    if (version == TableFailure.UNKNOWN_VERSION) {
      return "";
    }
    if (version == TableFailure.NO_VERSION) {
      return "write its key again, or ";
    }
    return "%s again, followed by the key's later versions, or "
        .formatted(
            version == TableFailure.DELETION_VERSION
                ? "delete its key"
                : "write its key with valid_from=" + Instant.ofEpochMilli(version));
  }

  private static String describeFailures(String topicName, TableTopic topic) {
    TableFailure first = topic.failures().listed().getFirst();
    long otherCount = topic.failures().count() - 1;
    return "lacks the message at %s-%d@%d%s: %s"
        .formatted(
            topicName,
            first.partitionIndex(),
            first.offset(),
            otherCount == 0 ? "" : " and %d more".formatted(otherCount),
            first.cause());
  }
}
