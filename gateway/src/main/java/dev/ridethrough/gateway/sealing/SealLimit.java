package dev.ridethrough.gateway.sealing;

import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.gateway.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** Decides how much of a job's closed input may be sealed, and so yield results. */
@FunctionalInterface
public interface SealLimit {
  SealLimit NONE = (state, _) -> new Decision(state.getClosedMillis(), null);

  /**
   * The closed panes up to {@code untilMillis} may be sealed.
   *
   * @param problem why the later ones wait, unless they only wait for the workers
   */
  record Decision(long untilMillis, @Nullable JobProblem problem) {}

  /** Is called in every duty cycle while {@code sealedMillis} is before the closed time. */
  Decision decideSeal(LedgerState state, long sealedMillis);
}
