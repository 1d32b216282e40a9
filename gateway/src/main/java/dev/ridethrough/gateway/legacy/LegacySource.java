package dev.ridethrough.gateway.legacy;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.entry.Format1SourceOffset;
import dev.ridethrough.gateway.entry.LegacyCommand;
import dev.ridethrough.gateway.entry.LegacyCommand.Report;
import dev.ridethrough.gateway.entry.LegacyCommandDecoder;
import dev.ridethrough.gateway.entry.LegacySourcePosition;
import dev.ridethrough.gateway.entry.LegacySourcePosition.Partition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A job's Kafka source under the rules of ledger versions 1, 2 and 5. */
public final class LegacySource {
  /** What a Kafka without topic IDs reports for every topic. */
  private static final String UNKNOWN_TOPIC_ID = "AAAAAAAAAAAAAAAAAAAAAA";

  private static final int MAX_REPLACED_TOPIC_COUNT = 8;
  private static final int WAS_TOPIC_MISSING_FLAG = 1;
  private static final int HAS_ORIGIN_FLAG = 2;
  private static final int HAS_FORMER_ORIGIN_FLAG = 4;

  private final long delayMillis;
  private final List<Partition> partitions = new ArrayList<>();

  /** The offsets of the topics that last had the name, by ID and oldest first. */
  private final SequencedMap<String, List<CommittedSourceOffset>> replacedTopics =
      new LinkedHashMap<>();

  /** Replaced topics whose offsets are gone. */
  private final Set<String> deletedTopicIds = new HashSet<>();

  private boolean wasTopicMissing;
  private String topicId = "";
  private @Nullable String clusterId;
  private long rowsEndMillis;
  private @Nullable String lastGap;
  private @Nullable Format1SourceOffset format1Position;

  LegacySource(long delayMillis) {
    this.delayMillis = delayMillis;
  }

  void readFrom(ByteReader reader, int version) {
    if (version == 1) {
      restoreFormat1(Format1SourceOffset.readFrom(reader));
      return;
    }
    topicId = reader.readString();
    format1Position = reader.readOptional(() -> Format1SourceOffset.readFrom(reader));
    lastGap = reader.readOptional(reader::readString);
    partitions.addAll(
        reader.readList(
            () ->
                new Partition(
                    CommittedSourceOffset.readFrom(reader),
                    reader.readOptional(() -> LegacyCommandDecoder.readReport(reader)),
                    reader.readVarLong())));
    if (!partitions.isEmpty()) {
      deletedTopicIds.addAll(reader.readList(reader::readString));
    }
    if (version == 5) {
      int flags = reader.readByte();
      wasTopicMissing = (flags & WAS_TOPIC_MISSING_FLAG) != 0;
      if ((flags & HAS_ORIGIN_FLAG) != 0) {
        clusterId = readOrigin(reader);
      }
      if ((flags & HAS_FORMER_ORIGIN_FLAG) != 0) {
        readOrigin(reader);
      }
      for (int count = reader.readVarInt(); count > 0; count--) {
        replacedTopics.put(
            reader.readString(), reader.readList(() -> CommittedSourceOffset.readFrom(reader)));
      }
    }
  }

  /** Returns the cluster ID, and skips the topic ID and the bounds of the mirror detection. */
  private String readOrigin(ByteReader reader) {
    String originClusterId = reader.readString();
    reader.readString();
    rowsEndMillis = Math.max(rowsEndMillis, reader.readVarLong());
    reader.readVarLong();
    reader.readVarLong();
    return originClusterId;
  }

  public LegacySourcePosition exportPosition() {
    return new LegacySourcePosition(
        topicId,
        wasTopicMissing,
        clusterId,
        rowsEndMillis,
        lastGap,
        format1Position,
        List.copyOf(partitions));
  }

  /** Returns whether {@code advance} starts at the committed offsets. */
  public boolean canAdvance(LegacyCommand.Advance advance) {
    return advance.topicId().equals(topicId)
        && advance.steps().stream()
            .allMatch(
                step -> getCommitted(step.partitionIndex()).version() == step.previousVersion());
  }

  void applyAdvance(LegacyCommand.Advance advance) {
    if (advance.clusterId() != null && advance.rowsEndMillis() > 0) {
      clusterId = advance.clusterId();
      rowsEndMillis = Math.max(rowsEndMillis, advance.rowsEndMillis());
    }
    for (LegacyCommand.Step step : advance.steps()) {
      Partition previous = partitions.get(step.partitionIndex());
      partitions.set(
          step.partitionIndex(),
          new Partition(step.next(), previous.report(), previous.reportActiveMillis()));
    }
    lastGap = advance.gap() == null ? lastGap : advance.gap();
    format1Position = null;
  }

  void applyFormat1(Format1SourceOffset next) {
    if (next.version() == (format1Position == null ? 0 : format1Position.version()) + 1) {
      restoreFormat1(next);
    }
  }

  void applyReports(LegacyCommand.ReportPartitions command, long activeMillis) {
    if (command.topicId().equals(topicId)) {
      for (Report report : command.reports()) {
        int index = report.partitionIndex();
        partitions.set(index, new Partition(getCommitted(index), report, activeMillis));
      }
    }
  }

