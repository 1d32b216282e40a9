package dev.ridethrough.broker.raft;

import java.util.List;
import java.util.Optional;

/**
 * The cluster to which a disk belongs. Every broker stores it, also one without a Raft log.
 *
 * @param members the latest committed configuration while the broker knew a leader
 * @param address the broker's own address at that time
 * @param peerTerms the terms that other brokers had synced, by which their old disks are recognized
 */
record ClusterIdentity(
    long clusterId, Members members, String address, Optional<List<PeerTerm>> peerTerms) {
  /** See {@link PeerReport#diskTerm} and {@link PeerReport#diskSequence}. */
  record PeerTerm(String address, int term, long diskSequence) {
    /** Returns whether the disk of {@code report} lacks a frame that its broker has synced. */
    boolean isAheadOf(PeerReport report) {
      return term > report.diskTerm()
          || (term == report.diskTerm() && diskSequence > report.diskSequence());
    }
  }

  static final ClusterIdentity NONE =
      new ClusterIdentity(0, new Members(0, List.of(), List.of()), "", Optional.empty());
  static final RecordCodec<ClusterIdentity> CODEC = new RecordCodec<>(ClusterIdentity.class);

  List<PeerTerm> listPeerTerms() {
    return peerTerms.orElse(List.of());
  }
}
