package dev.ridethrough.gateway.source;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.CommitPrecondition;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.gateway.entry.Format1SourceOffset;
import dev.ridethrough.gateway.entry.LegacyCommand;
import dev.ridethrough.gateway.entry.LegacySourcePosition;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.SourceReport.IdleTime;
import dev.ridethrough.gateway.entry.SourceReport.WritePattern;
import dev.ridethrough.gateway.entry.SourceStatus;
import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import dev.ridethrough.gateway.source.SourceProgress.Partition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A job's Kafka source in the ledger: each partition's committed offset and its latest report. */
public final class SourceState {
  /** What a Kafka without topic IDs reports for every topic: its encoding of the zero UUID. */
  public static final String UNKNOWN_TOPIC_ID = "AAAAAAAAAAAAAAAAAAAAAA";

  private static final int MAX_REPLACED_TOPIC_COUNT = 8;
  private static final int WAS_TOPIC_MISSING_FLAG = 1;
  private static final int HAS_ORIGIN_FLAG = 2;
  private static final int HAS_FORMER_ORIGIN_FLAG = 4;

  /** No partition is reported as holding while the event time is this close to the clock. */
  static final long MIN_REPORTED_LAG_MILLIS = 2_000;

  private final long delayMillis;
  private final List<Partition> partitions = new ArrayList<>();

  /** The committed offsets of the topics that last had the name, by ID and oldest first. */
  private final SequencedMap<String, List<CommittedSourceOffset>> replacedTopics =
      new LinkedHashMap<>();

  /**
   * Replaced topics whose committed offsets are gone. Reading one again would count messages twice.
   */
  private final Set<String> deletedTopicIds = new TreeSet<>();

  private @Nullable SourceOrigin origin;

  /** The value of {@link #origin} before the last change of the Kafka cluster. */
  private @Nullable SourceOrigin formerOrigin;

  private boolean wasTopicMissing;
  private String topicId = "";
  private @Nullable String lastGap;
  private @Nullable Format1SourceOffset format1SourceOffset;
  private long watermarkMillis;
  private long finalEventTimeMillis;

  public SourceState(long delayMillis) {
    this.delayMillis = delayMillis;
  }

  public void readFrom(ByteReader reader) {
    topicId = reader.readString();
    format1SourceOffset = reader.readOptional(() -> Format1SourceOffset.readFrom(reader));
    lastGap = reader.readOptional(reader::readString);
    partitions.addAll(
        reader.readList(
            () ->
                new Partition(
                    CommittedSourceOffset.readFrom(reader),
                    reader.readOptional(() -> SourceReport.readFrom(reader)),
                    reader.readVarLong())));
    if (!partitions.isEmpty()) {
      deletedTopicIds.addAll(reader.readList(reader::readString));
    }

    int flags = reader.readByte();
    wasTopicMissing = (flags & WAS_TOPIC_MISSING_FLAG) != 0;
    origin = (flags & HAS_ORIGIN_FLAG) == 0 ? null : SourceOrigin.readFrom(reader);
    formerOrigin = (flags & HAS_FORMER_ORIGIN_FLAG) == 0 ? null : SourceOrigin.readFrom(reader);
    for (int count = reader.readVarInt(); count > 0; count--) {
      replacedTopics.put(
          reader.readString(), reader.readList(() -> CommittedSourceOffset.readFrom(reader)));
    }
    updateWatermark();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(topicId).writeOptional(format1SourceOffset, value -> value.writeTo(writer));
    writer.writeOptional(lastGap, writer::writeString);
    writer.writeList(
        partitions,
        partition -> {
          partition.committedOffset().writeTo(writer);
          writer.writeOptional(partition.report(), report -> report.writeTo(writer));
          writer.writeVarLong(partition.reportActiveMillis());
        });
    if (!partitions.isEmpty()) {
      writer.writeList(deletedTopicIds, writer::writeString);
    }
    writer.writeByte(
        (wasTopicMissing ? WAS_TOPIC_MISSING_FLAG : 0)
            | (origin == null ? 0 : HAS_ORIGIN_FLAG)
            | (formerOrigin == null ? 0 : HAS_FORMER_ORIGIN_FLAG));
    if (origin != null) {
      origin.writeTo(writer);
    }
    if (formerOrigin != null) {
      formerOrigin.writeTo(writer);
    }
    writer.writeVarLong(replacedTopics.size());
    replacedTopics.forEach(
        (id, committedOffsets) ->
            writer.writeString(id).writeList(committedOffsets, each -> each.writeTo(writer)));
  }

  public String getTopicId() {
    return topicId;
  }

