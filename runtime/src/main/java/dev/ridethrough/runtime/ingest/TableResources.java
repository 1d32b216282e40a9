package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.entry.TableFailure;
import dev.ridethrough.gateway.entry.TableKeyLayout;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.table.TopicBatch;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of a {@link TableTopicReader} that outlast a {@link TableSession}. */
record TableResources(
    JobPlan plan,
    int tableIndex,
    boolean isAddedByUpdate,
    TopicConnection connection,
    @Nullable SchemaResolver valueRegistry,
    @Nullable SchemaResolver keyRegistry,
    Supplier<MemoryPool.Reservation> reservations) {
  TablePlan getTable() {
    return plan.tables().get(tableIndex);
  }

  TableMessages createMessages() {
    return new TableMessages(getTable(), valueRegistry, keyRegistry, reservations.get());
  }

  /** Returns a commit of {@code topic} without rows. */
  TopicBatch createEmptyBatch(TableTopic topic) {
    return new TopicBatch(
        ThreadLocalRandom.current().nextLong(),
        TableChange.createEmpty(plan, tableIndex),
        topic,
        null);
  }

  CompactionPolicy createCompactionPolicy() {
    return connection.createCompactionPolicy(isDeclaredCompacted());
  }

  /** {@code stopOffsets} may be empty, and {@code starts} may lack the last partitions. */
  TopicScan createScan(
      int partitionCount, List<CommittedSourceOffset> starts, List<Long> stopOffsets) {
    TopicScan scan = new TopicScan(connection, isDeclaredCompacted(), reservations.get());
    for (int index = 0; index < partitionCount; index++) {
      scan.addPartition(
          index,
          index < starts.size() ? starts.get(index) : CommittedSourceOffset.createInitial(0),
          stopOffsets.isEmpty() ? TopicRanges.UNBOUNDED_OFFSET : stopOffsets.get(index));
    }
    return scan;
  }

  /**
   * Returns the state of a table that is about to load {@code topic}, apart from its commit count.
   */
  TableTopic fetchStart(SourceClient.Topic topic, boolean needsIndex) {
    int count = topic.partitionCount();
    return connection.queryTopic(
        current -> {
          Map<Integer, Integer> epochs = current.fetchLookupEpochs(count);
          List<CommittedSourceOffset> offsets = new ArrayList<>();
          for (long offset : current.fetchEarliestOffsets(count)) {
            offsets.add(CommittedSourceOffset.fromLookup(0, offset, epochs.get(offsets.size())));
          }
          return new TableTopic(
              0,
              topic.identity(),
              offsets,
              current.fetchEndOffsets(count),
              TableTopic.Stage.LOADING,
              TableKeyLayout.UNKNOWN.withIndex(needsIndex),
              TableTopic.InvalidMessages.NONE,
              TableFailure.Summary.NONE,
              null);
        });
  }

  private boolean isDeclaredCompacted() {
    return Objects.requireNonNull(getTable().kafka()).compacted();
  }
}
