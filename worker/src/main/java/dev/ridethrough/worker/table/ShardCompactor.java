package dev.ridethrough.worker.table;

import dev.ridethrough.core.block.PlainBlocks;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.table.OrderedAppender;
import dev.ridethrough.core.table.ShardReader;
import dev.ridethrough.core.table.TableRecord;
import dev.ridethrough.core.table.TableShards;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compacts one shard of a job's tables. The primary of a partition appends a snapshot once most of
 * its rows in the shard are dead, or once another partition has a snapshot of a later generation.
 * When every partition has one, the shard is trimmed to the lowest base.
 *
 * <p>A snapshot is a function of the shard, so any worker may write one, any number of times.
 */
final class ShardCompactor {
  /** With fewer dead rows in a partition, a snapshot would cost more than it saves. */
  private static final long MIN_DEAD_ROW_COUNT = 1_024;

  /** The same for the shard's records, of which each costs a reader as much as this many rows. */
  private static final long MIN_DEAD_RECORD_COUNT = 4_096;

  private static final long ROWS_PER_RECORD = 4;
  private static final int KEYS_PER_STEP = 16_384;
  private static final long RETRY_DELAY_MILLIS = 2_000;

  private final NodeEnvironment environment;
  private final LogPartition topic;
  private final List<Integer> shardPartitions;
  private final IntFunction<TablePartition> partitionFactory;
  private final Supplier<JobPlan> planSupplier;

  /** The remaining steps of the encoding. The reader must not run before the last. */
  private final Deque<Runnable> steps = new ArrayDeque<>();

  private final List<byte[]> records = new ArrayList<>();
  private @Nullable TablePartition rebuilt;

  /** The offset of the latest snapshot of this compactor, which it must read before another. */
  private long awaitedOffset = -1;

  private long nextAttemptMillis = Long.MIN_VALUE;
  private long trimmedOffset;

  ShardCompactor(
      NodeEnvironment environment,
      LogPartition topic,
      List<Integer> shardPartitions,
      Supplier<JobPlan> planSupplier,
      IntFunction<TablePartition> partitionFactory) {
    this.environment = environment;
    this.topic = topic;
    this.shardPartitions = shardPartitions;
    this.planSupplier = planSupplier;
    this.partitionFactory = partitionFactory;
  }

  /** Runs one step of a snapshot's encoding, or returns false. */
  boolean runStep() {
    Runnable step = steps.pollFirst();
    if (step != null) {
      step.run();
    }
    return step != null;
  }

  boolean isEncoding() {
    return !steps.isEmpty();
  }

  long getRetainedBytes() {
    return records.stream().mapToLong(record -> record.length).sum()
        + (rebuilt == null ? 0 : rebuilt.getRetainedBytes());
  }

  /** Starts a snapshot of one of {@code ownedPartitions}, and trims the shard, as far as due. */
  void compactIfDue(
      ShardReader<TablePartition> reader, List<Integer> ownedPartitions, LongPredicate hasRoom) {
    if (ownedPartitions.isEmpty()
        || !reader.isSettled()
        || reader.getNextOffset() <= awaitedOffset
        || environment.clock().getMonotonicMillis() < nextAttemptMillis) {
      return;
    }
    Map<Integer, TableRecord.Snapshot> snapshots = reader.getLatestSnapshots();
    trimShard(snapshots);
    long maxGeneration =
        snapshots.values().stream().mapToLong(TableRecord.Snapshot::generation).max().orElse(0);
    for (int partition : ownedPartitions) {
      TableRecord.Snapshot latest = snapshots.get(partition);
      long generation = latest == null ? 0 : latest.generation();
      TablePartition tables = reader.getSink(partition);
      long liveCount = tables.countLiveRows();
      boolean isMostlyDead =
          tables.countAppliedRows() - liveCount > Math.max(liveCount, MIN_DEAD_ROW_COUNT)
              || reader.countRecordsSinceSnapshot()
                  > Math.max(liveCount / ROWS_PER_RECORD, MIN_DEAD_RECORD_COUNT);
      if ((generation < maxGeneration || isMostlyDead)
          && hasRoom.test(2 * tables.getRetainedBytes())) {
        awaitedOffset = Long.MAX_VALUE;
        TableRecord.Snapshot header =
            new TableRecord.Snapshot(
                partition,
                Math.max(generation + 1, maxGeneration),
                reader.getVersion(partition),
                reader.getCompleteUntilMillis(partition),
                reader.getBaseOffset(),
                List.of());
        startRebuild(tables, partition, true);
        steps.add(() -> appendSnapshot(header));
        return;
      }
    }
  }

