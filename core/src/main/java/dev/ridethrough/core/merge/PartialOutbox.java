package dev.ridethrough.core.merge;

import dev.ridethrough.core.cluster.Assignment;
import dev.ridethrough.core.cluster.JobState;
import dev.ridethrough.core.cluster.MergerId;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.time.TimeRanges;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Delivers batches to mergers, and keeps each until its windows are finished. A merger has no
 * backup: when its assignment changes, its inputs send everything again from here.
 */
final class PartialOutbox {
  private static final long FIRST_RETRY_MILLIS = 1_000;
  private static final long MAX_RETRY_MILLIS = 4_000;
  private static final long MAX_UNACKNOWLEDGED_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private static final class Entry {
    final MergerId target;
    final PartialBatch batch;
    final int byteCount;
    OptionalLong sentEpoch = OptionalLong.empty();
    boolean acknowledged;
    long retryAtMillis;
    long retryIntervalMillis = FIRST_RETRY_MILLIS;

    Entry(MergerId target, PartialBatch batch) {
      this.target = target;
      this.batch = batch;
      byteCount = batch.countBytes() + ENTRY_OVERHEAD_BYTES;
    }
  }

  private final NodeEnvironment environment;
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private long nextSequence;
  private long retainedBytes;
  private long nextScanMillis = Long.MIN_VALUE;

  PartialOutbox(NodeEnvironment environment) {
    this.environment = environment;
    // A random origin keeps a late acknowledgement for an earlier process from matching an entry.
    nextSequence = environment.random().nextLong();
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  void addBatch(MergerId target, PartialBatch batch) {
    Entry entry = new Entry(target, batch);
    entries.put(nextSequence++, entry);
    retainedBytes += entry.byteCount;
    nextScanMillis = Long.MIN_VALUE;
  }

  void handleAcknowledgement(MergeMessage.Acknowledgement acknowledgement) {
    Entry entry = entries.get(acknowledgement.sequence());
    if (entry != null && entry.sentEpoch.equals(OptionalLong.of(acknowledgement.epoch()))) {
      entry.acknowledged = true;
      nextScanMillis = Long.MIN_VALUE;
    }
  }

  /** Drops finished batches, and schedules those whose merger has changed. */
  void handleJobChange(List<TimeRanges> finishedEndsByOperator) {
    entries
        .values()
        .removeIf(
            e -> finishedEndsByOperator.get(e.batch.operatorIndex()).containsAll(e.batch.ends()));
    retainedBytes = entries.values().stream().mapToLong(entry -> entry.byteCount).sum();
    nextScanMillis = Long.MIN_VALUE;
  }

  /** Sends the batches that are new, overdue, or unknown to their current merger. */
  int sendDueBatches(JobState job) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis < nextScanMillis) {
      return 0;
    }
    nextScanMillis = nowMillis + FIRST_RETRY_MILLIS / 4;
    int sentCount = 0;
    Map<MergerId, Long> unacknowledgedBytes = new HashMap<>();
    for (Map.Entry<Long, Entry> item : entries.entrySet()) {
      Entry entry = item.getValue();
      Assignment assignment = job.getMergerAssignment(entry.target);
      boolean sentToCurrent = entry.sentEpoch.equals(OptionalLong.of(assignment.epoch()));
      if (assignment.primary() == null || (sentToCurrent && entry.acknowledged)) {
        continue;
      }
      long precedingBytes =
          unacknowledgedBytes.merge(entry.target, (long) entry.byteCount, Long::sum)
              - entry.byteCount;
      if (precedingBytes > MAX_UNACKNOWLEDGED_BYTES
          || (sentToCurrent && nowMillis < entry.retryAtMillis)) {
        continue;
      }
      entry.sentEpoch = OptionalLong.of(assignment.epoch());
      entry.acknowledged = false;
      entry.retryIntervalMillis =
          sentToCurrent
              ? Math.min(MAX_RETRY_MILLIS, 2 * entry.retryIntervalMillis)
              : FIRST_RETRY_MILLIS;
      entry.retryAtMillis = nowMillis + entry.retryIntervalMillis;
      MergeMessage delivery =
          new MergeMessage.Delivery(
              job.getId(), item.getKey(), assignment.epoch(), entry.target, entry.batch);
      environment
          .transport()
          .sendMessage(
              assignment.primary().address(), Transport.Channel.MERGE, delivery.encodeMessage());
      sentCount++;
    }
    return sentCount;
  }
}
