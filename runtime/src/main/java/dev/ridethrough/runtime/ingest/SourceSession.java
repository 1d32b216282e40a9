package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.RowSlice;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.entry.Format1SourceOffset;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.gateway.source.SourceRead;
import dev.ridethrough.gateway.source.SourceWatermark;
import dev.ridethrough.gateway.source.SourceWatermark.Observation;
import dev.ridethrough.runtime.ingest.SourceFetcher.Fetch;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import dev.ridethrough.runtime.kafka.KafkaErrors;
import dev.ridethrough.runtime.kafka.SourceClient;
import dev.ridethrough.runtime.kafka.SourcePosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One gateway's partitions of a Kafka source, for as long as its binding and plan stay. */
final class SourceSession implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceSession.class);
  private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);
  private static final int MAX_BATCH_ROW_COUNT = 1_000_000;
  private static final Duration FETCH_INTERVAL = Duration.ofMillis(50);
  private static final Duration SILENT_FETCH_INTERVAL = Duration.ofMillis(100);
  private static final long SILENCE_MILLIS = 2_000;

  /** Applies while a close is due by the clock, and waits for the partitions' event times. */
  private static final Duration CLOSE_FETCH_INTERVAL = Duration.ofMillis(5);

  private static final long MAX_CLOSE_WAIT_MILLIS = 500;

  private final SourceResources resources;
  private final JobPlan plan;
  private final String topicId;
  private final @Nullable Format1SourceOffset format1SourceOffset;
  private final SourceWatermark watermark;
  private final SourceDecoder decoder;
  private final SourceFetcher fetcher;
  private final SourceSchemaBindings schemas;
  private final CompactionPolicy compaction;
  private final Map<Integer, SourceCursor> cursors = new TreeMap<>();

  /** The partitions that have been read up to the end of the format 1 committed offset's range. */
  private final Set<SourceCursor> finishedCursors = new HashSet<>();

  /** Covers the responses and the rows that await the next commit. */
  private MemoryPool.Reservation pendingMemory;

  private long floorMillis;
  private long nextWarningNanos = System.nanoTime();

  SourceSession(SourceResources resources, SourceProgress progress) {
    this.resources = resources;
    plan = progress.plan();
    topicId = progress.binding().topic().topicId();
    format1SourceOffset = progress.format1SourceOffset();
    watermark = new SourceWatermark(plan);
    fetcher = new SourceFetcher(resources.kafka());
    schemas = new SourceSchemaBindings(progress.binding().schemaFingerprints());
    compaction = new CompactionPolicy(resources, progress.getEndpoint().compacted());
    decoder =
        new SourceDecoder(
            plan,
            resources.registries().apply(plan.source(), schemas::bindSchema),
            resources.reservations());
    pendingMemory = resources.reservations().get();
  }

  boolean appliesTo(SourceProgress progress) {
    return progress.binding().topic().topicId().equals(topicId)
        && schemas.updateCommittedFingerprints(progress.binding().schemaFingerprints())
        && progress.plan().equals(plan)
        && Objects.equals(progress.format1SourceOffset(), format1SourceOffset);
  }

  /** Starts the fetches and the commit that are due, and returns the time until the next may be. */
  Duration startRequests(SourceProgress progress, SourceClient.Topic topic) {
    floorMillis = progress.floorMillis();
    updateCursors(progress);
    Observation observation = watermark.observeTopic(progress);
    if (resources.committer().canStart(isBatchFull() || watermark.isCloseAwaitingCommit())) {
      startCommit();
    }
    long intervalNanos = selectFetchInterval(progress).toNanos();
    if (!progress.isPaused() && !isBatchFull() && !resources.committer().isAwaitingRetry()) {
      sendFetches(progress, topic, observation, intervalNanos);
    }
    return Duration.ofNanos(intervalNanos - Math.floorMod(System.nanoTime(), intervalNanos));
  }

  /** Ignores the partitions whose cursor has moved or been replaced since the request. */
  void handleResponse(SourceClient.Response<Fetch> response) {
    Fetch fetch = response.context();
    fetcher.recordResponse(response);
    String failure = response.failure();
    if (failure != null) {
      fetch.positions().keySet().forEach(cursor -> cursor.handleFetchFailure(failure));
    }
    Map<Integer, Long> lostOffsets = new HashMap<>();
    Map<SourceCursor, PartitionData> readPartitions = new LinkedHashMap<>();
    for (PartitionData data : response.partitions()) {
      SourceCursor reader = cursors.get(data.partitionIndex());
      SourceCursor cursor = reader == null ? null : reader.findFetchedCursor(fetch.positions());
      Errors error = Errors.forCode(data.errorCode());
      if (cursor == null) {
        continue;
      }
      long offset = cursor.getPosition().offset();
      Long probeOffset = fetch.probeOffsets().get(cursor);
      if (probeOffset != null) {
        if (!cursor.getGapCheck().handleProbe(data, probeOffset)) {
          cursor.delayFetch();
        }
        continue;
      }
      if (!cursor.getGapCheck().filterResponse(data, offset)) {
        continue;
      }
      if (error == Errors.OFFSET_OUT_OF_RANGE && !isScanning(cursor)) {
        lostOffsets.put(data.partitionIndex(), offset);
      } else if (error != Errors.NONE) {
        cursor.handleFetchFailure(KafkaErrors.describeCauses(error.exception()));
      } else if (FetchResponse.isDivergingEpoch(data)) {
        long commonOffset = Math.min(offset, data.divergingEpoch().endOffset());
        cursor.handleTruncation(
            new SourcePosition(commonOffset, data.divergingEpoch().epoch()),
            resources.kafka().getLeaderEpoch(data.partitionIndex()));
      } else if (data.highWatermark() < offset) {
        cursor.handleFetchFailure(
            "partition=%d has highWatermark=%d, below the offset=%d that has been read"
                .formatted(data.partitionIndex(), data.highWatermark(), offset));
      } else if (data.highWatermark() == offset
          && cursor.getStopOffset() != TopicRanges.UNBOUNDED_OFFSET) {
        cursor.handleMissingTail();
      } else {
        readPartitions.put(cursor, data);
      }
    }
    long recordBytes = response.sumRecordBytes();
    try (MemoryPool.Reservation scanMemory = resources.reservations().get()) {
      Map<SourceCursor, PartitionData> scannedPartitions = new LinkedHashMap<>(readPartitions);
      scannedPartitions.keySet().removeIf(cursor -> !isScanning(cursor));
      readPartitions.keySet().removeIf(this::isScanning);
      MemoryPool.Reservation responseMemory = readPartitions.isEmpty() ? scanMemory : pendingMemory;
      responseMemory.forceResize(responseMemory.getSizeBytes() + recordBytes);
      readMessages(readPartitions, fetch, recordBytes > 0, pendingMemory);
      readMessages(scannedPartitions, fetch, recordBytes > 0, scanMemory);
    }
    if (!lostOffsets.isEmpty()) {
      resources
          .queryTopic(topic -> topic.fetchNearestOffsets(lostOffsets))
          .forEach(
              (index, offset) ->
                  getCursor(index)
                      .handleOffsetOutOfRange(offset, resources.kafka().getLeaderEpoch(index)));
    }
  }

  /** After a failed commit, its partitions start again from the ledger's committed offsets. */
  void finishCommit(boolean hasAdvanced) {
    for (SourceCursor cursor : List.copyOf(cursors.values())) {
      if (cursor.isCommitting() && hasAdvanced) {
        cursor.finishCommit();
        watermark.finishCommit(cursor.getPartitionIndex());
      } else if (cursor.isCommitting()) {
        removeCursor(cursor);
      }
    }
  }

  /** Returns the reports that are due. A partition that this gateway cannot read has none. */
  Optional<List<SourceReport>> takeReports(long clockMillis) {
    boolean canCommit = resources.committer().findFailure() == null;
    return watermark.takeReports(index -> canCommit && getCursor(index).isReadable(), clockMillis);
  }

  @Nullable String findFailure() {
    return cursors.values().stream()
        .flatMap(cursor -> Stream.ofNullable(cursor.findFailure()))
        .findFirst()
        .orElse(resources.committer().findFailure());
  }

  @Override
  public void close() {
    pendingMemory.close();
  }

  private void updateCursors(SourceProgress progress) {
    Set<Integer> indexes = new HashSet<>(progress.assignedIndexes());
    if (format1SourceOffset != null) {
      // Its batch spans all partitions, so the reader of the first repeats it.
      int count = indexes.contains(0) ? format1SourceOffset.ranges().size() : 0;
      indexes = IntStream.range(0, count).boxed().collect(Collectors.toSet());
    }
    for (SourceCursor cursor : List.copyOf(cursors.values())) {
      int index = cursor.getPartitionIndex();
      if (!indexes.contains(index)
          || !cursor.continuesCommittedOffset(progress.partitions().get(index).committedOffset())) {
        removeCursor(cursor);
      }
    }
    for (int index : indexes) {
      if (!cursors.containsKey(index)) {
        cursors.put(
            index,
            new SourceCursor(index, progress.partitions().get(index), compaction::isCompacted));
        watermark.addPartition(index, progress);
      }
    }
    if (countPendingRows() == 0) {
      pendingMemory.close();
    }
  }

  private void removeCursor(SourceCursor cursor) {
    cursors.remove(cursor.getPartitionIndex());
    finishedCursors.remove(cursor);
    watermark.removePartition(cursor.getPartitionIndex());
  }

  private SourceCursor getCursor(int index) {
    return Objects.requireNonNull(cursors.get(index));
  }

  private long countPendingRows() {
    return cursors.values().stream().mapToLong(SourceCursor::countPendingRows).sum();
  }

  /** Leaves half of the memory to the batch that is read during the commit. */
  private boolean isBatchFull() {
    return format1SourceOffset == null
        && (countPendingRows() >= MAX_BATCH_ROW_COUNT
            || pendingMemory.getSizeBytes() > pendingMemory.getLimitBytes() / 2);
  }

  private Duration selectFetchInterval(SourceProgress progress) {
    if (watermark.isTopicSilentFor(SILENCE_MILLIS)) {
      return SILENT_FETCH_INTERVAL;
    }
    long closeDelayMillis = progress.computeCloseDelayMillis();
    return closeDelayMillis >= 0 && closeDelayMillis < MAX_CLOSE_WAIT_MILLIS
        ? CLOSE_FETCH_INTERVAL
        : FETCH_INTERVAL;
  }

  private void startCommit() {
    if (format1SourceOffset != null
        && !cursors.values().stream()
            .allMatch(cursor -> finishedCursors.contains(cursor) || cursor.needsReset())) {
      return;
    }
    List<SourceCursor> changedCursors =
        cursors.values().stream()
            .filter(cursor -> cursor.needsCommit() || format1SourceOffset != null)
            .toList();
    if (changedCursors.isEmpty()) {
      return;
    }
    Long batchId =
        format1SourceOffset == null ? null : format1SourceOffset.computeBatchId(resources.jobId());
    SourceBatch batch =
        new SourceBatch(plan, topicId, schemas.copyUncommittedFingerprints(), batchId);
    for (SourceCursor cursor : changedCursors) {
      cursor.startCommit(batch, watermark.startCommit(cursor.getPartitionIndex()));
    }
    resources.committer().startCommit(batch, pendingMemory, resources.kafka()::wakeUp);
    pendingMemory = resources.reservations().get();
  }

  private void sendFetches(
      SourceProgress progress,
      SourceClient.Topic topic,
      Observation observation,
      long intervalNanos) {
    long nowNanos = System.nanoTime();
    Set<Integer> pausedIndexes =
        format1SourceOffset != null
            ? Set.of()
            : Set.copyOf(
                observation.isNearCapacity()
                    ? watermark.listLeadingPartitions()
                    : watermark.listPartitionsBeyondLeadLimit());
    List<SourceCursor> dueCursors = new ArrayList<>();
    for (SourceCursor cursor : cursors.values()) {
      if (cursor.isAtStopOffset()) {
        watermark.stopPartition(
            cursor.getPartitionIndex(), cursor.getPosition().offset(), observation);
      } else if (cursor.isFetchDue(nowNanos, intervalNanos)
          && !pausedIndexes.contains(cursor.getPartitionIndex())) {
        dueCursors.add(selectCursor(cursor, observation, nowNanos, intervalNanos));
      }
    }
    fetcher.sendFetches(dueCursors, progress, topic, observation, pendingMemory.getLimitBytes());
  }

  /** While a scan cannot continue, the reader goes on, and reports the cause when it gets there. */
  private SourceCursor selectCursor(
      SourceCursor cursor, Observation observation, long nowNanos, long intervalNanos) {
    OptionalLong scanOffset = watermark.findScanOffset(cursor.getPartitionIndex(), observation);
    if (scanOffset.isEmpty() || format1SourceOffset != null) {
      return cursor;
    }
    SourceCursor scanCursor = cursor.seekScanCursor(scanOffset.getAsLong());
    return scanCursor.isFetchDue(nowNanos, intervalNanos) ? scanCursor : cursor;
  }

  private boolean isScanning(SourceCursor cursor) {
    return !cursor.equals(cursors.get(cursor.getPartitionIndex()));
  }

  private void readMessages(
      Map<SourceCursor, PartitionData> partitions,
      Fetch fetch,
      boolean hasRecords,
      MemoryPool.Reservation memory) {
    List<SourceDecoder.Input> inputs = new ArrayList<>();
    Map<SourceCursor, PartitionData> validPartitions = new LinkedHashMap<>();
    for (Map.Entry<SourceCursor, PartitionData> entry : partitions.entrySet()) {
      SourceCursor cursor = entry.getKey();
      PartitionData data = entry.getValue();
      int index = data.partitionIndex();
      try {
        CommittedRecords records =
            CommittedRecords.fromResponse(data, cursor.getPosition())
                .skipRestoredMessages(cursor.listTruncations());
        inputs.add(new SourceDecoder.Input(index, records, getEndOffset(index)));
        validPartitions.put(cursor, data);
      } catch (CorruptRecordException _) {
        cursor.pauseReading(
            "the next batch has a wrong checksum",
            "make an intact replica the leader, or skip the batch with `job reset-source"
                + " --offset`");
      }
    }
    if (!inputs.isEmpty()) {
      Iterator<SourceDecoder.Output> outputs =
          decoder.decodeInputs(inputs, floorMillis, memory).iterator();
      validPartitions.forEach(
          (cursor, data) -> applyOutput(cursor, data, outputs.next(), fetch, hasRecords));
    }
  }

  private void applyOutput(
      SourceCursor cursor,
      PartitionData data,
      SourceDecoder.Output decoded,
      Fetch fetch,
      boolean hasRecords) {
    int index = data.partitionIndex();
    SourceDecoder.Output output =
        isScanning(cursor) ? decoded : limitLead(index, decoded, fetch.observation());
    long startOffset = cursor.getPosition().offset();
    long nextOffset = output.next().offset();
    boolean isAtEnd = nextOffset >= Math.min(data.lastStableOffset(), getEndOffset(index));
    cursor.advancePosition(
        output.next(), isAtEnd, isAtEnd || !hasRecords ? fetch.sendNanos() : null);
    if (output.failure() != null) {
      cursor.handleDecodeFailure(output.failure());
    }
    RowSlice rows = output.part().rows();
    if (isScanning(cursor)) {
      watermark.addScan(index, rows, startOffset, nextOffset, fetch.observation());
      return;
    }
    cursor.addRows(output.part());
    if (isAtEnd && format1SourceOffset != null && hasReadRange(index, nextOffset)) {
      finishedCursors.add(cursor);
    }
    HoldReason backlogReason = fetcher.isThrottled() ? HoldReason.THROTTLED : HoldReason.BACKLOG;
    SourceRead read =
        new SourceRead(
            rows.fromRow(),
            rows.toRow(),
            nextOffset,
            Math.min(data.highWatermark(), cursor.getStopOffset()),
            isAtEnd ? HoldReason.OPEN_TRANSACTION : backlogReason);
    watermark.addRead(index, rows.batch(), read, fetch.observation());
    logWarnings(rows.batch());
  }

  /** Leaves the rows that are too far ahead of the other partitions to a later fetch. */
  private SourceDecoder.Output limitLead(
      int index, SourceDecoder.Output output, Observation observation) {
    RowSlice rows = output.part().rows();
    int endRow =
        format1SourceOffset == null ? watermark.findEndRow(index, rows, observation) : rows.toRow();
    return endRow == rows.toRow() ? output : output.truncateRows(endRow, null);
  }

  /**
   * Returns whether no message of the format 1 committed offset's range follows {@code nextOffset}.
   * A new leader's fetch responses can show an old end, but it lists no offsets until that is
   * current.
   */
  private boolean hasReadRange(int index, long nextOffset) {
    if (nextOffset >= getEndOffset(index)) {
      return true;
    }
    return resources
        .queryTopic(topic -> topic.fetchNearestOffsets(Map.of(index, getEndOffset(index))))
        .values()
        .stream()
        .allMatch(endOffset -> endOffset <= nextOffset);
  }

  /** Returns the offset at which this session stops reading the partition. */
  private long getEndOffset(int index) {
    return format1SourceOffset == null
        ? getCursor(index).getStopOffset()
        : Math.max(
            format1SourceOffset.ranges().get(index).endOffset(),
            getCursor(index).getPosition().offset());
  }

  private void logWarnings(RowBatch rows) {
    if (!rows.listWarnings().isEmpty() && System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + WARNING_INTERVAL.toNanos();
      rows.listWarnings().forEach(warning -> LOGGER.warn("job={}: {}", plan.name(), warning));
    }
  }
}
