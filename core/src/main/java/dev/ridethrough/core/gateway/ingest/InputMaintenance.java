package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Upgrades a job's input if it is of an older format, and then keeps trimming it. Normally one
 * gateway does this; a second is harmless.
 */
final class InputMaintenance {
  private final NodeEnvironment environment;
  private final JobState job;
  private final CommandSubmitter commandSubmitter;
  private final InputTrimmer trimmer;
  private @Nullable InputUpgrade upgrade;
  private boolean isEnabled;
  private boolean isAdoptionInFlight;
  private boolean mayHaveMigratedInput;

  InputMaintenance(NodeEnvironment environment, JobState job, CommandSubmitter commandSubmitter) {
    this.environment = environment;
    this.job = job;
    this.commandSubmitter = commandSubmitter;
    trimmer = new InputTrimmer(environment, job, commandSubmitter);
  }

  void setEnabled(boolean enabled) {
    isEnabled = enabled;
    if (!enabled) {
      stopUpgrade();
    }
  }

  int maintainInput(LedgerState state) {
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
      trimmer.trimIfDue(state.getManifests());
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
        IntStream.range(0, job.getPlan().layout().logPartitionCount())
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
