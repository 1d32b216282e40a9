package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.gateway.entry.TableCommit;
import dev.ridethrough.gateway.entry.TableTopic;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The part of the ledger's state that follows the Kafka topics of a job's tables. */
public final class TableTopics {
  private final int submittedTableCount;
  private final SortedMap<Integer, TableTopic> topicsByTable = new TreeMap<>();
  private final SortedMap<Integer, String> errorsByTable = new TreeMap<>();

  TableTopics(JobPlan submittedPlan) {
    submittedTableCount = submittedPlan.tables().size();
  }

  public TableTopic getTopic(int tableIndex) {
    return topicsByTable.getOrDefault(tableIndex, TableTopic.UNREAD);
  }

  public @Nullable String findError(int tableIndex) {
    return errorsByTable.get(tableIndex);
  }

  /** Returns why the job takes no record yet, or null. A table that an update adds holds none. */
  public @Nullable String findRefusal(JobPlan plan) {
    for (int index = 0; index < submittedTableCount; index++) {
      TablePlan table = plan.tables().get(index);
      if (table.kafka() instanceof KafkaEndpoint kafka
          && !table.removed()
          && !getTopic(index).isLoaded()) {
        return "the job takes no record until table=%s has read topic=%s up to its end"
            .formatted(table.name(), kafka.topic());
      }
    }
    return null;
  }

  /** Returns false if another reader has committed since this one read. */
  boolean canAdvance(TableCommit commit) {
    return commit.topic() == null
        || commit.topic().commitCount() == getTopic(commit.tableIndex()).commitCount() + 1;
  }

  void applyCommit(TableCommit commit) {
    if (commit.topic() != null) {
      topicsByTable.put(commit.tableIndex(), commit.topic());
    }
  }

  void setError(int tableIndex, @Nullable String message) {
    errorsByTable.compute(tableIndex, (_, _) -> message);
  }

  /** A job without tables stores nothing. */
  void readFrom(ByteReader reader, JobPlan plan) {
    for (int index = 0; index < plan.tables().size(); index++) {
      topicsByTable.put(index, TableTopic.readFrom(reader));
      setError(index, reader.readOptional(reader::readString));
    }
  }

  void writeTo(ByteWriter writer, JobPlan plan) {
    for (int index = 0; index < plan.tables().size(); index++) {
      getTopic(index).writeTo(writer);
      writer.writeOptional(findError(index), writer::writeString);
    }
  }
}
