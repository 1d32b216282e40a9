package dev.ridethrough.gateway.deduplication;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.ResponseClaim;
import dev.ridethrough.gateway.entry.ConditionQueue;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import dev.ridethrough.gateway.entry.LedgerTime;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * The first commits of the latest batches, which decide between concurrent attempts.
 *
 * <p>The state machine cannot depend on the {@link ResponseTable}, which differs between gateways.
 * So a gateway checks that table when it creates a commit, and this one covers the commits since
 * that check.
 */
public final class FirstCommitTable {
  static final int MAX_BATCH_COUNT = 32_768;

  /** In active time. A gateway has reported the outcome of an older commit as unknown. */
  private static final long RETENTION_MILLIS = 2 * ConditionQueue.TIMEOUT_MILLIS;

  private record FirstCommit(long responseHash, long activeMillis) {}

  private final LedgerTime time;
  private final SequencedMap<Long, FirstCommit> commitsByBatchId = new LinkedHashMap<>();
  private long removedCount;

  public FirstCommitTable(LedgerTime time) {
    this.time = time;
  }

  public void readFrom(ByteReader reader) {
    removedCount = reader.readVarLong();
    for (int count = reader.readVarInt(); count > 0; count--) {
      commitsByBatchId.put(
          reader.readLong(), new FirstCommit(reader.readLong(), reader.readVarLong()));
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(removedCount).writeVarLong(commitsByBatchId.size());
    commitsByBatchId.forEach(
        (batchId, first) ->
            writer
                .writeLong(batchId)
                .writeLong(first.responseHash)
                .writeVarLong(first.activeMillis));
  }

  public long getAddedCount() {
    return removedCount + commitsByBatchId.size();
  }

  /** Returns whether an earlier commit of the same batch is known. */
  public boolean isRepeat(Commit commit) {
    return commit.claim() != null
        && (commit.claim().observedCount() == null
            || commitsByBatchId.containsKey(commit.batchId()));
  }

  /**
   * Returns whether an earlier commit of the batch has, or may have, other invalid or future rows.
   */
  public boolean isSuperseded(Commit commit) {
    ResponseClaim claim = commit.claim();
    if (claim == null || claim.observedCount() == null) {
      return false;
    }
    FirstCommit first = commitsByBatchId.get(commit.batchId());
    return first == null
        ? claim.observedCount() < removedCount
        : first.responseHash != hashResponse(commit, claim);
  }

  public void addCommit(Commit commit) {
    if (commit.claim() != null && !isRepeat(commit)) {
      commitsByBatchId.put(
          Objects.requireNonNull(commit.batchId()),
          new FirstCommit(hashResponse(commit, commit.claim()), time.getActiveMillis()));
    }
  }

  public void removeExpired() {
    long expiryMillis = time.getActiveMillis() - RETENTION_MILLIS;
    while (commitsByBatchId.size() > MAX_BATCH_COUNT
        || (!commitsByBatchId.isEmpty()
            && commitsByBatchId.firstEntry().getValue().activeMillis <= expiryMillis)) {
      commitsByBatchId.pollFirstEntry();
      removedCount++;
    }
  }

  private static long hashResponse(Commit commit, ResponseClaim claim) {
    return Hashing.xxh3_64()
        .hashLongLongLongToLong(
            commit.range().untilMillis(),
            claim.validity().rowCount(),
            claim.validity().invalidRowsHash());
  }
}
