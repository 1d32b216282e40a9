package dev.ridethrough.gateway.source;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.RowSlice;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.SourceReport.IdleTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * One reader's part of the watermark of a Kafka source, which is the lowest event time that the
 * partitions have reached, less the delay. An idle partition, which has no unread offset and has
 * been silent for its timeout, follows the event time of the whole topic instead, and the clock
 * once the whole topic is idle. See {@code journal/source-idleness.md}.
 */
public final class SourceWatermark {
  /** A reader reports all its partitions at this interval, which shows that it is working. */
  static final long REPORT_INTERVAL_MILLIS = 1_000;

  private static final long DEFAULT_IDLE_TIMEOUT_MILLIS = 600_000;

  /**
   * What a reader knew before it sent a fetch. A partition in which that fetch finds nothing has no
   * message that precedes the messages behind {@code idleTime}.
   */
  public record Observation(
      long clockMillis,
      long closingMillis,
      long floorMillis,
      boolean isLive,
      boolean isNearCapacity,
      IdleTime idleTime) {}

  /** The parts of a report whose change may move a close. */
  private record Significance(
      long watermarkEndMillis,
      long reachedEndMillis,
      long leadingEndMillis,
      boolean isIdle,
      boolean followsClock) {}

  private final JobPlan plan;
  private final long delayMillis;
  private final long idleTimeoutMillis;
  private final Map<Integer, SourcePartition> partitions = new TreeMap<>();
  private final Map<Integer, Significance> sentSignificances = new HashMap<>();
  private final SourceTopicTime topicTime = new SourceTopicTime();
  private final SourceLeadLimit leadLimit;
  private List<SourceReport> allReports = List.of();
  private long slowestMillis;
  private long reportClockMillis;

  public SourceWatermark(JobPlan plan) {
    this.plan = plan;
    leadLimit = new SourceLeadLimit(plan.source().maxLogBytes());
    delayMillis = plan.source().watermarkDelayMillis();
    idleTimeoutMillis =
        Objects.requireNonNullElse(
            Objects.requireNonNull(plan.source().kafka()).idleTimeoutMillis(),
            Math.max(DEFAULT_IDLE_TIMEOUT_MILLIS, plan.source().producerTimeoutMillis()));
  }

  /** Starts to read a partition, or starts again, from its committed offset in {@code progress}. */
  public void addPartition(int index, SourceProgress progress) {
    partitions.put(index, new SourcePartition(index, progress, idleTimeoutMillis));
    sentSignificances.remove(index);
  }

  public void removePartition(int index) {
    partitions.remove(index);
  }

  /** Combines this reader's partitions with the other readers' reports. Precedes each fetch. */
  public Observation observeTopic(SourceProgress progress) {
    long producerTimeoutMillis = plan.source().producerTimeoutMillis();
    boolean wasSilent = !allReports.isEmpty() && topicTime.isSilentFor(producerTimeoutMillis);
    allReports = new ArrayList<>();
    for (int index = 0; index < progress.partitions().size(); index++) {
      SourcePartition partition = partitions.get(index);
      SourceReport report =
          partition == null ? progress.partitions().get(index).report() : partition.createReport();
      if (report != null) {
        allReports.add(report);
      }
    }
    slowestMillis =
        allReports.size() < progress.partitions().size()
            ? 0
            : allReports.stream()
                .filter(report -> report.idleTime() == null)
                .mapToLong(report -> report.times().reachedMillis())
                .min()
                .orElse(Long.MAX_VALUE);
    leadLimit.updateLimit(
        allReports, progress.partitions().size(), slowestMillis, progress.clockMillis());
    topicTime.addReports(allReports, progress.clockMillis());
    if (!progress.isLive() && wasSilent && !topicTime.isSilentFor(producerTimeoutMillis)) {
      // A load that resumes a backfill reaches the partitions one after another.
      partitions.values().forEach(SourcePartition::restartTimeoutIfIdle);
    }
    boolean followsClock = topicTime.isSilentFor(idleTimeoutMillis);
    return new Observation(
        progress.clockMillis(),
        progress.closingMillis(),
        progress.floorMillis(),
        progress.isLive(),
        progress.isLogNearLimit() || progress.isResultIndexFull(),
        new IdleTime(
            followsClock ? progress.clockMillis() : topicTime.getEventTimeMillis(), followsClock));
  }

