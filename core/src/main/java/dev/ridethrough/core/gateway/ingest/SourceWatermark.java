package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.gateway.ingest.SourceSnapshot.Hold;
import dev.ridethrough.core.gateway.ingest.SourceStatus.HoldReason;
import dev.ridethrough.core.plan.SourcePlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The watermark of a Kafka source: the lowest event time that its partitions have reached, less the
 * delay. An idle partition, which has no unread offset and has been silent for its timeout, follows
 * the event time of the whole topic instead, and the clock once the whole topic is idle. See {@code
 * journal/source-idleness.md}.
 *
 * <p>Each cycle of a reader calls {@link #addReads}, {@link #computeWatermark} and {@link
 * #completeReads}. If the cycle's batch is not committed, the reader discards this object.
 */
public final class SourceWatermark {
  private static final long DEFAULT_IDLE_TIMEOUT_MILLIS = 600_000;

  /** After a longer interval between two reads, the arrival times of its messages are unknown. */
  private static final long OUTAGE_MILLIS = 10_000;

  /** An interval between two reads counts as at most this much silence, so an outage does not. */
  private static final long MAX_READ_INTERVAL_MILLIS = 1_000;

  /** A producer's backlog may reach one partition this much later than another. */
  private static final long PARTITION_SKEW_MILLIS = 1_000;

  /** No partition is reported as holding while the event time is this close to the clock. */
  private static final long MIN_REPORTED_LAG_MILLIS = 2_000;

  /** A recent read whose delayed messages advance the topic from {@code topicMillis}. */
  private record BacklogRead(long observedMillis, long topicMillis) {}

  private final SourcePlan source;
  private final long idleTimeoutMillis;
  private final List<SourcePartition> partitions = new ArrayList<>();

  /** Lets the only messages of two partitions corroborate each other. */
  private final EventTimeTracker topicTracker = new EventTimeTracker();

  /** Oldest first. */
  private final Deque<BacklogRead> backlogReads = new ArrayDeque<>();

  private long topicMillis;
  private long observedMillis;
  private long clockMillis;
  private long unreadOffsetCount;
  private long eventTimeMillis;
  private boolean isLive;

  /** Without a {@code snapshot}, every partition starts at 0, which holds every open window. */
  public SourceWatermark(SourcePlan source, @Nullable SourceSnapshot snapshot, long clockMillis) {
    this.source = source;
    this.clockMillis = clockMillis;
    this.idleTimeoutMillis =
        Objects.requireNonNullElse(
            Objects.requireNonNull(source.kafka()).idleTimeoutMillis(),
            Math.max(DEFAULT_IDLE_TIMEOUT_MILLIS, source.producerTimeoutMillis()));
    if (snapshot != null) {
      eventTimeMillis = snapshot.eventTimeMillis();
      snapshot.partitions().forEach(stored -> addPartition().restoreSnapshot(stored, clockMillis));
      if (snapshot.hold() != null) {
        partitions.get(snapshot.hold().partitionIndex()).restoreHold(snapshot.hold());
      }
    }
  }

  /** Adds one read for each partition. {@code progress} was obtained before their end offsets. */
  public void addReads(RowBatch rows, List<SourceRead> reads, SourceProgress progress) {
    long intervalMillis = progress.clockMillis() - clockMillis;
    if (intervalMillis > OUTAGE_MILLIS) {
      partitions.forEach(SourcePartition::interruptObservation);
    }
    long elapsedMillis = Math.clamp(intervalMillis, 0, MAX_READ_INTERVAL_MILLIS);
    observedMillis += elapsedMillis;
    clockMillis = progress.clockMillis();
    isLive = progress.isLive();
    unreadOffsetCount = reads.stream().mapToLong(SourceRead::countUnreadOffsets).sum();
    boolean wasBackfillPaused = !isLive && isTopicSilentFor(source.producerTimeoutMillis());
    for (int index = 0; index < reads.size(); index++) {
      SourcePartition partition =
          index < partitions.size() ? partitions.get(index) : addPartition();
      partition.addRead(rows, reads.get(index), clockMillis, elapsedMillis);
    }
    if (wasBackfillPaused && partitions.stream().anyMatch(SourcePartition::hasPendingMessages)) {
      // A load that resumes a backfill reaches the partitions one after another.
      partitions.forEach(partition -> partition.restartTimeoutIfIdle(isLive));
    }
    updateTopicTime(rows);
  }

  /** Returns the watermark without the messages of the last {@link #addReads}. */
  public long computeWatermark() {
    return Math.max(0, computeEventTime() - source.watermarkDelayMillis());
  }

  /** Advances over the messages of the last {@link #addReads}, and returns the resulting state. */
  public SourceSnapshot completeReads() {
    for (SourcePartition partition : partitions) {
      topicTracker.addSummary(partition.completeRead(clockMillis), clockMillis);
    }
    // A partition that stops being idle returns to its own time, but no window opens again.
    eventTimeMillis = Math.max(isLive ? eventTimeMillis : 0, computeEventTime());
    return new SourceSnapshot(
        eventTimeMillis,
        unreadOffsetCount,
        clockMillis - eventTimeMillis > MIN_REPORTED_LAG_MILLIS ? findHold() : null,
        partitions.stream().map(SourcePartition::createSnapshot).toList());
  }

  /**
   * Returns the indexes of the partitions that are ahead of the slowest one. Their messages cannot
   * leave the log before it has caught up.
   */
  public List<Integer> listLeadingPartitions() {
    long slowestMillis =
        findSlowestPartition().map(SourcePartition::getReachedMillis).orElse(Long.MAX_VALUE);
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < partitions.size(); index++) {
      if (partitions.get(index).getReachedMillis() > slowestMillis) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  private SourcePartition addPartition() {
    partitions.add(new SourcePartition(source, idleTimeoutMillis, clockMillis));
    return partitions.getLast();
  }

  private void updateTopicTime(RowBatch rows) {
    topicMillis =
        partitions.stream()
            .mapToLong(SourcePartition::getReachedMillis)
            .reduce(topicTracker.getReachedMillis(), Math::max);
    backlogReads.removeIf(read -> observedMillis - read.observedMillis >= PARTITION_SKEW_MILLIS);
    long backlogEndMillis =
        clockMillis - Math.max(source.watermarkDelayMillis(), PARTITION_SKEW_MILLIS);
    if (IntStream.range(0, rows.getRowCount())
        .filter(row -> !rows.isRejected(row))
        .mapToLong(rows::getEventTimeMillis)
        .anyMatch(timeMillis -> timeMillis > topicMillis && timeMillis < backlogEndMillis)) {
      backlogReads.addLast(new BacklogRead(observedMillis, topicMillis));
    }
  }

  private long computeEventTime() {
    long idleMillis = computeIdlePartitionTime();
    return partitions.stream()
        .mapToLong(
            partition ->
                Math.max(partition.getReachedMillis(), partition.isIdle(isLive) ? idleMillis : 0))
        .min()
        .orElse(0);
  }

  /** Follows the topic's current messages at once, and its backlog after the partition skew. */
  private long computeIdlePartitionTime() {
    if (isTopicSilentFor(idleTimeoutMillis)) {
      return clockMillis;
    }
    return Math.min(
        clockMillis, backlogReads.isEmpty() ? topicMillis : backlogReads.getFirst().topicMillis);
  }

  /** A topic that has never had a valid message is silent for any duration. */
  private boolean isTopicSilentFor(long durationMillis) {
    return findLastWrittenPartition()
        .map(partition -> partition.getSilentMillis() >= durationMillis)
        .orElse(true);
  }

  private Optional<SourcePartition> findLastWrittenPartition() {
    return partitions.stream()
        .filter(SourcePartition::hasHadMessages)
        .min(Comparator.comparingLong(SourcePartition::getSilentMillis));
  }

  private Optional<SourcePartition> findSlowestPartition() {
    return partitions.stream()
        .filter(partition -> !partition.isIdle(isLive))
        .min(Comparator.comparingLong(SourcePartition::getReachedMillis));
  }

  private @Nullable Hold findHold() {
    Optional<SourcePartition> slowest = findSlowestPartition();
    return slowest
        .or(this::findLastWrittenPartition)
        .map(partition -> partition.createHold(partitions.indexOf(partition)))
        .map(
            hold ->
                slowest.isPresent()
                    ? hold
                    : new Hold(hold.partitionIndex(), HoldReason.TOPIC_SILENT, hold.sinceMillis()))
        .orElse(null);
  }
}
