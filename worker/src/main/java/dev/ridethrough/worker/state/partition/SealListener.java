package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.block.PaneTerm;
import dev.ridethrough.core.merge.PartialBatch;

/** Gets each batch whose last window ends with the latest sealed pane, before it is emitted. */
@FunctionalInterface
public interface SealListener {
  /** {@code term} is the partition's term for that pane, which closed at {@code closedAtMillis}. */
  void handleBatch(PartialBatch batch, PaneTerm term, long closedAtMillis);
}
