package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.control.LateArrival;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BatchRejections;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ResponseClaim;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.gateway.batch.SourceRejections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One change that a {@link LedgerRecord.Entry} proposes. */
public sealed interface LedgerCommand {
  /**
   * Acknowledges an attempt at a batch, whose blocks are durable.
   *
   * @param batchId null if the batch is not deduplicated
   * @param range the rows that this attempt or an earlier one stored
   * @param storedPanes a superset of the panes that this attempt stored, with the same start
   * @param reusesSequence whether the producer had used the sequence for another batch
   * @param blocks the blocks that this attempt stored
   * @param planVersion the version with which this attempt was parsed and encoded
   * @param rowsEndMillis follows the rows whose validity or blocks depend on that version
   * @param lateArrival null if none of them is late
   * @param claim null for a batch without a sequence, and before format version 3
   */
  record Commit(
      @Nullable Long batchId,
      AcceptedRange range,
      TimeRanges storedPanes,
      @Nullable EventTimeSummary summary,
      @Nullable ProducerHeaders producer,
      boolean reusesSequence,
      BlockRanges blocks,
      int planVersion,
      long rowsEndMillis,
      @Nullable LateArrival lateArrival,
      @Nullable ResponseClaim claim)
      implements LedgerCommand {

    /** Returns whether it stored rows in a pane that has closed, or at a sealed position. */
    public boolean missesClose(long closedMillis, LatePosition sealedPosition) {
      return storedBefore(closedMillis)
          || (lateArrival != null && lateArrival.position().isBefore(sealedPosition));
    }

    /** Returns the rows that are acknowledged if panes before {@code closedMillis} have closed. */
    public AcceptedRange computeAcceptedRange(long closedMillis) {
      return storedBefore(closedMillis)
          ? new AcceptedRange(closedMillis, range.untilMillis())
          : range;
    }

    public boolean storedBefore(long timeMillis) {
      return storedPanes.hasAny() && storedPanes.ranges().getFirst().startMillis() < timeMillis;
    }
  }

  /** Counts the rejections of a batch's answer. {@code batchId} is as in {@link Commit}. */
  record CountRejections(@Nullable Long batchId, BatchRejections rejections)
      implements LedgerCommand {}

  /** Records that a limit of the job made a gateway refuse a request or pause the Kafka source. */
  record ReportRefusal(String message) implements LedgerCommand {}

  /**
   * Reports, for each log partition, where the manifests of {@code [startMillis, endMillis)} start.
   */
  record ReportOffsets(long startMillis, long endMillis, List<Long> offsets)
      implements LedgerCommand {}

  /**
   * States that an append, sent after the partition's trim offset had become {@code trimOffset},
   * got a lower offset. So a user's Kafka has truncated or recreated the partition.
   */
  record ResetOffsets(int logPartition, long trimOffset) implements LedgerCommand {}

  /** States that every window with a pane before {@code timeMillis} has a durable final result. */
  record ReleasePanes(long timeMillis) implements LedgerCommand {}

  /** Commits the copies that an {@code InputUpgrade} made. Only the first such command applies. */
  record AdoptBlocks(BlockRanges blocks) implements LedgerCommand {}

  /**
   * Names a close and committed blocks that a gateway on Kafka found outside the ledger. It has no
   * effect unless the ledger has lost them.
   */
  record VerifyHistory(long closedMillis, BlockRanges blocks) implements LedgerCommand {}

  /** States that another failure domain has confirmed the writer's clock in this entry. */
  record ConfirmClock() implements LedgerCommand {}

  /** Restarts the timeout of a producer whose request ingest refused, failed or delayed. */
  record RenewProducer(String producerId) implements LedgerCommand {}

  /**
   * Restarts every running timeout, because a gateway cannot read the requests that wait for it.
   */
  record RenewAllProducers() implements LedgerCommand {}

  /**
   * Ends the timeouts that were due at {@code activeMillis}. From format version 4 on, nothing else
   * does; see {@code ProducerTimeoutGuard}.
   */
  record ExpireProducers(long activeMillis) implements LedgerCommand {}

  /** Reports a request in flight whose sequence may be the lowest of a producer's first run. */
  record AnnounceSequence(String producerId, long sequence) implements LedgerCommand {}

  record DeleteProducer(String producerId) implements LedgerCommand {}

  /** Closes the windows that end by {@code timeMillis} and by the clock, whoever holds them. */
  record ForceClose(long timeMillis) implements LedgerCommand {}

  /** Stops closes from waiting for a gateway that has left the cluster or failed. */
  record RemoveWriter(long writerId) implements LedgerCommand {}

  /** Records why a user's Kafka topic cannot be read or written; null clears the error. */
  record SetEndpointError(EndpointRole role, @Nullable String message) implements LedgerCommand {}

  /** Replaces the job's plan, unless another update of the same version came first. */
  record UpdatePlan(UUID jobId, JobUpdate update) implements LedgerCommand {}

  /** Only format version 1 has this command. */
  record UpdateSource(Format1SourceOffset committedOffset) implements LedgerCommand {}

  /** Lists the partitions of a Kafka source. Those that are new start at their offset. */
  record OpenSource(String topicId, List<Long> startOffsets) implements LedgerCommand {}

  /**
   * Applies all parts, or none.
   *
   * @param rejections null if the batch has none, and before format version 5
   */
  record CommitSource(SourceAdvance advance, Commit commit, @Nullable SourceRejections rejections)
      implements LedgerCommand {}

  record ReportSource(String topicId, List<SourceReport> reports) implements LedgerCommand {}

  /** Returns the commit that this command is or contains. */
  default @Nullable Commit findCommit() {
    return switch (this) {
      case Commit commit -> commit;
      case CommitSource source -> source.commit;
      default -> null;
    };
  }
}
