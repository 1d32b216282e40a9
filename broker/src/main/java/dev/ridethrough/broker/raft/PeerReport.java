package dev.ridethrough.broker.raft;

import io.microraft.RaftRole;
import java.util.List;
import java.util.Optional;

/**
 * What a broker periodically tells the others. The leader's reports are its heartbeats.
 *
 * @param sequence grows with every report of one process
 * @param durableTerm the term that the journal has synced
 * @param diskTerm that term at the start, until {@code hasNewCommit}
 * @param diskSequence that of the journal's last frame at the start, and from {@code hasNewCommit}
 *     on that of the first frame that this process has synced
 * @param isRestoreBlocked see {@link DiskInspection#listMissedDisks}
 * @param hasNewCommit whether it has committed an entry that its disk lacked at the start
 * @param position covers every entry that this broker has counted, or can count, as committed
 * @param attachment opaque to this package
 * @param knownMembers those of the broker's {@link ClusterIdentity}, which its log may lack
 * @param formerAddress the address at which the disk was written, while it {@link #mayBeCopy}
 * @param peerTerms those of the broker's {@link ClusterIdentity}
 * @param longerLogAddresses before its admission, the live brokers with a longer log that are no
 *     members in its own
 */
@SuppressWarnings("ArrayRecordComponent")
public record PeerReport(
    long sequence,
    int term,
    int durableTerm,
    int diskTerm,
    long diskSequence,
    BackupState backupState,
    boolean isRestoreBlocked,
    boolean hasNewCommit,
    RaftRole role,
    LogPosition position,
    boolean hasCommitted,
    Members committedMembers,
    Members effectiveMembers,
    DiskState diskState,
    byte[] attachment,
    Optional<Members> knownMembers,
    Optional<String> formerAddress,
    List<ClusterIdentity.PeerTerm> peerTerms,
    List<String> longerLogAddresses) {
  /**
   * Returns whether the disk was written at another address, and its broker has yet to hear from a
   * leader. It may be a copy, which must not contact the members of the original.
   */
  boolean mayBeCopy() {
    return formerAddress.isPresent();
  }

  boolean isBackupCopy() {
    return backupState != BackupState.NONE;
  }

  /**
   * Returns the index of the latest configuration that the broker has stored, also without a log.
   */
  long getLatestMembersIndex() {
    return Math.max(effectiveMembers.index(), knownMembers.map(Members::index).orElse(0L));
  }

  /** What the {@link BackupMarker} shows about the log. */
  public enum BackupState {
    /** The disk had no marker, or its log has grown since. */
    NONE,
    /** The disk is a copy from a backup, and has not been written. */
    MARKED,
    /** The log is still that of the backup, but the member has synced its admission. */
    ADMITTED
  }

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
