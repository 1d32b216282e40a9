package dev.ridethrough.gateway.source;

import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.batch.EventTimeTracker;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.SourceReport.EventTimes;
import dev.ridethrough.gateway.entry.SourceReport.WritePattern;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The event time and the silence of a whole topic, from the reports of all its readers. */
final class SourceTopicTime {
  /** A producer's backlog may reach one partition this much later than another. */
  static final long PARTITION_SKEW_MILLIS = 1_000;

  /** An interval between two reads counts as at most this much time, so an outage does not. */
  private static final long MAX_READ_INTERVAL_MILLIS = 1_000;

  /** A recent read whose delayed messages advance the topic from {@code topicMillis}. */
  private record BacklogRead(long observedMillis, long topicMillis) {}

  private final Map<Integer, EventTimes> timesByPartition = new HashMap<>();

  /** Lets the only messages of two partitions corroborate each other. */
  private final EventTimeTracker tracker = new EventTimeTracker();

  /** Oldest first. */
  private final Deque<BacklogRead> backlogReads = new ArrayDeque<>();

  private long topicMillis;
  private long observedMillis;
  private long clockMillis;
  private long silentMillis = Long.MAX_VALUE;

  static long limitObservedInterval(long intervalMillis) {
    return Math.clamp(intervalMillis, 0, MAX_READ_INTERVAL_MILLIS);
  }

  /** {@code reports} has the latest report of each partition that has one. */
  void addReports(List<SourceReport> reports, long newClockMillis) {
    observedMillis += limitObservedInterval(newClockMillis - clockMillis);
    clockMillis = newClockMillis;
    boolean isFirst = timesByPartition.isEmpty();
    long previousMillis = topicMillis;
    long newDelayedMillis = 0;
    topicMillis = 0;
    silentMillis = Long.MAX_VALUE;
    for (SourceReport report : reports) {
      EventTimes times = report.times();
      EventTimes previous = timesByPartition.put(report.partitionIndex(), times);
      if (previous == null || times.delayedMillis() > previous.delayedMillis()) {
        newDelayedMillis = Math.max(newDelayedMillis, times.delayedMillis());
      }
      if (times.maxInlierTimeMillis() > 0
          && (previous == null || times.maxInlierTimeMillis() != previous.maxInlierTimeMillis())) {
        tracker.addSummary(
            new EventTimeSummary(0, 0, times.maxInlierTimeMillis(), report.partitionIndex()),
            clockMillis - report.silentMillis());
      }
      topicMillis = Math.max(topicMillis, times.reachedMillis());
      if (report.pattern() != WritePattern.NEVER) {
        silentMillis = Math.min(silentMillis, report.silentMillis());
      }
    }
    // The hold of a partition covers its backlog.
    tracker.acceptPendingTime();
    topicMillis = Math.max(topicMillis, tracker.getReachedMillis());
    backlogReads.removeIf(read -> observedMillis - read.observedMillis >= PARTITION_SKEW_MILLIS);
    // A reader that starts later ignores a backlog that current messages have followed since.
    if (newDelayedMillis > previousMillis && !(isFirst && newDelayedMillis < topicMillis)) {
      backlogReads.addLast(new BacklogRead(observedMillis, previousMillis));
    }
  }

  /** Follows the topic's current messages at once, and its backlog after the partition skew. */
  long getEventTimeMillis() {
    return Math.min(
        clockMillis, backlogReads.isEmpty() ? topicMillis : backlogReads.getFirst().topicMillis);
  }

  /** A topic that has never had a valid message is silent for any duration. */
  boolean isSilentFor(long durationMillis) {
    return silentMillis >= durationMillis;
  }
}