  public boolean hasStartOffsets() {
    return wasTopicMissing || !topicId.isEmpty();
  }

  public List<Partition> listPartitions() {
    return List.copyOf(partitions);
  }

  public @Nullable Format1SourceOffset findFormat1SourceOffset() {
    return format1SourceOffset;
  }

  /** Returns null if every committed row precedes {@code finalMillis}, so that a copy is late. */
  public @Nullable SourceOrigin findOriginOfOpenRows(long finalMillis) {
    return origin == null || origin.rowsEndMillis() <= finalMillis ? null : origin;
  }

  /** As {@link #findOriginOfOpenRows}, for the rows before the last change of the Kafka cluster. */
  public @Nullable SourceOrigin findFormerOriginOfOpenRows(long finalMillis) {
    return formerOrigin == null || formerOrigin.rowsEndMillis() <= finalMillis
        ? null
        : formerOrigin;
  }

  public @Nullable String findLastGap() {
    return lastGap;
  }

  /** Returns the time before which no uncommitted message is expected. */
  public long getWatermarkMillis() {
    return watermarkMillis;
  }

  /** Returns the time of the last message once the whole topic is idle, and else 0. */
  public long getFinalEventTimeMillis() {
    return finalEventTimeMillis;
  }

  /** Returns whether every partition has had a report since the given active time. */
  public boolean isReportedSince(long activeMillis) {
    return hasAllReports()
        && partitions.stream().allMatch(each -> each.reportActiveMillis() >= activeMillis);
  }

  /** Initializes an empty state from a ledger of a legacy version. */
  public void restoreLegacy(LegacySourcePosition position) {
    topicId = position.topicId();
    wasTopicMissing = position.wasTopicMissing();
    lastGap = position.lastGap();
    format1SourceOffset = position.format1Position();
    if (position.clusterId() != null) {
      long endMillis = position.rowsEndMillis();
      origin =
          new SourceOrigin(position.clusterId(), topicId, endMillis, Long.MAX_VALUE, endMillis);
    }
    for (LegacySourcePosition.Partition partition : position.partitions()) {
      SourceReport report = partition.report() == null ? null : convertReport(partition.report());
      partitions.add(new Partition(partition.committed(), report, partition.reportActiveMillis()));
    }
    updateWatermark();
  }

  private static SourceReport convertReport(LegacyCommand.Report report) {
    LegacyCommand.IdleTime idleTime = report.idleTime();
    return new SourceReport(
        report.partitionIndex(),
        report.nextOffset(),
        report.endOffset(),
        new SourceReport.EventTimes(
            report.reachedMillis(),
            report.leadingMillis(),
            report.delayedMillis(),
            report.uncommittedMillis()),
        report.silentMillis(),
        WritePattern.valueOf(report.pattern().name()),
        idleTime == null ? null : new IdleTime(idleTime.timeMillis(), idleTime.isClock()),
        HoldReason.valueOf(report.holdReason().name()),
        report.holdSinceMillis());
  }

  /**
   * Adds the partitions that are new, which are all of them if the topic was created again. {@code
   * startOffsets} is empty if the topic does not exist. It applies only to the partitions that the
   * job finds at first; any that are created later are read from offset 0.
   */
  public void openTopic(String newTopicId, List<Long> startOffsets) {
    if (deletedTopicIds.contains(newTopicId) || startOffsets.isEmpty()) {
      wasTopicMissing |= startOffsets.isEmpty();
      return;
    }
    boolean startsAtZero = wasTopicMissing || !topicId.isEmpty();
    List<Partition> predecessors = List.of();
    if (!isSameTopic(topicId, newTopicId)) {
      predecessors = listPartitions();
      replaceTopic(newTopicId);
    }
    if (topicId.isEmpty() || !newTopicId.equals(UNKNOWN_TOPIC_ID)) {
      topicId = newTopicId;
    }
    startOffsets.stream()
        .skip(partitions.size())
        .forEach(offset -> addPartition(startsAtZero ? 0 : offset));
    inheritWritePatterns(predecessors);
    updateWatermark();
  }

  /** An upgrade of Kafka gives an existing topic its first ID. */
  private static boolean isSameTopic(String oldId, String newId) {
    return oldId.equals(newId)
        || (!oldId.isEmpty() && (oldId.equals(UNKNOWN_TOPIC_ID) || newId.equals(UNKNOWN_TOPIC_ID)));
  }

