package dev.ridethrough.broker.raft;

import java.util.List;

/**
 * The cluster to which a disk belongs. Every broker stores it, also one without a Raft log.
 *
 * @param members the latest committed configuration while the broker knew a leader
 * @param address the broker's own address at that time
 */
record ClusterIdentity(long clusterId, Members members, String address) {
  static final ClusterIdentity NONE =
      new ClusterIdentity(0, new Members(0, List.of(), List.of()), "");
  static final RecordCodec<ClusterIdentity> CODEC = new RecordCodec<>(ClusterIdentity.class);
}
