package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.DerivedColumn;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.gateway.entry.TableCommit;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.source.SourceState;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of the ledger's state that follows the loads and Kafka topics of a job's tables. */
public final class TableTopics {
  private final int submittedTableCount;
  private final SortedMap<Integer, TableTopic> topicsByTable = new TreeMap<>();
  private final SortedMap<Integer, String> errorsByTable = new TreeMap<>();

  /** The tables without a topic that have had a whole load. */
  private final BitSet writtenTables = new BitSet();

  TableTopics(JobPlan submittedPlan) {
    submittedTableCount = submittedPlan.tables().size();
  }

  public TableTopic getTopic(int tableIndex) {
    return topicsByTable.getOrDefault(tableIndex, TableTopic.UNREAD);
  }

  public @Nullable String findError(int tableIndex) {
    return errorsByTable.get(tableIndex);
  }

  /**
   * Returns whether an update has added the table, so that the job takes records while it loads.
   */
  public boolean isAddedByUpdate(int tableIndex) {
    return tableIndex >= submittedTableCount;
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

  /**
   * Returns whether the job's Kafka source must wait for a table that is written over HTTP. Nobody
   * can load that before the job exists.
   */
  public boolean holdsSource(JobPlan plan, int tableIndex, SourceState source) {
    TablePlan table = plan.tables().get(tableIndex);
    return plan.source().kafka() != null
        && source.getRowsEndMillis() == 0
        && !source.hasEnded()
        && tableIndex < submittedTableCount
        && table.kafka() == null
        && !table.removed()
        && !writtenTables.get(tableIndex)
        && Stream.concat(
                plan.derivedColumns().stream().map(DerivedColumn::expression),
                plan.queries().stream().flatMap(QueryPlan::streamExpressions))
            .flatMap(Lookup::streamLookups)
            .anyMatch(lookup -> lookup.tableIndex() == tableIndex);
  }

  /** Returns why the job's Kafka source must not be read yet, apart from {@link #findRefusal}. */
  public @Nullable String findSourceRefusal(JobPlan plan, SourceState source) {
    return IntStream.range(0, submittedTableCount)
        .filter(index -> holdsSource(plan, index, source))
        .mapToObj(
            index -> "table=%s has not been loaded".formatted(plan.tables().get(index).name()))
        .findFirst()
        .orElse(null);
  }

  /** Returns false if another reader has committed since this one read. */
  boolean canAdvance(TableCommit commit) {
    return commit.topic() == null
        || commit.topic().commitCount() == getTopic(commit.tableIndex()).commitCount() + 1;
  }

  void applyCommit(TableCommit commit) {
    if (commit.topic() != null) {
      topicsByTable.put(commit.tableIndex(), commit.topic());
    } else if (commit.part() == null || commit.part().isLast()) {
      writtenTables.set(commit.tableIndex());
    }
  }

  void setError(int tableIndex, @Nullable String message) {
    errorsByTable.compute(tableIndex, (_, _) -> message);
  }

  /** A job without tables stores nothing. */
  void readFrom(ByteReader reader, int version, JobPlan plan) {
    for (int index = 0; index < plan.tables().size(); index++) {
      topicsByTable.put(index, TableTopic.readFrom(reader, version));
      setError(index, reader.readOptional(reader::readString));
      writtenTables.set(
          index, version < TableTopic.FIRST_VERSION_WITH_STAGE || reader.readBoolean());
    }
  }

  void writeTo(ByteWriter writer, JobPlan plan) {
    for (int index = 0; index < plan.tables().size(); index++) {
      getTopic(index).writeTo(writer);
      writer
          .writeOptional(findError(index), writer::writeString)
          .writeBoolean(writtenTables.get(index));
    }
  }
}
