package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.entry.TableCommit;
import dev.ridethrough.gateway.entry.TableFailure;
import dev.ridethrough.gateway.entry.TableKeyLayout;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.entry.TableTopic.Stage;
import dev.ridethrough.gateway.table.TableStatus;
import dev.ridethrough.gateway.table.TopicBatch;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's pass over a table's topic, for as long as each of its batches is committed. See
 * {@code journal/kafka-tables.md}.
 */
final class TableSession implements AutoCloseable {
  /** The minimum interval between the commits that change only the topic's ends. */
  private static final Duration LAG_INTERVAL = Duration.ofSeconds(2);

  /** The load that has this cause reads a follower only in place of a corrupt batch. */
  private static final String MIXED_REPLICAS_CAUSE =
      "its replicas are compacted differently, so the load starts again from the leaders alone";

  /**
   * A session starts with any but {@code VERIFY}, and then passes those that it needs, in order.
   */
  private enum Phase {
    /** Reads the committed messages again, to restore the {@link TableMessageFilter}. */
    REPLAY,
    /** Reads the tombstones before a repeated load, for the {@link CompactionCheck}. */
    INDEX,
    /** Reads up to the ends that the topic had at the start of the load. */
    LOAD,
    /** Reads a topic with gaps again, for the {@link CompactionCheck}. */
    VERIFY,
    FOLLOW
  }

  private final TableResources resources;
  private final SourceClient.Topic topic;
  private final TableMessageFilter filter;

  /**
   * Whether the first load applies as one change too. In a job with records, a later change starts
   * later, so its older versions would outrank the newer ones of an earlier change.
   */
  private final boolean stagesFirstLoad;

  /** Not null if the session replaces the table's rows, as one change. */
  private final @Nullable String reloadCause;

  /** Not null if the session loads from the topic's start, so that it may pass gaps. */
  private final @Nullable CompactionCheck compaction;

  private final boolean keepsLeaderGaps;

  private List<CommittedSourceOffset> startOffsets;

  /** The ledger's state after the last batch. */
  private TableTopic stored;

  /** Differs from {@link #stored} only in a staged load. */
  private TableTopic current;

  private TableBatchReader reader;
  private Phase phase;
  private @Nullable TableChange firstChange;
  private long partCount;
  private long loadedMessageCount;
  private long rowCountBeforeBatch;
  private boolean hasEnded;
  private long lagDueNanos = System.nanoTime();

  /** {@code maxRowCount} applies only if the table needs an index. */
  TableSession(
      TableResources resources, TableTopic stored, SourceClient.Topic topic, long maxRowCount) {
    this.resources = resources;
    this.stored = stored;
    this.topic = topic;
    String cause = findReloadCause(resources, stored, topic);
    keepsLeaderGaps = MIXED_REPLICAS_CAUSE.equals(cause);
    stagesFirstLoad = resources.isAddedByUpdate() && resources.getTable().validFromIndex() != null;
    reloadCause = stored.isLoaded() || stagesFirstLoad ? cause : null;
    current = stored;
    if (stored.commitCount() == 0 || cause != null) {
      current = resources.fetchStart(topic, stored.keyLayout().needsIndex());
      firstChange =
          cause == null
              ? TableChange.createEmpty(resources.plan(), resources.tableIndex())
              : TableChange.encodeReplacement(resources.plan(), resources.tableIndex());
    }
    int partitionCount = topic.partitionCount();
    boolean isEmpty = hasNoMessages(current);
    compaction =
        isEmpty && current.stage() == Stage.LOADING
            ? new CompactionCheck(
                resources.connection().kafka(),
                partitionCount,
                cause != null,
                resources.reservations())
            : null;
    startOffsets = current.offsets();
    boolean needsReplay =
        !isEmpty
            && (current.keyLayout().needsIndex()
                || !current.failures().isComplete()
                || (partitionCount > 1 && current.keyLayout().partitionCount() != partitionCount));
    Phase readPhase = cause == null ? selectReadPhase() : Phase.INDEX;
    phase = needsReplay ? Phase.REPLAY : readPhase;
    TopicScan scan = needsReplay ? createReplayScan() : createScan(startOffsets, List.of());
    filter =
        new TableMessageFilter(
            resources.getTable(),
            current,
            partitionCount,
            maxRowCount,
            resources.reservations().get());
    reader = new TableBatchReader(resources, scan, filter.hasIndex());
  }

  /** Returns whether the session can continue after the ledger's {@code committed}. */
  boolean appliesTo(TableTopic committed, SourceClient.Topic currentTopic) {
    return !hasEnded
        && committed.commitCount() == stored.commitCount()
        && currentTopic.identity().equals(topic.identity())
        && currentTopic.partitionCount() == topic.partitionCount();
  }

