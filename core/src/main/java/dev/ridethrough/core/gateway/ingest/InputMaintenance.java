package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Upgrades a job's input if it is of an older format, and then keeps trimming it. Normally one
 * gateway does this; a second is harmless.
 */
final class InputMaintenance {
  private final NodeEnvironment environment;
  private final JobState job;
  private final BiConsumer<LedgerCommand, Runnable> commandSubmitter;
  private final InputTrimmer trimmer;
  private @Nullable InputUpgrade upgrade;
  private boolean isEnabled;
  private boolean isAdoptionInFlight;

  /** {@code commandSubmitter} runs its second argument once the command has applied or failed. */
  InputMaintenance(
      NodeEnvironment environment,
      JobState job,
      BiConsumer<LedgerCommand, Runnable> commandSubmitter) {
    this.environment = environment;
    this.job = job;
    this.commandSubmitter = commandSubmitter;
    trimmer =
        new InputTrimmer(environment, job, command -> commandSubmitter.accept(command, () -> {}));
  }

  void setEnabled(boolean enabled) {
    isEnabled = enabled;
    if (!enabled) {
      stopUpgrade();
    }
  }

  int maintainInput(LedgerState state) {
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
      commandSubmitter.accept(
          new LedgerCommand.AdoptBlocks(copies), () -> isAdoptionInFlight = false);
    }
    return 0;
  }

  private void stopUpgrade() {
    if (upgrade != null) {
      upgrade.closeCursor();
      upgrade = null;
    }
  }
}
