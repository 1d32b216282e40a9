package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.gateway.ingest.LedgerRecord.Entry;
import dev.ridethrough.core.gateway.ingest.LedgerRecord.Snapshot;
import dev.ridethrough.core.log.Log;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.JobPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Folds a job's ledger, and snapshots and trims it. The ledger is trimmed to a snapshot that is
 * older than the batch table's retention, so folding from there rebuilds every retained answer.
 */
final class LedgerReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerReader.class);
  private static final int MAX_RECORDS_PER_STEP = 64;
  private static final long SNAPSHOT_INTERVAL_MILLIS = 60_000;
  private static final long TRIM_AGE_MILLIS = BatchTable.RETENTION_MILLIS + 60_000;

  /** Observes the fold. */
  interface Listener {
    /** Follows each entry that is not a duplicate; panes had closed up to the given time before. */
    void handleEntry(Entry entry, long appendTimeMillis, long previousClosedMillis);

    /** Reports that records were trimmed before this gateway read them. */
    void handleGap();
  }

  private record TrimPoint(long offset, long activeMillis) {}

  private final Log log;
  private final LogPartition partition;
  private final JobPlan plan;
  private final LogCursor cursor;
  private final Deque<TrimPoint> trimPoints = new ArrayDeque<>();

  /** The records since a gap, until a snapshot among them provides a state; otherwise empty. */
  private final List<LogRecord> unfoldedRecords = new ArrayList<>();

  private LedgerState state;
  private long nextOffset;
  private long snapshotActiveMillis;

  LedgerReader(Log log, UUID jobId, JobPlan plan) {
    this.log = log;
    this.partition = Topics.getLedger(jobId);
    this.plan = plan;
    this.cursor = log.openCursor(partition, 0, Log.ReadClass.CONTROL);
    this.state = new LedgerState(plan);
  }

  /** Returns the fold of a prefix of the ledger. The object changes after a gap. */
  LedgerState getState() {
    return state;
  }

  int foldRecords(Listener listener) {
    int recordCount = 0;
    while (recordCount < MAX_RECORDS_PER_STEP) {
      LogRecord record = cursor.pollRecord();
      if (record == null) {
        break;
      }
      boolean followsGap = record.offset() != nextOffset;
      nextOffset = record.offset() + 1;
      if (followsGap) {
        unfoldedRecords.clear();
        listener.handleGap();
      }
      if (followsGap || !unfoldedRecords.isEmpty()) {
        restoreIfSnapshot(record, listener);
      } else {
        foldRecord(record, listener);
      }
      recordCount++;
    }
    return recordCount;
  }

  /** Called by the gateway that wrote the latest entry, so that normally only one snapshots. */
  void writeSnapshotIfDue() {
    long activeMillis = state.getTime().getActiveMillis();
    if (activeMillis - snapshotActiveMillis < SNAPSHOT_INTERVAL_MILLIS
        || !unfoldedRecords.isEmpty()) {
      return;
    }
    snapshotActiveMillis = activeMillis;
    byte[] bytes =
        LedgerCodec.encodeRecord(
            new Snapshot(LedgerCodec.VERSION, nextOffset, activeMillis, state.encodeState()));
    if (bytes.length > Log.MAX_RECORD_BYTES) {
      LOGGER.warn("job={} skips a ledger snapshot of {} bytes", plan.name(), bytes.length);
      return;
    }
    log.appendRecord(partition, 0, bytes, Log.AppendMode.IMMEDIATE, Callback.ignoreOutcome());
    TrimPoint trimPoint = trimPoints.peekFirst();
    if (trimPoint != null && activeMillis - trimPoint.activeMillis >= TRIM_AGE_MILLIS) {
      log.trimBefore(partition, trimPoint.offset, Callback.ignoreOutcome());
    }
  }

  void closeCursor() {
    cursor.close();
  }

  private void restoreIfSnapshot(LogRecord record, Listener listener) {
    unfoldedRecords.add(record);
    if (LedgerCodec.decodeRecord(record.value()) instanceof Snapshot snapshot
        && snapshot.nextOffset() >= unfoldedRecords.getFirst().offset()) {
      state = LedgerState.decodeState(plan, snapshot.version(), snapshot.state());
      for (LogRecord unfolded : unfoldedRecords) {
        if (unfolded.offset() >= snapshot.nextOffset()) {
          foldRecord(unfolded, listener);
        }
      }
      unfoldedRecords.clear();
    }
  }

  private void foldRecord(LogRecord record, Listener listener) {
    switch (LedgerCodec.decodeRecord(record.value())) {
      case Entry entry -> {
        long previousClosedMillis = state.getClosedMillis();
        if (state.applyEntry(entry, record.timestampMillis())) {
          listener.handleEntry(entry, record.timestampMillis(), previousClosedMillis);
        }
      }
      case Snapshot snapshot -> addTrimPoint(snapshot);
    }
  }

  /** Keeps the newest snapshot that is old enough to trim to, and all later ones. */
  private void addTrimPoint(Snapshot snapshot) {
    if (!trimPoints.isEmpty() && snapshot.nextOffset() <= trimPoints.getLast().offset) {
      return;
    }
    snapshotActiveMillis = Math.max(snapshotActiveMillis, snapshot.activeMillis());
    trimPoints.addLast(new TrimPoint(snapshot.nextOffset(), snapshot.activeMillis()));
    TrimPoint oldest = trimPoints.removeFirst();
    while (!trimPoints.isEmpty()
        && snapshot.activeMillis() - trimPoints.getFirst().activeMillis >= TRIM_AGE_MILLIS) {
      oldest = trimPoints.removeFirst();
    }
    trimPoints.addFirst(oldest);
  }
}
