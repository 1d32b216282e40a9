package dev.ridethrough.verification.oracle;

import dev.ridethrough.generator.BatchOutcome;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.generator.ReadingSource;
import dev.ridethrough.generator.Workload;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.job.QueryKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the true result of each window by regenerating the batches. Not thread-safe. */
public final class Oracle {
  /** Finds the answer to a batch that had rejected rows. All other batches count whole. */
  public interface RejectionLookup {
    Optional<BatchOutcome> findRejection(int producerIndex, long sequence);

    /** Returns whether no watermark held the batch's windows open, so that any row may be late. */
    default boolean isUnheld(int producerIndex, long sequence) {
      return false;
    }
  }

  /** Receives the expected result of one window of one query. */
  public interface Listener {
    void acceptExpectedResult(Query query, long windowEndMillis, ExpectedResult expected);
  }

  private static final int PREFETCH_ROW_COUNT = 256;
  private static final BitSet NO_ROWS = new BitSet();

  private final ReadingSource source;
  private final Workload workload;
  private final JobShape shape;
  private final RejectionLookup rejections;
  private final Listener listener;
  private final List<ReadingBatch> buffers = Stream.generate(ReadingBatch::new).limit(4).toList();

  /** The rows that every version counts. */
  private final WindowTable shortTable;

  private final WindowTable longTable;
  private final @Nullable WindowTable totalTable;
  private long nextEndMillis;

  public Oracle(
      ReadingSource source, JobShape shape, RejectionLookup rejections, Listener listener) {
    this.source = source;
    this.shape = shape;
    this.rejections = rejections;
    this.listener = listener;
    workload = source.getWorkload();
    if (workload.lateReadings().maxDelayMillis() > shape.allowedLatenessMillis()) {
      throw new IllegalArgumentException(
          "maxDelayMillis=%d exceeds allowedLatenessMillis=%d"
              .formatted(workload.lateReadings().maxDelayMillis(), shape.allowedLatenessMillis()));
    }
    shortTable = new WindowTable(workload.population());
    longTable = new WindowTable(workload.population());
    totalTable = shape.totalPeriod() == null ? null : new WindowTable(workload.population());
    nextEndMillis = shape.findShortWindowEnd(workload.startMillis() + 1);
  }

  /** Returns the end of the short window that {@link #computeNextWindow} will compute. */
  public long getNextEndMillis() {
    return nextEndMillis;
  }

  /** Returns how many batches of each producer must have been answered before the next window. */
  public long countRequiredBatches(long loadEndMillis) {
    return workload.countBatchesBefore(
        Math.min(nextEndMillis + workload.getMaxDelayMillis(), loadEndMillis));
  }

  /** Reports the next short window, and the other windows that end at the same time. */
  public void computeNextWindow(long loadEndMillis) {
    long batchCount = countRequiredBatches(loadEndMillis);
    long startMillis = nextEndMillis - shape.shortWindowMillis();
    addAcknowledgedBatches(startMillis, Math.min(batchCount, countOnTimeBatches()));

    reportWindow(shortTable, JobShape.listTumblingQueries(shape.shortWindowMillis()), batchCount);

    if (totalTable != null) {
      if (shape.listTotalQueries().getFirst().findStartMillis(nextEndMillis) == startMillis) {
        totalTable.clearTable();
      }
      totalTable.addTable(shortTable);
      reportWindow(totalTable, shape.listTotalQueries(), batchCount);
    }

    longTable.addTable(shortTable);
    shortTable.clearTable();
    if (nextEndMillis % shape.longWindowMillis() == 0) {
      reportWindow(longTable, JobShape.listTumblingQueries(shape.longWindowMillis()), batchCount);
      longTable.clearTable();
    }
    nextEndMillis += shape.shortWindowMillis();
  }

  private long findFirstSequence(long startMillis) {
    return Math.max(0, workload.countBatchesBefore(startMillis) - 1);
  }

  /** Other threads regenerate the next batches, as one thread could not keep up with 24M rows/s. */
  private void addAcknowledgedBatches(long startMillis, long batchCount) {
    Queue<Runnable> additions = new ArrayDeque<>();
    int bufferIndex = 0;
    for (long sequence = findFirstSequence(startMillis); sequence < batchCount; sequence++) {
      for (int producerIndex = 0; producerIndex < workload.producerCount(); producerIndex++) {
        if (additions.size() == buffers.size()) {
          additions.remove().run();
        }
        ReadingBatch buffer = buffers.get(bufferIndex++ % buffers.size());
        additions.add(startBatch(producerIndex, sequence, buffer, startMillis));
      }
    }
    additions.forEach(Runnable::run);
  }

  /** Starts to fill {@code batch}, and returns the action that awaits and adds it. */
  private Runnable startBatch(
      int producerIndex, long sequence, ReadingBatch batch, long startMillis) {
    CompletableFuture<Void> filling =
        CompletableFuture.runAsync(() -> source.fillBatch(producerIndex, sequence, batch));
    return () -> {
      filling.join();
      addAcknowledgedRows(producerIndex, sequence, batch, startMillis);
    };
  }

  /** Returns the number of batches after which a window's rows are all late readings. */
  private long countOnTimeBatches() {
    return workload.countBatchesBefore(nextEndMillis + Workload.JITTER_MILLIS);
  }

