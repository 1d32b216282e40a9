package dev.ridethrough.gateway.rejection;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.RejectedCodec;
import dev.ridethrough.gateway.batch.RejectedRecord;
import dev.ridethrough.gateway.entry.ConditionQueue;
import dev.ridethrough.gateway.ledger.LedgerState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads pages of a job's rejected topic, and keeps the topic within its size limit. */
public final class RejectedLog {
  /** Above this size the older half of the topic's records is deleted. */
  private static final long MAX_TOPIC_BYTES = 256L << 20;

  /** Longer than a broker takes to delete trimmed segments, so that a trim is not repeated. */
  private static final long SIZE_CHECK_INTERVAL_MILLIS = 5_000;

  /** Each page waits for a new cursor, so a scan reads larger pages than a client does. */
  private static final int MIN_SCAN_PAGE_BYTES = 512 << 10;

  private static final int TARGET_PAGE_ROW_COUNT = 1_000;
  private static final int MAX_READ_COUNT = 16;

  private final NodeEnvironment environment;
  private final ConditionQueue conditions;
  private final LogPartition partition;
  private final Set<LogCursor> openCursors = new LinkedHashSet<>();

  private final DuplicateRejectionIndex duplicateIndex = new DuplicateRejectionIndex();
  private boolean hasGrown;
  private long nextCheckTimeMillis = Long.MIN_VALUE;

  public RejectedLog(NodeEnvironment environment, ConditionQueue conditions, UUID jobId) {
    this.environment = environment;
    this.conditions = conditions;
    this.partition = Topics.getRejected(jobId);
  }

  public void markGrown() {
    hasGrown = true;
  }

  public void trimIfDue() {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (hasGrown && nowMillis >= nextCheckTimeMillis) {
      hasGrown = false;
      nextCheckTimeMillis = nowMillis + SIZE_CHECK_INTERVAL_MILLIS;
      environment.log().getTopicBytes(partition.topic(), Callback.of(this::trimIfLarge, _ -> {}));
    }
  }

  /**
   * Omits the records of a source's failed attempts, and ends before one that may still commit.
   *
   * @param ledgerBarrier completes once {@code stateSupplier} has all present ledger entries
   */
  public void readPage(
      long startOffset,
      Consumer<Callback<LedgerState>> ledgerBarrier,
      Supplier<LedgerState> stateSupplier,
      Callback<RejectedPage> callback) {
    RejectedPageFilter filter = new RejectedPageFilter(stateSupplier);
    Consumer<RejectedPage> pageHandler =
        page -> {
          if (!filter.hasWithheldRecord()) {
            callback.handleSuccess(page);
          } else if (!page.records().isEmpty()) {
            callback.handleSuccess(new RejectedPage(page.records(), filter.getPendingOffset()));
          } else {
            conditions.awaitCondition(
                "the commit of the Kafka messages that are next in the rejected list",
                filter::isAttemptDecided,
                () -> readPage(startOffset, ledgerBarrier, stateSupplier, callback),
                callback::handleFailure);
          }
        };
    Callback<RejectedPage> pageCallback = Callback.of(pageHandler, callback::handleFailure);
    // The barrier follows the range, so that the state is no older than any record's precondition.
    Consumer<Log.OffsetRange> rangeHandler =
        range ->
            ledgerBarrier.accept(
                Callback.of(
                    _ -> readFilteredPage(startOffset, range, filter, pageCallback),
                    callback::handleFailure));
    environment.log().getOffsetRange(partition, Callback.of(rangeHandler, callback::handleFailure));
  }

  /**
   * Visits the present entries, oldest first, and reports whether earlier ones have been deleted.
   */
  public void scanRecords(Consumer<RejectedRecord> visitor, Callback<Boolean> callback) {
    environment
        .log()
        .getOffsetRange(
            partition,
            Callback.of(
                range ->
                    scanRange(
                        range.startOffset(),
                        range.endOffset(),
                        range.startOffset() > 0,
                        visitor,
                        callback),
                callback::handleFailure));
  }

