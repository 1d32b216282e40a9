package dev.ridethrough.worker.table;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.table.ShardReader;
import dev.ridethrough.core.table.TableShards;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of one shard of a job's tables that a worker holds. Partitions that are added
 * together share a new reader, which joins the oldest one once it has caught up.
 */
final class HostedShard {
  /** A reader that has not caught up, and the end of the shard when it started. */
  private static final class Reader {
    final ShardReader<TablePartition> shard;
    long initialEndOffset = Long.MAX_VALUE;
    boolean isEndRequested;
    boolean isLoaded;

    Reader(ShardReader<TablePartition> shard) {
      this.shard = shard;
    }
  }

  private final Log log;
  private final LogPartition topic;
  private final Supplier<JobPlan> planSupplier;
  private final IntFunction<TablePartition> partitionFactory;
  private final ShardCompactor compactor;
  private final List<Reader> readers = new ArrayList<>();

  HostedShard(NodeEnvironment environment, JobState job, int shard, IntPredicate isTableNeeded) {
    log = environment.log();
    topic = Topics.getTableShard(job.getId(), shard);
    planSupplier = job::getPlan;
    partitionFactory = partition -> new TablePartition(planSupplier, partition, isTableNeeded);
    List<Integer> partitions =
        TableShards.fromPlan(job.getPlan()).streamPartitions(shard).boxed().toList();
    compactor = new ShardCompactor(environment, topic, partitions, planSupplier, partitionFactory);
  }

  /** Starts to read the missing ones of {@code partitions}, and drops all others. */
  void setPartitions(Set<Integer> partitions) {
    Set<Integer> added = new TreeSet<>(partitions);
    for (Reader reader : List.copyOf(readers)) {
      reader.shard.listPartitions().retainAll(partitions);
      added.removeAll(reader.shard.listPartitions());
      if (reader.shard.listPartitions().isEmpty()) {
        reader.shard.close();
        readers.remove(reader);
      }
    }
    if (!added.isEmpty()) {
      Reader reader =
          new Reader(
              new ShardReader<>(
                  log, topic, Log.ReadClass.LIVE, planSupplier, added, partitionFactory));
      readers.add(reader);
      requestEndOffset(reader);
    }
  }

  /** Returns 0 for a partition that it does not hold. */
  long getVersion(int partition) {
    return findReader(partition) instanceof Reader reader ? reader.shard.getVersion(partition) : 0;
  }

  long getCompleteUntilMillis(int partition) {
    return findReader(partition) instanceof Reader reader
        ? reader.shard.getCompleteUntilMillis(partition)
        : 0;
  }

  /** Returns whether it has applied all that the shard held when the partition was added. */
  boolean isLoaded(int partition) {
    return findReader(partition) instanceof Reader reader && reader.isLoaded;
  }

  boolean isLoading() {
    return readers.stream().anyMatch(reader -> !reader.isLoaded);
  }

  TablePartition getTables(int partition) {
    return Objects.requireNonNull(findReader(partition), "the partition's tables")
        .shard
        .getSink(partition);
  }

  /** Runs one step of each reader, or of the compaction. Returns false if there was no work. */
  boolean runStep() {
    if (compactor.isEncoding()) {
      return compactor.runStep();
    }
    boolean hasWorked = false;
    for (int index = readers.size() - 1; index >= 0; index--) {
      Reader reader = readers.get(index);
      hasWorked |= reader.shard.runStep();
      reader.isLoaded =
          reader.isLoaded
              || (reader.shard.getNextOffset() >= reader.initialEndOffset
                  && reader.shard.isSettled());
      if (index > 0
          && reader.isLoaded
          && readers.getFirst().isLoaded
          && readers.getFirst().shard.absorbReader(reader.shard)) {
        readers.remove(index);
      }
    }
    return hasWorked;
  }

  /** {@code isOwned} selects the partitions whose snapshots this worker writes. */
  void compactIfDue(IntPredicate isOwned, LongPredicate hasRoom) {
    for (Reader reader : readers) {
      requestEndOffset(reader);
      if (reader.isLoaded && !compactor.isEncoding()) {
        Set<Integer> partitions = reader.shard.listPartitions();
        compactor.compactIfDue(
            reader.shard, partitions.stream().filter(isOwned::test).toList(), hasRoom);
        partitions.stream()
            .filter(partition -> !isOwned.test(partition))
            .forEach(partition -> compactor.rebuildIfDue(reader.shard, partition, hasRoom));
      }
    }
  }

  Stream<TablePartition> streamPartitions() {
    return readers.stream()
        .flatMap(reader -> reader.shard.listPartitions().stream().map(reader.shard::getSink));
  }

  /** Returns the size of what it holds besides the partitions. */
  long getBufferBytes() {
    return compactor.getRetainedBytes()
        + readers.stream().mapToLong(reader -> reader.shard.getPendingBytes()).sum();
  }

  private void requestEndOffset(Reader reader) {
    if (!reader.isEndRequested) {
      reader.isEndRequested = true;
      log.getOffsetRange(
          topic,
          Callback.of(
              range -> reader.initialEndOffset = range.endOffset(),
              _ -> reader.isEndRequested = false));
    }
  }

  private @Nullable Reader findReader(int partition) {
    for (Reader reader : readers) {
      if (reader.shard.listPartitions().contains(partition)) {
        return reader;
      }
    }
    return null;
  }
}