  /** Returns why a partition cannot be fetched, if one cannot. */
  @Nullable String findFetchFailure() {
    return reader.getScan().findFailure();
  }

  @Nullable String findSchemaFailure() {
    return reader.findSchemaFailure();
  }

  /** Describes an open transaction that holds the load, or hides a committed change. */
  @Nullable String findOpenTransaction() {
    long nowNanos = System.nanoTime();
    for (TopicScan.Partition partition : reader.getScan().listPartitions()) {
      int index = partition.getIndex();
      if (partition.getTransactions().findHiddenOffset(nowNanos) instanceof Long hiddenOffset) {
        return ("an open transaction in partition=%d at offset=%d hides the committed message at"
                + " offset=%d, until its producer ends it, or Kafka does after"
                + " transaction.timeout.ms")
            .formatted(index, partition.createOffset().offset(), hiddenOffset);
      }
      if (phase == Phase.LOAD
          && partition.getTransactions().isHeld(nowNanos)
          && !partition.hasPassed(current.getEndOffset(index))) {
        return "%s in partition=%d at offset=%d"
            .formatted(TableStatus.LOAD_HOLD_PREFIX, index, partition.createOffset().offset());
      }
    }
    return null;
  }

  /** Returns whether no partition can be fetched. */
  boolean isDisconnected() {
    return reader.getScan().listPartitions().stream().allMatch(each -> each.findFailure() != null);
  }

  /** Returns whether it is reading new messages of all partitions. */
  boolean isReading() {
    return phase != Phase.REPLAY
        && reader.getScan().listPartitions().stream()
            .allMatch(
                each ->
                    each.hasResponse()
                        && (phase != Phase.FOLLOW || each.getTransactions().hasVerdict()));
  }

  /** Returns the number of keys before the last batch, or 0 without an index. */
  long getRowCountBeforeBatch() {
    return rowCountBeforeBatch;
  }

  /** Fetches once, and returns the next batch to commit, if there is one. */
  @Nullable TopicBatch readBatch(SourceClient.Topic currentTopic) {
    if (firstChange instanceof TableChange change) {
      firstChange = null;
      return createBatch(change, false);
    }
    if (phase == Phase.INDEX || phase == Phase.VERIFY) {
      reader.getScan().fetchMessages(currentTopic, true);
      if (findLoss() instanceof String cause) {
        return endSession(stored.keyLayout(), cause);
      }
      CompactionCheck check = Objects.requireNonNull(compaction);
      return phase == Phase.INDEX ? indexTombstones(check) : verifyLoad(check);
    }
    if ((phase == Phase.REPLAY || findSchemaFailure() != null)
        && fetchLag() instanceof TopicBatch batch) {
      return batch;
    }
    if (phase == Phase.FOLLOW) {
      reader.getScan().sendProbes(currentTopic);
    }
    List<TableMessage> messages = reader.readBatch(currentTopic, filter.getEncodings());
    if (findLoss() instanceof String cause) {
      return endSession(stored.keyLayout(), cause);
    }
    try {
      if (messages != null && phase == Phase.REPLAY) {
        replayMessages(messages);
        return null;
      }
      return messages == null ? null : applyMessages(messages);
    } catch (TableMessageFilter.IndexRequiredException _) {
      return endSession(stored.keyLayout().withIndex(true), stored.reloadCause());
    }
  }

  @Override
  public void close() {
    reader.close();
    filter.close();
    Optional.ofNullable(compaction).ifPresent(CompactionCheck::close);
  }

  private static @Nullable String findReloadCause(
      TableResources resources, TableTopic stored, SourceClient.Topic topic) {
    if (stored.commitCount() > 0 && !stored.identity().matchesTopic(topic.identity())) {
      return "it has %s, but the table has read %s"
          .formatted(topic.identity().formatIds(), stored.identity().formatIds());
    }
    if (stored.reloadCause() == null
        && stored.stage() == Stage.LOADING
        && !hasNoMessages(stored)
        && resources.createCompactionPolicy().isCompacted()) {
      // The CompactionCheck of the gaps that it has passed has ended with its session.
      return "its load of a compacted topic was interrupted, so that may have missed deletions";
    }
    boolean hasUnknownKeys =
        stored.failures().hasKeyLimitFailure() && !stored.failures().isComplete();
    return stored.reloadCause() == null && hasUnknownKeys
        ? "its last reader has refused many keys"
        : stored.reloadCause();
  }

