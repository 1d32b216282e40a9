package dev.ridethrough.runtime.ingest;

import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.batch.CommittedSourceOffset.Truncation;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.gateway.source.SourcePause;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.runtime.kafka.SourcePosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A reader's position in one partition of a Kafka source, and the rows up to it. */
final class SourceCursor {
  private static final String ACCEPT_LOSS_REMEDY =
      "accept the loss with `job reset-source --to=earliest`";
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);

  /** Otherwise each gateway that tries a paused partition would clear the source's error. */
  private static final Duration FIRST_REPORT_DELAY = Duration.ofSeconds(1);

  private final int partitionIndex;
  private final long stopOffset;
  private final long startNanos = System.nanoTime();
  private final CompactionPolicy compaction;
  private final SourceGapCheck gapCheck;
  private final List<SourceBatch.Part> pendingParts = new ArrayList<>();

  /** The ledger's committed offset, and its successor if a commit is in flight. */
  private CommittedSourceOffset committedOffset;

  private @Nullable CommittedSourceOffset pendingOffset;
  private SourcePosition position;
  private List<Truncation> truncations;
  private @Nullable String gap;
  private @Nullable String failure;
  private @Nullable String deletion;
  private boolean needsReset;
  private boolean isLookupEpoch;
  private boolean isAwaitingLeader;
  private boolean hasAdvanced;
  private boolean hasRead;
  private boolean mayHaveBacklog = true;
  private Duration retryDelay = MIN_RETRY_DELAY;
  private long retryNanos = System.nanoTime();
  private long progressNanos = System.nanoTime();

  /** When the last fetch was sent, if it has reached the partition's end. */
  private @Nullable Long caughtUpNanos;

  /** Runs ahead of this cursor, and commits nothing. */
  private @Nullable SourceCursor scanCursor;

  SourceCursor(int partitionIndex, SourceProgress.Partition stored, CompactionPolicy compaction) {
    this.partitionIndex = partitionIndex;
    stopOffset = stored.stopOffset();
    this.compaction = compaction;
    gapCheck = new SourceGapCheck(compaction);
    committedOffset = stored.committedOffset();
    position = new SourcePosition(committedOffset.offset(), committedOffset.leaderEpoch());
    truncations = committedOffset.truncations();
    needsReset = committedOffset.needsReset();
    isLookupEpoch = committedOffset.isLookupEpoch();
  }

  /** Returns the cursor that scans the partition, after moving it to {@code offset}. */
  SourceCursor seekScanCursor(long offset) {
    if (scanCursor == null || (scanCursor.position.offset() != offset && !scanCursor.needsReset)) {
      var start = new CommittedSourceOffset(0, offset, null, 0, truncations, false, false);
      scanCursor =
          new SourceCursor(
              partitionIndex, new SourceProgress.Partition(start, stopOffset, null, 0), compaction);
      // Its own creation time is after the caller's clock reading, so it would never be due.
      scanCursor.retryNanos = retryNanos;
    }
    return scanCursor;
  }

  /** Returns this cursor or its scan cursor, whichever still has its one of {@code positions}. */
  @Nullable SourceCursor findFetchedCursor(Map<SourceCursor, SourcePosition> positions) {
    if (position.equals(positions.get(this))) {
      return this;
    }
    return scanCursor == null ? null : scanCursor.findFetchedCursor(positions);
  }

  boolean needsReset() {
    return needsReset;
  }

  long getStopOffset() {
    return stopOffset;
  }

  boolean isAtStopOffset() {
    return position.offset() >= stopOffset;
  }

  /** Returns whether this gateway may report that it can read the partition. */
  boolean isReadable() {
    return findFailure() == null
        && !isAwaitingLeader
        && (hasRead || System.nanoTime() - startNanos >= FIRST_REPORT_DELAY.toNanos());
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

  /** A follower does not know a lookup's epoch unless that has messages. */
  SourcePosition getFetchPosition() {
    return isLookupEpoch && gapCheck.getReplicaIndex() > 0
        ? new SourcePosition(position.offset(), null)
        : position;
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

  /** Returns whether the position has moved forward within {@code duration}. */
  boolean hasAdvancedWithin(Duration duration) {
    return hasAdvanced && System.nanoTime() - progressNanos < duration.toNanos();
  }

  /** Describes the truncation or deletion that a cursor without commits has found, if any. */
  @Nullable String findLoss() {
    return gap != null ? gap : deletion;
  }

  /** Returns the position in the form that the ledger stores. */
  CommittedSourceOffset createOffset(long version, long reachedMillis) {
    return new CommittedSourceOffset(
        version,
        position.offset(),
        position.leaderEpoch(),
        reachedMillis,
        truncations,
        needsReset,
        isLookupEpoch);
  }

  /** Returns why the partition cannot be read, if it cannot. */
  @Nullable String findFailure() {
    return needsReset
        ? formatPause(
            "Kafka has truncated the partition, so unread messages may be lost", ACCEPT_LOSS_REMEDY)
        : failure;
  }

  /** Returns false if another reader has committed messages of this partition. */
  boolean continuesCommittedOffset(CommittedSourceOffset stored) {
    return stored.equals(committedOffset) || stored.equals(pendingOffset);
  }

  /** A partition without unread messages is fetched once in each aligned interval. */
  boolean isFetchDue(long nowNanos, long intervalNanos) {
    return !needsReset
        && nowNanos - retryNanos >= 0
        && (caughtUpNanos == null
            || Math.floorDiv(nowNanos, intervalNanos)
                != Math.floorDiv(caughtUpNanos, intervalNanos));
  }

  void addRows(SourceBatch.Part part) {
    if (part.rows().getRowCount() > 0) {
      pendingParts.add(part);
    }
  }

  void advancePosition(SourcePosition next, boolean isAtEnd, @Nullable Long newCaughtUpNanos) {
    hasRead = true;
    mayHaveBacklog = !isAtEnd;
    if (next.offset() != position.offset()) {
      progressNanos = System.nanoTime();
      retryDelay = MIN_RETRY_DELAY;
      hasAdvanced = true;
    }
    isLookupEpoch &= next.equals(position);
    isAwaitingLeader = false;
    position = next;
    caughtUpNanos = newCaughtUpNanos;
    failure = null;
  }

  void handleFetchFailure(String cause) {
    gapCheck.handleFetchFailure();
    failure = cause;
    delayFetch();
  }

  /** The last response was empty, and its broker may no longer lead the partition. */
  void awaitLeader() {
    isAwaitingLeader = true;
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

  /** The pause ends with the next fetch that succeeds. */
  void pauseReading(String cause, String remedy) {
    handleDecodeFailure(formatPause(cause, remedy));
  }

  /** The partition ends before its stop offset. A new leader may show that briefly. */
  void handleMissingTail() {
    pauseReading(
        "Kafka lacks the messages up to offset=%d, which source.kafka.end selected"
            .formatted(stopOffset),
        ACCEPT_LOSS_REMEDY);
  }

  /**
   * The leader has refused the position. {@code nearestOffset} is the nearest one that it has, and
   * {@code currentEpoch} its epoch, or -1.
   */
  void handleOffsetOutOfRange(long nearestOffset, int currentEpoch) {
    Integer readEpoch = position.leaderEpoch();
    boolean isEpochLost = readEpoch != null && currentEpoch >= 0 && readEpoch > currentEpoch;
    if (nearestOffset > position.offset()) {
      deletion =
          "partition=%d no longer has the offsets from %d to %d"
              .formatted(partitionIndex, position.offset(), nearestOffset);
      pauseReading(
          "Kafka has deleted the unread messages before offset=%d".formatted(nearestOffset),
          ACCEPT_LOSS_REMEDY);
    } else if (nearestOffset < position.offset() || isEpochLost) {
      handleTruncation(new SourcePosition(nearestOffset, null), currentEpoch);
    } else {
      // Retention has deleted the messages of readEpoch, all of which have been read.
      position = SourcePosition.fromEpoch(nearestOffset, currentEpoch);
      isLookupEpoch = currentEpoch >= 0;
    }
  }

  /**
   * The leader's log lacks the position's epoch, or that ends too early. {@code commonEnd} is the
   * end of the last epoch that both have.
   */
  void handleDivergence(SourcePosition commonEnd, int currentEpoch) {
    var next =
        new SourcePosition(
            Math.min(position.offset(), commonEnd.offset()), commonEnd.leaderEpoch());
    if (isLookupEpoch && next.offset() == position.offset()) {
      // Followers learn of an epoch only from its messages.
      position = next;
    } else {
      handleTruncation(next, currentEpoch);
    }
  }

  /**
   * Moves back to {@code next}, and pauses. The next commit stores that pause, because a partition
   * that grows again may no longer show its truncation.
   */
  void handleTruncation(SourcePosition next, int currentEpoch) {
    Integer readEpoch = position.leaderEpoch();
    // A Kafka whose epochs have gone back, as after a restore, gives new messages the old epochs.
    if (readEpoch != null && readEpoch < currentEpoch) {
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
    gap =
        "partition=%d has lost offset=%d, and was truncated to offset=%d"
            .formatted(partitionIndex, position.offset(), next.offset());
    needsReset = true;
    isLookupEpoch = false;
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
    pendingOffset = createOffset(batch.getVersion(), reachedMillis);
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

  private String formatPause(String cause, String remedy) {
    return new SourcePause(
            "partition=%d waits at offset=%d: %s"
                .formatted(partitionIndex, position.offset(), cause),
            remedy)
        .formatError();
  }
}
