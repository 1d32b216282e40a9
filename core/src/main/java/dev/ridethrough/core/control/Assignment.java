package dev.ridethrough.core.control;

import dev.ridethrough.core.node.NodeIdentity;
import org.jspecify.annotations.Nullable;

/**
 * The workers of one partition or merger. A merger has only a primary.
 *
 * @param primary null while no worker is available
 * @param standby holds the backups, and becomes primary if the primary fails
 * @param successor runs the partition as a duplicate, and becomes primary once it reports {@link
 *     ControlRecord.PartitionsReady}; it may also be the standby
 * @param epoch the control offset at which the primary last changed
 */
public record Assignment(
    @Nullable NodeIdentity primary,
    @Nullable NodeIdentity standby,
    @Nullable NodeIdentity successor,
    long epoch) {
  static final Assignment NONE = new Assignment(null, null, null, 0);

  /** Returns the worker that is primary once a planned move has completed. */
  @Nullable NodeIdentity findOwner() {
    return successor == null ? primary : successor;
  }

  /** Compares IDs, which is faster than comparing identities, since only members are assigned. */
  boolean namesWorker(String id) {
    return (primary != null && primary.id().equals(id))
        || (standby != null && standby.id().equals(id))
        || (successor != null && successor.id().equals(id));
  }

  Assignment withStandby(@Nullable NodeIdentity worker) {
    return new Assignment(primary, worker, successor, epoch);
  }

  Assignment withSuccessor(@Nullable NodeIdentity worker) {
    return new Assignment(primary, standby, worker, epoch);
  }
}
