package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.CommitNotice;
import dev.ridethrough.core.block.FragmentAssembler;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.NewerPlanException;
import dev.ridethrough.core.block.RecordFragment;
import dev.ridethrough.core.block.RevisionManifest;
import dev.ridethrough.core.block.Series;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.entry.LedgerCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the log has lost the end of a job's ledger while this gateway was not reading it.
 * The notices and manifests of lost entries follow the input offsets that the remaining entries
 * name. So a starting gateway reads the input from there, and reports what the ledger lacks in its
 * first entry, before it can close a pane.
 */
public final class LedgerAudit {
  private static final long ATTEMPT_TIMEOUT_MILLIS = 2_000;
  private static final long RETRY_DELAY_MILLIS = 100;

  /** Successive attempts read the leader and then each replica. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private static final int MAX_RECORDS_PER_STEP = 64;
  private static final int MAX_SERIES_PER_COMMAND = 1_000;

  private final NodeEnvironment environment;
  private final JobState job;
  private final LedgerReader reader;
  private final LedgerWriter writer;
  private final List<InputTail> tails = new ArrayList<>();

  /** For each series, one block that the input lists and the ledger has not shown. */
  private final Map<Series, BlockLabel> unknownBlocks = new TreeMap<>();

  private long closedMillis;
  private long ledgerEndOffset = Long.MAX_VALUE;
  private long ledgerRequestMillis = Long.MIN_VALUE;
  private boolean isComplete;

  private record BlockLabel(int logPartition, long sequence) {}

  public LedgerAudit(
      NodeEnvironment environment, JobState job, LedgerReader reader, LedgerWriter writer) {
    this.environment = environment;
    this.job = job;
    this.reader = reader;
    this.writer = writer;
    isComplete = !environment.log().mayTruncateSilently();
    reader.setComparingSnapshots(!isComplete);
  }

  /** Returns whether the gateway may write entries. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Returns the number of records that it has read. */
  public int readEvidence() {
    if (isComplete || (tails.isEmpty() && !hasReadLedger())) {
      return 0;
    }
    while (tails.size() < job.getPlan().layout().logPartitionCount()) {
      tails.add(new InputTail(tails.size()));
    }
    int recordCount = tails.stream().mapToInt(InputTail::readRecords).sum();
    if (tails.stream().allMatch(InputTail::isRead)) {
      isComplete = true;
      reader.setComparingSnapshots(false);
      submitFindings();
    }
    return recordCount;
  }

  public void closeCursors() {
    isComplete = true;
    tails.forEach(InputTail::closeCursor);
  }

  /** Asks repeatedly, because the ledger may be truncated below an earlier end offset. */
  private boolean hasReadLedger() {
    if (getNowMillis() >= ledgerRequestMillis) {
      ledgerRequestMillis = Long.MAX_VALUE;
      environment
          .log()
          .getOffsetRange(
              Topics.getLedger(job.getId()),
              Callback.of(
                  range -> {
                    ledgerEndOffset = Math.min(ledgerEndOffset, range.endOffset());
                    ledgerRequestMillis = getNowMillis() + ATTEMPT_TIMEOUT_MILLIS;
                  },
                  _ -> ledgerRequestMillis = getNowMillis() + RETRY_DELAY_MILLIS));
    }
    return reader.getNextOffset() >= ledgerEndOffset;
  }

  /**
   * The state machine decides, since the findings may be of entries that this gateway has yet to
   * read.
   */
  private void submitFindings() {
    closedMillis = Math.max(closedMillis, job.getClosedTimeMillis());
    BlockRanges blocks = new BlockRanges();
    for (Map.Entry<Series, BlockLabel> block : unknownBlocks.entrySet()) {
      if (blocks.rangesBySeries().size() == MAX_SERIES_PER_COMMAND) {
        writer.submitCommand(new LedgerCommand.VerifyHistory(0, blocks));
        blocks = new BlockRanges();
      }
      blocks.addBlock(block.getKey(), block.getValue().logPartition, block.getValue().sequence, 0);
    }
    writer.submitCommand(new LedgerCommand.VerifyHistory(closedMillis, blocks));
    unknownBlocks.clear();
    tails.clear();
  }

