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
import dev.ridethrough.gateway.entry.SourceReset;
import dev.ridethrough.gateway.entry.SourceStatus;
import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import dev.ridethrough.gateway.entry.TopicIdentity;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.source.SourceProgress.Partition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A job's Kafka source in the ledger: its {@link SourceBinding}, and each partition's committed
 * offset and latest report.
 */
public final class SourceState {
  /** No partition is reported as holding while the event time is this close to the clock. */
  static final long MIN_REPORTED_LAG_MILLIS = 2_000;

  private final List<Partition> partitions = new ArrayList<>();

  private long delayMillis;
  private SourceBinding binding = SourceBinding.INITIAL;
  private @Nullable String lastGap;
  private @Nullable Format1SourceOffset format1SourceOffset;
  private long rowsEndMillis;
  private long watermarkMillis;
  private long finalEventTimeMillis;

  public SourceState(long delayMillis) {
    this.delayMillis = delayMillis;
  }

  public void readFrom(ByteReader reader) {
    binding = SourceBinding.readFrom(reader);
    format1SourceOffset = reader.readOptional(() -> Format1SourceOffset.readFrom(reader));
    lastGap = reader.readOptional(reader::readString);
    rowsEndMillis = reader.readVarLong();
    partitions.addAll(
        reader.readList(
            () ->
                new Partition(
                    CommittedSourceOffset.readFrom(reader),
                    reader.readVarLong(),
                    reader.readOptional(() -> SourceReport.readFrom(reader)),
                    reader.readVarLong())));
    updateWatermark();
  }

  public void writeTo(ByteWriter writer) {
    binding.writeTo(writer);
    writer.writeOptional(format1SourceOffset, value -> value.writeTo(writer));
    writer.writeOptional(lastGap, writer::writeString).writeVarLong(rowsEndMillis);
    writer.writeList(
        partitions,
        partition -> {
          partition.committedOffset().writeTo(writer);
          writer.writeVarLong(partition.stopOffset());
          writer.writeOptional(partition.report(), report -> report.writeTo(writer));
          writer.writeVarLong(partition.reportActiveMillis());
        });
  }

  public void setDelayMillis(long newDelayMillis) {
    delayMillis = newDelayMillis;
    updateWatermark();
  }

  public SourceBinding getBinding() {
    return binding;
  }

  public boolean hasStartOffsets() {
    return binding.wasTopicMissing() || !binding.topic().isMissing();
  }

  public List<Partition> listPartitions() {
    return List.copyOf(partitions);
  }

  public @Nullable Format1SourceOffset findFormat1SourceOffset() {
    return format1SourceOffset;
  }

  /** Returns whether every message before {@code source.kafka.end} is committed. */
  public boolean hasEnded() {
    return watermarkMillis == Long.MAX_VALUE;
  }

  /** Returns a time after the event times of all committed rows, or 0 without any. */
  public long getRowsEndMillis() {
    return rowsEndMillis;
  }

  /** Returns the event time of the leading partition. */
  public long findMaxReachedMillis() {
    return partitions.stream()
        .mapToLong(
            each ->
                Math.max(
                    each.committedOffset().reachedMillis(),
                    each.report() == null ? 0 : getReport(each).times().reachedMillis()))
        .max()
        .orElse(0);
  }

