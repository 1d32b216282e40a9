package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.simulator.Scheduler.START_EPOCH_MILLIS;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.RowSlice;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.gateway.entry.Format1SourceOffset;
import dev.ridethrough.gateway.entry.SourceReset;
import dev.ridethrough.gateway.entry.SourceStatus;
import dev.ridethrough.gateway.entry.TopicIdentity;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.gateway.source.SourceRead;
import dev.ridethrough.gateway.source.SourceState;
import dev.ridethrough.gateway.source.SourceWatermark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A topic in memory, and readers that each pass their partitions to a {@link SourceWatermark} every
 * 100 ms.
 */
final class SourceTopicModel {
  private static final long READ_INTERVAL_MILLIS = 100;

  private static final class Partition {
    final List<Long> eventTimes = new ArrayList<>();
    int nextOffset;
    boolean isTransactionOpen;
    boolean isReadable = true;
  }

  private final JobPlan plan;
  private final List<Partition> partitions;
  private SourceState state;
  private @Nullable Format1SourceOffset format1SourceOffset;
  private final SourceWatermark[] readers;
  private final SourceWatermark.Observation[] observations;
  private long clockMillis = START_EPOCH_MILLIS;
  private long watermarkMillis;
  private long maxWatermarkMillis;

  private long closingMillis;
  private long floorMillis;
  private long scannedCount;
  private long lateCount;
  private long rejectedCount;
  private long reportClockMillis;
  private boolean sendsPeriodicReports = true;
  private boolean isLive = true;
  private int maxReadCount = Integer.MAX_VALUE;
  private String topicId = "input";

  /** The partition that holds the windows. */
  record Hold(int partitionIndex, SourceStatus.HoldReason reason, long sinceMillis) {}

  SourceTopicModel(int readerCount, int partitionCount, String kafkaSetting) {
    this(readerCount, partitionCount, kafkaSetting, "");
  }

  SourceTopicModel(
      int readerCount, int partitionCount, String kafkaSetting, String sourceSettings) {
    plan =
        IngestFixture.planJob(
            "kafka: {topic: input, %s}\n  %s".formatted(kafkaSetting, sourceSettings), 10);
    partitions = Stream.generate(Partition::new).limit(partitionCount).toList();
    state = new SourceState(plan.source().watermarkDelayMillis());
    state.openTopic(createTopic(Collections.nCopies(partitionCount, 0L)));
    readers = new SourceWatermark[readerCount];
    observations = new SourceWatermark.Observation[readerCount];
    restartReader(0);
  }

  void startBackfill() {
    isLive = false;
  }

  void setMaxReadCount(int messageCount) {
    maxReadCount = messageCount;
  }

  /** From now on, the readers send only the reports that cannot wait for the report interval. */
  void stopPeriodicReports() {
    sendsPeriodicReports = false;
  }

  void recreateTopic() {
    topicId += "-successor";
    state.applyReset(
        new SourceReset(0, 0, createTopic(Collections.nCopies(partitions.size(), 0L)), null));
    for (Partition partition : partitions) {
      partition.eventTimes.clear();
      partition.nextOffset = 0;
    }
    restartReader(0);
  }

  void setTransactionOpen(int partitionIndex, boolean isOpen) {
    partitions.get(partitionIndex).isTransactionOpen = isOpen;
  }

  void setReadable(int partitionIndex, boolean isReadable) {
    partitions.get(partitionIndex).isReadable = isReadable;
  }

  void writeMessages(int partitionIndex, long fromMillis, long toMillis, long intervalMillis) {
    for (long timeMillis = fromMillis; timeMillis < toMillis; timeMillis += intervalMillis) {
      partitions.get(partitionIndex).eventTimes.add(timeMillis);
    }
  }

  /** Reads while partition {@code i} gets a message every {@code intervalsMillis[i]}, unless 0. */
  void runProducers(long durationMillis, long... intervalsMillis) {
    for (long step = 0; step < durationMillis / READ_INTERVAL_MILLIS; step++) {
      readTopic();
      for (int index = 0; index < intervalsMillis.length; index++) {
        if (intervalsMillis[index] > 0
            && (clockMillis - START_EPOCH_MILLIS) % intervalsMillis[index] == 0) {
          partitions.get(index).eventTimes.add(clockMillis);
        }
      }
    }
  }

  void readTopic() {
    advanceClock(READ_INTERVAL_MILLIS);
    Arrays.setAll(observations, index -> readers[index].observeTopic(createProgress()));
    for (int index = 0; index < partitions.size(); index++) {
      readPartition(index);
    }
  }

