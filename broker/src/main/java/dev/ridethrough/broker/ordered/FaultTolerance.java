package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import java.util.Collection;

/**
 * The number of racks that a cluster may lose together with their disks, and the quorums that
 * follow from it. Neither value ever decreases.
 *
 * @param target decides the number of replicas, and the quorum of new appends
 * @param confirmed holds for all retained records, also those from before {@code target} was raised
 */
public record FaultTolerance(int target, int confirmed) {
  public static final int DEFAULT_RACK_COUNT = 1;
  public static final int MAX_RACK_COUNT = 2;
  public static final FaultTolerance DEFAULT =
      new FaultTolerance(DEFAULT_RACK_COUNT, DEFAULT_RACK_COUNT);

  /** Returns the number of voters, and of a partition's stores, at {@code faultTolerance}. */
  public static int countReplicas(int faultTolerance) {
    return 2 * faultTolerance + 1;
  }

  /**
   * Returns whether {@code syncedStores} are more than {@code faultTolerance} stores in as many
   * racks, as far as {@code stores} has that many.
   */
  public static boolean isWriteQuorum(
      Collection<Broker> syncedStores, Collection<Broker> stores, int faultTolerance) {
    int quorumSize = faultTolerance + 1;
    if (syncedStores.size() < Math.clamp(stores.size(), 1, quorumSize)) {
      return false;
    }
    int rackCount = countRacks(syncedStores);
    return rackCount >= quorumSize || rackCount >= countRacks(stores);
  }

  static int countRacks(Collection<Broker> brokers) {
    return (int) brokers.stream().map(Broker::rack).distinct().count();
  }

  int getReplicaCount() {
    return countReplicas(target);
  }
}