  private boolean mayBeLate(int producerIndex, long sequence) {
    return shape.allowedLatenessMillis() > 0 && rejections.isUnheld(producerIndex, sequence);
  }

  private BitSet findRejectedRows(int producerIndex, long sequence) {
    return rejections
        .findRejection(producerIndex, sequence)
        .map(BatchOutcome::rejectedRows)
        .orElse(NO_ROWS);
  }

  private void addAcknowledgedRows(
      int producerIndex, long sequence, ReadingBatch batch, long startMillis) {
    if (mayBeLate(producerIndex, sequence)) {
      return;
    }
    BitSet rejectedRows = findRejectedRows(producerIndex, sequence);
    for (int row = 0; row < batch.firstLateRow; row++) {

      if (row % PREFETCH_ROW_COUNT == 0) {
        shortTable.prefetchRows(batch, row, Math.min(batch.rowCount, row + PREFETCH_ROW_COUNT));
      }
      if (isInWindow(batch, row, startMillis) && !rejectedRows.get(row)) {
        shortTable.addRow(batch, row, batch.energiesWh[row]);
      }
    }
  }

  private void reportWindow(WindowTable onTimeTable, List<Query> queries, long batchCount) {
    long startMillis = queries.getFirst().findStartMillis(nextEndMillis);
    List<BatchOutcome> unknownBatches = listUnknownBatches(startMillis, batchCount);
    WindowTable table = onTimeTable;
    TableRange beforeFinal = null;
    if (shape.allowedLatenessMillis() > 0) {
      WindowTable finalTable = onTimeTable.copyTable();
      TableRange range = TableRange.copyTable(onTimeTable);
      visitLateRows(
          startMillis,
          batchCount,
          (rows, row) -> {
            finalTable.addRow(rows, row, rows.energiesWh[row]);
            range.addOptionalRow(rows, row);
          });
      visitRejectedRows(unknownBatches, startMillis, range::addOptionalRow);
      table = finalTable;
      beforeFinal = range;
    }
    TableRange range =
        unknownBatches.isEmpty() ? new TableRange(table, table) : TableRange.copyTable(table);
    visitRejectedRows(unknownBatches, startMillis, range::addOptionalRow);
    for (Query query : queries) {
      QueryKind kind = query.kind();
      Set<Long> nearZeroGroups =
          kind == QueryKind.FEEDER_LOAD ? table.findNearZeroFeeders() : Set.of();
      listener.acceptExpectedResult(
          query,
          nextEndMillis,
          range.computeResult(
              kind,
              shape.budget(),
              nearZeroGroups,
              beforeFinal == null
                  ? null
                  : beforeFinal.computeResult(kind, shape.budget(), nearZeroGroups, null)));
    }
  }

  /** Visits the window's acknowledged rows that only its final version must count. */
  private void visitLateRows(
      long startMillis, long batchCount, ObjIntConsumer<ReadingBatch> visitor) {
    ReadingBatch batch = buffers.getFirst();
    for (long sequence = findFirstSequence(startMillis); sequence < batchCount; sequence++) {
      for (int producerIndex = 0; producerIndex < workload.producerCount(); producerIndex++) {
        boolean includesAll = sequence < countOnTimeBatches() && mayBeLate(producerIndex, sequence);
        if (includesAll) {
          source.fillBatch(producerIndex, sequence, batch);
        } else {
          source.fillLateRows(producerIndex, sequence, batch);
        }
        BitSet rejectedRows = findRejectedRows(producerIndex, sequence);
        for (int row = includesAll ? 0 : batch.firstLateRow; row < batch.rowCount; row++) {
          if (isInWindow(batch, row, startMillis) && !rejectedRows.get(row)) {
            visitor.accept(batch, row);
          }
        }
      }
    }
  }

  /** A row may be counted, at most once, if no attempt at its batch had an answer. */
  private List<BatchOutcome> listUnknownBatches(long startMillis, long batchCount) {
    List<BatchOutcome> outcomes = new ArrayList<>();
    for (long sequence = findFirstSequence(startMillis); sequence < batchCount; sequence++) {
      for (int producerIndex = 0; producerIndex < workload.producerCount(); producerIndex++) {
        rejections
            .findRejection(producerIndex, sequence)
            .filter(outcome -> outcome.rejectionReasons().contains(BatchOutcome.UNKNOWN_REASON))
            .ifPresent(outcomes::add);
      }
    }
    return outcomes;
  }

  private void visitRejectedRows(
      List<BatchOutcome> outcomes, long startMillis, ObjIntConsumer<ReadingBatch> visitor) {
    ReadingBatch batch = buffers.getFirst();
    for (BatchOutcome outcome : outcomes) {
      source.fillBatch(outcome.producerIndex(), outcome.sequence(), batch);
      outcome.rejectedRows().stream()
          .filter(row -> row < batch.rowCount && isInWindow(batch, row, startMillis))
          .forEach(row -> visitor.accept(batch, row));
    }
  }

  private boolean isInWindow(ReadingBatch batch, int row, long startMillis) {
    return batch.timesMillis[row] >= startMillis && batch.timesMillis[row] < nextEndMillis;
  }
}
