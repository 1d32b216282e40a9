package dev.ridethrough.gateway.entry;

import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.batch.SourceRejections;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands that only ledger versions 1, 2 and 5 have. Frozen: stored entries use them. */
public sealed interface LegacyCommand extends LedgerCommand.Legacy {
  /** States that Kafka, as the log, had truncated a partition to below {@code trimOffset}. */
  record ResetOffsets(int logPartition, long trimOffset) implements LegacyCommand {}

  /** Names a close and blocks found in the input. It applies if the ledger has lost them. */
  record VerifyHistory(long closedMillis, BlockRanges blocks) implements LegacyCommand {}

  /** States that another failure domain has confirmed the writer's clock in this entry. */
  record ConfirmClock() implements LegacyCommand {}

  /** Replaces the position of a Kafka source in version 1. */
  record UpdateSource(Format1SourceOffset position) implements LegacyCommand {}

  /** Lists the partitions of a Kafka source. */
  record OpenTopic(String topicId, List<Long> startOffsets) implements LegacyCommand {}

  /** Commits a batch of a Kafka source with its offsets. */
  record CommitOffsets(Advance advance, Commit commit, @Nullable SourceRejections rejections)
      implements LegacyCommand {}

  /** Replaces the reports of some partitions of a Kafka source. */
  record ReportPartitions(String topicId, List<Report> reports) implements LegacyCommand {}

  /** The offsets that follow a batch. {@code rowsEndMillis} is 0 without a {@code clusterId}. */
  record Advance(
      String topicId,
      @Nullable String gap,
      @Nullable String clusterId,
      long rowsEndMillis,
      List<Step> steps) {}

  /** Replaces one partition's committed offset if that has {@code previousVersion}. */
  record Step(int partitionIndex, long previousVersion, CommittedSourceOffset next) {}

  /** What a reader had observed in one partition, including uncommitted messages. */
  record Report(
      int partitionIndex,
      long nextOffset,
      long endOffset,
      long reachedMillis,
      long leadingMillis,
      long delayedMillis,
      long uncommittedMillis,
      long silentMillis,
      WritePattern pattern,
      @Nullable IdleTime idleTime,
      HoldReason holdReason,
      long holdSinceMillis) {}

  /** How a partition was written up to its last message. Stored as its ordinal. */
  enum WritePattern {
    NEVER,
    RARE,
    RARE_DELAYED,
    BUSY
  }

  /** Why a partition held windows. Stored as its ordinal. */
  enum HoldReason {
    BACKLOG,
    OPEN_TRANSACTION,
    BEHIND,
    SILENT,
    TOPIC_SILENT
  }

  /** The time that an idle partition followed: the clock's, or else the topic's event time. */
  record IdleTime(long timeMillis, boolean isClock) {}
}
