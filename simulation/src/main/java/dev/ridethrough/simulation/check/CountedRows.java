package dev.ridethrough.simulation.check;

import static dev.ridethrough.simulation.check.ViolationException.checkPromise;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.CommitNotice;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.RecordFragment;
import dev.ridethrough.core.block.RevisionManifest;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PlanHistory;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.simulation.workload.Row;
import dev.ridethrough.simulator.SimulatedBroker;
import dev.ridethrough.simulator.StoredPartition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The set of rows that exact results must count, and P1.
 *
 * <p>A row whose request ended as unknown may be counted or not, so the replies alone do not give
 * the expected result. This class takes the rows of the blocks that the input log's manifests list,
 * with the values that the producer sent. It checks that this set contains every acknowledged row
 * and no rejected one, and that all manifests and notices of a pane agree.
 */
public final class CountedRows {
  private static final int ROW_ID_COLUMN = 0;

  @SuppressWarnings("ArrayRecordComponent")
  private record SentManifest(int logPartition, byte[] bytes) {}

  private final InputRecordCodec codec;
  private final List<StoredPartition> partitions = new ArrayList<>();
  private final SimulatedBroker broker;
  private final UUID jobId;
  private long[] nextOffsets = new long[0];
  private TimeRanges[] sealedPanes = new TimeRanges[0];
  private final List<NavigableMap<Long, List<Block>>> blocksByPane = new ArrayList<>();
  private final List<Long> firstPaneMillis = new ArrayList<>();
  private final List<BlockSet> manifestBlocks = new ArrayList<>();
  private final List<BlockSet> noticedBlocks = new ArrayList<>();
  private final List<Row> unsealedAcknowledgedRows = new ArrayList<>();
  private final Queue<SentManifest> sentManifests = new ArrayDeque<>();
  private final Set<Long> digestEnds = new HashSet<>();
  private final BitSet storedIds = new BitSet();
  private final List<Row> sentRows = new ArrayList<>();
  private final BitSet countedIds = new BitSet();
  private final BitSet rejectedIds = new BitSet();
  private final NavigableMap<Long, List<Row>> rowsByTime = new TreeMap<>();

  /** By row ID: the start of the series of the newest block that has the row, if that is late. */
  private final Map<Integer, Long> storedPositions = new HashMap<>();

  /** By row ID: the position of each counted row that is in a late block. */
  private final Map<Integer, LatePosition> countedPositions = new HashMap<>();

  private final TableModel tables = new TableModel();
  private long lastTimeMillis;
  private long acknowledgedEndMillis;

  public CountedRows(SimulatedBroker broker, UUID jobId, JobPlan plan) {
    codec = new InputRecordCodec(plan);
    this.broker = broker;
    this.jobId = jobId;
    applyPlan(plan);
    broker.addRequestListener(
        (partition, value) -> {
          if (partition.equals(Topics.getInput(jobId, partition.index()))
              && InputRecordCodec.isManifest(value)) {
            sentManifests.add(new SentManifest(partition.index(), value));
          }
        });
  }

  private void addLogPartitions(JobPlan plan) {
    nextOffsets = Arrays.copyOf(nextOffsets, plan.layout().logPartitionCount());
    sealedPanes = Arrays.copyOf(sealedPanes, nextOffsets.length);
    for (int index = partitions.size(); index < nextOffsets.length; index++) {
      StoredPartition partition = broker.findPartition(Topics.getInput(jobId, index));
      checkPromise(partition != null, "P1: job=%s exists without its input topic", jobId);
      partitions.add(Objects.requireNonNull(partition));
      int logPartition = index;
      long firstMillis =
          plan.history().epochs().stream()
              .filter(epoch -> epoch.findLayout(plan).logPartitionCount() > logPartition)
              .findFirst()
              .orElseThrow()
              .fromMillis();
      sealedPanes[index] = TimeRanges.of(0, firstMillis);
      firstPaneMillis.add(firstMillis);
      blocksByPane.add(new TreeMap<>());
      manifestBlocks.add(new BlockSet());
      noticedBlocks.add(new BlockSet());
    }
  }

