package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.CommitNotice;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.ledger.LedgerWriter;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/**
 * Fills an input partition whose offsets have restarted with empty records, up to its trim offset.
 * A trim request that is still in flight then deletes no committed block.
 */
final class OffsetPadder {
  /**
   * Bounds the time for which ingest waits. A log that is further behind resets its trim offset
   * instead.
   */
  private static final long MAX_PADDING_COUNT = 1_000_000;

  private static final int MAX_APPENDS_IN_FLIGHT = 1_024;
  private static final byte[] PADDING =
      InputRecordCodec.encodeNotice(new CommitNotice(new BlockSet()));

  private final Log log;
  private final LedgerWriter writer;
  private final Set<LogPartition> activePartitions = new HashSet<>();

  OffsetPadder(Log log, LedgerWriter writer) {
    this.log = log;
    this.writer = writer;
  }

  boolean isIdle() {
    return activePartitions.isEmpty();
  }

  /** Stops at the first failure, since the next void commit starts it again. */
  void startPadding(UUID jobId, LedgerCommand.ResetOffsets restart) {
    LogPartition partition = Topics.getInput(jobId, restart.logPartition());
    if (activePartitions.add(partition)) {
      appendPadding(partition, restart, 1);
    }
  }

  private void appendPadding(
      LogPartition partition, LedgerCommand.ResetOffsets restart, long recordCount) {
    for (int index = 1; index < recordCount; index++) {
      log.appendRecord(partition, 0, PADDING, Log.AppendMode.IMMEDIATE, Callback.ignoreOutcome());
    }
    log.appendRecord(
        partition,
        0,
        PADDING,
        Log.AppendMode.IMMEDIATE,
        Callback.of(
            offset -> {
              long missingCount = restart.trimOffset() - offset - 1;
              if (missingCount > MAX_PADDING_COUNT) {
                writer.submitCommand(restart);
              } else if (missingCount > 0) {
                appendPadding(partition, restart, Math.min(missingCount, MAX_APPENDS_IN_FLIGHT));
                return;
              }
              activePartitions.remove(partition);
            },
            _ -> activePartitions.remove(partition)));
  }
}
