package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.follower.SnapshotFragment;
import dev.ridethrough.core.time.LatePosition;
import java.util.List;

/** A record of a job's ledger topic. */
public sealed interface LedgerRecord {
  /**
   * One group commit of a gateway. Even without commands, it advances the ledger's clocks.
   *
   * @param version the format version in which the entry is stored
   * @param writerId the gateway's incarnation
   * @param sequence increases with each entry of the writer; the state machine ignores repeated
   *     entries
   * @param writerClockMillis the gateway's wall clock
   * @param isAdmitting whether the gateway admits batches once it has applied this entry
   * @param drainedPosition the gateway commits no row before this time, or position, in a later
   *     entry
   */
  record Entry(
      int version,
      long writerId,
      long sequence,
      long writerClockMillis,
      boolean isAdmitting,
      LatePosition drainedPosition,
      List<LedgerCommand> commands)
      implements LedgerRecord {}

  /** A part of an encoded {@code LedgerState}, which omits the batch table. */
  record Snapshot(SnapshotFragment fragment) implements LedgerRecord {}
}
