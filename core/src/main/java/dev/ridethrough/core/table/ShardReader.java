package dev.ridethrough.core.table;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.PlainBlocks;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.TablePlan;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies one shard of a job's tables to a sink for each of some partitions; see {@link
 * TableRecord}.
 *
 * <p>Rows wait in a bounded cache until a publication or snapshot lists them, and those that the
 * cache has evicted are then read again. After a gap in the offsets, it applies nothing until it
 * has read a snapshot of each partition whose base follows the gap. One exists, because no trim
 * passes the bases of the partitions' latest snapshots. A version never decreases.
 *
 * @param <S> the state of one partition
 */
public final class ShardReader<S extends TableSink> {
  /** {@code action} runs once the cache has the record at {@code rowsOffset}, unless it is null. */
  private record Step(@Nullable Long rowsOffset, Runnable action) {}

  private static final class Partition<S> {
    S sink;
    long version;
    long completeUntilMillis;
    boolean needsSnapshot;

    Partition(S sink) {
      this.sink = sink;
    }
  }

  private final LongFunction<LogCursor> cursorFactory;
  private final Supplier<JobPlan> planSupplier;
  private final IntFunction<S> sinkFactory;
  private final SortedMap<Integer, Partition<S>> partitions = new TreeMap<>();
  private final RowRecordCache cache = new RowRecordCache();

  /** The offsets of the changes' rows that no publication has listed or fenced. */
  private final NavigableSet<Long> changeOffsets = new TreeSet<>();

  private final Deque<TableRecord.Publication> publications = new ArrayDeque<>();
  private final Map<Integer, TableRecord.Snapshot> latestSnapshots = new TreeMap<>();

  /** The remaining steps of the publication or snapshot that is being applied. */
  private final Deque<Step> steps = new ArrayDeque<>();

  private LogCursor cursor;

  /** Reads the evicted rows of {@link #steps}, from {@link #nextReloadOffset} on. */
  private @Nullable LogCursor reloadCursor;

  private long nextReloadOffset;

  /** The tables that the plan must have, which the control topic may be about to bring. */
  private int requiredTableCount;

  private long nextOffset;
  private long gapEndOffset;
  private long lastSnapshotOffset;

  /** {@code sinkFactory} returns the empty state of a partition. */
  public ShardReader(
      Log log,
      LogPartition shard,
      Log.ReadClass readClass,
      Supplier<JobPlan> planSupplier,
      Collection<Integer> partitionIndexes,
      IntFunction<S> sinkFactory) {
    this.planSupplier = planSupplier;
    this.sinkFactory = sinkFactory;
    cursorFactory = offset -> log.openCursor(shard, offset, readClass);
    cursor = cursorFactory.apply(0);
    partitionIndexes.forEach(
        index -> partitions.put(index, new Partition<>(sinkFactory.apply(index))));
  }

  /** Removing an element stops reading that partition. */
  public Set<Integer> listPartitions() {
    return partitions.keySet();
  }

  /** The sink changes with a snapshot. It may hold a part of the version after its own. */
  public S getSink(int partition) {
    return getPartition(partition).sink;
  }

  public long getVersion(int partition) {
    return getPartition(partition).version;
  }

  /** Returns an event time before which no later version of the partition applies. */
  public long getCompleteUntilMillis(int partition) {
    return getPartition(partition).completeUntilMillis;
  }

  public long getNextOffset() {
    return nextOffset;
  }

  /** Returns whether it has applied all that it has read, so that each sink is a whole version. */
  public boolean isSettled() {
    return steps.isEmpty() && publications.isEmpty() && !needsSnapshot();
  }

  /** Returns the base of a snapshot of the settled state. */
  public long getBaseOffset() {
    return changeOffsets.isEmpty() ? nextOffset : changeOffsets.first();
  }

  /** Returns, by partition of the shard, the snapshot with the highest base that it has read. */
  public Map<Integer, TableRecord.Snapshot> getLatestSnapshots() {
    return latestSnapshots;
  }