  private long getNowMillis() {
    return environment.clock().getMonotonicMillis();
  }

  /** The records of one log partition from the offset that the ledger knows to its end. */
  private final class InputTail {
    private final LogPartition partition;
    private final FragmentAssembler fragments = new FragmentAssembler();
    private @Nullable LogCursor cursor;
    private long nextOffset;
    private long endOffset = Long.MAX_VALUE;
    private long attemptMillis = Long.MIN_VALUE;
    private int attemptCount;

    InputTail(int logPartition) {
      partition = Topics.getInput(job.getId(), logPartition);
      nextOffset = reader.getState().getManifests().getReachedOffset(logPartition);
    }

    boolean isRead() {
      return nextOffset >= endOffset;
    }

    int readRecords() {
      if (!isRead() && getNowMillis() >= attemptMillis) {
        closeCursor();
        attemptMillis = Long.MAX_VALUE;
        environment
            .log()
            .getOffsetRange(
                partition,
                Callback.of(
                    this::startAttempt, _ -> attemptMillis = getNowMillis() + RETRY_DELAY_MILLIS));
      }
      int recordCount = 0;
      while (cursor != null && recordCount < MAX_RECORDS_PER_STEP) {
        LogRecord record = cursor.pollRecord();
        if (record == null) {
          break;
        }
        recordCount++;
        attemptMillis = getNowMillis() + ATTEMPT_TIMEOUT_MILLIS;
        if (InputRecordCodec.isDerived(record.buffer(), record.startIndex(), record.byteCount())) {
          addRecord(record.value());
        }
        // After a gap, the next attempt reads the skipped records from another replica.
        nextOffset += record.offset() == nextOffset ? 1 : 0;
        if (record.offset() >= endOffset - 1) {
          closeCursor();
          attemptMillis = Long.MIN_VALUE;
        }
      }
      return recordCount;
    }

    void closeCursor() {
      if (cursor != null) {
        cursor.close();
        cursor = null;
      }
    }

    /** An attempt counts only if the partition's leader has just answered. */
    private void startAttempt(Log.OffsetRange range) {
      nextOffset = Math.max(nextOffset, range.startOffset());
      endOffset = attemptCount == MAX_ATTEMPT_COUNT ? 0 : Math.min(endOffset, range.endOffset());
      if (!isRead() && !isComplete) {
        cursor =
            environment
                .log()
                .openInputCursor(
                    partition,
                    new InputPosition(nextOffset, 0),
                    Log.ReadClass.REPLAY,
                    attemptCount++);
        attemptMillis = getNowMillis() + ATTEMPT_TIMEOUT_MILLIS;
      }
    }

    private void addRecord(byte[] value) {
      try {
        switch (new InputRecordCodec(job.getPlan()).decodeRecord(value)) {
          case CommitNotice notice -> addBlocks(notice.blocks());
          case RevisionManifest manifest -> addBlocks(manifest.blocks());
          case Manifest manifest -> {
            addBlocks(manifest.blocks());
            closedMillis = Math.max(closedMillis, manifest.getEndMillis());
          }
          case RecordFragment fragment ->
              Optional.ofNullable(fragments.addFragment(fragment)).ifPresent(this::addRecord);
          case Block _ -> {}
        }
      } catch (NewerPlanException _) {
        // No worker applies this manifest before the control topic has its plan, and notices have
        // no plan version.
      }
    }

    private void addBlocks(BlockSet blocks) {
      blocks
          .sequencesBySeries()
          .forEach(
              (series, sequences) -> {
                reader
                    .getState()
                    .getManifests()
                    .removeKnownSequences(series, partition.index(), sequences);
                if (!sequences.isEmpty()) {
                  unknownBlocks.put(
                      series, new BlockLabel(partition.index(), sequences.getLastSequence()));
                }
              });
    }
  }
}
