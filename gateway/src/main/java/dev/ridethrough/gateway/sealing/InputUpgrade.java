package dev.ridethrough.gateway.sealing;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.CommitNotice;
import dev.ridethrough.core.block.EncodedBlock;
import dev.ridethrough.core.block.InputRecord;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.Series;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.BlockLabeler;
import dev.ridethrough.gateway.batch.BlockRanges;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the blocks of format version 1 their manifests, once. Such a block counts if it precedes
 * the first seal of its pane. This class appends a labeled copy of each that a result still needs,
 * and reports the copies for the ledger to adopt. Workers ignore the originals.
 *
 * <p>It must start after the ledger's first entry of version 2, which fences the old gateways.
 */
final class InputUpgrade {
  private static final Logger LOGGER = LoggerFactory.getLogger(InputUpgrade.class);
  private static final int MAX_SERIES_COUNT = 32;
  private static final int MAX_RECORDS_PER_STEP = 64;
  private static final long MAX_BYTES_IN_FLIGHT = 8 << 20;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long READ_TIMEOUT_MILLIS = 5_000;

  /** After this many reads that skipped a record, every replica is taken to lack it. */
  private static final int MAX_SKIP_COUNT = 8;

  /**
   * The same before the first record, which followers may have trimmed while a restarted leader
   * still has it. These reads take 15 minutes.
   */
  private static final int MAX_LEADING_SKIP_COUNT = 180;

  private final NodeEnvironment environment;
  private final JobState job;
  private final InputRecordCodec codec;
  private final BlockLabeler labeler;
  private final BlockRanges copies = new BlockRanges();
  private final NavigableSet<Long> seriesBoundaries = new TreeSet<>();
  private final Deque<BlockLabeler.LabeledBlock> failedBlocks = new ArrayDeque<>();
  private @Nullable LogCursor cursor;
  private int logPartition;
  private long nextOffset;
  private long endOffset;
  private long sealedMillis;
  private long bytesInFlight;
  private long openTimeMillis = Long.MIN_VALUE;
  private int attempt;
  private int skipCount;
  private boolean hasReadFirstRecord;

  InputUpgrade(NodeEnvironment environment, JobState job, TimeRanges populatedTimes) {
    this.environment = environment;
    this.job = job;
    long paneMillis = job.getPlan().paneMillis();
    codec = new InputRecordCodec(job.getPlan());
    labeler = new BlockLabeler(environment.random().nextLong());
    long floorMillis = job.findInputFloorMillis();
    seriesBoundaries.add(floorMillis);
    if (populatedTimes.hasAny()) {
      long firstPane =
          Math.max(floorMillis, populatedTimes.ranges().getFirst().startMillis()) / paneMillis;
      long paneCount =
          Math.max(0, populatedTimes.ranges().getLast().endMillis() / paneMillis - firstPane);
      for (int index = 0; index <= MAX_SERIES_COUNT; index++) {
        seriesBoundaries.add((firstPane + paneCount * index / MAX_SERIES_COUNT) * paneMillis);
      }
    }
  }

  /** Returns the copies once all are durable, and null before. */
  @Nullable BlockRanges findCopies() {
    return hasReadAll() && bytesInFlight == 0 ? copies : null;
  }

  int copyBlocks() {
    for (int count = failedBlocks.size(); count > 0; count--) {
      appendCopy(failedBlocks.removeFirst());
    }
    if (!hasReadAll() && environment.clock().getMonotonicMillis() >= openTimeMillis) {
      openCursor();
    }
    int recordCount = 0;
    while (cursor != null
        && recordCount < MAX_RECORDS_PER_STEP
        && bytesInFlight < MAX_BYTES_IN_FLIGHT) {
      LogRecord record = cursor.pollRecord();
      if (record == null) {
        break;
      }
      recordCount++;
      handleRecord(record);
    }
    return recordCount;
  }