  /**
   * Returns the time before which no uncommitted message is expected; Long.MAX_VALUE at the end.
   */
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
    binding =
        new SourceBinding(
            new TopicIdentity(position.clusterId(), position.topicId()),
            position.wasTopicMissing(),
            0,
            0,
            Map.of());
    lastGap = position.lastGap();
    format1SourceOffset = position.format1Position();
    for (LegacySourcePosition.Partition partition : position.partitions()) {
      SourceReport report = partition.report() == null ? null : convertReport(partition.report());
      partitions.add(
          new Partition(
              partition.committed(),
              TopicRanges.UNBOUNDED_OFFSET,
              report,
              partition.reportActiveMillis()));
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
   * Binds the source to its first topic, or adds the bound topic's new partitions and IDs. Only the
   * partitions that the job finds at first have a start offset; later ones are read from offset 0.
   */
  public void openTopic(TopicRanges topic) {
    TopicIdentity bound = binding.topic();
    boolean startsAtZero = hasStartOffsets();
    if (bound.matchesTopic(topic.identity())) {
      binding = binding.withTopic(bound.fillUnknownIds(topic.identity()));
    } else if (bound.isMissing() && !(startsAtZero && topic.isBounded())) {
      binding = binding.withTopic(topic.identity());
    } else {
      // No reader can supersede an unfinished attempt, whose rejections would block their list.
      partitions.replaceAll(
          each -> each.withCommittedOffset(each.committedOffset().incrementVersion()));
      return;
    }
    addPartitions(topic, startsAtZero);
    updateWatermark();
  }

  /** Has no effect if another reset came first. No batch that was read before it can commit. */
  public void applyReset(SourceReset reset) {
    if (reset.expectedResetCount() != binding.resetCount()) {
      return;
    }
    TopicIdentity identity = reset.topic().identity();
    List<Partition> predecessors = List.of();
    if (binding.topic().matchesTopic(identity)) {
      identity = binding.topic().fillUnknownIds(identity);
      List<TopicRanges.Range> ranges = reset.topic().ranges();
      for (int index = 0; index < Math.min(partitions.size(), ranges.size()); index++) {
        Partition partition = partitions.get(index);
        TopicRanges.Range range = ranges.get(index);
        partitions.set(
            index,
            new Partition(
                partition
                    .committedOffset()
                    .resumeAt(reset.id(), range.startOffset(), range.lookupEpoch()),
                Math.min(partition.stopOffset(), range.stopOffset()),
                partition.report(),
                partition.reportActiveMillis()));
      }
    } else {
      predecessors = listPartitions();
      partitions.clear();
      format1SourceOffset = null;
    }
    binding = new SourceBinding(identity, false, binding.resetCount() + 1, reset.id(), Map.of());
    lastGap = reset.gap() == null ? lastGap : reset.gap();
    addPartitions(reset.topic(), false);
    inheritWritePatterns(predecessors);
    updateWatermark();
  }

  /** A partition that is added to a bounded source has no message before the source's end. */
  private void addPartitions(TopicRanges topic, boolean startsAtZero) {
    boolean isBounded =
        partitions.stream().anyMatch(each -> each.stopOffset() != TopicRanges.UNBOUNDED_OFFSET);
    for (int index = partitions.size(); index < topic.ranges().size(); index++) {
      TopicRanges.Range range = topic.ranges().get(index);
      var offset =
          CommittedSourceOffset.fromLookup(
              binding.lastResetId(),
              startsAtZero ? 0 : range.startOffset(),
              startsAtZero ? null : range.lookupEpoch());
      partitions.add(new Partition(offset, isBounded ? 0 : range.stopOffset(), null, 0));
    }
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
              partitions.get(index).withReport(report.createSuccessor(index, committedOffset), 0));
        }
      }
    }
  }

  public void applyReports(String readTopicId, List<SourceReport> reports, long activeMillis) {
    if (readTopicId.equals(binding.topic().topicId())
        && reports.stream().allMatch(report -> report.partitionIndex() < partitions.size())) {
      for (SourceReport report : reports) {
        int index = report.partitionIndex();
        partitions.set(index, partitions.get(index).withReport(report, activeMillis));
      }
      updateWatermark();
    }
  }

  /** Returns whether {@code advance} starts at the current offsets, and agrees with the binding. */
  public boolean canAdvance(SourceAdvance advance) {
    return binding.allowsFingerprints(advance.schemaFingerprints())
        && advance.steps().stream()
            .allMatch(
                step ->
                    hasVersion(advance.topicId(), step.partitionIndex(), step.previousVersion()));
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
    return new CommitPrecondition(advance.topicId(), step.partitionIndex(), step.previousVersion());
  }

  public boolean meetsPrecondition(CommitPrecondition precondition) {
    return hasVersion(
        precondition.topicId(), precondition.partitionIndex(), precondition.offsetVersion());
  }

  /** Requires {@link #canAdvance}. */
  public void applyAdvance(SourceAdvance advance) {
    binding = binding.addFingerprints(advance.schemaFingerprints());
    rowsEndMillis = Math.max(rowsEndMillis, advance.rowsEndMillis());
    for (SourceAdvance.Step step : advance.steps()) {
      Partition previous = partitions.get(step.partitionIndex());
      partitions.set(step.partitionIndex(), previous.withCommittedOffset(step.next()));
    }
    lastGap = advance.gap() == null ? lastGap : advance.gap();
    format1SourceOffset = null;
    updateWatermark();
  }

  /** Returns whether {@code advance} has set the current committed offsets. */
  public boolean hasAdvanced(SourceAdvance advance) {
    return advance.steps().stream()
        .allMatch(
            step -> hasVersion(advance.topicId(), step.partitionIndex(), step.next().version()));
  }

  /**
   * {@code isHolding} is whether the source limits the job's watermark. The source's event time
   * counts as at least {@code minEventTimeMillis}.
   */
  public SourceStatus createStatus(boolean isHolding, long minEventTimeMillis, long clockMillis) {
    if (hasEnded() || !hasAllReports()) {
      return buildStatus(null, hasEnded() ? 0L : null, null);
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
    return buildStatus(
        holder,
        partitions.stream()
            .mapToLong(
                each -> Math.max(0, getReport(each).endOffset() - each.committedOffset().offset()))
            .sum(),
        eventTimeMillis == 0 ? null : Math.max(0, clockMillis - eventTimeMillis) / 1e3);
  }

  private SourceStatus buildStatus(
      @Nullable SourceReport holder, @Nullable Long lagMessages, @Nullable Double lagSeconds) {
    return new SourceStatus(
        holder == null ? null : holder.partitionIndex(),
        holder == null
            ? null
            : holder.idleTime() == null ? holder.holdReason() : HoldReason.TOPIC_SILENT,
        holder == null ? null : Instant.ofEpochMilli(holder.holdSinceMillis()),
        lagMessages,
        lagSeconds,
        lastGap,
        binding.topic().clusterId(),
        binding.topic().isMissing() ? null : binding.topic().topicId(),
        binding.resetCount(),
        hasEnded());
  }

  private boolean hasVersion(String topicId, int index, long version) {
    return topicId.equals(binding.topic().topicId())
        && index < partitions.size()
        && getCommittedOffset(index).version() == version;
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
    if (partition.committedOffset().offset() >= partition.stopOffset()) {
      return Long.MAX_VALUE;
    }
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