  /** Adds the partitions that are new, which are all of them if the topic was created again. */
  void openTopic(String newTopicId, List<Long> startOffsets, boolean isVersion5) {
    if (deletedTopicIds.contains(newTopicId) || startOffsets.isEmpty()) {
      wasTopicMissing |= isVersion5 && startOffsets.isEmpty();
      return;
    }
    boolean startsAtZero = isVersion5 && (wasTopicMissing || !topicId.isEmpty());
    List<Partition> predecessors = List.of();
    if (!isVersion5 && !newTopicId.equals(topicId)) {
      deletedTopicIds.add(topicId);
      format1Position = null;
      partitions.clear();
    } else if (!isSameTopic(topicId, newTopicId)) {
      predecessors = List.copyOf(partitions);
      replaceTopic(newTopicId);
    }
    if (!isVersion5 || topicId.isEmpty() || !newTopicId.equals(UNKNOWN_TOPIC_ID)) {
      topicId = newTopicId;
    }
    startOffsets.stream()
        .skip(partitions.size())
        .forEach(offset -> addPartition(startsAtZero ? 0 : offset));
    predecessors.forEach(this::inheritWritePattern);
  }

  /** Returns the time before which no uncommitted message is expected. */
  long computeWatermark() {
    if (format1Position != null) {
      return format1Position.watermarkMillis();
    }
    boolean followsClock = followsClock();
    return partitions.stream()
        .mapToLong(partition -> computeWatermark(partition, followsClock))
        .min()
        .orElse(0);
  }

  private long computeWatermark(Partition partition, boolean followsClock) {
    long committedMillis = Math.max(0, partition.committed().reachedMillis() - delayMillis);
    Report report = partition.report();
    if (report == null) {
      return committedMillis;
    }
    LegacyCommand.IdleTime idleTime = findIdleTime(partition);
    long timeMillis =
        idleTime == null || (idleTime.isClock() && !followsClock)
            ? report.reachedMillis()
            : Math.max(report.reachedMillis(), idleTime.timeMillis());
    return Math.max(
        committedMillis, Math.min(timeMillis - delayMillis, report.uncommittedMillis()));
  }

  /** Returns the time of the last message once the whole topic is idle, and else 0. */
  long computeFinalEventTime() {
    return followsClock()
        ? partitions.stream()
            .map(partition -> Objects.requireNonNull(partition.report()))
            .mapToLong(report -> Math.max(report.reachedMillis(), report.leadingMillis()))
            .max()
            .orElse(0)
        : 0;
  }

  private boolean followsClock() {
    return partitions.stream()
        .map(LegacySource::findIdleTime)
        .allMatch(time -> time != null && time.isClock());
  }

  private static boolean isSameTopic(String oldId, String newId) {
    return oldId.equals(newId)
        || (!oldId.isEmpty() && (oldId.equals(UNKNOWN_TOPIC_ID) || newId.equals(UNKNOWN_TOPIC_ID)));
  }

  private void replaceTopic(String newTopicId) {
    List<CommittedSourceOffset> resumed =
        Objects.requireNonNullElse(replacedTopics.remove(newTopicId), List.of());
    if (!partitions.isEmpty()) {
      replacedTopics.put(topicId, partitions.stream().map(Partition::committed).toList());
    }
    if (format1Position != null && replacedTopics.remove(topicId) != null) {
      deletedTopicIds.add(topicId);
    }
    if (replacedTopics.size() > MAX_REPLACED_TOPIC_COUNT) {
      deletedTopicIds.add(replacedTopics.pollFirstEntry().getKey());
    }
    format1Position = null;
    partitions.clear();
    resumed.forEach(committed -> partitions.add(new Partition(committed, null, 0)));
  }

  /** The producers of a replaced topic hold windows in its successor. */
  private void inheritWritePattern(Partition predecessor) {
    Report report = predecessor.report();
    if (report == null || report.pattern() == LegacyCommand.WritePattern.NEVER) {
      return;
    }
    int index = report.partitionIndex() % partitions.size();
    CommittedSourceOffset committed = getCommitted(index);
    Report current = partitions.get(index).report();
    if (current == null || current.pattern() != LegacyCommand.WritePattern.BUSY) {
      long offset = committed.offset();
      Report successor =
          new Report(
              index,
              offset,
              offset,
              committed.reachedMillis(),
              0,
              0,
              Long.MAX_VALUE,
              0,
              report.pattern(),
              null,
              LegacyCommand.HoldReason.SILENT,
              report.holdSinceMillis());
      partitions.set(index, new Partition(committed, successor, 0));
    }
  }

  private void restoreFormat1(Format1SourceOffset position) {
    format1Position = position;
    topicId = position.topicId();
    lastGap = position.lastGap();
    partitions.clear();
    position.ranges().forEach(range -> addPartition(range.startOffset()));
  }

  private void addPartition(long offset) {
    partitions.add(new Partition(new CommittedSourceOffset(0, offset, null, 0), null, 0));
  }

  private CommittedSourceOffset getCommitted(int index) {
    return partitions.get(index).committed();
  }

  /** A commit of later messages ends the idleness, even if their report is lost. */
  private static LegacyCommand.@Nullable IdleTime findIdleTime(Partition partition) {
    Report report = partition.report();
    return report == null || report.nextOffset() < partition.committed().offset()
        ? null
        : report.idleTime();
  }
}
