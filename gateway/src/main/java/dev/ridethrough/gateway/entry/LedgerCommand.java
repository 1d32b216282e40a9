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
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.batch.ResponseClaim;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.gateway.batch.SourceRejections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One change that a {@link LedgerRecord.Entry} proposes. */
public sealed interface LedgerCommand {
  /**
   * A fact about producers. It changes no state of the ledger; the watermark policy observes it.
   */
  sealed interface ProducerEvent extends LedgerCommand {}

  /** The supertype of each {@link LegacyCommand}, which no gateway writes any more. */
  non-sealed interface Legacy extends LedgerCommand {}

  /** Logs a decision of the watermark policy. The watermark and the live mode only advance. */
  record AdvanceWatermark(long timeMillis, boolean isLive) implements LedgerCommand {}

  /**
   * Advances the watermark to the entry's clock less the watermark delay, at most to {@code
   * limitMillis}, and past no hold that an entry after the first {@code observedEntryCount} can
   * have added.
   */
  record FollowClock(long limitMillis, long observedEntryCount) implements LedgerCommand {}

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
   * @param claim null for a batch without a sequence, and before format version 5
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

    /** Returns the end of the last stored pane, or 0. */
    public long getPanesEndMillis() {
      return storedPanes.hasAny() ? storedPanes.ranges().getLast().endMillis() : 0;
    }

    public boolean storedBefore(long timeMillis) {
      return storedPanes.hasAny() && storedPanes.ranges().getFirst().startMillis() < timeMillis;
    }
  }

  /**
   * Counts the rejections of a batch's answer.
   *
   * @param batchId as in {@link Commit}
   * @param newestBatchId the ledger's newest counted batch when the gateway knew of no count of
   *     this one; null in the entries of earlier releases
   */
  record CountRejections(
      @Nullable Long batchId, @Nullable Long newestBatchId, BatchRejections rejections)
      implements LedgerCommand {}

  /** Records that a limit of the job made a gateway refuse a request or pause the Kafka source. */
  record ReportRefusal(String message) implements LedgerCommand {}

  /**
   * Reports, for each log partition, where the manifests of {@code [startMillis, endMillis)} start.
   */
  record ReportOffsets(long startMillis, long endMillis, List<Long> offsets)
      implements LedgerCommand {}

  /** States that every window with a pane before {@code timeMillis} has a durable final result. */
  record ReleasePanes(long timeMillis) implements LedgerCommand {}

  /** Commits the copies that an {@code InputUpgrade} made. Only the first such command applies. */
  record AdoptBlocks(BlockRanges blocks) implements LedgerCommand {}

  /** Restarts the timeout of a producer whose request ingest refused, failed or delayed. */
  record RenewProducer(ProducerKey producer) implements ProducerEvent {}

  /**
   * Restarts every running timeout, because a gateway cannot read the requests that wait for it.
   */
  record RenewAllProducers() implements ProducerEvent {}

  /** States that commands remain queued in the writer, so that this entry confirms no timeout. */
  record DeferExpiry() implements ProducerEvent {}

  /** Ends the timeouts that were due at {@code activeMillis}. Nothing else does. */
  record ExpireProducers(long activeMillis) implements ProducerEvent {}

  /** Reports a request in flight whose sequence may be the lowest of a producer's first run. */
  record AnnounceSequence(ProducerKey producer, long sequence) implements ProducerEvent {}

  /**
   * Holds the windows from {@code timeMillis} on for a refused or overtaken anonymous request, or
   * restarts the timeout of that hold.
   */
  record HoldWindows(ProducerKey producer, long timeMillis) implements ProducerEvent {}

  /** Ends the holds that {@code producer} {@linkplain ProducerKey#includesKey includes}. */
  record DeleteProducer(ProducerKey producer) implements ProducerEvent {}

  /** Applies only if {@code expectedRegistrationCount} loads have been registered before. */
  record RegisterLoad(long expectedRegistrationCount, LoadSummary summary)
      implements LedgerCommand {}

  /** Closes the windows that end by {@code timeMillis} and by the clock, whoever holds them. */
  record ForceClose(long timeMillis) implements LedgerCommand {
    public long clampTime(long clockMillis) {
      return Math.clamp(timeMillis, 0, Math.max(0, clockMillis));
    }
  }

  /** Stops closes from waiting for a gateway that has left the cluster or failed. */
  record RemoveWriter(long writerId) implements LedgerCommand {}

  /** Records why a user's Kafka topic cannot be read or written; null clears the error. */
  record SetEndpointError(EndpointRole role, @Nullable String message) implements LedgerCommand {}

  /**
   * Replaces the job's plan, unless another update of the same version came first, or the boundary
   * exceeds {@code limit}.
   */
  record UpdatePlan(UUID jobId, JobUpdate update, BoundaryLimit limit) implements LedgerCommand {}

  /** States which topic a reader has found, and lists its partitions. */
  record OpenSource(TopicRanges topic) implements LedgerCommand {}

  record ResetSource(SourceReset reset) implements LedgerCommand {}

  /**
   * Applies all parts, or none.
   *
   * @param rejections null if the batch has none
   */
  record CommitSource(SourceAdvance advance, Commit commit, @Nullable SourceRejections rejections)
      implements LedgerCommand {}

  record ReportSource(String topicId, List<SourceReport> reports) implements LedgerCommand {}

  /** Gives a change of a table the next table version. */
  record CommitTable(TableCommit commit) implements LedgerCommand {}

  /** States that every shard of the tables has a durable publication up to {@code version}. */
  record ConfirmTables(long version) implements LedgerCommand {}

  /** Records why a table's Kafka topic cannot be read; null clears the error. */
  record SetTableError(int tableIndex, @Nullable String message) implements LedgerCommand {}

  /** Returns the commit that this command is or contains. */
  default @Nullable Commit findCommit() {
    return switch (this) {
      case Commit commit -> commit;
      case CommitSource source -> source.commit;
      case LegacyCommand.CommitOffsets source -> source.commit();
      default -> null;
    };
  }
}
