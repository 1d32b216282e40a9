package dev.ridethrough.runtime.ingest;

import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.batch.CommittedSourceOffset.Truncation;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.runtime.kafka.SourcePosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A reader's position in one partition of a Kafka source, and the rows up to it. */
final class SourceCursor {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);

  private final int partitionIndex;
  private final SourceGapCheck gapCheck = new SourceGapCheck();
  private final List<SourceBatch.Part> pendingParts = new ArrayList<>();

  /** The ledger's committed offset, and its successor if a commit is in flight. */
  private CommittedSourceOffset committedOffset;

  private @Nullable CommittedSourceOffset pendingOffset;
  private SourcePosition position;
  private List<Truncation> truncations;
  private @Nullable String gap;
  private @Nullable String failure;
  private boolean mayHaveBacklog = true;
  private Duration retryDelay = MIN_RETRY_DELAY;
  private long retryNanos = System.nanoTime();
  private long progressNanos = System.nanoTime();

  /** When the last fetch was sent, if it has reached the partition's end. */
  private @Nullable Long caughtUpNanos;

  SourceCursor(int partitionIndex, CommittedSourceOffset committedOffset) {
    this.partitionIndex = partitionIndex;
    this.committedOffset = committedOffset;
    position = new SourcePosition(committedOffset.offset(), committedOffset.leaderEpoch());
    truncations = committedOffset.truncations();
  }

  int getPartitionIndex() {
    return partitionIndex;
  }

  SourceGapCheck getGapCheck() {
    return gapCheck;
  }

  SourcePosition getPosition() {
    return position;
  }

  List<Truncation> listTruncations() {
    return truncations;
  }

  boolean mayHaveBacklog() {
    return mayHaveBacklog;
  }

  long getProgressNanos() {
    return progressNanos;
  }

  /** Returns why the last fetch failed, if it did. */
  @Nullable String findFailure() {
    return failure;
  }

  /** Returns false if another reader has committed messages of this partition. */
  boolean continuesCommittedOffset(CommittedSourceOffset stored) {
    return stored.equals(committedOffset) || stored.equals(pendingOffset);
  }

  /** A partition without unread messages is fetched once in each aligned interval. */
  boolean isFetchDue(long nowNanos, long intervalNanos) {
    return nowNanos - retryNanos >= 0
        && (caughtUpNanos == null
            || Math.floorDiv(nowNanos, intervalNanos)
                != Math.floorDiv(caughtUpNanos, intervalNanos));
  }

  void addRead(
      SourceBatch.Part part,
      SourcePosition next,
      boolean isAtEnd,
      @Nullable Long newCaughtUpNanos) {
    mayHaveBacklog = !isAtEnd;
    if (part.rows().getRowCount() > 0) {
      pendingParts.add(part);
    }
    if (next.offset() != position.offset()) {
      progressNanos = System.nanoTime();
      retryDelay = MIN_RETRY_DELAY;
    }
    position = next;
    caughtUpNanos = newCaughtUpNanos;
    failure = null;
  }

  void handleFetchFailure(String cause) {
    gapCheck.skipFollower();
    failure = cause;
    delayFetch();
  }

  void delayFetch() {
    retryNanos = System.nanoTime() + MIN_RETRY_DELAY.toNanos();
  }

  /** Each retry transfers the messages again, so the delay grows. */
  void handleDecodeFailure(String cause) {
    failure = cause;
    retryNanos = System.nanoTime() + retryDelay.toNanos();
    retryDelay = Collections.min(List.of(retryDelay.multipliedBy(2), MAX_RETRY_DELAY));
  }

  /**
   * Continues at {@code next}, because the partition no longer has the current position. {@code
   * currentEpoch} is the present leader's, or -1.
   */
  void skipLostOffsets(String topic, SourcePosition next, int currentEpoch) {
    Integer readEpoch = position.leaderEpoch();
    boolean isTruncated = next.offset() < position.offset() || next.leaderEpoch() != null;
    // A Kafka whose epochs have gone back, as after a restore, gives new messages the old epochs.
    if (isTruncated && readEpoch != null && readEpoch < currentEpoch) {
      Truncation latest = new Truncation(readEpoch, position.offset());
      truncations =
          Stream.concat(
                  truncations.stream()
                      .filter(
                          each ->
                              each.leaderEpoch() > readEpoch || each.offset() > latest.offset()),
                  Stream.of(latest))
              .toList();
    }
    if (isTruncated || next.offset() != position.offset()) {
      gap =
          "partition=%s-%d has lost offset=%d, so messages may be missing; continued at offset=%d"
              .formatted(topic, partitionIndex, position.offset(), next.offset());
    }
    position = next;
  }

  int countPendingRows() {
    return pendingParts.stream().mapToInt(part -> part.rows().getRowCount()).sum();
  }

  /** Requires that no commit is in flight. */
  boolean needsCommit() {
    return position.offset() != committedOffset.offset() || !pendingParts.isEmpty() || gap != null;
  }

  /** Moves the pending rows and the position into {@code batch}. */
  void startCommit(SourceBatch batch, long reachedMillis) {
    pendingOffset =
        new CommittedSourceOffset(
            batch.getVersion(),
            position.offset(),
            position.leaderEpoch(),
            reachedMillis,
            truncations);
    batch.addPartition(
        new SourceAdvance.Step(partitionIndex, committedOffset.version(), pendingOffset),
        pendingParts,
        gap);
    pendingParts.clear();
    gap = null;
  }

  boolean isCommitting() {
    return pendingOffset != null;
  }

  void finishCommit() {
    committedOffset = Objects.requireNonNull(pendingOffset);
    pendingOffset = null;
  }
}