  private static boolean hasNoMessages(TableTopic state) {
    return state.keyLayout().encodingBits() == 0 && state.failures().count() == 0;
  }

  private TopicScan createScan(List<CommittedSourceOffset> offsets, List<Long> stopOffsets) {
    TopicScan scan = resources.createScan(topic.partitionCount(), offsets, stopOffsets);
    if (keepsLeaderGaps && phase != Phase.FOLLOW) {
      scan.keepLeaderGaps();
    }
    return scan;
  }

  private Phase selectReadPhase() {
    return current.stage() == Stage.LOADING ? Phase.LOAD : Phase.FOLLOW;
  }

  private TopicScan createReplayScan() {
    TableTopic start = resources.fetchStart(topic, false);
    List<Long> stopOffsets = new ArrayList<>();
    for (long endOffset : start.endOffsets()) {
      int index = stopOffsets.size();
      stopOffsets.add(
          index < startOffsets.size() ? Math.min(endOffset, startOffsets.get(index).offset()) : 0);
    }
    return resources.createScan(topic.partitionCount(), start.offsets(), stopOffsets);
  }

  private void startPhase(Phase next, List<CommittedSourceOffset> offsets, List<Long> stopOffsets) {
    phase = next;
    reader.close();
    reader = new TableBatchReader(resources, createScan(offsets, stopOffsets), filter.hasIndex());
  }

  /** Returns why the table may lack a change, or have one that the topic has lost. */
  private @Nullable String findLoss() {
    String loss = reader.getScan().findLoss();
    if (phase == Phase.REPLAY) {
      if (loss != null) {
        // The table has those messages, so the next session only repeats the replay.
        throw new KafkaException(loss);
      }
      return null;
    }
    if (loss != null) {
      return loss;
    }
    if (phase == Phase.FOLLOW || compaction == null) {
      return hasGap()
          ? "compaction has removed unread messages, which may have been deletions"
          : null;
    }
    return !keepsLeaderGaps && compaction.detectMixedReplicas(reader.getScan())
        ? MIXED_REPLICAS_CAUSE
        : null;
  }

  private boolean hasGap() {
    return reader.getScan().listPartitions().stream().anyMatch(TopicScan.Partition::hasGap);
  }

  /** Returns a commit of the topic's ends, which a scan that is not advancing does not show. */
  private @Nullable TopicBatch fetchLag() {
    if (current.stage() == Stage.LOADING || findFetchFailure() != null || !tryStartLagUpdate()) {
      return null;
    }
    List<Long> endOffsets =
        resources.connection().queryTopic(each -> each.fetchEndOffsets(topic.partitionCount()));
    if (endOffsets.equals(stored.endOffsets())) {
      return null;
    }
    stored =
        stored.withOffsets(stored.offsets(), endOffsets).withCommitCount(stored.commitCount() + 1);
    return resources.createEmptyBatch(stored);
  }

  private boolean tryStartLagUpdate() {
    boolean isDue = System.nanoTime() - lagDueNanos >= 0;
    if (isDue) {
      lagDueNanos = System.nanoTime() + LAG_INTERVAL.toNanos();
    }
    return isDue;
  }

  private void replayMessages(List<TableMessage> messages) {
    filter.replayMessages(messages);
    reader.finishBatch(List.of());
    if (reader.getScan().isFinished()) {
      startPhase(selectReadPhase(), startOffsets, List.of());
    }
  }

  private @Nullable TopicBatch applyMessages(List<TableMessage> messages) {
    loadedMessageCount += messages.size();
    if (phase == Phase.LOAD && compaction != null) {
      compaction.addMessages(messages);
    }
    if (isStaging()
        && phase == Phase.LOAD
        && !filter.hasIndex()
        && loadedMessageCount > resources.getTable().getMaxKeyCount()) {
      // The gateway's own count of the keys sees a staged load only once it applies.
      throw new TableMessageFilter.IndexRequiredException();
    }
    rowCountBeforeBatch = filter.getRowCount();
    TableChange change = reader.finishBatch(filter.filterMessages(messages, phase == Phase.LOAD));
    List<TopicScan.Partition> partitions = reader.getScan().listPartitions();
    List<CommittedSourceOffset> offsets =
        partitions.stream().map(TopicScan.Partition::createOffset).toList();
    TableTopic previous = current;
    if (phase == Phase.LOAD) {
      extendLoad(partitions);
    }
    if (phase == Phase.FOLLOW) {
      updateState(
          offsets,
          partitions.stream()
              .map(each -> each.selectEndOffset(stored.getEndOffset(each.getIndex())))
              .toList(),
          true);
    } else if (!hasReachedEnds(partitions)) {
      updateState(offsets, current.endOffsets(), false);
    } else if (compaction != null && compaction.needsSecondPass(partitions)) {
      updateState(offsets, current.endOffsets(), false);
      startPhase(
          Phase.VERIFY,
          startOffsets,
          compaction.selectStopOffsets(
              offsets.stream().map(CommittedSourceOffset::offset).toList()));
    } else {
      return finishLoad(offsets, change);
    }
    boolean isUnchanged =
        messages.isEmpty()
            && current.offsets().equals(previous.offsets())
            && current.stage() == stored.stage()
            && current.keyLayout().equals(stored.keyLayout())
            && current.failures().equals(stored.failures())
            && (current.endOffsets().equals(stored.endOffsets()) || !tryStartLagUpdate());
    return isUnchanged || (isStaging() && change.rowCount() == 0)
        ? null
        : createBatch(change, false);
  }

