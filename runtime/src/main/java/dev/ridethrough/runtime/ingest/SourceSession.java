package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.RowSlice;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.entry.Format1SourceOffset;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.gateway.source.SourceRead;
import dev.ridethrough.gateway.source.SourceWatermark;
import dev.ridethrough.gateway.source.SourceWatermark.Observation;
import dev.ridethrough.runtime.ingest.SourceFetcher.Fetch;
import dev.ridethrough.runtime.ingest.SourceFetcher.Read;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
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
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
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
    fetcher = new SourceFetcher(resources.createConnection(), true);
    schemas = new SourceSchemaBindings(progress.binding().schemaFingerprints());
    compaction =
        resources.createConnection().createCompactionPolicy(progress.getEndpoint().compacted());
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

  void handleResponse(SourceClient.Response<Fetch> response) {
    Map<Boolean, List<Read>> readsByScanning =
        fetcher.handleResponse(response, cursors).stream()
            .collect(Collectors.partitioningBy(read -> isScanning(read.cursor())));
    List<Read> reads = readsByScanning.getOrDefault(false, List.of());
    List<Read> scans = readsByScanning.getOrDefault(true, List.of());
    long recordBytes = response.sumRecordBytes();
    try (MemoryPool.Reservation scanMemory = resources.reservations().get()) {
      MemoryPool.Reservation responseMemory = reads.isEmpty() ? scanMemory : pendingMemory;
      responseMemory.forceResize(responseMemory.getSizeBytes() + recordBytes);
      readMessages(reads, response.context(), recordBytes > 0, pendingMemory);
      readMessages(scans, response.context(), recordBytes > 0, scanMemory);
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
        cursors.put(index, new SourceCursor(index, progress.partitions().get(index), compaction));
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
    fetcher.sendFetches(
        dueCursors,
        topic,
        progress.partitions().size(),
        progress.isBehindClock(),
        observation,
        pendingMemory.getLimitBytes());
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
      List<Read> reads, Fetch fetch, boolean hasRecords, MemoryPool.Reservation memory) {
    List<SourceDecoder.Input> inputs = new ArrayList<>();
    for (Read read : reads) {
      int index = read.data().partitionIndex();
      inputs.add(new SourceDecoder.Input(index, read.records(), getEndOffset(index)));
    }
    if (!inputs.isEmpty()) {
      Iterator<SourceDecoder.Output> outputs =
          decoder.decodeInputs(inputs, floorMillis, memory).iterator();
      reads.forEach(
          read -> applyOutput(read.cursor(), read.data(), outputs.next(), fetch, hasRecords));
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
        isScanning(cursor) ? decoded : limitLead(index, decoded, fetch.getObservation());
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
      watermark.addScan(index, rows, startOffset, nextOffset, fetch.getObservation());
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
    watermark.addRead(index, rows.batch(), read, fetch.getObservation());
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
        .createConnection()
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
