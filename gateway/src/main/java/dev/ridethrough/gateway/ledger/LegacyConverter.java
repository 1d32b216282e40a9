package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.block.Series;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.control.LateArrival;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.deduplication.ResponseArchiveReader;
import dev.ridethrough.gateway.entry.BoundaryLimit;
import dev.ridethrough.gateway.entry.CommandOutcome;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.entry.LegacyCommand;
import dev.ridethrough.gateway.legacy.LegacyWatermark;
import dev.ridethrough.gateway.watermark.WatermarkPolicy;
import java.util.Objects;
import java.util.UUID;

/**
 * Converts a ledger prefix of versions 1, 2 and 5 to the current state. Those entries do not carry
 * their watermarks, so it computes them by the rules of the release that wrote each entry.
 *
 * <p>Frozen, with the package {@code legacy}: a changed rule would reopen closed windows, or drop
 * acknowledged commits. See journal/bugs/ledger-replayed-by-newer-rules.md.
 */
final class LegacyConverter {
  /** In version 2, the revision interval doubles this many times as positions use up a pane. */
  private static final int MAX_INTERVAL_DOUBLINGS = 16;

  private static final long MAX_LEADER_LAG_MILLIS = 500;
  private static final long MAX_WRITER_SKEW_MILLIS = 1_000;

  private final LedgerState state;
  private final EntryApplier applier;
  private final CommitApplier commits;
  private final LegacyWatermark watermark;
  private final boolean splitsPanes;
  private int entryVersion = 1;

  /** {@code splitsPanes} repeats the conversion of version 6; see {@link PlanRepair}. */
  LegacyConverter(LedgerState state, boolean splitsPanes) {
    this.state = state;
    this.splitsPanes = splitsPanes;
    applier = new EntryApplier(state);
    commits = new CommitApplier(state);
    watermark = new LegacyWatermark(state::getPlan, state.getTime());
  }

  void readSnapshot(ByteReader reader, int version) {
    state.getTime().readFrom(reader);
    state.getWriters().readFrom(reader);
    if (version >= 2) {
      state.getRejections().readFrom(reader);
    }
    if (version == 5) {
      state.getFirstCommits().readFrom(reader);
      state.getLoads().readFrom(reader);
    }
    watermark.readFrom(reader, version);
    state.setClosedInput(ClosedInput.readFrom(reader, version));
    entryVersion = version == 1 ? 1 : reader.readByte();
    state.setNeedsInputUpgrade(version == 1 || reader.readBoolean());
    if (version >= 2) {
      state.getManifests().readFrom(reader);
    }
    if (state.findLateInput() instanceof LateInputTable lateInput) {
      lateInput.readFrom(reader);
    }
    LedgerSnapshotCodec.readEndpointErrors(reader, state);
    state.advanceClosingTime(reader.readVarLong());
    if (reader.getRemainingBytes() > 0) {
      state.getPlanState().readFrom(reader);
    }
    TimeRanges panes = state.getClosedInput().populatedTimes();
    ResponseArchiveReader.readArchive(
        reader,
        version,
        state.getPlan(),
        panes.hasAny() ? panes.ranges().getLast().endMillis() : 0,
        state.getTime().getFutureLimitMillis(),
        state.getResponses());
    if (version == 5) {
      state.getListings().readFrom(reader);
    }
    state.getWatermark().replaceWatermark(0, watermark.isLive());
  }

  /** Returns false, without an effect, if {@code entry} follows one of a newer version. */
  boolean applyEntry(LedgerRecord.Entry entry, long timestampMillis) {
    if (entry.version() < entryVersion) {
      return false;
    }
    entryVersion = entry.version();
    if (entryVersion == 1) {
      state.setNeedsInputUpgrade(true);
    }
    long appendTimeMillis = selectAppendTime(entry, timestampMillis);
    watermark.startEntry(entryVersion, state.getTime().advanceTime(appendTimeMillis));
    long clockMillis = applier.advanceClock(entry);
    LatePosition previousPosition = state.getPosition();
    for (LedgerCommand command : entry.commands()) {
      long closingMillis = state.getClosingMillis();
      CommandOutcome outcome = applyCommand(command, clockMillis);
      if (outcome != CommandOutcome.IGNORED) {
        watermark.applyCommand(command, outcome, clockMillis, closingMillis);
        if (entryVersion < 5 && command.findCommit() instanceof Commit commit) {
          // An update then also followed the rejected rows of every commit.
          state.getPlanState().advanceRowsEnd(commit.rowsEndMillis());
        }
      }
    }
    long watermarkMillis =
        watermark.finishEntry(
            clockMillis, state.getClosingMillis(), state.getClosedInput().populatedTimes());
    state.getWatermark().replaceWatermark(watermarkMillis, watermark.isLive());
    applier.updateClosingTime();
    if (state.findLateInput() instanceof LateInputTable lateInput) {
      advancePosition(lateInput, appendTimeMillis);
    }
    applier.finishEntry(entry, previousPosition);
    if (entryVersion == 5 && state.getWriters().hasNewSilentWriter()) {
      watermark.restartTimeouts();
    }
    return true;
  }