  private void replaceTopic(String newTopicId) {
    List<CommittedSourceOffset> resumed =
        Objects.requireNonNullElse(replacedTopics.remove(newTopicId), List.of());
    if (!partitions.isEmpty()) {
      replacedTopics.put(topicId, partitions.stream().map(Partition::committedOffset).toList());
    }
    // The batch of a format 1 committed offset may have been stored, so its offsets cannot be
    // resumed.
    if (format1SourceOffset != null && replacedTopics.remove(topicId) != null) {
      deletedTopicIds.add(topicId);
    }
    if (replacedTopics.size() > MAX_REPLACED_TOPIC_COUNT) {
      deletedTopicIds.add(replacedTopics.pollFirstEntry().getKey());
    }
    format1SourceOffset = null;
    partitions.clear();
    resumed.forEach(committedOffset -> partitions.add(new Partition(committedOffset, null, 0)));
  }

  /**
   * The producers of a replaced topic hold windows in its successor, as if they had just paused.
   */
  private void inheritWritePatterns(List<Partition> predecessors) {
    for (Partition predecessor : predecessors) {
      SourceReport report = predecessor.report();
      if (report != null && report.pattern() != WritePattern.NEVER) {
        int index = report.partitionIndex() % partitions.size();
        CommittedSourceOffset committedOffset = getCommittedOffset(index);
        SourceReport current = partitions.get(index).report();
        if (current == null || current.pattern() != WritePattern.BUSY) {
          partitions.set(
              index,
              new Partition(committedOffset, report.createSuccessor(index, committedOffset), 0));
        }
      }
    }
  }

  public void applyReports(String readTopicId, List<SourceReport> reports, long activeMillis) {
    if (readTopicId.equals(topicId)) {
      for (SourceReport report : reports) {
        int index = report.partitionIndex();
        partitions.set(index, new Partition(getCommittedOffset(index), report, activeMillis));
      }
      updateWatermark();
    }
  }

  /** Returns whether {@code advance} starts at the current committed offsets. */
  public boolean canAdvance(SourceAdvance advance) {
    return advance.topicId().equals(topicId)
        && advance.steps().stream()
            .allMatch(
                step ->
                    getCommittedOffset(step.partitionIndex()).version() == step.previousVersion());
  }

  /**
   * Requires {@link #canAdvance}. Selects the partition with the most messages, whose committed
   * offset the next reader changes if this attempt fails.
   */
  public CommitPrecondition selectPrecondition(SourceAdvance advance) {
    SourceAdvance.Step step =
        advance.steps().stream()
            .max(
                Comparator.comparingLong(
                    each ->
                        each.next().offset() - getCommittedOffset(each.partitionIndex()).offset()))
            .orElseThrow();
    return new CommitPrecondition(topicId, step.partitionIndex(), step.previousVersion());
  }

  public boolean meetsPrecondition(CommitPrecondition precondition) {
    return precondition.topicId().equals(topicId)
        && precondition.partitionIndex() < partitions.size()
        && getCommittedOffset(precondition.partitionIndex()).version()
            == precondition.offsetVersion();
  }

  /** Requires {@link #canAdvance}. */
  public void applyAdvance(SourceAdvance advance) {
    updateOrigin(advance);
    for (SourceAdvance.Step step : advance.steps()) {
      Partition previous = partitions.get(step.partitionIndex());
      partitions.set(
          step.partitionIndex(),
          new Partition(step.next(), previous.report(), previous.reportActiveMillis()));
    }
    lastGap = advance.gap() == null ? lastGap : advance.gap();
    format1SourceOffset = null;
    updateWatermark();
  }

  /** Precedes the update of the committed offsets. */
  private void updateOrigin(SourceAdvance advance) {
    String clusterId = advance.clusterId();
    if (clusterId == null || advance.rowsEndMillis() == 0) {
      return;
    }
    long historyEndMillis = 0;
    for (SourceAdvance.Step step : advance.steps()) {
      boolean mayHaveFirstRow = getCommittedOffset(step.partitionIndex()).reachedMillis() == 0;
      historyEndMillis =
          Math.max(
              historyEndMillis,
              mayHaveFirstRow
                  ? advance.rowsEndMillis()
                  : step.next().reachedMillis() - delayMillis + 1);
    }
    SourceOrigin next =
        new SourceOrigin(
            clusterId,
            topicId,
            advance.rowsEndMillis(),
            advance.timestampsEndMillis(),
            historyEndMillis);
    if (origin != null && origin.mayHaveCopiesIn(clusterId, topicId)) {
      formerOrigin = origin;
    }
    origin = origin == null ? next : next.mergeBounds(origin);
  }

