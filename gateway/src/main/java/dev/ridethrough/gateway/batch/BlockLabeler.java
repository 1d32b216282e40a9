package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.block.EncodedBlock;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.LateRange;
import dev.ridethrough.core.block.Series;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PaneLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each block that one writer stores a series, and a sequence that no other block of it has.
 */
public final class BlockLabeler {
  /** A batch with more panes groups them, so that the size of its commit stays logarithmic. */
  private static final int MAX_UNGROUPED_PANE_COUNT = 8;

  /**
   * The most (series, log partition) pairs of a batch, so that its commit fits in a ledger entry.
   */
  private static final int MAX_RANGE_COUNT = 20_000;

  /** A block that is ready to be appended. */
  public record LabeledBlock(EncodedBlock block, Series series, long sequence) {
    /** Appends the block, and adds it to {@code storedBlocks} once it is durable. */
    public void appendBlock(
        Log log,
        UUID jobId,
        Log.AppendMode mode,
        BlockRanges storedBlocks,
        Callback<Long> callback) {
      log.appendRecord(
          Topics.getInput(jobId, block.logPartition()),
          series.endMillis() - 1,
          block.bytes(),
          mode,
          Callback.of(
              offset -> {
                storedBlocks.addBlock(series, block.logPartition(), sequence, offset);
                callback.handleSuccess(offset);
              },
              callback::handleFailure));
    }
  }

  private final long writerId;

  private final NavigableMap<Series, Map<Integer, Long>> blockCounts = new TreeMap<>();

  public BlockLabeler(long writerId) {
    this.writerId = writerId;
  }

  /**
   * Labels the blocks of one batch, which are in order of pane. Returns none if a pane has closed:
   * the ledger would ignore their commit, and the sequences of closed panes are forgotten.
   *
   * @param late required if a block is late
   * @param closedMillis never less than in an earlier call
   */
  public List<LabeledBlock> labelBlocks(
      JobPlan plan, List<EncodedBlock> blocks, @Nullable LateRange late, long closedMillis) {
    blockCounts.headMap(Series.createBoundary(closedMillis)).clear();
    if (blocks.isEmpty() || blocks.getFirst().paneStartMillis() < closedMillis) {
      return List.of();
    }
    List<Series> series = selectSeries(plan, blocks, late);
    if (blocks.size() > MAX_RANGE_COUNT && countRanges(blocks, series) > MAX_RANGE_COUNT) {
      Series whole =
          new Series(
              blocks.getFirst().paneStartMillis(),
              plan.createPaneLayout().getPaneEnd(blocks.getLast().paneStartMillis()),
              writerId);
      series.replaceAll(each -> each.isLate() ? each : whole);
    }
    List<LabeledBlock> labeledBlocks = new ArrayList<>(blocks.size());
    for (int index = 0; index < blocks.size(); index++) {
      int lateStep = late != null && blocks.get(index).isLate() ? late.position().step() : 0;
      labeledBlocks.add(labelBlock(blocks.get(index), series.get(index), lateStep));
    }
    return labeledBlocks;
  }

  private static long countRanges(List<EncodedBlock> blocks, List<Series> series) {
    return IntStream.range(0, blocks.size())
        .mapToObj(index -> Map.entry(series.get(index), blocks.get(index).logPartition()))
        .distinct()
        .count();
  }

  /** Returns the series of each block. */
  private List<Series> selectSeries(
      JobPlan plan, List<EncodedBlock> blocks, @Nullable LateRange late) {
    long paneMillis = plan.paneMillis();
    PaneLayout panes = plan.createPaneLayout();
    long firstStartMillis = blocks.getFirst().paneStartMillis();
    long firstPane = firstStartMillis / paneMillis;
    long endPane = blocks.getLast().paneStartMillis() / paneMillis + 1;
    boolean groupsPanes =
        endPane - firstPane > MAX_UNGROUPED_PANE_COUNT
            && blocks.stream().mapToLong(EncodedBlock::paneStartMillis).distinct().count()
                > MAX_UNGROUPED_PANE_COUNT;
    List<Series> series = new ArrayList<>(blocks.size());
    for (EncodedBlock block : blocks) {
      if (block.isLate()) {
        series.add(Series.createLate(Objects.requireNonNull(late).position(), writerId));
        continue;
      }
      long pane = block.paneStartMillis() / paneMillis;
      long startMillis = block.paneStartMillis();
      long lastMillis = startMillis;
      if (groupsPanes) {
        long paneCount = findGroupSize(pane, firstPane, endPane);
        long groupStartMillis = (pane & -paneCount) * paneMillis;
        // The series has the panes that start in the group, which need not be aligned with them.
        startMillis =
            groupStartMillis <= firstStartMillis
                ? firstStartMillis
                : panes.getPaneEnd(groupStartMillis - 1);
        lastMillis = groupStartMillis + paneCount * paneMillis - 1;
      }
      series.add(new Series(startMillis, panes.getPaneEnd(lastMillis), writerId));
    }
    return series;
  }

  public LabeledBlock labelBlock(EncodedBlock block, long seriesStartMillis, long seriesEndMillis) {
    return labelBlock(block, new Series(seriesStartMillis, seriesEndMillis, writerId), 0);
  }

  private LabeledBlock labelBlock(EncodedBlock block, Series series, int lateStep) {
    long sequence =
        blockCounts
                .computeIfAbsent(series, _ -> new HashMap<>())
                .merge(block.logPartition(), 1L, Long::sum)
            - 1;
    InputRecordCodec.labelBlock(block.bytes(), series, sequence, lateStep);
    return new LabeledBlock(block, series, sequence);
  }

  /**
   * Returns the size of the largest aligned power-of-two range that holds {@code pane} and lies in
   * {@code [firstPane, endPane)}. Batches share such ranges, so few series overlap any pane.
   */
  private static long findGroupSize(long pane, long firstPane, long endPane) {
    long size = 2;
    while ((pane & -size) >= firstPane && (pane & -size) + size <= endPane) {
      size *= 2;
    }
    return size / 2;
  }
}
