package dev.ridethrough.gateway.deduplication;

import dev.ridethrough.core.block.SequenceRanges;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchResponse;
import dev.ridethrough.gateway.entry.LedgerCommand;

/**
 * Bounds on a set of batches, in constant space. They can prove that a request is not a repeat of
 * any of these batches, and never that it is one.
 */
final class BatchSetBounds {
  /** With more ranges, the gaps between the sequences are filled. */
  private static final int MAX_SEQUENCE_RANGE_COUNT = 32;

  private final SequenceRanges sequences = new SequenceRanges();

  /** Each batch has a row before this event time. */
  private long rowsEndMillis;

  private long maxMedianTimeMillis;

  /**
   * The oldest plan that rejected a row as invalid or future. A later one may parse it otherwise.
   */
  private int minRejectingPlanVersion = Integer.MAX_VALUE;

  /** The final time until which the response to one of the batches is required, or 0. */
  private long requiredUntilMillis;

  /** Returns the bounds of any batches that have a row before {@code rowsEndMillis}. */
  static BatchSetBounds createUnknown(long rowsEndMillis, long requiredUntilMillis) {
    BatchSetBounds bounds = new BatchSetBounds();
    bounds.sequences.addRange(0, Long.MAX_VALUE);
    bounds.rowsEndMillis = rowsEndMillis;
    bounds.maxMedianTimeMillis = Long.MAX_VALUE;
    bounds.minRejectingPlanVersion = 0;
    bounds.requiredUntilMillis = requiredUntilMillis;
    return bounds;
  }

  static BatchSetBounds readFrom(ByteReader reader) {
    BatchSetBounds bounds = new BatchSetBounds();
    bounds.sequences.addAll(SequenceRanges.readFrom(reader));
    bounds.rowsEndMillis = reader.readVarLong();
    bounds.maxMedianTimeMillis = reader.readVarLong();
    bounds.minRejectingPlanVersion = reader.readVarInt();
    bounds.requiredUntilMillis = reader.readVarLong();
    return bounds;
  }

  void writeTo(ByteWriter writer) {
    sequences.writeTo(writer);
    writer.writeVarLong(rowsEndMillis).writeVarLong(maxMedianTimeMillis);
    writer.writeVarLong(minRejectingPlanVersion).writeVarLong(requiredUntilMillis);
  }

  void addCommit(LedgerCommand.Commit commit, BatchResponse response, long untilMillis) {
    requiredUntilMillis = Math.max(requiredUntilMillis, untilMillis);
    Long sequence = commit.producer() == null ? null : commit.producer().sequence();
    if (sequence == null) {
      return;
    }
    sequences.addRange(sequence, sequence + 1);
    limitSequenceRanges();
    // A commit of ledger version 1 has only its panes.
    long endMillis =
        commit.rowsEndMillis() > 0 ? commit.rowsEndMillis() : commit.getPanesEndMillis();
    rowsEndMillis = Math.max(rowsEndMillis, endMillis);
    maxMedianTimeMillis =
        Math.max(
            maxMedianTimeMillis,
            commit.claim() == null ? Long.MAX_VALUE : commit.claim().medianTimeMillis());
    if (response.mayHaveInvalidRows() || response.range().untilMillis() != Long.MAX_VALUE) {
      minRejectingPlanVersion = Math.min(minRejectingPlanVersion, response.planVersion());
    }
  }

  void addBounds(BatchSetBounds other) {
    sequences.addAll(other.sequences);
    limitSequenceRanges();
    rowsEndMillis = Math.max(rowsEndMillis, other.rowsEndMillis);
    maxMedianTimeMillis = Math.max(maxMedianTimeMillis, other.maxMedianTimeMillis);
    minRejectingPlanVersion = Math.min(minRejectingPlanVersion, other.minRejectingPlanVersion);
    requiredUntilMillis = Math.max(requiredUntilMillis, other.requiredUntilMillis);
  }

  boolean containsSequence(long sequence) {
    return sequences.containsRange(sequence, sequence + 1);
  }

  /** {@code extent} is that of the batch's parse with {@code plan}. */
  boolean mayContainBatch(long sequence, BatchExtent extent, JobPlan plan) {
    return containsSequence(sequence)
        && extent.minTimeMillis() < rowsEndMillis
        && (extent.medianTimeMillis() <= maxMedianTimeMillis || mayParseDifferently(plan));
  }

  /** Returns whether {@code plan} may find other rows of a batch invalid than its first plan. */
  boolean mayParseDifferently(JobPlan plan) {
    return plan.history().hasNewerEpoch(minRejectingPlanVersion, Long.MAX_VALUE);
  }

  long getRowsEndMillis() {
    return rowsEndMillis;
  }

  boolean hasSequences() {
    return !sequences.isEmpty();
  }

  long getRequiredUntilMillis() {
    return requiredUntilMillis;
  }

  private void limitSequenceRanges() {
    if (sequences.getRangeCount() > MAX_SEQUENCE_RANGE_COUNT) {
      sequences.addRange(sequences.getFirstSequence(), sequences.getLastSequence() + 1);
    }
  }
}
