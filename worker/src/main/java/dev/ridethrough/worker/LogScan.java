package dev.ridethrough.worker;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.partition.PaneAssembler;
import dev.ridethrough.worker.table.WorkerTables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One cursor on one log partition, which feeds committed blocks to the assemblers of some of its
 * partitions. It seals a pane only in an assembler that holds every block of the pane's manifest.
 * If a block or the manifest is missing, it reads other replicas, and at last skips the pane. That
 * pane is lost if a quorum of replicas has been read, and is otherwise left to replay.
 *
 * <p>A cursor that is behind is about to deliver what is missing. Further cursors would only take
 * its bandwidth, and keep congested stores congested.
 */
final class LogScan {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogScan.class);
  private static final int MAX_RECORDS_PER_STEP = 1_024;

  /** If the cursor is idle for this long after a close, its replica may lack the manifest. */
  private static final long MANIFEST_TIMEOUT_MILLIS = 500;

  /**
   * If the cursor is idle for this long before the log's end, its replica lacks the last records.
   */
  private static final long END_TIMEOUT_MILLIS = 5_000;

  /** Until this long before its pane's end, a live scan lets the log batch its records. */
  private static final long URGENT_LEAD_MILLIS = 300;

  /** With shorter panes, the changes between batching and not would cost more than they save. */
  private static final long MIN_BATCHED_PANE_MILLIS = 3_000;

  private final NodeEnvironment environment;
  private final JobState job;
  private final LogPartition logPartition;
  private final Log.ReadClass readClass;
  private final ReadCounters counters;
  private final List<PaneAssembler> assemblers;
  private final CommitFilter filter;
  private final WorkerTables tables;
  private final TimedCursor cursor;
  private final RevisionManifestReader revisionReader;
  private final long initialClosedMillis;
  private @Nullable RepairReader repair;
  private @Nullable ManifestProbe probe;
  private long nextOffset;
  private long initialEndOffset = Long.MAX_VALUE;
  private long fetchedBytes;
  private long idleMillisAtClose;
  private boolean isSealCheckDue;
  private boolean isIncomplete;
  private boolean caughtUp;
  private boolean isBehind;
  private boolean isEndUnknown;
  private boolean hasFoundNoRecord;
  private boolean hasFoundRecord;

  LogScan(
      NodeEnvironment environment,
      JobState job,
      InputRecordCodec codec,
      WorkerTables tables,
      int logPartitionIndex,
      Log.ReadClass readClass,
      ReadCounters counters,
      List<PaneAssembler> assemblers) {
    this.environment = environment;
    this.job = job;
    this.readClass = readClass;
    this.counters = counters;
    this.assemblers = new ArrayList<>(assemblers);
    logPartition = Topics.getInput(job.getId(), logPartitionIndex);
    filter = new CommitFilter(codec, logPartition, environment.memory(), this::isNeeded);
    this.tables = tables;
    filter.setTableVersionSource(this::findTableVersion);
    assemblers.forEach(assembler -> assembler.getOwner().setJoiner(tables::joinRows));
    revisionReader = new RevisionManifestReader(environment, logPartition);
    nextOffset =
        assemblers.stream()
            .mapToLong(
                assembler ->
                    assembler
                        .getResumeOffset()
                        .orElseGet(() -> findStartOffset(assembler.getNextPaneMillis())))
            .min()
            .orElseThrow();
    initialClosedMillis = job.getClosedTimeMillis();
    Log log = environment.log();
    InputPosition start = new InputPosition(nextOffset, findNextPaneMillis());
    cursor =
        new TimedCursor(
            log.openInputCursor(logPartition, start, readClass, 0), environment.clock());
    log.getOffsetRange(
        logPartition,
        Callback.of(
            range ->
                initialEndOffset = range.startOffset() == range.endOffset() ? 0 : range.endOffset(),
            _ -> {
              initialEndOffset = 0;
              isEndUnknown = true;
            }));
  }

  List<PaneAssembler> listAssemblers() {
    return assemblers;
  }

  /** Returns the size of the blocks that wait for their commit. */
  long getPendingBytes() {
    return filter.getPendingBytes();
  }

  long getFetchedBytes() {
    return fetchedBytes;
  }

  /** Returns the event time before which every assembler has sealed its panes. */
  long getSealedTimeMillis() {
    return assemblers.stream()
        .filter(assembler -> !assembler.isComplete())
        .mapToLong(PaneAssembler::getSealedTimeMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  boolean isSealing() {
    return isSealCheckDue && !isIncomplete && findNextPaneMillis() != Long.MAX_VALUE;
  }

  /**
   * Returns whether it has read all that the log held at its start, and then run out of records.
   */
  boolean hasCaughtUp() {
    return caughtUp;
  }

  /** Returns whether it reads at the rate at which the job receives input. */
  boolean isCurrent() {
    return caughtUp || !job.isLive();
  }

  /** Returns whether the log has delivered a record, or confirmed that it has none. */
  boolean hasLogAnswered() {
    return cursor.hasReturnedRecord()
        || cursor.hasReachedEnd()
        || (!isEndUnknown && nextOffset >= initialEndOffset);
  }

  /**
   * Returns whether it has polled for a record since the previous call, and has neither got one nor
   * a manifest to apply. It is not idle while the log itself lacks the manifest.
   */
  boolean takeIdleFlag() {
    boolean isIdle =
        hasFoundNoRecord
            && !hasFoundRecord
            && !isIncomplete
            && (probe == null || !probe.isManifestMissing(job.getClosedTimeMillis()));
    hasFoundNoRecord = false;
    hasFoundRecord = false;
    return isIdle;
  }

  /** Takes over the assemblers of {@code other} and closes it, if it is not behind this scan. */
  boolean absorbScan(LogScan other) {
    if (!logPartition.equals(other.logPartition)
        || !caughtUp
        || repair != null
        || other.repair != null
        || other.isSealCheckDue
        || other.findTableVersion() < filter.getTableVersion()
        || !other.assemblers.stream()
            .allMatch(assembler -> assembler.hasReached(assemblers.getFirst()))) {
      return false;
    }
    assemblers.addAll(other.assemblers);
    other.close();
    return true;
  }

  /**
   * Applies records until none is fetched, {@code deadlineNanos} passes, or {@code gate} closes.
   */
  int readRecords(long deadlineNanos, BooleanSupplier gate) {
    int stepCount = 0;
    while (stepCount < MAX_RECORDS_PER_STEP
        && gate.getAsBoolean()
        && (applyBlock()
            || applySeal()
            || filter.resumeNotice()
            || readRecord()
            || (!filter.hasDeferredRecord() && applyRevisionManifest()))) {
      stepCount++;
      if (environment.clock().getNanos() - deadlineNanos >= 0) {
        break;
      }
    }
    if (stepCount > 0 && !isSealCheckDue && !isIncomplete && !filter.hasDeferredRecord()) {
      long resumeOffset = filter.findResumeOffset(nextOffset);
      assemblers.forEach(assembler -> assembler.setResumeOffset(resumeOffset));
    }
    return stepCount;
  }

  void close() {
    cursor.close();
    revisionReader.close();
    stopProbe();
    stopRepair();
  }

  private boolean isNeeded(Block block) {
    for (PaneAssembler assembler : assemblers) {
      if (assembler.needsBlock(block)) {
        return true;
      }
    }
    return false;
  }

  private boolean applyBlock() {
    Block block = filter.pollBlock(findDueEndMillis());
    if (block == null) {
      return false;
    }
    int rowCount = 0;
    for (int index = 0; index < assemblers.size(); index++) {
      rowCount += assemblers.get(index).applyBlock(block);
    }
    counters.addRows(
        rowCount,
        (long) block.getByteCount() * rowCount / Math.max(1, block.getRowCount()),
        isCurrent());
    isSealCheckDue |= isIncomplete;
    return true;
  }

  /**
   * Returns the end of the closed panes, whose seal a takeover reaches before it reads later rows.
   */
  private long findDueEndMillis() {
    if (caughtUp || isIncomplete || readClass != Log.ReadClass.LIVE || !job.isLive()) {
      return Long.MAX_VALUE;
    }
    long nextPaneMillis = findNextPaneMillis();
    Manifest manifest = filter.findManifest(nextPaneMillis);
    long endMillis = manifest == null ? job.getClosedTimeMillis() : manifest.getEndMillis();
    return nextPaneMillis < endMillis ? endMillis : Long.MAX_VALUE;
  }

  /** Runs one step of the seal in one assembler, as a seal takes far longer than a block. */
  private boolean applySeal() {
    if (!isSealCheckDue) {
      return false;
    }
    for (PaneAssembler assembler : assemblers) {
      Manifest manifest = filter.findManifest(assembler.getNextPaneMillis());
      if (manifest != null && maySeal(assembler, manifest)) {
        if (!assembler.prepareSeal(manifest)) {
          assembler.applyManifest(
              manifest,
              hasReadQuorum(assembler, manifest)
                  || !containsRetainedPane(assembler.findIncompletePanes(manifest)));
        }
        return true;
      }
    }
    isSealCheckDue = false;
    long nextPaneMillis = findNextPaneMillis();
    filter.removeBefore(nextPaneMillis);
    Manifest manifest = filter.findManifest(nextPaneMillis);
    isIncomplete = manifest != null;
    if (manifest != null) {
      long offset =
          manifest.startMillis() <= nextPaneMillis
              ? manifest.startOffset()
              : Math.min(manifest.startOffset(), findStartOffset(nextPaneMillis));
      startRepair(new InputPosition(offset, nextPaneMillis), manifest.getEndMillis());
    } else if (repair != null && !repair.readsPanes(nextPaneMillis, nextPaneMillis + 1)) {
      stopRepair();
    }
    return false;
  }

  /**
   * Returns whether the assembler is complete, or there is no point in waiting for what it lacks.
   */
  private boolean maySeal(PaneAssembler assembler, Manifest manifest) {
    TimeRanges incompletePanes = assembler.findIncompletePanes(manifest);
    if (!containsRetainedPane(incompletePanes)) {
      return true;
    }
    long nextPaneMillis = assembler.getNextPaneMillis();
    // A lost record may have been appended again, anywhere up to the log's end.
    boolean isLost =
        repair != null
            && repair.isExhausted()
            && repair.readsPanes(nextPaneMillis, manifest.getEndMillis())
            && caughtUp
            && !cursor.isBehind();
    if (isLost) {
      LOGGER.warn(
          "job={} logPartition={} lacks records of {} on every replica that answered;"
              + " hasReadQuorum={}",
          job.getPlan().name(),
          logPartition.index(),
          incompletePanes.ranges(),
          hasReadQuorum(assembler, manifest));
    }
    return isLost;
  }

  private boolean containsRetainedPane(TimeRanges panes) {
    return panes.hasAny() && panes.ranges().getLast().endMillis() > job.findInputFloorMillis();
  }

  /** Returns whether a cursor that opened after the close of the panes has read a quorum. */
  private boolean hasReadQuorum(PaneAssembler assembler, Manifest manifest) {
    return (cursor.hasReadQuorum()
            && manifest.getEndMillis() <= initialClosedMillis
            && !lacksOnlyDroppedBlocks(assembler, manifest))
        || (repair != null
            && repair.hasReadQuorum()
            && repair.readsPanes(assembler.getNextPaneMillis(), manifest.getEndMillis()));
  }

  /** Returns whether any incomplete pane would be complete with the filter's dropped blocks. */
  private boolean lacksOnlyDroppedBlocks(PaneAssembler assembler, Manifest manifest) {
    BlockSet blocks = assembler.copyAppliedBlocks();
    TimeRanges missingPanes = manifest.blocks().findPanesMissingFrom(blocks);
    blocks.addAll(filter.getDroppedBlocks());
    return missingPanes
        .subtractRanges(manifest.blocks().findPanesMissingFrom(blocks))
        .containsAny(assembler.findIncompletePanes(manifest));
  }

  /** Replay reads closed panes, whose own manifests list their late blocks. */
  private boolean applyRevisionManifest() {
    return readClass == Log.ReadClass.LIVE && revisionReader.runStep(filter, assemblers);
  }

  private boolean readRecord() {
    if (filter.hasDeferredRecord()) {
      boolean hasResumed = filter.resumeRecord();
      isSealCheckDue |= hasResumed;
      return hasResumed;
    }
    if (isBehind != cursor.isBehind()) {
      isBehind = !isBehind;
      isSealCheckDue |= isIncomplete;
    }
    if (isBehind && !isIncomplete) {
      stopRepair();
    }
    if (repair != null) {
      boolean wasExhausted = repair.isExhausted();
      if (repair.readRecord(filter) || repair.isExhausted() != wasExhausted) {
        isSealCheckDue |= filter.findManifest(findNextPaneMillis()) != null;
        return true;
      }
    }
    LogRecord record = cursor.pollRecord();
    if (record == null) {
      handleIdleCursor();
      return false;
    }
    hasFoundRecord = true;
    stopProbe();
    idleMillisAtClose = 0;
    nextOffset = record.offset() + 1;
    fetchedBytes += record.byteCount();
    isSealCheckDue |= filter.addRecord(record) instanceof Manifest;
    return true;
  }

  private void handleIdleCursor() {
    hasFoundNoRecord = true;
    if (!caughtUp
        && assemblers.stream().allMatch(each -> tables.isLoaded(each.getOwner().getPartition()))
        && (nextOffset >= initialEndOffset
            || cursor.hasReachedEnd()
            || cursor.getIdleMillis() >= END_TIMEOUT_MILLIS)) {
      caughtUp = true;
      isSealCheckDue |= isIncomplete;
    }
    long nextPaneMillis = findNextPaneMillis();
    cursor.setDelayTolerant(isDelayTolerant(nextPaneMillis));
    if (isIncomplete || isBehind || nextPaneMillis >= job.getClosedTimeMillis()) {
      idleMillisAtClose = cursor.getIdleMillis();
      stopProbe();
    } else if (cursor.getIdleMillis() - idleMillisAtClose >= MANIFEST_TIMEOUT_MILLIS) {
      probeReplicas(nextPaneMillis);
      if (repair != null && repair.isExhausted()) {
        stopRepair();
      }
      startRepair(
          new InputPosition(findStartOffset(nextPaneMillis), nextPaneMillis), nextPaneMillis + 1);
    }
  }

  private boolean isDelayTolerant(long nextPaneMillis) {
    long paneMillis = job.getPlan().estimatePaneMillis(nextPaneMillis);
    return caughtUp
        && !isIncomplete
        && readClass == Log.ReadClass.LIVE
        && paneMillis >= MIN_BATCHED_PANE_MILLIS
        && nextPaneMillis >= job.getClosedTimeMillis()
        && environment.clock().getEpochMillis() + URGENT_LEAD_MILLIS - paneMillis < nextPaneMillis;
  }

  private void startRepair(InputPosition start, long endMillis) {
    if (repair == null || !repair.readsPanes(start.timeMillis(), endMillis)) {
      stopRepair();
      repair = new RepairReader(environment, logPartition, readClass, start, endMillis);
    }
  }

  private void probeReplicas(long nextPaneMillis) {
    if (readClass != Log.ReadClass.LIVE) {
      return;
    }
    if (probe == null) {
      probe =
          new ManifestProbe(
              environment,
              logPartition,
              new InputPosition(Math.max(0, nextOffset - 1), nextPaneMillis),
              job.getClosedTimeMillis());
    }
    probe.pollReplicas(job.getClosedTimeMillis());
  }

  private void stopProbe() {
    if (probe != null) {
      probe.close();
      probe = null;
    }
  }

  private void stopRepair() {
    if (repair != null) {
      repair.close();
      repair = null;
    }
  }

  private long findTableVersion() {
    return assemblers.stream()
        .mapToLong(each -> tables.getVersion(each.getOwner().getPartition()))
        .min()
        .orElse(0);
  }

  private long findStartOffset(long timeMillis) {
    return job.getProgress().findStartOffset(logPartition.index(), timeMillis);
  }

  private long findNextPaneMillis() {
    long timeMillis = Long.MAX_VALUE;
    for (int index = 0; index < assemblers.size(); index++) {
      timeMillis = Math.min(timeMillis, assemblers.get(index).getNextPaneMillis());
    }
    return timeMillis;
  }
}