  /** Follows an update. A manifest may have a later version than the control topic. */
  public void applyPlan(JobPlan plan) {
    addLogPartitions(plan);
    PlanHistory history = plan.history();
    var update = new PlanHistory.AppliedUpdate(Integer.MAX_VALUE, 0, List.of());
    codec.applyPlan(
        plan.withHistory(
            new PlanHistory(
                history.lifetimes(), history.epochs(), List.of(), List.of(update), null, null)));
  }

  /** Registers rows before their first request. Their IDs must count up from 0. */
  public void addSentRows(List<Row> rows) {
    sentRows.addAll(rows);
  }

  public void checkAcknowledged(Row row) {
    readLog();
    checkPromise(storedIds.get((int) row.rowId()), "P1: acknowledged %s is not in the log", row);
    unsealedAcknowledgedRows.add(row);
    acknowledgedEndMillis = Math.max(acknowledgedEndMillis, row.timeMillis() + 1);
  }

  /** Returns a time after every acknowledged row, or 0. */
  public long getAcknowledgedEndMillis() {
    return acknowledgedEndMillis;
  }

  public TableModel getTables() {
    return tables;
  }

  /** Checks, now and from now on, that a row is not counted. */
  public void checkRejected(Row row) {
    readLog();
    rejectedIds.set((int) row.rowId());
    checkPromise(!countedIds.get((int) row.rowId()), "P1: rejected %s is counted", row);
  }

  /** Returns the time before which the set is final. */
  public long getSealedMillis() {
    readLog();
    long sealedMillis =
        Arrays.stream(sealedPanes).mapToLong(panes -> panes.findFirstAbsent(0)).min().orElseThrow();
    unsealedAcknowledgedRows.removeIf(row -> countedIds.get((int) row.rowId()));
    for (Row row : unsealedAcknowledgedRows) {
      checkPromise(
          storedPositions.getOrDefault((int) row.rowId(), row.timeMillis()) >= sealedMillis,
          "P1: acknowledged %s is in no manifest",
          row);
    }
    return sealedMillis;
  }

  /** Notes the digest in a gateway's {@code message}, if it is one of this job. */
  public void observeMergeMessage(byte[] message) {
    if (MergeMessage.decodeMessage(message) instanceof MergeMessage.Digest digest
        && digest.jobId().getMostSignificantBits() == jobId.getMostSignificantBits()) {
      digestEnds.add(digest.digest().endMillis());
    }
  }

  /**
   * Returns whether the set is final up to {@code timeMillis}. If a gateway has sent the digest of
   * that close, it also applies the manifests in flight, which all stored ones must then match.
   */
  boolean hasSeal(long timeMillis) {
    while (getSealedMillis() < timeMillis
        && digestEnds.contains(timeMillis)
        && !sentManifests.isEmpty()) {
      SentManifest sent = sentManifests.remove();
      if (sent.logPartition < partitions.size()
          && codec.decodeRecord(sent.bytes) instanceof Manifest manifest) {
        addManifest(sent.logPartition, manifest);
      }
    }
    return getSealedMillis() >= timeMillis;
  }

  /** Returns whether an acknowledged row of a query's sealed window is in no manifest yet. */
  public boolean hasUnlistedLateRows(QueryScope scope) {
    long sealedMillis = getSealedMillis();
    return unsealedAcknowledgedRows.stream()
        .anyMatch(row -> scope.hasWindow(row.timeMillis(), sealedMillis));
  }

  /** Returns the position of a counted late row, or 0 for a row that was stored in its own pane. */
  LatePosition getPosition(Row row) {
    return countedPositions.getOrDefault((int) row.rowId(), LatePosition.ZERO);
  }

  /**
   * Returns the largest event time or arrival pane of a stored row, sealed or not, or 0 if there is
   * none.
   */
  public long getLastTimeMillis() {
    readLog();
    return lastTimeMillis;
  }

  /** Returns the event times that have rows, in ascending order. */
  List<Long> listTimes() {
    readLog();
    return List.copyOf(rowsByTime.keySet());
  }

  List<Row> listRows(long startMillis, long endMillis) {
    return rowsByTime.subMap(startMillis, endMillis).values().stream()
        .flatMap(List::stream)
        .toList();
  }

