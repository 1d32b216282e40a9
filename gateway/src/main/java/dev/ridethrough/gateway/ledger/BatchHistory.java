package dev.ridethrough.gateway.ledger;

import dev.ridethrough.gateway.batch.BatchResponse;
import dev.ridethrough.gateway.deduplication.BatchResponseCache;
import dev.ridethrough.gateway.deduplication.BatchTable;
import dev.ridethrough.gateway.deduplication.FirstCommitTable;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import dev.ridethrough.gateway.entry.LedgerTime;
import org.jspecify.annotations.Nullable;

/** The part of the ledger's state that recognizes a repeated batch, and has its first response. */
public final class BatchHistory {
  private final LedgerTime time;
  private final BatchResponseCache archive = new BatchResponseCache();
  private final FirstCommitTable firstCommits;
  private final BatchTable batches = new BatchTable();

  /** The time of the first commit in {@code batches} without a claim. Snapshots omit both. */
  private long unclaimedFromMillis = Long.MAX_VALUE;

  BatchHistory(LedgerTime time) {
    this.time = time;
    firstCommits = new FirstCommitTable(time);
  }

  public BatchTable getBatches() {
    return batches;
  }

  public FirstCommitTable getFirstCommits() {
    return firstCommits;
  }

  BatchResponseCache getResponseCache() {
    return archive;
  }

  public long getUnclaimedFromMillis() {
    return unclaimedFromMillis;
  }

  public @Nullable BatchResponse findAnswer(long batchId) {
    BatchResponse response = batches.findAnswer(batchId);
    return response != null ? response : archive.findAnswer(batchId);
  }

  /**
   * Adds a commit that the ledger has applied.
   *
   * @param requiredUntilMillis the final time until which its response must be kept
   */
  void addCommit(Commit commit, long closedMillis, long finalMillis, long requiredUntilMillis) {
    if (commit.batchId() == null) {
      return;
    }
    BatchResponse attempt =
        new BatchResponse(
            commit.computeAcceptedRange(closedMillis),
            commit.claim() == null ? null : commit.claim().validity());
    archive.addCommit(commit, attempt, firstCommits.isRepeat(commit), finalMillis);
    batches.addAttempt(commit.batchId(), attempt, time.getActiveMillis(), requiredUntilMillis);
    firstCommits.addCommit(commit);
    if (commit.claim() == null) {
      unclaimedFromMillis = Math.min(unclaimedFromMillis, time.getAppendTimeMillis());
    }
  }

  void removeExpired(long finalMillis) {
    batches.removeExpired(time.getActiveMillis(), finalMillis);
    firstCommits.removeExpired();
  }
}
