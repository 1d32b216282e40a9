package dev.ridethrough.gateway.sealing;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.ledger.CommandSubmitter;
import dev.ridethrough.gateway.ledger.LedgerState;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Upgrades a job's input if it is of an older format, and then keeps trimming it. Normally one
 * gateway does this; a second is harmless.
 */
public final class InputMaintenance {
  private final NodeEnvironment environment;
  private final JobState job;
  private final CommandSubmitter commandSubmitter;
  private final InputTrimmer trimmer;
  private @Nullable InputUpgrade upgrade;
  private boolean isEnabled;
  private boolean isAdoptionInFlight;
  private boolean mayHaveMigratedInput;

  public InputMaintenance(
      NodeEnvironment environment, JobState job, CommandSubmitter commandSubmitter) {
    this.environment = environment;
    this.job = job;
    this.commandSubmitter = commandSubmitter;
    trimmer = new InputTrimmer(environment, job, commandSubmitter);
  }

  public void setEnabled(boolean enabled) {
    isEnabled = enabled;
    if (!enabled) {
      stopUpgrade();
    }
  }

  public int maintainInput(LedgerState state) {
    if (state.needsInputUpgrade()) {
      mayHaveMigratedInput = true;
    } else if (mayHaveMigratedInput) {
      deleteMigratedInput();
    }
    if (!isEnabled) {
      return 0;
    }
    if (!state.needsInputUpgrade()) {
      stopUpgrade();
      trimmer.trimIfDue(state.getManifests(), state.getClosedInput());
      return 0;
    }
    if (upgrade == null) {
      upgrade = new InputUpgrade(environment, job, state.getClosedInput().populatedTimes());
    }
    BlockRanges copies = upgrade.findCopies();
    if (copies == null) {
      return upgrade.copyBlocks();
    }
    if (!isAdoptionInFlight) {
      isAdoptionInFlight = true;
      commandSubmitter.submitCommand(
          new LedgerCommand.AdoptBlocks(copies),
          _ -> isAdoptionInFlight = false,
          _ -> isAdoptionInFlight = false);
    }
    return 0;
  }

  private void deleteMigratedInput() {
    mayHaveMigratedInput = false;
    List<String> topics =
        IntStream.range(0, job.getPlan().findSubmittedLayout().logPartitionCount())
            .mapToObj(logPartition -> Topics.getMigratedInput(job.getId(), logPartition).topic())
            .toList();
    environment.log().deleteTopics(topics, Callback.of(_ -> {}, _ -> mayHaveMigratedInput = true));
  }

  private void stopUpgrade() {
    if (upgrade != null) {
      upgrade.closeCursor();
      upgrade = null;
    }
  }
}
