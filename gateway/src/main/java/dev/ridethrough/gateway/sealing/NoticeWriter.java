package dev.ridethrough.gateway.sealing;

import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.CommitNotice;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Series;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.ledger.LedgerState;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Appends {@link CommitNotice}s for this gateway's commits. A lost one only postpones aggregation.
 */
public final class NoticeWriter {
  /** The interval of notices that share their disk sync with a batch. */
  private static final long SHARED_INTERVAL_MILLIS = 100;

  private static final long MAX_DELAY_MILLIS = 250;

  /** Rows of a pane that ended this recently wait for no batching, so that it can close early. */
  private static final long CLOSING_PANE_MILLIS = 1_000;

  /** Bounds the size of a notice; the manifest lists the series that are left out. */
  private static final int MAX_SERIES_COUNT = 4_096;

  private final NodeEnvironment environment;
  private final UUID jobId;
  private final Map<Integer, Set<Series>> changedSeries = new TreeMap<>();
  private long firstChangeMillis;
  private boolean isUrgent;

  public NoticeWriter(NodeEnvironment environment, UUID jobId) {
    this.environment = environment;
    this.jobId = jobId;
  }

  public void addCommit(BlockRanges blocks) {
    blocks
        .rangesBySeries()
        .forEach(
            (series, ranges) -> {
              ranges.keySet().forEach(index -> addChange(index, series));
              isUrgent |= isUrgentPane(series.endMillis());
            });
  }

  /** Returns whether the workers are waiting for the last rows of the pane with that end. */
  public boolean isUrgentPane(long paneEndMillis) {
    long ageMillis = environment.clock().getEpochMillis() - paneEndMillis;
    return ageMillis >= 0 && ageMillis < CLOSING_PANE_MILLIS;
  }

  /** {@code precedesBatch} tells that a batch's blocks are appended in the same step. */
  public void appendIfDue(LedgerState state, boolean precedesBatch) {
    long delayMillis = isUrgent ? 0 : precedesBatch ? SHARED_INTERVAL_MILLIS : MAX_DELAY_MILLIS;
    if (!changedSeries.isEmpty()
        && environment.clock().getMonotonicMillis() - firstChangeMillis >= delayMillis) {
      changedSeries.forEach((logPartition, series) -> appendNotice(state, logPartition, series));
      changedSeries.clear();
      isUrgent = false;
    }
  }

  private void addChange(int logPartition, Series series) {
    if (changedSeries.isEmpty()) {
      firstChangeMillis = environment.clock().getMonotonicMillis();
    }
    changedSeries.computeIfAbsent(logPartition, _ -> new TreeSet<>()).add(series);
  }

  private void appendNotice(LedgerState state, int logPartition, Set<Series> changed) {
    BlockSet blocks = new BlockSet();
    for (Series series : changed) {
      if (series.endMillis() > state.getClosedMillis()
          && blocks.sequencesBySeries().size() < MAX_SERIES_COUNT) {
        state.getManifests().collectBlocks(series, logPartition, blocks);
      }
    }
    if (!blocks.sequencesBySeries().isEmpty()) {
      FragmentAppender.appendRecord(
          environment.log(),
          Topics.getInput(jobId, logPartition),
          blocks.sequencesBySeries().lastKey().endMillis() - 1,
          InputRecordCodec.encodeNotice(
              new CommitNotice(
                  blocks, state.getTables().findRequiredVersion(blocks, state.getPlan()))),
          Log.AppendMode.BATCHED,
          Callback.of(_ -> {}, _ -> changed.forEach(series -> addChange(logPartition, series))));
    }
  }
}