  /** Frees the dead keys and texts of a partition whose snapshots another worker writes. */
  void rebuildIfDue(ShardReader<TablePartition> reader, int partition, LongPredicate hasRoom) {
    TablePartition tables = reader.getSink(partition);
    long liveCount = tables.countLiveRows();
    if (!isEncoding()
        && reader.isSettled()
        && tables.countAppliedRows() - liveCount > 2 * Math.max(liveCount, MIN_DEAD_ROW_COUNT)
        && hasRoom.test(tables.getRetainedBytes())) {
      startRebuild(tables, partition, false);
    }
  }

  private void startRebuild(TablePartition tables, int partition, boolean keepsRecords) {
    TablePartition target = partitionFactory.apply(partition);
    rebuilt = target;
    tables
        .copyTables()
        .forEach(
            (tableIndex, table) -> {
              List<Column> columns =
                  TableShards.listStoredColumns(planSupplier.get().tables().get(tableIndex));
              for (int keyId = 0; keyId < table.getKeyCount(); keyId += KEYS_PER_STEP) {
                int fromId = keyId;
                steps.add(
                    () -> {
                      for (byte[] block :
                          table.encodeKeys(
                              fromId, Math.min(table.getKeyCount(), fromId + KEYS_PER_STEP))) {
                        target.applyRows(tableIndex, PlainBlocks.decodeBlock(columns, block), 0);
                        if (keepsRecords) {
                          records.add(
                              new TableRecord.Rows(tableIndex, partition, block).encodeRecord());
                        }
                      }
                    });
              }
            });
    steps.add(
        () -> {
          tables.replaceTables(target);
          rebuilt = null;
        });
  }

  private void appendSnapshot(TableRecord.Snapshot header) {
    OrderedAppender.appendRecords(
        environment.log(),
        topic,
        List.copyOf(records),
        Callback.of(
            offsets -> {
              byte[] record =
                  new TableRecord.Snapshot(
                          header.partition(),
                          header.generation(),
                          header.version(),
                          header.completeUntilMillis(),
                          header.baseOffset(),
                          offsets)
                      .encodeRecord();
              records.clear();
              environment
                  .log()
                  .appendRecord(
                      topic,
                      0,
                      record,
                      Log.AppendMode.IMMEDIATE,
                      Callback.of(offset -> awaitedOffset = offset, _ -> abandonSnapshot()));
            },
            _ -> abandonSnapshot()));
  }

  private void abandonSnapshot() {
    records.clear();
    awaitedOffset = -1;
    nextAttemptMillis = environment.clock().getMonotonicMillis() + RETRY_DELAY_MILLIS;
  }

  private void trimShard(Map<Integer, TableRecord.Snapshot> snapshots) {
    long offset =
        shardPartitions.stream()
            .mapToLong(
                partition ->
                    snapshots.get(partition) instanceof TableRecord.Snapshot snapshot
                        ? snapshot.baseOffset()
                        : 0)
            .min()
            .orElseThrow();
    if (offset > trimmedOffset) {
      trimmedOffset = offset;
      environment.log().trimBefore(topic, offset, Callback.of(_ -> {}, _ -> trimmedOffset = 0));
    }
  }
}
