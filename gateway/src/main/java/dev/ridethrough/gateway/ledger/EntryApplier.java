package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.entry.AppliedEntry;
import dev.ridethrough.gateway.entry.CommandOutcome;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerCommand.AdvanceWatermark;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import dev.ridethrough.gateway.entry.LedgerCommand.FollowClock;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.TableCommit;
import java.util.ArrayList;
import java.util.List;

/**
 * The deterministic transitions of a {@link LedgerState}.
 *
 * <p>Stored entries are applied again after an upgrade, so these rules are part of the stored
 * format. New behavior needs a new command, or a new field whose default keeps the old outcome.
 * Heuristics belong in the {@link WatermarkPolicy}, on which nothing here depends.
 */
final class EntryApplier {
  private final LedgerState state;
  private final CommitApplier commits;

  EntryApplier(LedgerState state) {
    this.state = state;
    commits = new CommitApplier(state);
  }

  /** Applies the commands of {@code entry}, which is no duplicate, then closes what may close. */
  AppliedEntry applyEntry(LedgerRecord.Entry entry, long appendTimeMillis) {
    long intervalMillis = state.getTime().advanceTime(appendTimeMillis);
    long clockMillis = advanceClock(entry);
    LatePosition previousPosition = state.getPosition();
    state.getWatermark().recordEntry(entry.commands());
    List<AppliedEntry.AppliedCommand> commands = new ArrayList<>();
    for (LedgerCommand command : entry.commands()) {
      commands.add(new AppliedEntry.AppliedCommand(command, applyCommand(command, clockMillis)));
    }
    updateClosingTime();
    if (state.findLateInput() instanceof LateInputTable lateInput) {
      lateInput.advancePosition(state.getClosingMillis(), appendTimeMillis);
    }
    finishEntry(entry, previousPosition);
    return new AppliedEntry(
        clockMillis,
        intervalMillis,
        commands,
        state.getClosedInput().populatedTimes(),
        state.getWriters().hasNewSilentWriter());
  }

  /** Returns a time on which two clocks agree, so that no single machine closes a window early. */
  long advanceClock(LedgerRecord.Entry entry) {
    long clockMillis = Math.min(state.getTime().getAppendTimeMillis(), entry.writerClockMillis());
    state.getTime().advanceNeverFutureTime(clockMillis);
    return clockMillis;
  }

  CommandOutcome applyCommand(LedgerCommand command, long clockMillis) {
    switch (command) {
      case Commit commit -> {
        return commits.applyCommit(commit);
      }
      case LedgerCommand.CommitSource source -> {
        return commits.applySourceCommit(source);
      }
      case LedgerCommand.CommitTable table -> {
        return applyTableCommit(table.commit(), clockMillis);
      }
      case LedgerCommand.SetTableError error ->
          state.getTableTopics().setError(error.tableIndex(), error.message());
      case LedgerCommand.ConfirmTables(long version) ->
          state.getTables().confirmPublication(version);
      case LedgerCommand.RemoveWriter(long writerId) -> {
        boolean wasAdmitting = state.getWriters().stopAdmitting(writerId);
        return wasAdmitting ? CommandOutcome.APPLIED : CommandOutcome.IGNORED;
      }
      case AdvanceWatermark decision -> state.getWatermark().advanceWatermark(decision);
      case FollowClock follow -> state.getWatermark().followClock(follow, clockMillis);
      case LedgerCommand.ForceClose close -> forceClose(close.clampTime(clockMillis));
      case LedgerCommand.UpdatePlan update ->
          state.getPlanState().applyUpdate(update, state, clockMillis);
      case LedgerCommand.ReportOffsets report ->
          state.getManifests().setReachedOffsets(report, state.getClosedMillis());
      case LedgerCommand.RegisterLoad load ->
          state.getLoads().registerLoad(load.expectedRegistrationCount(), load.summary());
      case LedgerCommand.ReleasePanes(long timeMillis) -> releasePanes(timeMillis);
      case LedgerCommand.AdoptBlocks(BlockRanges blocks) -> adoptBlocks(blocks);
      case LedgerCommand.CountRejections count -> {
        return state.getRejections().applyCount(count);
      }
      case LedgerCommand.ReportRefusal(String message) ->
          state.getRejections().recordRefusal(message);
      case LedgerCommand.SetEndpointError error ->
          state.setEndpointError(error.role(), error.message());
      case LedgerCommand.OpenSource open -> state.getSource().openTopic(open.topic());
      case LedgerCommand.ResetSource reset -> state.getSource().applyReset(reset.reset());
      case LedgerCommand.ReportSource(String topicId, List<SourceReport> reports) ->
          state.getSource().applyReports(topicId, reports, state.getTime().getActiveMillis());
      case LedgerCommand.ProducerEvent _ -> {}
      case LedgerCommand.Legacy _ ->
          throw new IllegalArgumentException("command=%s needs the converter".formatted(command));
    }
    return CommandOutcome.APPLIED;
  }

  void updateClosingTime() {
    state.advanceClosingTime(
        state.getPlan().getLastCloseTime(state.getWatermark().getTimeMillis()));
  }

  /** Removes what has expired, and closes the panes and positions that all writers have drained. */
  void finishEntry(LedgerRecord.Entry entry, LatePosition previousPosition) {
    state.getFirstCommits().removeExpired();
    state.getResponses().removeExpired(state.getFinalMillis());
    state
        .getPlanState()
        .getSupersededPlans()
        .removeExpired(state.getFinalMillis(), state.getTime().getActiveMillis());
    LatePosition drainedPosition =
        state.getWriters().applyEntry(entry, previousPosition, state.getPosition());
    long closableMillis = state.getPlan().getLastCloseTime(drainedPosition.timeMillis());
    if (closableMillis > state.getClosedMillis()) {
      state.getManifests().addClose(state.getClosedMillis(), closableMillis);
      Seal close = new Seal(closableMillis, state.getTime().getAppendTimeMillis());
      state.setClosedInput(state.getClosedInput().addClose(close));
      state.getLoads().removeFinalSummaries(state.getFinalMillis());
    }
    if (state.findLateInput() instanceof LateInputTable lateInput) {
      lateInput.sealPositions(drainedPosition, state.getClosedMillis());
    }
  }

  void forceClose(long timeMillis) {
    state.getWatermark().advanceWatermark(new AdvanceWatermark(timeMillis, false));
    state.advanceClosingTime(state.getPlan().getLastCloseTime(timeMillis));
  }

  private void releasePanes(long timeMillis) {
    state.getManifests().releasePanes(Math.min(timeMillis, state.getClosedMillis()));
    if (state.findLateInput() instanceof LateInputTable lateInput) {
      lateInput.releaseArrivals(state.getManifests().getReleasedMillis());
    }
  }

  private CommandOutcome applyTableCommit(TableCommit commit, long clockMillis) {
    if (!state.getTableTopics().canAdvance(commit)) {
      return CommandOutcome.IGNORED;
    }
    long minMillis =
        Math.max(state.getClosingMillis(), state.getWatermark().isLive() ? clockMillis : 0);
    CommandOutcome outcome =
        state.getTables().applyCommit(commit, minMillis, state.getTime().getAppendTimeMillis());
    if (outcome == CommandOutcome.APPLIED) {
      state.getTableTopics().applyCommit(commit);
    }
    return outcome;
  }

  private void adoptBlocks(BlockRanges blocks) {
    if (state.needsInputUpgrade()) {
      state.setNeedsInputUpgrade(false);
      state.getManifests().addBlocks(blocks);
    }
  }
}