  private void readFilteredPage(
      long startOffset,
      Log.OffsetRange range,
      RejectedPageFilter filter,
      Callback<RejectedPage> callback) {
    duplicateIndex.trimBefore(range.startOffset());
    long pageOffset = Math.max(startOffset, range.startOffset());
    readRange(
        Math.min(pageOffset, duplicateIndex.getNextOffset()),
        range.endOffset(),
        0,
        record ->
            duplicateIndex.addRecord(record)
                    && record.offset() >= pageOffset
                    && filter.acceptRecord(record)
                ? filter.decodeRecord(record)
                : List.of(),
        filter::hasWithheldRecord,
        callback);
  }

  private void scanRange(
      long startOffset,
      long endOffset,
      boolean isTrimmed,
      Consumer<RejectedRecord> visitor,
      Callback<Boolean> callback) {
    Consumer<RejectedPage> pageHandler =
        page -> {
          page.records().forEach(visitor);
          if (page.nextOffset() == null) {
            callback.handleSuccess(isTrimmed);
          } else {
            scanRange(page.nextOffset(), endOffset, isTrimmed, visitor, callback);
          }
        };
    readRange(
        startOffset,
        endOffset,
        MIN_SCAN_PAGE_BYTES,
        record -> RejectedCodec.decodeRecord(record, _ -> true),
        () -> false,
        Callback.of(pageHandler, callback::handleFailure));
  }

  private void trimIfLarge(long topicBytes) {
    Log log = environment.log();
    if (topicBytes > MAX_TOPIC_BYTES) {
      log.getOffsetRange(
          partition,
          Callback.of(
              range ->
                  log.trimBefore(
                      partition,
                      (range.startOffset() + range.endOffset()) / 2,
                      Callback.ignoreOutcome()),
              _ -> markGrown()));
    }
  }

  private void readRange(
      long startOffset,
      long endOffset,
      int minPageBytes,
      Function<LogRecord, List<RejectedRecord>> decoder,
      BooleanSupplier stopCondition,
      Callback<RejectedPage> callback) {
    if (startOffset >= endOffset) {
      callback.handleSuccess(new RejectedPage(List.of(), null));
      return;
    }
    if (openCursors.size() >= MAX_READ_COUNT) {
      callback.handleFailure(
          new IngestRefusedException(
              IngestRefusedException.Reason.OVERLOADED,
              "%d reads of the rejected list are in progress".formatted(MAX_READ_COUNT)));
      return;
    }
    PageRead read = new PageRead(startOffset, endOffset, minPageBytes, decoder, stopCondition);
    conditions.awaitCondition(
        "the rejected topic",
        read::pollRecords,
        () -> callback.handleSuccess(read.finishPage()),
        cause -> {
          read.finishPage();
          callback.handleFailure(cause);
        });
  }

  private final class PageRead {
    private final LogCursor cursor;
    private final long endOffset;
    private final Function<LogRecord, List<RejectedRecord>> decoder;
    private final BooleanSupplier stopCondition;
    private final List<RejectedRecord> rows = new ArrayList<>();
    private long nextOffset;
    private long missingBytes;

    PageRead(
        long startOffset,
        long endOffset,
        int minPageBytes,
        Function<LogRecord, List<RejectedRecord>> decoder,
        BooleanSupplier stopCondition) {
      this.missingBytes = minPageBytes;
      this.decoder = decoder;
      this.stopCondition = stopCondition;
      this.cursor = environment.log().openCursor(partition, startOffset, Log.ReadClass.REPLAY);
      this.endOffset = endOffset;
      this.nextOffset = startOffset;
      openCursors.add(cursor);
    }

    /** Returns whether the page is complete. */
    boolean pollRecords() {
      while (nextOffset < endOffset
          && !stopCondition.getAsBoolean()
          && (rows.size() < TARGET_PAGE_ROW_COUNT || missingBytes > 0)) {
        LogRecord record = cursor.pollRecord();
        if (record == null) {
          return false;
        }
        rows.addAll(decoder.apply(record));
        missingBytes -= record.value().length;
        nextOffset = record.offset() + 1;
      }
      return true;
    }

    RejectedPage finishPage() {
      cursor.close();
      openCursors.remove(cursor);
      return new RejectedPage(rows, nextOffset < endOffset ? nextOffset : null);
    }
  }
}