  /** Returns whether {@code advance} has set the current committed offsets. */
  public boolean hasAdvanced(SourceAdvance advance) {
    return advance.topicId().equals(topicId)
        && advance.steps().stream()
            .allMatch(step -> getCommittedOffset(step.partitionIndex()).equals(step.next()));
  }

  /**
   * {@code isHolding} is whether the source limits the job's watermark. The source's event time
   * counts as at least {@code minEventTimeMillis}.
   */
  public SourceStatus createStatus(boolean isHolding, long minEventTimeMillis, long clockMillis) {
    if (!hasAllReports()) {
      return new SourceStatus(null, null, null, null, null, lastGap);
    }
    long eventTimeMillis =
        Math.max(minEventTimeMillis, watermarkMillis == 0 ? 0 : watermarkMillis + delayMillis);
    return createStatusAt(isHolding, eventTimeMillis, clockMillis);
  }

  /** Requires that the whole topic is idle. {@code isHolding} is whether a window awaits it. */
  public SourceStatus createIdleBackfillStatus(boolean isHolding, long clockMillis) {
    return createStatusAt(isHolding, finalEventTimeMillis, clockMillis);
  }

  private SourceStatus createStatusAt(boolean isHolding, long eventTimeMillis, long clockMillis) {
    SourceReport holder =
        isHolding && clockMillis - eventTimeMillis > MIN_REPORTED_LAG_MILLIS ? findHolder() : null;
    return new SourceStatus(
        holder == null ? null : holder.partitionIndex(),
        holder == null
            ? null
            : holder.idleTime() == null ? holder.holdReason() : HoldReason.TOPIC_SILENT,
        holder == null ? null : Instant.ofEpochMilli(holder.holdSinceMillis()),
        partitions.stream()
            .mapToLong(
                each -> Math.max(0, getReport(each).endOffset() - each.committedOffset().offset()))
            .sum(),
        eventTimeMillis == 0 ? null : Math.max(0, clockMillis - eventTimeMillis) / 1e3,
        lastGap);
  }

  private void addPartition(long offset) {
    partitions.add(new Partition(CommittedSourceOffset.createInitial(offset), null, 0));
  }

  private CommittedSourceOffset getCommittedOffset(int index) {
    return partitions.get(index).committedOffset();
  }

  private boolean hasAllReports() {
    return !partitions.isEmpty() && partitions.stream().allMatch(each -> each.report() != null);
  }

  private void updateWatermark() {
    // One reader may already have seen the end of the topic's silence.
    boolean followsClock =
        partitions.stream()
            .map(SourceState::findIdleTime)
            .allMatch(time -> time != null && time.isClock());
    finalEventTimeMillis =
        followsClock
            ? partitions.stream()
                .map(each -> getReport(each).times())
                .mapToLong(times -> Math.max(times.reachedMillis(), times.maxInlierTimeMillis()))
                .max()
                .orElse(0)
            : 0;
    watermarkMillis =
        format1SourceOffset != null
            ? format1SourceOffset.watermarkMillis()
            : partitions.stream()
                .mapToLong(partition -> computeWatermark(partition, followsClock))
                .min()
                .orElse(0);
  }

  private long computeWatermark(Partition partition, boolean followsClock) {
    long committedMillis = Math.max(0, partition.committedOffset().reachedMillis() - delayMillis);
    SourceReport report = partition.report();
    if (report == null) {
      return committedMillis;
    }
    IdleTime idleTime = findIdleTime(partition);
    long reportedMillis = report.computeWatermark(delayMillis);
    if (idleTime == null || (idleTime.isClock() && !followsClock)) {
      reportedMillis = Math.min(reportedMillis, report.times().reachedMillis() - delayMillis);
    }
    return Math.max(committedMillis, reportedMillis);
  }

  /** A commit of later messages ends the idleness, even if their report is lost. */
  private static @Nullable IdleTime findIdleTime(Partition partition) {
    SourceReport report = partition.report();
    return report == null || report.nextOffset() < partition.committedOffset().offset()
        ? null
        : report.idleTime();
  }

  /** Returns the slowest partition that is not idle, or else the one with the last message. */
  private @Nullable SourceReport findHolder() {
    List<SourceReport> reports = partitions.stream().map(SourceState::getReport).toList();
    return reports.stream()
        .filter(report -> report.idleTime() == null)
        .min(Comparator.comparingLong(report -> report.times().reachedMillis()))
        .or(
            () ->
                reports.stream()
                    .filter(report -> report.pattern() != WritePattern.NEVER)
                    .min(Comparator.comparingLong(SourceReport::silentMillis)))
        .orElse(null);
  }

  private static SourceReport getReport(Partition partition) {
    return Objects.requireNonNull(partition.report());
  }
}
