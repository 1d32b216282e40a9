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
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compacts one shard of a job's tables. The primary of a partition appends a snapshot once most of
 * its rows in the shard are dead, or once another partition has a snapshot of a later generation.
 * When every partition has one, the shard is trimmed to the lowest base.
 *
 * <p>Without memory for the whole snapshot, each part is appended before the next is encoded, and
 * the reader waits for that. Without memory for a second copy, the dead rows stay in memory.
 *
 * <p>A snapshot is a function of the shard, so any worker may write one, any number of times.
 */
final class ShardCompactor {
  /** With fewer dead rows in a partition, a snapshot would cost more than it saves. */
  private static final long MIN_DEAD_ROW_COUNT = 1_024;

  /** The same for the shard's records, of which each costs a reader as much as this many rows. */
  private static final long MIN_DEAD_RECORD_COUNT = 4_096;

  private static final long ROWS_PER_RECORD = 4;
  private static final int MAX_KEYS_PER_STEP = 16_384;
  private static final long MAX_BYTES_PER_STEP = 2 << 20;
  private static final long RETRY_DELAY_MILLIS = 2_000;

  private final NodeEnvironment environment;
  private final LogPartition topic;
  private final List<Integer> shardPartitions;
  private final IntFunction<TablePartition> partitionFactory;
  private final Supplier<JobPlan> planSupplier;

  /** The remaining steps of the encoding. The reader must not run before the last. */
  private final Deque<Runnable> steps = new ArrayDeque<>();

  private final List<byte[]> records = new ArrayList<>();

  /** The offsets of the snapshot's records that are durable. */
  private final List<Long> offsets = new ArrayList<>();

  private boolean isAppending;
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

  /** Runs one step of a snapshot's encoding, or returns false if there is none or it waits. */
  boolean runStep() {
    Runnable step = isAppending ? null : steps.pollFirst();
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
          tables.countDeadRowsSinceSnapshot() > Math.max(liveCount, MIN_DEAD_ROW_COUNT)
              || reader.countRecordsSinceSnapshot()
                  > Math.max(liveCount / ROWS_PER_RECORD, MIN_DEAD_RECORD_COUNT);
      if (generation < maxGeneration || isMostlyDead) {
        awaitedOffset = Long.MAX_VALUE;
        TableRecord.Snapshot header =
            new TableRecord.Snapshot(
                partition,
                Math.max(generation + 1, maxGeneration),
                reader.getVersion(partition),
                reader.getCompleteUntilMillis(partition),
                reader.getBaseOffset(),
                List.of());
        startSnapshot(tables, header, hasRoom);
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
      rebuilt = partitionFactory.apply(partition);
      addEncodingSteps(tables, (_, _) -> {}, () -> {});
      steps.add(() -> finishRebuild(tables));
    }
  }

  private void startSnapshot(
      TablePartition tables, TableRecord.Snapshot header, LongPredicate hasRoom) {
    long tableBytes = tables.getRetainedBytes();
    rebuilt = hasRoom.test(tableBytes) ? partitionFactory.apply(header.partition()) : null;
    offsets.clear();
    addEncodingSteps(
        tables,
        (tableIndex, block) ->
            records.add(new TableRecord.Rows(tableIndex, header.partition(), block).encodeRecord()),
        hasRoom.test(2 * tableBytes) ? () -> {} : this::appendPart);
    steps.add(
        () -> {
          finishRebuild(tables);
          tables.recordSnapshot();
          appendRecords(() -> appendHeader(header));
        });
  }

  /** Each step adds some keys to {@link #rebuilt} and {@code output}, and runs {@code listener}. */
  private void addEncodingSteps(
      TablePartition tables, BiConsumer<Integer, byte[]> output, Runnable listener) {
    tables
        .copyTables()
        .forEach(
            (tableIndex, table) -> {
              List<Column> columns =
                  TableShards.listStoredColumns(planSupplier.get().tables().get(tableIndex));
              int stepKeyCount =
                  Math.clamp(
                      MAX_BYTES_PER_STEP * table.getKeyCount() / table.getRetainedBytes(),
                      1,
                      MAX_KEYS_PER_STEP);
              for (int keyId = 0; keyId < table.getKeyCount(); keyId += stepKeyCount) {
                int fromId = keyId;
                steps.add(
                    () -> {
                      int toId = Math.min(table.getKeyCount(), fromId + stepKeyCount);
                      for (byte[] block : table.encodeKeys(fromId, toId)) {
                        if (rebuilt != null) {
                          rebuilt.applyRows(tableIndex, PlainBlocks.decodeBlock(columns, block), 0);
                        }
                        output.accept(tableIndex, block);
                      }
                      listener.run();
                    });
              }
            });
  }

  private void finishRebuild(TablePartition tables) {
    if (rebuilt != null) {
      tables.replaceTables(rebuilt);
      rebuilt = null;
    }
  }

  private void appendPart() {
    isAppending = true;
    appendRecords(() -> isAppending = false);
  }

  private void appendRecords(Runnable successListener) {
    OrderedAppender.appendRecords(
        environment.log(),
        topic,
        List.copyOf(records),
        Callback.of(
            addedOffsets -> {
              offsets.addAll(addedOffsets);
              records.clear();
              successListener.run();
            },
            _ -> abandonSnapshot()));
  }

  private void appendHeader(TableRecord.Snapshot header) {
    byte[] record =
        new TableRecord.Snapshot(
                header.partition(),
                header.generation(),
                header.version(),
                header.completeUntilMillis(),
                header.baseOffset(),
                List.copyOf(offsets))
            .encodeRecord();
    environment
        .log()
        .appendRecord(
            topic,
            0,
            record,
            Log.AppendMode.IMMEDIATE,
            Callback.of(offset -> awaitedOffset = offset, _ -> abandonSnapshot()));
  }

  private void abandonSnapshot() {
    if (isAppending) {
      isAppending = false;
      steps.clear();
      rebuilt = null;
    }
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