  /** Sends every report, and commits after it. */
  private void readPartition(int index) {
    Partition partition = partitions.get(index);
    SourceWatermark reader = readers[index % readers.length];
    if (!partition.isReadable || reader.listPartitionsBeyondLeadLimit().contains(index)) {
      return;
    }
    scanPartition(index);
    List<List<Long>> rows = new ArrayList<>();
    int endOffset = partition.eventTimes.size();
    while (!partition.isTransactionOpen
        && partition.nextOffset < endOffset
        && rows.size() < maxReadCount) {
      rows.add(List.of(0L, partition.eventTimes.get(partition.nextOffset++)));
    }
    int endRow =
        reader.findEndRow(
            index,
            new RowSlice(RowBatch.fromRows(plan, rows), 0, rows.size()),
            observations[index % readers.length]);
    partition.nextOffset -= rows.size() - endRow;
    rows.subList(endRow, rows.size()).clear();
    SourceRead read =
        new SourceRead(
            0,
            rows.size(),
            partition.nextOffset,
            endOffset,
            partition.isTransactionOpen
                ? SourceStatus.HoldReason.OPEN_TRANSACTION
                : SourceStatus.HoldReason.BACKLOG);
    reader.addRead(
        index, RowBatch.fromRows(plan, rows), read, observations[index % readers.length]);
    sendReports(reader);
    lateCount += rows.stream().filter(row -> row.getLast() < maxWatermarkMillis).count();
    LatenessPlan lateness = plan.source().lateness();
    long finalMillis = maxWatermarkMillis - (lateness == null ? 0 : lateness.allowedMillis());
    rejectedCount += rows.stream().filter(row -> row.getLast() < finalMillis).count();
    var committedOffset =
        new CommittedSourceOffset(0, partition.nextOffset, null, reader.startCommit(index));
    state.applyAdvance(
        new SourceAdvance(
            topicId, null, List.of(new SourceAdvance.Step(index, 0, committedOffset))));
    reader.finishCommit(index);
    sendReports(reader);
  }

  /** Takes no time. */
  private void scanPartition(int index) {
    Partition partition = partitions.get(index);
    SourceWatermark reader = readers[index % readers.length];
    SourceWatermark.Observation observation = observations[index % readers.length];
    while (!partition.isTransactionOpen && reader.findScanOffset(index, observation).isPresent()) {
      long offset = reader.findScanOffset(index, observation).orElseThrow();
      List<List<Long>> rows =
          partition.eventTimes.subList((int) offset, partition.eventTimes.size()).stream()
              .limit(maxReadCount)
              .map(timeMillis -> List.of(0L, timeMillis))
              .toList();
      RowSlice slice = new RowSlice(RowBatch.fromRows(plan, rows), 0, rows.size());
      reader.addScan(index, slice, offset, offset + rows.size(), observation);
      scannedCount += rows.size();
    }
  }

  /** Makes the messages before {@code timeMillis} late, as {@code POST /watermark} can. */
  void forceFloor(long timeMillis) {
    floorMillis = timeMillis;
  }

  /** Tells the readers that the windows up to the watermark are closing. */
  void closeWindows() {
    closingMillis = maxWatermarkMillis;
  }

  long getScannedCount() {
    return scannedCount;
  }

  private void sendReports(SourceWatermark reader) {
    reportClockMillis += sendsPeriodicReports ? 1_000 : 0;
    var reports = reader.takeReports(index -> partitions.get(index).isReadable, reportClockMillis);
    state.applyReports(
        topicId,
        sendsPeriodicReports ? reports.orElseThrow() : reports.orElse(List.of()),
        clockMillis - START_EPOCH_MILLIS);
    watermarkMillis = state.getWatermarkMillis();
    maxWatermarkMillis = Math.max(maxWatermarkMillis, watermarkMillis);
  }

  private TopicRanges createTopic(List<Long> offsets) {
    return TopicRanges.createUnbounded(new TopicIdentity(null, topicId), offsets);
  }

  private SourceProgress createProgress() {
    return new SourceProgress(
        plan,
        state.getBinding(),
        state.listPartitions(),
        format1SourceOffset,
        List.of(),
        isLive,
        false,
        false,
        false,
        false,
        false,
        closingMillis,
        floorMillis,
        clockMillis);
  }

  void advanceClock(long durationMillis) {
    clockMillis += durationMillis;
  }

  void restartReader(long downtimeMillis) {
    advanceClock(downtimeMillis);
    Arrays.setAll(readers, _ -> new SourceWatermark(plan));
    for (int index = 0; index < partitions.size(); index++) {
      readers[index % readers.length].addPartition(index, createProgress());
    }
  }

  int getNextOffset(int partitionIndex) {
    return partitions.get(partitionIndex).nextOffset;
  }

  /** Replaces the ledger's state by the committed offset that format version 1 would have. */
  void downgradeState() {
    var ranges =
        partitions.stream()
            .map(each -> new Format1SourceOffset.OffsetRange(each.nextOffset, each.nextOffset))
            .toList();
    state = new SourceState(plan.source().watermarkDelayMillis());
    state.openTopic(
        createTopic(ranges.stream().map(Format1SourceOffset.OffsetRange::endOffset).toList()));
    format1SourceOffset = new Format1SourceOffset(1, watermarkMillis, topicId, null, ranges);
    restartReader(0);
    format1SourceOffset = null;
  }

  long getClockMillis() {
    return clockMillis;
  }

  long getWatermarkMillis() {
    return watermarkMillis;
  }

  /** Returns the clock less the highest watermark so far. */
  long getLagMillis() {
    return clockMillis - maxWatermarkMillis;
  }

  /** Returns the number of messages that a watermark had passed before they were stored. */
  long getLateCount() {
    return lateCount;
  }

  /** Returns the number of those that were later than the job's lateness allows. */
  long getRejectedCount() {
    return rejectedCount;
  }

  @Nullable Hold findHold() {
    SourceStatus status = state.createStatus(true, isLive ? maxWatermarkMillis : 0, clockMillis);
    return status.holdingPartition() == null
        ? null
        : new Hold(
            status.holdingPartition(), status.holdReason(), status.holdingSince().toEpochMilli());
  }

  List<Integer> listLeadingPartitions() {
    return readers[0].listLeadingPartitions();
  }
}
