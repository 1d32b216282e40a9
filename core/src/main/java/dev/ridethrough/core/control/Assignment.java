package dev.ridethrough.core.control;

import dev.ridethrough.core.node.NodeIdentity;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The workers of one partition or merger. A merger has only a primary and a standby.
 *
 * @param primary null while no worker is available
 * @param standby holds the backups, and becomes primary if the primary fails
 * @param successor runs the partition as a duplicate, and becomes primary once it reports {@link
 *     ControlRecord.PartitionsReady}; it may also be the standby
 * @param epoch the control offset at which the primary last changed
 * @param reserve a worker in a third rack. It receives backups while the primary or the standby is
 *     silent, or always at a fault tolerance of 2, and becomes the standby as soon as either is
 *     evicted.
 * @param nextStandby receives the backups of {@link #findOwner}, and becomes the standby once its
 *     copy is complete. Until then the standby keeps its own copy.
 */
public record Assignment(
    @Nullable NodeIdentity primary,
    @Nullable NodeIdentity standby,
    @Nullable NodeIdentity successor,
    long epoch,
    @Nullable NodeIdentity reserve,
    @Nullable NodeIdentity nextStandby) {
  static final Assignment NONE = new Assignment(null, null, null, 0);

  public Assignment(
      @Nullable NodeIdentity primary,
      @Nullable NodeIdentity standby,
      @Nullable NodeIdentity successor,
      long epoch) {
    this(primary, standby, successor, epoch, null, null);
  }

  /** Returns the worker that is primary once a planned move has completed. */
  public @Nullable NodeIdentity findOwner() {
    return successor == null ? primary : successor;
  }

  /** Compares IDs, which is faster than comparing identities, since only members are assigned. */
  boolean namesWorker(String id) {
    return (primary != null && primary.id().equals(id))
        || (standby != null && standby.id().equals(id))
        || (successor != null && successor.id().equals(id))
        || (reserve != null && reserve.id().equals(id))
        || (nextStandby != null && nextStandby.id().equals(id));
  }

  /** Returns whether {@code worker} is to replace the standby, without a move of the primary. */
  public boolean isReplacingStandby(NodeIdentity worker) {
    return successor == null && worker.equals(nextStandby);
  }

  /** Returns the standby of the present primary once a replacement has completed. */
  @Nullable NodeIdentity findPlannedStandby() {
    return successor == null && nextStandby != null ? nextStandby : standby;
  }

  /** Also ends a replacement of the standby. */
  Assignment withStandby(@Nullable NodeIdentity worker) {
    return new Assignment(
        primary,
        worker,
        successor,
        epoch,
        Objects.equals(worker, reserve) ? null : reserve,
        successor == null ? null : nextStandby);
  }

  Assignment withReserve(@Nullable NodeIdentity worker) {
    return new Assignment(primary, standby, successor, epoch, worker, nextStandby);
  }

  Assignment withNextStandby(@Nullable NodeIdentity worker) {
    return new Assignment(primary, standby, successor, epoch, reserve, worker);
  }

  Assignment withSuccessor(@Nullable NodeIdentity worker) {
    return new Assignment(primary, standby, worker, epoch, reserve, null);
  }
}
