package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.BatchRejections;
import dev.ridethrough.gateway.batch.LatePanes;
import dev.ridethrough.gateway.deduplication.ResponseTable;
import dev.ridethrough.gateway.entry.CommandOutcome;
import dev.ridethrough.gateway.entry.LedgerCommand.CountRejections;
import dev.ridethrough.gateway.entry.LedgerTime;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of the ledger's state that counts a job's rejected records, and holds the last refusal
 * of a whole request. Use it on the event loop only.
 *
 * <p>Two checks count a repeated batch once. A gateway submits no count for a batch that its {@link
 * ResponseTable} marks as counted; the state machine cannot depend on that table. The state machine
 * ignores a count for a batch in {@code recentBatchIds}, which is in the snapshot and covers
 * concurrent attempts. It also ignores a count that is older than that set, and the gateway then
 * checks again.
 */
public final class RejectionTable {
  static final int MAX_RECENT_BATCH_COUNT = 4_096;

  /**
   * The rejections for one reason.
   *
   * @param unconfirmedCount further records, of batches that may repeat one with a removed response
   * @param lastRejectedAt by the ledger's clock; null while {@code recordCount} is 0
   */
  public record Total(
      Rejection.Reason reason,
      long recordCount,
      long unconfirmedCount,
      @Nullable Instant lastRejectedAt) {}

  /** A request that received 429, or a paused Kafka source, due to a limit of the job. */
  public record Refusal(String message, Instant refusedAt) {}

  private final LedgerTime time;
  private final long[] recordCounts = new long[BatchRejections.COUNTER_COUNT];
  private final long[] lastRejectionMillis = new long[recordCounts.length];
  private final LatePanes latePanes = new LatePanes();
  private final SequencedSet<Long> recentBatchIds = new LinkedHashSet<>();
  private final ResponseTable responses;
  private @Nullable Refusal lastRefusal;

  RejectionTable(LedgerTime time, ResponseTable responses) {
    this.responses = responses;
    this.time = time;
  }

  void readFrom(ByteReader reader) {
    int reasonCount = reader.readVarInt();
    for (int index = 0; index < reasonCount; index++) {
      recordCounts[index] = reader.readVarLong();
      lastRejectionMillis[index] = reader.readVarLong();
    }
    latePanes.addPanes(LatePanes.readFrom(reader));
    recentBatchIds.addAll(reader.readList(reader::readLong));
    lastRefusal =
        reader.readOptional(
            () -> new Refusal(reader.readString(), Instant.ofEpochMilli(reader.readVarLong())));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(recordCounts.length);
    for (int index = 0; index < recordCounts.length; index++) {
      writer.writeVarLong(recordCounts[index]).writeVarLong(lastRejectionMillis[index]);
    }
    latePanes.writeTo(writer);
    writer.writeList(recentBatchIds, writer::writeLong);
    writer.writeOptional(
        lastRefusal,
        refusal ->
            writer.writeString(refusal.message).writeVarLong(refusal.refusedAt.toEpochMilli()));
  }

  /** Returns 0 if no batch has been counted. */
  public long getNewestBatchId() {
    return recentBatchIds.isEmpty() ? 0 : recentBatchIds.getLast();
  }

  /** Returns {@code IGNORED} if the batch's ID may have been added and removed since the check. */
  CommandOutcome applyCount(CountRejections count) {
    if (count.batchId() != null
        && count.newestBatchId() != null
        && recentBatchIds.size() == MAX_RECENT_BATCH_COUNT
        && !recentBatchIds.contains(count.newestBatchId())) {
      return CommandOutcome.IGNORED;
    }
    addBatch(count.batchId(), count.rejections());
    return CommandOutcome.APPLIED;
  }

  /** {@code batchId} is null if the batch is not deduplicated. */
  void addBatch(@Nullable Long batchId, BatchRejections rejections) {
    if (batchId != null) {
      responses.markCounted(batchId);
      if (!recentBatchIds.add(batchId)) {
        return;
      }
      if (recentBatchIds.size() > MAX_RECENT_BATCH_COUNT) {
        recentBatchIds.removeFirst();
      }
    }
    for (int index = 0; index < rejections.recordCounts().size(); index++) {
      long recordCount = rejections.recordCounts().get(index);
      if (recordCount > 0) {
        recordCounts[index] += recordCount;
        lastRejectionMillis[index] = time.getAppendTimeMillis();
      }
    }
    latePanes.addPanes(rejections.latePanes());
  }

  void recordRefusal(String message) {
    lastRefusal = new Refusal(message, Instant.ofEpochMilli(time.getAppendTimeMillis()));
  }

  /** Returns a total for every reason, since the job's submission. */
  public List<Total> listTotals() {
    return Arrays.stream(Rejection.Reason.values()).map(this::getTotal).toList();
  }

  public LatePanes getLatePanes() {
    return latePanes;
  }

  public @Nullable Refusal findLastRefusal() {
    return lastRefusal;
  }

  private Total getTotal(Rejection.Reason reason) {
    long recordCount = recordCounts[reason.ordinal()];
    Instant lastRejectedAt = Instant.ofEpochMilli(lastRejectionMillis[reason.ordinal()]);
    return new Total(
        reason,
        recordCount,
        recordCounts[BatchRejections.getCounterIndex(reason, true)],
        recordCount == 0 ? null : lastRejectedAt);
  }
}