  /** {@code observation} precedes the fetch that made {@code read}. */
  public void addRead(int index, RowBatch rows, SourceRead read, Observation observation) {
    getPartition(index).addRead(rows, read, observation);
    leadLimit.recordRead(observation.clockMillis());
  }

  /**
   * Returns the offset from which a partition's backlog should be scanned before its next read, if
   * any. See {@link BacklogTimeLimit}.
   */
  public OptionalLong findScanOffset(int index, Observation observation) {
    return getPartition(index).findScanOffset(observation);
  }

  /** {@code rows} are the messages from {@code startOffset} to {@code nextOffset}. */
  public void addScan(
      int index, RowSlice rows, long startOffset, long nextOffset, Observation observation) {
    getPartition(index).addScan(rows, startOffset, nextOffset, observation);
    leadLimit.recordRead(observation.clockMillis());
  }

  /** Replaces {@link #addRead} once a partition is at its stop offset, so that none awaits it. */
  public void stopPartition(int index, long nextOffset, Observation observation) {
    getPartition(index).stopReading(nextOffset, observation);
  }

  /**
   * Starts the commit of a partition's rows so far, and returns the time that they have reached.
   */
  public long startCommit(int index) {
    return getPartition(index).startCommit();
  }

  public void finishCommit(int index) {
    getPartition(index).finishCommit();
  }

  /**
   * Returns the reports to send now, if any are due: those that may move a close, or all at the
   * report interval. A reader without partitions then sends an empty list.
   */
  public Optional<List<SourceReport>> takeReports(IntPredicate isReadable, long clockMillis) {
    boolean isIntervalOver = Math.abs(clockMillis - reportClockMillis) >= REPORT_INTERVAL_MILLIS;
    reportClockMillis = isIntervalOver ? clockMillis : reportClockMillis;
    List<SourceReport> reports = new ArrayList<>();
    partitions.forEach(
        (index, partition) -> {
          SourceReport report = isReadable.test(index) ? partition.createReport() : null;
          if (report != null) {
            Significance significance = computeSignificance(report);
            if (!significance.equals(sentSignificances.put(index, significance))
                || isIntervalOver) {
              reports.add(report);
            }
          }
        });
    return reports.isEmpty() && !isIntervalOver ? Optional.empty() : Optional.of(reports);
  }

  /** Returns whether, by the last reports, a window could close but for uncommitted rows. */
  public boolean isCloseAwaitingCommit() {
    return partitions.keySet().stream()
        .map(sentSignificances::get)
        .anyMatch(sent -> sent != null && sent.watermarkEndMillis < sent.reachedEndMillis);
  }

  public boolean isTopicSilentFor(long durationMillis) {
    return topicTime.isSilentFor(durationMillis);
  }

  /**
   * Returns the indexes of the partitions that are ahead of the slowest one. Their messages cannot
   * leave the log before it has caught up.
   */
  public List<Integer> listLeadingPartitions() {
    return listPartitionsAfter(slowestMillis);
  }

  /** Returns the indexes of the partitions that are too far ahead of a large backlog. */
  public List<Integer> listPartitionsBeyondLeadLimit() {
    return listPartitionsAfter(leadLimit.getLimitMillis());
  }

  /**
   * Returns the end of a partition's {@code rows} that are not too far ahead of a large backlog.
   */
  public int findEndRow(int index, RowSlice rows, Observation observation) {
    return getPartition(index).isHeldByBacklog()
        ? rows.toRow()
        : leadLimit.findEndRow(rows, observation.clockMillis());
  }

  private List<Integer> listPartitionsAfter(long timeMillis) {
    return allReports.stream()
        .filter(report -> report.times().reachedMillis() > timeMillis)
        .map(SourceReport::partitionIndex)
        .toList();
  }

  private SourcePartition getPartition(int index) {
    return Objects.requireNonNull(partitions.get(index));
  }

  private Significance computeSignificance(SourceReport report) {
    IdleTime idleTime = report.idleTime();
    return new Significance(
        findCloseTime(report.computeWatermark(delayMillis)),
        findCloseTime(report.times().reachedMillis() - delayMillis),
        findCloseTime(report.times().maxInlierTimeMillis() - delayMillis),
        idleTime != null,
        idleTime != null && idleTime.isClock());
  }

  private long findCloseTime(long timeMillis) {
    return plan.getLastCloseTime(Math.max(0, timeMillis));
  }
}