  void closeCursor() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }

  private boolean hasReadAll() {
    return logPartition == job.getPlan().findSubmittedLayout().logPartitionCount();
  }

  private void openCursor() {
    closeCursor();
    openTimeMillis = Long.MAX_VALUE;
    LogPartition migrated = Topics.getMigratedInput(job.getId(), logPartition);
    LogPartition original = Topics.getInput(job.getId(), logPartition);
    environment
        .log()
        .listTopics(
            Callback.of(
                topics -> readPartition(topics.contains(migrated.topic()) ? migrated : original),
                _ -> scheduleOpening(RETRY_DELAY_MILLIS)));
  }

  /** The end is the offset of an appended marker, since a deposed leader may report a stale one. */
  private void readPartition(LogPartition partition) {
    Log log = environment.log();
    Consumer<Exception> failureHandler = _ -> scheduleOpening(RETRY_DELAY_MILLIS);
    Consumer<Log.OffsetRange> rangeHandler =
        range -> {
          if (range.endOffset() <= endOffset) {
            // A deposed leader lacks the marker, and may lack a trim, which would then seem a loss.
            scheduleOpening(RETRY_DELAY_MILLIS);
            return;
          }
          nextOffset = Math.max(nextOffset, range.startOffset());
          cursor =
              log.openInputCursor(
                  partition, new InputPosition(nextOffset, 0), Log.ReadClass.REPLAY, attempt++);
          scheduleOpening(READ_TIMEOUT_MILLIS);
        };
    log.appendRecord(
        partition,
        0,
        InputRecordCodec.encodeNotice(new CommitNotice(new BlockSet())),
        Log.AppendMode.IMMEDIATE,
        Callback.of(
            offset -> {
              endOffset = offset;
              log.getOffsetRange(partition, Callback.of(rangeHandler, failureHandler));
            },
            failureHandler));
  }

  private void handleRecord(LogRecord record) {
    if (record.offset() < nextOffset) {
      return;
    }
    if (record.offset() > nextOffset) {
      if (++skipCount < (hasReadFirstRecord ? MAX_SKIP_COUNT : MAX_LEADING_SKIP_COUNT)) {
        closeCursor();
        scheduleOpening(skipCount < MAX_SKIP_COUNT ? RETRY_DELAY_MILLIS : READ_TIMEOUT_MILLIS);
        return;
      }
      listLostBlock();
    }
    hasReadFirstRecord = true;
    try {
      copyRecord(record.value());
    } catch (FormatException cause) {
      // The next record then shows a skipped offset.
      LOGGER.warn(
          "job={} logPartition={} offset={}: {}",
          job.getPlan().name(),
          logPartition,
          record.offset(),
          cause.getMessage());
      return;
    }
    skipCount = 0;
    nextOffset = record.offset() + 1;
    scheduleOpening(READ_TIMEOUT_MILLIS);
    if (nextOffset > endOffset) {
      closeCursor();
      scheduleOpening(0);
      logPartition++;
      hasReadFirstRecord = false;
      nextOffset = 0;
      sealedMillis = 0;
      attempt = 0;
    }
  }

  private void copyRecord(byte[] value) {
    byte[] converted = InputRecordCodec.convertVersion1(value);
    InputRecord record = codec.decodeRecord(converted == null ? value : converted);
    if (converted == null) {
      return;
    }
    if (record instanceof Manifest seal) {
      sealedMillis = Math.max(sealedMillis, seal.getEndMillis());
    } else if (record instanceof Block block && block.getPaneStartMillis() >= sealedMillis) {
      Long startMillis = seriesBoundaries.floor(block.getPaneStartMillis());
      Long endMillis = seriesBoundaries.higher(block.getPaneStartMillis());
      // A block outside the boundaries belongs to finished windows, or was never acknowledged.
      if (startMillis != null && endMillis != null) {
        bytesInFlight += converted.length;
        appendCopy(
            labeler.labelBlock(
                new EncodedBlock(
                    logPartition, block.getPaneStartMillis(), converted, block.getRowCount()),
                startMillis,
                endMillis));
      }
    }
  }

  private void appendCopy(BlockLabeler.LabeledBlock copy) {
    copy.appendBlock(
        environment.log(),
        job.getId(),
        Log.AppendMode.BATCHED,
        copies,
        Callback.of(
            _ -> bytesInFlight -= copy.block().bytes().length, _ -> failedBlocks.add(copy)));
  }

  /**
   * Lists a block that does not exist in every old pane, because the lost record's pane is unknown.
   */
  private void listLostBlock() {
    LOGGER.error(
        "job={} logPartition={} offset={} is on no replica",
        job.getPlan().name(),
        logPartition,
        nextOffset);
    if (seriesBoundaries.size() > 1) {
      copies.addBlock(
          new Series(seriesBoundaries.first(), seriesBoundaries.last(), 0),
          logPartition,
          0,
          nextOffset);
    }
  }

  private void scheduleOpening(long delayMillis) {
    openTimeMillis = environment.clock().getMonotonicMillis() + delayMillis;
  }
}