  public long countRecordsSinceSnapshot() {
    return nextOffset - lastSnapshotOffset;
  }

  /** Returns the size of the rows that it holds. */
  public long getPendingBytes() {
    return cache.getByteCount() + (long) RowRecordCache.ENTRY_BYTES * changeOffsets.size();
  }

  /** Takes over the partitions of {@code other} and closes it, if both are at the same record. */
  public boolean absorbReader(ShardReader<S> other) {
    if (nextOffset != other.nextOffset || !isSettled() || !other.isSettled()) {
      return false;
    }
    partitions.putAll(other.partitions);
    other.close();
    return true;
  }

  /** Reads one record or applies one block, or returns false. */
  public boolean runStep() {
    if (planSupplier.get().tables().size() < requiredTableCount) {
      return false;
    }
    if (!steps.isEmpty()) {
      if (steps.getFirst().rowsOffset instanceof Long offset && cache.findRows(offset) == null) {
        return reloadRows(offset);
      }
      steps.removeFirst().action.run();
      if (steps.isEmpty()) {
        closeReloadCursor();
      }
    } else if (!publications.isEmpty() && !needsSnapshot()) {
      startPublication(publications.removeFirst());
    } else if (cursor.pollRecord() instanceof LogRecord record) {
      addRecord(record);
    } else {
      return false;
    }
    return true;
  }

  public void close() {
    cursor.close();
    closeReloadCursor();
  }

  /** Reads one record on the way to the evicted rows at {@code offset}, or returns false. */
  private boolean reloadRows(long offset) {
    if (reloadCursor == null || offset < nextReloadOffset) {
      closeReloadCursor();
      reloadCursor = cursorFactory.apply(offset);
      nextReloadOffset = offset;
    }
    LogRecord record = reloadCursor.pollRecord();
    if (record == null) {
      return false;
    }
    nextReloadOffset = record.offset() + 1;
    if (record.offset() > offset) {
      // The rows are trimmed. The main cursor may have passed the snapshots that replace them.
      close();
      nextOffset = record.offset();
      cursor = cursorFactory.apply(nextOffset);
      handleGap(nextOffset);
    } else if (record.offset() == offset) {
      if (!(TableRecord.decodeRecord(record) instanceof TableRecord.Rows rows)) {
        throw createMissingRowsException(offset);
      }
      cache.addRows(offset, rows);
    }
    return true;
  }

  private void closeReloadCursor() {
    if (reloadCursor != null) {
      reloadCursor.close();
      reloadCursor = null;
    }
  }

  private void handleGap(long endOffset) {
    gapEndOffset = endOffset;
    steps.clear();
    cache.removeMatchingRows((_, _) -> true);
    changeOffsets.clear();
    publications.clear();
    partitions.values().forEach(partition -> partition.needsSnapshot = true);
  }

  private void addRecord(LogRecord record) {
    if (record.offset() != nextOffset) {
      handleGap(record.offset());
    }
    nextOffset = record.offset() + 1;
    switch (TableRecord.decodeRecord(record)) {
      case TableRecord.Rows rows -> {
        requiredTableCount = Math.max(requiredTableCount, rows.tableIndex() + 1);
        if (rows.snapshotPartition() == null) {
          changeOffsets.add(record.offset());
          cache.addRows(record.offset(), rows);
        } else if (needsSnapshot(rows.snapshotPartition())) {
          cache.addRows(record.offset(), rows);
        }
      }
      case TableRecord.Publication publication -> publications.addLast(publication);
      case TableRecord.Snapshot snapshot -> {
        lastSnapshotOffset = record.offset();
        latestSnapshots.merge(
            snapshot.partition(),
            snapshot,
            BinaryOperator.maxBy(Comparator.comparingLong(TableRecord.Snapshot::baseOffset)));
        if (needsSnapshot(snapshot.partition()) && snapshot.baseOffset() >= gapEndOffset) {
          startSnapshot(snapshot, getPartition(snapshot.partition()));
        }
      }
    }
  }