  /** A key whose row is in a gap has only a later one, which may follow the load's first ends. */
  private void extendLoad(List<TopicScan.Partition> partitions) {
    List<Long> endOffsets = new ArrayList<>(current.endOffsets());
    for (TopicScan.Partition partition : partitions) {
      int index = partition.getIndex();
      if (index < endOffsets.size()) {
        endOffsets.set(index, Math.max(endOffsets.get(index), partition.getReplacementEndOffset()));
      }
    }
    current = current.withOffsets(current.offsets(), endOffsets);
  }

  private boolean hasReachedEnds(List<TopicScan.Partition> partitions) {
    return partitions.stream()
        .allMatch(
            each ->
                each.getIndex() >= current.endOffsets().size()
                    || each.hasPassed(current.getEndOffset(each.getIndex())));
  }

  /** Returns no batch. A retention may have moved the topic's start by the end of this pass. */
  private @Nullable TopicBatch indexTombstones(CompactionCheck check) {
    if (check.indexTombstones(reader.getScan())) {
      current = resources.fetchStart(topic, stored.keyLayout().needsIndex());
      startOffsets = current.offsets();
      startPhase(Phase.LOAD, startOffsets, List.of());
    }
    return null;
  }

  private @Nullable TopicBatch verifyLoad(CompactionCheck check) {
    if (!check.confirmMessages(reader.getScan())) {
      return null;
    }
    String cause = check.findFailure();
    return cause == null
        ? finishLoad(
            current.offsets(), TableChange.createEmpty(resources.plan(), resources.tableIndex()))
        : endSession(stored.keyLayout(), cause);
  }

  private TopicBatch finishLoad(List<CommittedSourceOffset> offsets, TableChange change) {
    updateState(offsets, current.endOffsets(), true);
    TopicBatch batch = createBatch(change, true);
    startPhase(Phase.FOLLOW, offsets, List.of());
    Optional.ofNullable(compaction).ifPresent(CompactionCheck::releaseKeys);
    return batch;
  }

  private void updateState(
      List<CommittedSourceOffset> offsets, List<Long> endOffsets, boolean isRead) {
    TableFailure.Summary failures = filter.summarizeFailures();
    Stage readStage = stored.isLoaded() || failures.count() == 0 ? Stage.LOADED : Stage.INCOMPLETE;
    current =
        new TableTopic(
            0,
            current.identity().fillUnknownIds(topic.identity()),
            offsets,
            endOffsets,
            isRead ? readStage : Stage.LOADING,
            filter.createLayout(),
            filter.getInvalidMessages(),
            failures,
            null);
  }

  /** The table's first commit has no rows, and stores the offsets from which a load restarts. */
  private boolean isStaging() {
    return phase != Phase.FOLLOW
        && (reloadCause != null || (stagesFirstLoad && stored.commitCount() > 0));
  }

  private TopicBatch createBatch(TableChange change, boolean endsLoad) {
    TableCommit.Part part =
        isStaging()
            ? new TableCommit.Part(resources.tableIndex(), partCount++, endsLoad, true)
            : null;
    // No message of a staged load has applied before its last part, so all count as unread.
    stored =
        part != null && !endsLoad
            ? stored
                .withOffsets(startOffsets, current.endOffsets())
                .createSuccessor(stored.keyLayout(), reloadCause)
            : current.withCommitCount(stored.commitCount() + 1);
    return new TopicBatch(ThreadLocalRandom.current().nextLong(), change, stored, part);
  }

  /** Returns a commit without rows, after which another session must start. */
  private TopicBatch endSession(TableKeyLayout keyLayout, @Nullable String cause) {
    hasEnded = true;
    return resources.createEmptyBatch(stored.createSuccessor(keyLayout, cause));
  }
}