  /** Transfers the producers, the event time and the Kafka source, after the last legacy entry. */
  void finishConversion(WatermarkPolicy policy) {
    state.getWatermark().replaceWatermark(state.getClosingMillis(), watermark.isLive());
    state.getSource().restoreLegacy(watermark.getSource().exportPosition());
    // Versions 1 and 2 kept no loads, so any of their rows may be from one.
    TimeRanges times = state.getClosedInput().populatedTimes();
    if (times.hasAny() && (entryVersion < 5 || state.getLoads().hasCommits())) {
      state.getLoads().addUnknownLoads(times.ranges().getLast().endMillis());
    }
    // The frozen rules encode their state as ledger version 6 did.
    policy.readFrom(new ByteReader(watermark.encodePolicyState(state.getClosingMillis())), 6);
  }

  private CommandOutcome applyCommand(LedgerCommand command, long clockMillis) {
    return switch (command) {
      case Commit commit when entryVersion == 1 -> {
        // A commit that missed a close still acknowledged its rows in the open panes.
        commits.addCommit(commit);
        yield CommandOutcome.APPLIED;
      }
      case LegacyCommand.CommitOffsets source ->
          watermark.getSource().canAdvance(source.advance())
              ? commits.applyWithRejections(source.commit(), source.rejections())
              : CommandOutcome.IGNORED;
      case LegacyCommand.ResetOffsets reset -> {
        state.getManifests().resetOffsets(reset);
        yield CommandOutcome.APPLIED;
      }
      case LegacyCommand.VerifyHistory history -> {
        verifyHistory(history);
        yield CommandOutcome.APPLIED;
      }
      case LegacyCommand _ -> CommandOutcome.APPLIED;
      case LedgerCommand.UpdatePlan(UUID jobId, JobUpdate update, BoundaryLimit limit)
          when splitsPanes ->
          applier.applyCommand(
              new LedgerCommand.UpdatePlan(jobId, update.withDerivedSplitRule(), limit),
              clockMillis);
      default -> applier.applyCommand(command, clockMillis);
    };
  }

  private void advancePosition(LateInputTable lateInput, long appendTimeMillis) {
    long closingMillis = state.getClosingMillis();
    if (entryVersion == 5) {
      lateInput.advancePosition(closingMillis, appendTimeMillis);
      return;
    }
    // Positions had no steps, so they ended with the last millisecond of their pane.
    LatePosition position = lateInput.getPosition();
    lateInput.limitIntervalEnd(appendTimeMillis + computeIntervalMillis(position));
    boolean closes = closingMillis > position.timeMillis();
    if (closes
        || (!lateInput.isLastMillisOfPane(position) && lateInput.isPositionDue(appendTimeMillis))) {
      LatePosition next = closes ? LatePosition.fromTime(closingMillis) : position.getSuccessor();
      lateInput.startPosition(next, closes, appendTimeMillis, computeIntervalMillis(next));
    }
  }

  private long computeIntervalMillis(LatePosition position) {
    long timeMillis = position.timeMillis();
    PaneLayout panes = state.getPlan().createPaneLayout();
    long usedMillis = timeMillis - panes.getPaneStart(timeMillis);
    return Objects.requireNonNull(state.getPlan().source().lateness()).revisionIntervalMillis()
        << (MAX_INTERVAL_DOUBLINGS * usedMillis / panes.getPaneMillis(timeMillis));
  }

  /** Repeats a lost close, and keeps the panes of lost commits from ever being complete. */
  private void verifyHistory(LegacyCommand.VerifyHistory history) {
    history
        .blocks()
        .rangesBySeries()
        .forEach(
            (series, ranges) -> {
              if (!state.getManifests().containsBlocks(series, ranges)) {
                markCommitLost(series, ranges.firstKey());
              }
            });
    if (history.closedMillis() > state.getClosingMillis()) {
      applier.forceClose(history.closedMillis());
    }
  }

  /**
   * Lists a block that no writer has. The commit's own blocks must not count, as the ledger would
   * not recognize a repeat of their batch.
   */
  private void markCommitLost(Series series, int logPartition) {
    Series missing = series.withWriterId(0);
    if (series.isLate() && state.findLateInput() instanceof LateInputTable lateInput) {
      // Its rows may belong to any window that is not final.
      missing = Series.createLate(state.getPosition(), 0);
      TimeRanges panes = TimeRanges.of(state.getFinalMillis(), state.getClosingMillis());
      lateInput.addArrival(
          new LateArrival(state.getPosition(), panes), state.getTime().getAppendTimeMillis());
    }
    BlockRanges blocks = new BlockRanges();
    blocks.addBlock(missing, logPartition, 0, state.getManifests().getReachedOffset(logPartition));
    state.getManifests().addBlocks(blocks);
    TimeRanges times = TimeRanges.of(missing.startMillis(), missing.endMillis());
    state.setClosedInput(
        state
            .getClosedInput()
            .addPopulatedTimes(state.getPlan().createPaneLayout().alignRanges(times)));
  }

  /** Returns the leader's time, or the writer's confirmed one if the leader's is behind that. */
  private long selectAppendTime(LedgerRecord.Entry entry, long leaderMillis) {
    long writerMillis = entry.writerClockMillis();
    if (writerMillis - leaderMillis <= MAX_LEADER_LAG_MILLIS
        || !entry.commands().contains(new LegacyCommand.ConfirmClock())) {
      return leaderMillis;
    }
    long previousMillis = state.getTime().getAppendTimeMillis();
    return previousMillis - writerMillis <= MAX_WRITER_SKEW_MILLIS
        ? Math.max(previousMillis, writerMillis)
        : writerMillis;
  }
}