  private void startSnapshot(TableRecord.Snapshot snapshot, Partition<S> partition) {
    if (snapshot.version() > partition.version) {
      S sink = sinkFactory.apply(snapshot.partition());
      for (long offset : snapshot.offsets()) {
        addRowsStep(offset, 0, List.of(sink));
      }
      addStep(
          () -> {
            partition.sink = sink;
            partition.version = snapshot.version();
          });
    }
    addStep(
        () -> {
          partition.needsSnapshot = false;
          partition.completeUntilMillis =
              Math.max(partition.completeUntilMillis, snapshot.completeUntilMillis());
          cache.removeMatchingRows(
              (_, rows) ->
                  rows.snapshotPartition() instanceof Integer index && !needsSnapshot(index));
        });
  }

  private void startPublication(TableRecord.Publication publication) {
    for (Partition<S> partition : partitions.values()) {
      if (partition.version < publication.afterVersion()) {
        throw new FormatException(
            "a table publication has afterVersion=%d, but its reader has version=%d"
                .formatted(publication.afterVersion(), partition.version));
      }
    }
    for (TableRecord.Change change : publication.changes()) {
      List<S> sinks =
          partitions.values().stream()
              .filter(partition -> partition.version < change.version())
              .map(partition -> partition.sink)
              .toList();
      for (long offset : change.offsets()) {
        if (!changeOffsets.remove(offset) && !sinks.isEmpty()) {
          throw createMissingRowsException(offset);
        }
        addRowsStep(offset, change.effectiveMillis(), sinks);
      }
      if (cache.findRows(change.offsets().getFirst()) instanceof TableRecord.Rows first
          && first.isReplacementMarker()) {
        sinks.forEach(
            sink ->
                addStep(
                    () -> sink.finishReplacement(first.tableIndex(), change.effectiveMillis())));
      }
    }
    addStep(
        () -> {
          Set<Long> fencedOffsets = changeOffsets.headSet(publication.fenceOffset());
          fencedOffsets.forEach(cache::removeRows);
          fencedOffsets.clear();
          for (Partition<S> partition : partitions.values()) {
            partition.version = Math.max(partition.version, publication.lastVersion());
            partition.completeUntilMillis =
                Math.max(partition.completeUntilMillis, publication.completeUntilMillis());
          }
        });
  }

  private void addStep(Runnable action) {
    steps.add(new Step(null, action));
  }

  private void addRowsStep(long offset, long effectiveMillis, List<S> sinks) {
    steps.add(
        new Step(sinks.isEmpty() ? null : offset, () -> applyRows(offset, effectiveMillis, sinks)));
  }

  private FormatException createMissingRowsException(long offset) {
    return new FormatException(
        "a table shard has no rows at offset=%d, which a record before nextOffset=%d lists"
            .formatted(offset, nextOffset));
  }

  private void applyRows(long offset, long effectiveMillis, List<S> sinks) {
    TableRecord.Rows rows = cache.removeRows(offset);
    if (sinks.isEmpty()) {
      return;
    }
    if (Objects.requireNonNull(rows).isReplacementMarker()) {
      sinks.forEach(sink -> sink.startReplacement(rows.tableIndex(), effectiveMillis));
      return;
    }
    TablePlan table = planSupplier.get().tables().get(rows.tableIndex());
    Block block = PlainBlocks.decodeBlock(TableShards.listStoredColumns(table), rows.block());
    sinks.forEach(sink -> sink.applyRows(rows.tableIndex(), block, effectiveMillis));
  }

  private boolean needsSnapshot() {
    return gapEndOffset > 0
        && partitions.values().stream().anyMatch(partition -> partition.needsSnapshot);
  }

  private boolean needsSnapshot(int partition) {
    return partitions.containsKey(partition) && getPartition(partition).needsSnapshot;
  }

  private Partition<S> getPartition(int partition) {
    return Objects.requireNonNull(partitions.get(partition));
  }
}
