package dev.ridethrough.gateway.ledger;

import dev.ridethrough.gateway.batch.SourceRejections;
import dev.ridethrough.gateway.deduplication.FirstCommitTable;
import dev.ridethrough.gateway.entry.CommandOutcome;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import org.jspecify.annotations.Nullable;

/** The rules by which a commit changes a {@link LedgerState}. They apply to every version. */
final class CommitApplier {
  private final LedgerState state;

  CommitApplier(LedgerState state) {
    this.state = state;
  }

  /** A commit that lost the race with a close, trim or update has no effect. */
  CommandOutcome applyCommit(Commit commit) {
    if (state.getPlanState().isOutdated(commit)
        || commit.missesClose(state.getClosedMillis(), state.getSealedPosition())
        || state.getManifests().isTrimmed(commit.blocks())) {
      return CommandOutcome.IGNORED;
    }
    FirstCommitTable firstCommits = state.getFirstCommits();
    boolean isRepeat = firstCommits.isRepeat(commit);
    if (firstCommits.isSuperseded(commit)) {
      return isRepeat ? CommandOutcome.SUPERSEDED : CommandOutcome.IGNORED;
    }
    addCommit(commit);
    return isRepeat ? CommandOutcome.REPEATED : CommandOutcome.APPLIED;
  }

  /** Applies the commit, the offsets and the rejections of a Kafka source's batch, or none. */
  CommandOutcome applySourceCommit(LedgerCommand.CommitSource command) {
    if (!state.getSource().canAdvance(command.advance())) {
      return CommandOutcome.IGNORED;
    }
    CommandOutcome outcome = applyWithRejections(command.commit(), command.rejections());
    if (outcome != CommandOutcome.IGNORED) {
      state.getSource().applyAdvance(command.advance());
    }
    return outcome;
  }

  CommandOutcome applyWithRejections(Commit commit, @Nullable SourceRejections rejections) {
    CommandOutcome outcome = applyCommit(commit);
    if (outcome != CommandOutcome.IGNORED && rejections != null) {
      state.getRejections().addBatch(commit.batchId(), rejections.counts());
      state.getListings().addCommit(rejections.label(), state.getTime().getActiveMillis());
    }
    return outcome;
  }

  /** Acknowledges the rows of {@code commit}, without checking its preconditions. */
  void addCommit(Commit commit) {
    state.getManifests().addBlocks(commit.blocks());
    state.getTables().addRows(commit);
    LateInputTable lateInput = state.findLateInput();
    if (lateInput != null && commit.lateArrival() != null) {
      lateInput.addArrival(commit.lateArrival(), state.getTime().getAppendTimeMillis());
    }
    state.getFirstCommits().addCommit(commit);
    state
        .getResponses()
        .addCommit(commit, commit.computeAcceptedRange(state.getClosedMillis()), state.getPlan());
    state.setClosedInput(state.getClosedInput().addPanes(commit, state.getPlan()));
    // The releases without claims kept no loads, so the table would have only a part of one.
    if (commit.claim() != null) {
      state.getLoads().addCommit(commit);
    }
  }
}