  private void readLog() {
    for (int index = 0; index < nextOffsets.length; index++) {
      StoredPartition partition = partitions.get(index);
      while (nextOffsets[index] < partition.getOffsetRange().endOffset()) {
        switch (codec.decodeRecord(partition.getRecord(nextOffsets[index]++).value())) {
          case Manifest manifest -> addManifest(index, manifest);
          case CommitNotice notice -> addNotice(index, notice);
          case RevisionManifest manifest -> addRevisionManifest(index, manifest);
          case Block block -> addBlock(index, block);
          case RecordFragment _ ->
              throw new IllegalStateException("a simulated job is too small for fragments");
        }
      }
    }
  }

  private void addBlock(int index, Block block) {
    for (int rowId : streamRowIds(block).toArray()) {
      storedIds.set(rowId);
      if (block.getSeries().isLate()) {
        storedPositions.merge(rowId, block.getSeries().startMillis(), Math::max);
        lastTimeMillis = Math.max(lastTimeMillis, block.getPaneStartMillis());
      }
      lastTimeMillis = Math.max(lastTimeMillis, sentRows.get(rowId).timeMillis());
    }
    blocksByPane
        .get(index)
        .computeIfAbsent(block.getPaneStartMillis(), _ -> new ArrayList<>())
        .add(block);
  }

  private void addNotice(int index, CommitNotice notice) {
    noticedBlocks.get(index).addAll(notice.blocks());
    // No manifest lists the part of a series that precedes an added log partition's first pane.
    long firstMillis = firstPaneMillis.get(index);
    TimeRanges unlistedPanes = TimeRanges.EMPTY;
    for (var entry : notice.blocks().sequencesBySeries().entrySet()) {
      BlockSet series = new BlockSet();
      series.addSequences(entry.getKey(), entry.getValue());
      TimeRanges panes = series.findPanesMissingFrom(manifestBlocks.get(index));
      unlistedPanes =
          unlistedPanes.addRanges(
              panes.containsTime(firstMillis)
                  ? panes.subtractRanges(TimeRanges.of(0, firstMillis))
                  : panes);
    }
    checkPromise(
        !unlistedPanes.intersectRanges(sealedPanes[index]).hasAny(),
        "P1: %s lists a block that an earlier manifest omits",
        notice);
  }

  private void addManifest(int index, Manifest manifest) {
    for (List<Block> blocks :
        blocksByPane.get(index).subMap(manifest.startMillis(), manifest.getEndMillis()).values()) {
      for (Block block : blocks) {
        boolean isListed = manifest.blocks().containsBlock(block);
        checkPromise(
            sealedPanes[index].containsTime(block.getPaneStartMillis())
                ? isListed == manifestBlocks.get(index).containsBlock(block)
                : isListed || !noticedBlocks.get(index).containsBlock(block),
            "P1: %s contradicts an earlier list of its blocks",
            manifest);
        if (isListed) {
          countRows(block);
        }
      }
    }
    manifestBlocks.get(index).addAll(manifest.blocks());
    sealedPanes[index] =
        sealedPanes[index].addRanges(
            TimeRanges.of(manifest.startMillis(), manifest.getEndMillis()));
  }

  private void addRevisionManifest(int index, RevisionManifest manifest) {
    addNotice(index, new CommitNotice(manifest.blocks()));

    for (Block block :
        blocksByPane.get(index).getOrDefault(manifest.paneStartMillis(), List.of())) {
      if (manifest.blocks().containsBlock(block)) {
        countRows(block);
      }
    }
  }

  private void countRows(Block block) {
    LatePosition position =
        block.getSeries().isLate() ? block.getLatePosition() : LatePosition.ZERO;
    streamRowIds(block).forEach(rowId -> countRow(rowId, position));
  }

  private void countRow(int rowId, LatePosition position) {
    Row row = sentRows.get(rowId);
    checkPromise(
        !countedIds.get(rowId) || getPosition(row).equals(position),
        "P1: %s is committed at two positions",
        row);
    if (position.timeMillis() > 0) {
      countedPositions.put(rowId, position);
    }
    if (!countedIds.get(rowId)) {
      checkPromise(!rejectedIds.get(rowId), "P1: %s is committed despite its rejection", row);
      countedIds.set(rowId);
      rowsByTime.computeIfAbsent(row.timeMillis(), _ -> new ArrayList<>()).add(row);
    }
  }

  private static IntStream streamRowIds(Block block) {
    return IntStream.range(0, block.getRowCount())
        .map(row -> (int) block.getLong(ROW_ID_COLUMN, row));
  }
}
