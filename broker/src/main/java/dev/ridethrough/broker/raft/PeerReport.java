package dev.ridethrough.broker.raft;

import io.microraft.RaftRole;

/**
 * What a broker periodically tells the others. The leader's reports are its heartbeats.
 *
 * @param sequence grows with every report of one process
 * @param attachment opaque to this package
 */
@SuppressWarnings("ArrayRecordComponent")
public record PeerReport(
    long sequence,
    int term,
    RaftRole role,
    LogPosition position,
    boolean hasCommitted,
    Members committedMembers,
    Members effectiveMembers,
    DiskState diskState,
    byte[] attachment) {
  /** Whether a member's log holds every committed entry that the member ever acknowledged. */
  public enum DiskState {
    CURRENT,
    /** The disk looks intact, but may be an old copy. */
    UNVERIFIED,
    EMPTY,
    /** The disk is known to have lost synced writes. */
    DAMAGED
  }
}
