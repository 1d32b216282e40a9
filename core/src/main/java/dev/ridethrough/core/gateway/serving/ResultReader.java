package dev.ridethrough.core.gateway.serving;

import dev.ridethrough.core.log.Log;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the fold of one results topic current. It searches for a snapshot at the start, and again
 * whenever its next record has been trimmed; in between it follows the log.
 */
final class ResultReader {
  private static final int MAX_RECORDS_PER_CYCLE = 256;
  private static final long SEARCH_INTERVAL_MILLIS = 200;

  private final NodeEnvironment environment;
  private final LogPartition partition;
  private final JobPlan plan;
  private final FragmentStore fragmentStore;
  private final ResultRecordCodec codec;
  private final SnapshotWriter snapshotWriter;
  private ResultFold fold;
  private @Nullable SnapshotSearch search;
  private @Nullable LogCursor cursor;
  private long nextSearchMillis = Long.MIN_VALUE;
  private boolean decodingSnapshot;

  ResultReader(
      NodeEnvironment environment,
      LogPartition partition,
      JobPlan plan,
      FragmentStore fragmentStore) {
    this.environment = environment;
    this.partition = partition;
    this.plan = plan;
    this.fragmentStore = fragmentStore;
    this.codec = new ResultRecordCodec(plan);
    this.snapshotWriter =
        new SnapshotWriter(environment, partition, codec, plan.resultRetentionMillis());
    this.fold = new ResultFold(plan);
  }

  /** The instance changes when a snapshot is restored, but its offset never decreases. */
  ResultFold getFold() {
    return fold;
  }

  int doWork() {
    if (cursor != null) {
      return followLog(cursor);
    }
    if (search != null) {
      return decodingSnapshot ? 0 : continueSearch(search);
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis < nextSearchMillis) {
      return 0;
    }
    nextSearchMillis = nowMillis + SEARCH_INTERVAL_MILLIS;
    search = new SnapshotSearch(environment.log(), partition, codec, fold.getNextOffset());
    return 1;
  }

  void close() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
    if (search != null) {
      search.close();
      search = null;
    }
  }

  private int continueSearch(SnapshotSearch activeSearch) {
    int recordCount = 0;
    while (recordCount < MAX_RECORDS_PER_CYCLE && activeSearch.readRecord()) {
      recordCount++;
    }
    if (!activeSearch.isDone()) {
      return recordCount;
    }
    byte[] snapshot = activeSearch.takeSnapshot();
    if (snapshot != null) {
      decodingSnapshot = true;
      environment
          .tasks()
          .runTask(
              () -> ResultFold.decodeSnapshot(plan, snapshot),
              decodedFold -> {
                fold = decodedFold;
                decodingSnapshot = false;
              });
      return 1;
    }
    search = null;
    cursor = environment.log().openCursor(partition, fold.getNextOffset(), Log.ReadClass.CONTROL);
    return 1;
  }

  private int followLog(LogCursor activeCursor) {
    for (int recordCount = 0; recordCount < MAX_RECORDS_PER_CYCLE; recordCount++) {
      LogRecord logRecord = activeCursor.pollRecord();
      if (logRecord == null) {
        return recordCount;
      }
      if (logRecord.offset() != fold.getNextOffset()) {
        close();
        return recordCount;
      }
      ResultRecord record = codec.decodeRecord(logRecord.value());
      if (record instanceof ResultRecord.Candidate) {
        fragmentStore.cacheRecord(partition, logRecord);
      }
      fold.applyRecord(logRecord.timestampMillis(), record);
      snapshotWriter.observeRecord(record, logRecord.byteCount());
      snapshotWriter.writeSnapshotIfDue(fold);
    }
    return MAX_RECORDS_PER_CYCLE;
  }
}
