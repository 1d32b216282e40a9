package dev.ridethrough.core.worker;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.log.Log;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.state.partition.PaneAssembler;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One cursor on one log partition, which feeds the assemblers of some of its partitions. */
final class LogScan {
  private static final int MAX_RECORDS_PER_STEP = 1_024;
  private static final long LOOKUP_RETRY_MILLIS = 100;

  private final NodeEnvironment environment;
  private final InputRecordCodec codec;
  private final LogPartition logPartition;
  private final Log.ReadClass readClass;
  private final ReadCounters counters;
  private final List<PaneAssembler> assemblers;
  private @Nullable LogCursor cursor;
  private @Nullable Seal pendingSeal;
  private long nextOffset;
  private long nextLookupMillis = Long.MIN_VALUE;
  private long initialEndOffset = Long.MAX_VALUE;
  private long fetchedBytes;
  private boolean caughtUp;
  private boolean closed;
  private boolean hasFoundNoRecord;
  private boolean hasFoundRecord;

  LogScan(
      NodeEnvironment environment,
      InputRecordCodec codec,
      LogPartition logPartition,
      Log.ReadClass readClass,
      ReadCounters counters,
      List<PaneAssembler> assemblers) {
    this.environment = environment;
    this.codec = codec;
    this.logPartition = logPartition;
    this.readClass = readClass;
    this.counters = counters;
    this.assemblers = new ArrayList<>(assemblers);
  }

  List<PaneAssembler> listAssemblers() {
    return assemblers;
  }

  long getFetchedBytes() {
    return fetchedBytes;
  }

  /** Returns the event time before which every assembler has sealed its panes. */
  long getSealedTimeMillis() {
    return assemblers.stream()
        .mapToLong(PaneAssembler::getSealedTimeMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  boolean isSealing() {
    return pendingSeal != null;
  }

  /**
   * Returns whether it has read all that the log held at its start, and then run out of records.
   */
  boolean hasCaughtUp() {
    return caughtUp;
  }

  /** Returns whether it has polled for a record since the previous call, and never got one. */
  boolean takeIdleFlag() {
    boolean isIdle = hasFoundNoRecord && !hasFoundRecord;
    hasFoundNoRecord = false;
    hasFoundRecord = false;
    return isIdle;
  }

  /** Takes over the assemblers of {@code other} and closes it, if it is not behind this scan. */
  boolean absorbScan(LogScan other) {
    if (!logPartition.equals(other.logPartition)
        || cursor == null
        || other.cursor == null
        || other.pendingSeal != null
        || other.nextOffset < nextOffset
        || !caughtUp) {
      return false;
    }
    assemblers.addAll(other.assemblers);
    other.close();
    return true;
  }

  /**
   * Applies records until none is fetched, {@code deadlineNanos} passes, or {@code gate} closes.
   */
  int readRecords(long deadlineNanos, BooleanSupplier gate) {
    if (cursor == null) {
      hasFoundNoRecord = true;
      lookUpStartOffset();
      return 0;
    }
    int stepCount = 0;
    while (stepCount < MAX_RECORDS_PER_STEP && gate.getAsBoolean() && applyNext(cursor)) {
      stepCount++;
      if (environment.clock().getNanos() - deadlineNanos >= 0) {
        break;
      }
    }
    return stepCount;
  }

  void close() {
    closed = true;
    if (cursor != null) {
      cursor.close();
    }
  }

  /** Applies one block to all assemblers, or a seal to one, as a seal takes far longer. */
  private boolean applyNext(LogCursor source) {
    if (pendingSeal != null) {
      for (PaneAssembler assembler : assemblers) {
        if (assembler.getNextOffset() < nextOffset) {
          assembler.applySeal(nextOffset - 1, pendingSeal);
          return true;
        }
      }
      pendingSeal = null;
      return true;
    }
    // A gap in the offsets needs no handling: only finished windows have rows in a trimmed range.
    LogRecord record = source.pollRecord();
    if (record == null) {
      hasFoundNoRecord = true;
      caughtUp |= nextOffset >= initialEndOffset;
      return false;
    }
    hasFoundRecord = true;
    nextOffset = record.offset() + 1;
    fetchedBytes += record.byteCount();
    switch (codec.decodeRecord(record.buffer(), record.startIndex(), record.byteCount())) {
      case Seal seal -> pendingSeal = seal;
      case Block block -> {
        int rowCount = 0;
        for (int index = 0; index < assemblers.size(); index++) {
          rowCount += assemblers.get(index).applyBlock(record.offset(), block);
        }
        counters.addRows(
            rowCount, (long) block.getByteCount() * rowCount / Math.max(1, block.getRowCount()));
      }
    }
    return true;
  }

  private void lookUpStartOffset() {
    if (environment.clock().getMonotonicMillis() < nextLookupMillis) {
      return;
    }
    long knownOffset =
        assemblers.stream()
            .mapToLong(PaneAssembler::getNextOffset)
            .filter(offset -> offset > 0)
            .min()
            .orElse(Long.MAX_VALUE);
    OptionalLong startMillis =
        assemblers.stream()
            .filter(assembler -> assembler.getNextOffset() == 0)
            .mapToLong(PaneAssembler::getSealedTimeMillis)
            .min();
    if (startMillis.isEmpty()) {
      openCursor(knownOffset);
      return;
    }
    nextLookupMillis = Long.MAX_VALUE;
    environment
        .log()
        .findOffset(
            logPartition,
            startMillis.getAsLong(),
            Callback.of(
                offset -> openCursor(Math.min(offset, knownOffset)),
                _ ->
                    nextLookupMillis =
                        environment.clock().getMonotonicMillis() + LOOKUP_RETRY_MILLIS));
  }

  private void openCursor(long offset) {
    if (!closed) {
      nextOffset = offset;

      cursor = environment.log().openCursor(logPartition, offset, readClass);
      environment
          .log()
          .getOffsetRange(
              logPartition, Callback.of(this::handleOffsetRange, _ -> initialEndOffset = offset));
    }
  }

  private void handleOffsetRange(Log.OffsetRange range) {
    initialEndOffset = range.startOffset() == range.endOffset() ? 0 : range.endOffset();
  }
}
