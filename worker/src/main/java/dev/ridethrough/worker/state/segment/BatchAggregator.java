package dev.ridethrough.worker.state.segment;

import dev.ridethrough.core.block.ColumnQueue;
import dev.ridethrough.worker.state.array.Prefetcher;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.vector.LongVector;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates queued batches in three passes: over the hash index, the stored keys, and the
 * measures. Each pass streams its own array into the L2 cache and unpacks only the columns that it
 * needs, one batch at a time. Only the key IDs are kept between passes. A table that fits the cache
 * takes one pass. See journal/fold-kernel.md.
 */
final class BatchAggregator {
  private static final int MIN_POOLED_ROW_COUNT = QueuedBatch.MAX_ROW_COUNT / 2;

  private final AggregationSchema schema;
  private final ColumnQueue[] groupQueues;
  private final ColumnQueue[] memberQueues;

  /** Null for {@code COUNT(*)}. */
  private final @Nullable ColumnQueue[] measureQueues;

  /** Null for a measure that reads no event time. */
  private final @Nullable ColumnQueue[] timeQueues;

  private final RowSet groupRows;
  private final RowSet memberRows;
  private final LongVector[] inputs;
  private final Prefetcher prefetcher = new Prefetcher();

  /** Arrays of key IDs, which every call reuses for its larger batches. */
  private final List<int[]> keyIdPool = new ArrayList<>();

  BatchAggregator(AggregationSchema schema, IntFunction<ColumnQueue> queueByColumn) {
    this.schema = schema;
    groupQueues = selectQueues(schema.plan().groupColumnIndexes(), queueByColumn);
    memberQueues = selectQueues(schema.plan().memberColumnIndexes(), queueByColumn);
    groupRows = schema.createGroupRows();
    memberRows = schema.createMemberRows();
    inputs = new LongVector[schema.getMeasureCount()];
    measureQueues = new ColumnQueue[inputs.length];
    timeQueues = new ColumnQueue[inputs.length];
    for (int index = 0; index < inputs.length; index++) {
      Integer column = schema.plan().measures().get(index).columnIndex();
      measureQueues[index] = column == null ? null : queueByColumn.apply(column);
      Integer timeColumn = schema.plan().measures().get(index).timeColumnIndex();
      timeQueues[index] = timeColumn == null ? null : queueByColumn.apply(timeColumn);
      inputs[index] = new LongVector();
    }
  }

  /** Adds the rows of {@code batches}, which are in queue order, to their segments. */
  void aggregateBatches(List<QueuedBatch> batches, KeyDictionary dictionary) {
    int rowCount = 0;
    for (QueuedBatch batch : batches) {
      rowCount += batch.rowCount;
    }
    boolean prefetches = Prefetcher.isWorthwhile(rowCount, dictionary.getKeyCount());
    if (prefetches) {
      dictionary.prefetchIndex(prefetcher);
    }
    int usedPoolCount = 0;
    int firstDeferred = 0;
    for (QueuedBatch batch : batches) {
      batch.keyIds =
          batch.rowCount < MIN_POOLED_ROW_COUNT
              ? new int[batch.rowCount]
              : getPooledArray(usedPoolCount++);
      proposeKeys(batch, dictionary);
      if (dictionary.getKeyTable().fitsCache()) {
        addMeasures(batch);
        firstDeferred++;
        usedPoolCount = 0;
      }
    }
    List<QueuedBatch> deferred = batches.subList(firstDeferred, batches.size());
    if (prefetches && batches.getLast().needsVerification) {
      dictionary.getKeyTable().getKeys().prefetchColumns(prefetcher);
    }
    for (QueuedBatch batch : deferred) {
      if (batch.needsVerification) {
        verifyKeys(batch, dictionary);
      }
    }
    for (QueuedBatch batch : deferred) {
      addMeasures(batch);
    }
  }

  long getRetainedBytes() {
    return groupRows.getRetainedBytes()
        + memberRows.getRetainedBytes()
        + Arrays.stream(inputs).mapToLong(LongVector::getRetainedBytes).sum()
        + (long) Integer.BYTES * QueuedBatch.MAX_ROW_COUNT * keyIdPool.size();
  }

  private int[] getPooledArray(int index) {
    if (index == keyIdPool.size()) {
      keyIdPool.add(new int[QueuedBatch.MAX_ROW_COUNT]);
    }
    return keyIdPool.get(index);
  }

  private void proposeKeys(QueuedBatch batch, KeyDictionary dictionary) {
    RowSet probes = loadProbes(batch);
    resolveGroups(batch, dictionary);
    batch.needsVerification = !dictionary.getKeyTable().proposeKeys(probes, batch.keyIds);
  }

  private void verifyKeys(QueuedBatch batch, KeyDictionary dictionary) {
    RowSet probes = loadProbes(batch);
    if (!dictionary.getKeyTable().verifyKeys(probes, batch.keyIds)) {
      resolveGroups(batch, dictionary);
      dictionary.getKeyTable().correctKeys(probes, batch.keyIds);
    }
  }

  private void addMeasures(QueuedBatch batch) {
    for (int index = 0; index < inputs.length; index++) {
      schema.getFunction(index).loadTerms(inputs[index], measureQueues[index], batch);
      if (timeQueues[index] instanceof ColumnQueue timeQueue) {
        inputs[index].loadTimes(timeQueue, batch);
      }
    }
    batch.segment.aggregateRows(batch.keyIds, inputs, batch.rowCount, prefetcher);
  }

  /** Returns the batch's keys. If they are members, their group IDs are unspecified. */
  private RowSet loadProbes(QueuedBatch batch) {
    return schema.hasMembers()
        ? memberRows.loadRows(memberQueues, batch)
        : groupRows.loadRows(groupQueues, batch);
  }

  private void resolveGroups(QueuedBatch batch, KeyDictionary dictionary) {
    if (schema.hasMembers()) {
      dictionary.resolveGroups(groupRows.loadRows(groupQueues, batch), memberRows.getGroupIds());
    }
  }

  private static ColumnQueue[] selectQueues(
      List<Integer> columns, IntFunction<ColumnQueue> queueByColumn) {
    return columns.stream().map(queueByColumn::apply).toArray(ColumnQueue[]::new);
  }
}
